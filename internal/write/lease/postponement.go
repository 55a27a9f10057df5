package lease

import (
	"maps"
	"time"
)

const (
	// maxPostponement limits the time by which a lease outlasts its TTL while its stream is delayed.
	maxPostponement = 5 * time.Second
	// delayReportLifetime spans lost reports, and the forwarding of the renewals after the delay has ended.
	delayReportLifetime = time.Second
	// delayReportSizeBytes is a slot of delayReports at the lowest load factor.
	delayReportSizeBytes = 24
)

// delayReports has the time of each delayed stream's latest report, in milliseconds modulo 2^32.
type delayReports map[streamID]uint32

// recordDelayLocked keeps at most one report for each lease, and MaxRenewalCount more.
func (t *Timers) recordDelayLocked(id streamID, nowMilliseconds int64) {
	if t.delays == nil {
		t.delays = delayReports{}
	}
	if _, isKnown := t.delays[id]; isKnown || len(t.delays) < int(t.table.count)+MaxRenewalCount {
		t.delays[id] = uint32(nowMilliseconds)
	}
}

func (t *Timers) removeOldDelaysLocked(nowMilliseconds int64) {
	maps.DeleteFunc(t.delays, func(_ streamID, reportMilliseconds uint32) bool {
		return int64(uint32(nowMilliseconds)-reportMilliseconds) > delayReportLifetime.Milliseconds()
	})
	if len(t.delays) == 0 {
		t.delays = nil // An empty map would keep its memory.
	}
}

// tryPostponeLocked moves a deadline that has passed to nowMilliseconds, so that the next check decides again.
func (t *Timers) tryPostponeLocked(overdue *timer, nowMilliseconds int64) bool {
	totalMilliseconds := int64(overdue.postponedMilliseconds) + nowMilliseconds - overdue.deadlineMilliseconds
	if _, isDelayed := t.delays[overdue.streamID]; !isDelayed || overdue.removal == expiring || totalMilliseconds > maxPostponement.Milliseconds() {
		return false
	}
	overdue.deadlineMilliseconds, overdue.postponedMilliseconds = nowMilliseconds, uint16(totalMilliseconds)
	return true
}
