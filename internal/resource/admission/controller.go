package admission

import (
	"math"
	"time"
)

// The load is the queueing delay above the baseline, in units of the target. All rates are
// relative to the resource's capacity. journal/scheduler.md has the measurements.
const (
	// In each interval the rate changes by loadGain per unit of load.
	loadGain = 0.02
	// A FIFO queue grows by the excess of the rate over the capacity. Each interval corrects trendGain of that excess.
	trendGain = 0.4
	// An increase is gentle near the last rate that caused a queue, and grows by accelerationGain in each interval.
	accelerationGain = 0.003
	minRateFactor    = 0.7
	maxRateFactor    = 1.25
	// fairnessFraction makes members that share CPUs converge to similar rates, although they measure different loads.
	fairnessFraction = 0.12
	// minRateFraction keeps bulk work moving when other work fills the resource.
	minRateFraction = 0.06
	// idleLoad is the load below which the resource is far from its limit.
	idleLoad = 0.25
	// A learned capacity decays by memoryFactor, which is 63% in 50 s.
	memoryFactor = 0.999
	// settlingIntervalCount is the number of intervals in which a change of rate has its whole effect.
	settlingIntervalCount = 20
	// A probe starts at a multiple of probePeriod on the wall clock, so members that share a disk drain its queue together.
	// One that probed alone would take the queue of the others for its baseline, and all baselines would rise without a limit.
	probePeriod = 8 * time.Second
	// A delay that remains although the rate is below lowRateFraction has another cause, so the period is then shorter.
	shortProbePeriod   = time.Second
	lowRateFraction    = 0.25
	probeIntervalCount = 14
	probeRateFactor    = 0.7
)

// sample is what happened to a resource in one interval.
type sample struct {
	// usedRate is in tokens per second.
	usedRate float64
	delay    time.Duration
	// lag is the age of the measurement of delay, plus the time by which the interval was longer than controlInterval.
	lag time.Duration
	// hasWaited means that bulk work lacked tokens.
	hasWaited          bool
	startTime, endTime time.Time
}

// hasMultipleOf reports whether the wall clock passed a multiple of period.
func (s sample) hasMultipleOf(period time.Duration) bool {
	return s.endTime.Truncate(period).After(s.startTime)
}

// controller finds the rate at which bulk work adds target to a resource's delay. It is a pure value.
type controller struct {
	target time.Duration
	// capacity is the recent maximum of longRate, unless isCapacityKnown. A resource
	// of known capacity has no delay when it is idle, so its baseline stays zero.
	capacity        float64
	isCapacityKnown bool

	// rate is infinite until the resource has a queue.
	rate float64
	// shortRate and longRate average sample.usedRate over two intervals and over a second.
	shortRate, longRate float64
	// baseline is the part of the delay that bulk work does not cause. averageDelay covers five intervals.
	baseline, averageDelay time.Duration
	load                   float64
	// increaseCount and unusedCount count consecutive intervals without overload: with waiting work, and without.
	increaseCount, unusedCount int
	// probeIntervalsLeft is zero unless a probe is running.
	probeIntervalsLeft int
}

// newController takes a capacity of zero for one that must be learned.
func newController(target time.Duration, capacity float64) controller {
	return controller{target: target, capacity: capacity, isCapacityKnown: capacity > 0, rate: math.Inf(1)}
}

// computeNext returns the state after an interval.
func (c controller) computeNext(measured sample) controller {
	c.shortRate += (measured.usedRate - c.shortRate) / 2
	c.longRate += (measured.usedRate - c.longRate) / settlingIntervalCount
	c.averageDelay += (measured.delay - c.averageDelay) / 5
	if !c.isCapacityKnown {
		c.capacity = max(c.capacity*memoryFactor, c.longRate)
		if c.updateBaseline(measured) {
			c.load = c.computeLoad(measured.delay)
			return c
		}
	}
	previousLoad := c.load
	c.load = c.computeLoad(measured.delay)
	// A loop whose feedback is late oscillates unless it is slower.
	speed := float64(controlInterval) / float64(controlInterval+measured.lag)
	trend := (c.load - previousLoad) * float64(c.target) / float64(controlInterval)
	factor := math.Exp(speed*speed*loadGain*(1-c.load) - speed*trendGain*trend)

	isOverloaded := c.averageDelay > c.baseline+c.target
	switch {
	case math.IsInf(c.rate, 1) && !isOverloaded:
		return c
	case c.load > 1 && (c.isInUse() || measured.hasWaited):
		if c.unusedCount = 0; isOverloaded {
			c.increaseCount = 0
		}
		if math.IsInf(c.rate, 1) {
			// The work may only have begun, and the rate falls faster than it rises.
			c.rate = max(c.shortRate, measured.usedRate, c.capacity/4)
		} else if !measured.hasWaited {
			// The resource itself limits the work. One interval's rate can be far too low, as after a pause of the machine.
			factor = min(factor, 1) * min(c.shortRate/c.rate, 1)
		}
	case measured.hasWaited:
		c.increaseCount, c.unusedCount = c.increaseCount+1, 0
		if factor += speed * speed * accelerationGain * float64(c.increaseCount); c.load < idleLoad && c.rate < c.capacity/4 {
			factor = maxRateFactor
		}
	default:
		if c.unusedCount++; c.unusedCount >= settlingIntervalCount {
			c.rate = math.Inf(1)
		}
		return c
	}
	c.rate *= min(max(factor, minRateFactor), maxRateFactor)
	if c.isCapacityKnown {
		c.rate += loadGain * fairnessFraction * c.capacity
	}
	c.rate = max(c.rate, minRateFraction*c.capacity)
	return c
}

// isInUse reports whether there is enough bulk work for a limit to change anything.
func (c *controller) isInUse() bool { return c.shortRate > minRateFraction*c.capacity/2 }

// computeLoad may be negative, so that noise around the baseline averages to zero.
func (c *controller) computeLoad(delay time.Duration) float64 {
	return float64(delay-c.baseline) / float64(c.target)
}

// updateBaseline measures the delay that bulk work does not cause, such as a slow fsync or jitter. That is
// what remains without bulk work, or after a probe has drained the queue at a lower rate.
func (c *controller) updateBaseline(measured sample) (isProbing bool) {
	switch {
	case c.probeIntervalsLeft > 0:
		if c.probeIntervalsLeft--; c.probeIntervalsLeft == 0 {
			c.baseline, c.rate = c.averageDelay, c.rate/probeRateFactor
		}
		return true
	case c.longRate <= minRateFraction*c.capacity/2:
		c.baseline = c.averageDelay
	case !math.IsInf(c.rate, 1) && measured.hasMultipleOf(probePeriod),
		c.rate < lowRateFraction*c.capacity && c.averageDelay > c.baseline+c.target && measured.hasMultipleOf(shortProbePeriod):
		c.probeIntervalsLeft, c.rate = probeIntervalCount, c.rate*probeRateFactor
		return true
	case c.averageDelay < c.baseline/2:
		c.baseline += (c.averageDelay - c.baseline) / settlingIntervalCount
	}
	return false
}
