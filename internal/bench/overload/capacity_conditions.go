package overload

import (
	"fmt"

	"levee.example/levee/internal/bench/overload/load"
)

const (
	maxFairP99Milliseconds = 300
	// minOfferedPercent of its scheduled calls show that the client was not the bottleneck.
	minOfferedPercent = 80
)

// evaluateCapacityConditions judges a load that offers multiples of the capacity. It returns nothing for any other load.
func evaluateCapacityConditions(result LoadResult) (conditions []Condition) {
	capacity := result.Counters[load.CapacityCounter]
	switch result.Kind {
	case load.TimedWrites, load.TimedReads:
		for _, loadFactor := range load.LoadFactors {
			offeredCounter, successfulCounter := load.GetRateCounters(loadFactor)
			offered, successful := result.Counters[offeredCounter], result.Counters[successfulCounter]
			isOverloaded := float64(100*offered) >= minOfferedPercent*loadFactor*float64(capacity)
			conditions = append(conditions, newSpeedCondition(fmt.Sprintf("%d%% of the capacity succeeds at %g times it", minThroughputPercent, loadFactor),
				capacity > 0 && isOverloaded && 100*successful >= minThroughputPercent*capacity, "%d of %d calls/s, with %d offered", successful, capacity, offered))
		}
		failureCount := result.Counters[load.RecoveryFailureCounter]
		return append(conditions, newSpeedCondition("all calls succeed 2 s after the overload", capacity > 0 && failureCount == 0, "%d failed", failureCount))
	case load.UnfairWrites:
		failureCount, p99 := result.Counters[load.FairFailureCounter], result.Latencies[load.FairOperation].P99Milliseconds
		return []Condition{newSpeedCondition(fmt.Sprintf("other clients get their share at a p99 under %d ms", maxFairP99Milliseconds),
			capacity > 0 && failureCount == 0 && p99 < maxFairP99Milliseconds,
			"%.0f writes/s of a capacity of %d: %d failed, p99 %.0f ms", load.FairShareFraction*float64(capacity), capacity, failureCount, p99)}
	}
	return nil
}
