package scan

import (
	"bytes"
	"cmp"
	"maps"
	"slices"

	"levee.example/levee/internal/resource/fairqueue"
)

// A loadCandidate is the queued load of tenant with the earliest deadline. isDue means that it waits for no follower.
type loadCandidate struct {
	target   *slot
	tenant   fairqueue.Tenant
	deadline int64
	isDue    bool
	// exchange is zero unless deadline is its displacedPosition.
	exchange rankExchange
}

// postponeLoad adds loadCount to the source of c.deadline.
func (c loadCandidate) postponeLoad(loadCount int64) {
	if c.exchange.displaced != nil {
		c.exchange.displaced.positionOffset += loadCount
	} else {
		c.target.load.requestIndex += loadCount
	}
}

// compareCandidates orders equal deadlines by key, because a load can absorb only those of higher keys.
func compareCandidates(a, b loadCandidate) int {
	if a.deadline != b.deadline {
		return cmp.Compare(a.deadline, b.deadline)
	}
	return bytes.Compare(a.target.keyRange.Start, b.target.keyRange.Start)
}

// loadCandidates has at most one element for each tenant.
type loadCandidates []loadCandidate

func (c *loadCandidates) addLoad(added loadCandidate) {
	if index := slices.IndexFunc(*c, func(other loadCandidate) bool { return other.tenant == added.tenant }); index < 0 {
		*c = append(*c, added)
	} else if compareCandidates(added, (*c)[index]) < 0 {
		(*c)[index] = added
	}
}

func (c loadCandidates) findEarliest() loadCandidate {
	return slices.MinFunc(c, compareCandidates)
}

// preferShortLoad returns the candidate that starts instead of next. c has the loads of short lists. The earliest one whose
// tenant isEligible lets one load of long lists go first, so neither kind waits for the other's whole queue.
func (c loadCandidates) preferShortLoad(next loadCandidate, isEligible func(fairqueue.Tenant) bool) loadCandidate {
	eligible := slices.DeleteFunc(slices.Clone(c), func(short loadCandidate) bool { return !isEligible(short.tenant) })
	if len(eligible) == 0 || next.target.load.hasShortRequester() {
		return next
	}
	short := eligible.findEarliest()
	if short.target.load.hasYielded {
		return short
	}
	short.target.load.hasYielded = true
	return next
}

func (c loadCandidates) hasOtherPriorityBefore(candidate loadCandidate) bool {
	return slices.ContainsFunc(c, func(other loadCandidate) bool {
		return other.tenant.Priority != candidate.tenant.Priority && other.deadline < candidate.deadline
	})
}

// loadTurns divides the loads of each priority among its tenants by start-time fair queueing. A fairqueue.Queue
// cannot hold loads, because their deadlines and their tenants change while they wait.
type loadTurns struct {
	// virtualTimes has the start time of each priority's last load, and finishTimes the times after that.
	virtualTimes map[fairqueue.Priority]float64
	finishTimes  map[fairqueue.Tenant]float64
}

func newLoadTurns() loadTurns {
	return loadTurns{virtualTimes: map[fairqueue.Priority]float64{}, finishTimes: map[fairqueue.Tenant]float64{}}
}

func (t loadTurns) getStartTime(tenant fairqueue.Tenant) float64 {
	return max(t.finishTimes[tenant], t.virtualTimes[tenant.Priority])
}

// takeTurn returns the candidate that starts in place of earliest, and charges its tenant. That stops waiting for its followers only
// for a higher weight. If it overtakes a load of another priority, the caller must give its deadline to earliest.
func (t loadTurns) takeTurn(candidates loadCandidates, earliest loadCandidate) loadCandidate {
	chosen, priority := earliest, earliest.tenant.Priority
	slices.SortFunc(candidates, compareCandidates)
	for _, candidate := range candidates {
		if candidate.tenant.Priority != priority {
			continue
		}
		isEligible := candidate.isDue || getWeight(candidate.tenant) > getWeight(earliest.tenant) && !candidates.hasOtherPriorityBefore(candidate)
		if isEligible && t.getStartTime(candidate.tenant) < t.getStartTime(chosen.tenant) {
			chosen = candidate
		}
	}
	startTime := t.getStartTime(chosen.tenant)
	t.virtualTimes[priority], t.finishTimes[chosen.tenant] = startTime, startTime+1/getWeight(chosen.tenant)
	maps.DeleteFunc(t.finishTimes, func(tenant fairqueue.Tenant, finishTime float64) bool {
		return finishTime <= t.virtualTimes[tenant.Priority]
	})
	return chosen
}

func getWeight(tenant fairqueue.Tenant) float64 { return float64(max(tenant.Weight, 1)) }
