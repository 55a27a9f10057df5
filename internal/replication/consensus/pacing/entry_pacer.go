package pacing

import (
	"slices"
	"time"
)

const (
	// entryInterval is the minimum time between two partly filled entries while the leader paces them.
	entryInterval = 5 * time.Millisecond
	// pacingWindowEntryCount is the number of entries between two decisions.
	pacingWindowEntryCount = 16
	// A window with fewer requests, or a lower rate, has too few to merge or to judge.
	minPacedRequestCount      = 2 * pacingWindowEntryCount
	minPacedRequestsPerSecond = 1000
	// pacingPhaseCount is the number of equal parts of entryInterval in which arrivals are counted.
	pacingPhaseCount = 4
	// A paced window ends early if a phase is still empty after this many entries and requests.
	minJudgedEntryCount   = 4
	minJudgedRequestCount = 20
	// After a window that delayed its clients, pacing stops for a time that quadruples within these limits.
	minPacingBackoff = 100 * time.Millisecond
	maxPacingBackoff = 6400 * time.Millisecond
)

// entryPacer decides whether the leader delays its next entry. A round of replication costs
// every member the same wakeups and fsync whatever it carries, so fewer rounds save CPU.
//
// A delay lowers the throughput of clients that wait for one response before they send the
// next request. Their requests arrive in a burst after each round, while those of independent
// clients arrive evenly. So pacing continues only while the leader's own requests arrive in
// every phase of the interval. See journal/write-path.md.
type entryPacer struct {
	isPacing        bool
	lastEntryTime   time.Time
	backoff         time.Duration
	backoffEndTime  time.Time
	windowStartTime time.Time
	// The counts are those of the current window.
	entryCount, requestCount int
	phaseRequestCounts       [pacingPhaseCount]int
}

// recordRequest counts a request of one of this member's clients.
func (p *entryPacer) recordRequest(now time.Time) {
	p.requestCount++
	if elapsed := now.Sub(p.lastEntryTime); elapsed >= 0 && elapsed < entryInterval {
		p.phaseRequestCounts[elapsed*pacingPhaseCount/entryInterval]++
	}
}

// recordEntry counts an appended entry, and reports whether the next one waits for entryInterval.
func (p *entryPacer) recordEntry(now time.Time) (shouldDelay bool) {
	p.lastEntryTime = now
	p.entryCount++
	if isWindowOver := p.entryCount == pacingWindowEntryCount || p.isPacing && p.hasEmptyPhase(); !isWindowOver {
		return p.isPacing
	}
	if p.isPacing {
		if p.hasEvenArrivals() {
			p.backoff /= 2
		} else {
			p.backoff = min(max(4*p.backoff, minPacingBackoff), maxPacingBackoff)
			p.backoffEndTime = now.Add(p.backoff)
		}
	}
	isBusy := p.requestCount >= minPacedRequestCount && float64(p.requestCount) >= minPacedRequestsPerSecond*now.Sub(p.windowStartTime).Seconds()
	p.isPacing = isBusy && !now.Before(p.backoffEndTime)
	p.windowStartTime, p.entryCount, p.requestCount, p.phaseRequestCounts = now, 0, 0, [pacingPhaseCount]int{}
	return p.isPacing
}

func (p *entryPacer) hasEmptyPhase() bool {
	return p.entryCount >= minJudgedEntryCount && p.requestCount >= minJudgedRequestCount && slices.Min(p.phaseRequestCounts[:]) == 0
}

// hasEvenArrivals reports whether every phase had more than half of the mean number of requests.
func (p *entryPacer) hasEvenArrivals() bool {
	totalCount := 0
	for _, count := range p.phaseRequestCounts {
		totalCount += count
	}
	return 2*pacingPhaseCount*slices.Min(p.phaseRequestCounts[:]) > totalCount
}
