package api

import (
	"cmp"
	"slices"
	"time"

	"levee.example/levee/internal/storage/mvcc"
)

// A stream that renews highRateLeaseCount leases in renewalRateInterval gets the unlimited window before any backlog of writes.
// Behind a backlog, too few renewals arrive to show their rate, so a second lease suffices there.
const (
	highRateLeaseCount  = 16
	renewalRateInterval = 4 * time.Second
)

// renewalRateDetector counts the distinct leases of one stream in consecutive intervals.
type renewalRateDetector struct {
	intervalStart time.Time
	leaseIDs      []mvcc.LeaseID
	// The next two fields cover all intervals.
	firstID          mvcc.LeaseID
	hasSeveralLeases bool
}

func (d *renewalRateDetector) addRenewals(ids []mvcc.LeaseID, now time.Time) (isRateHigh bool) {
	if now.Sub(d.intervalStart) > renewalRateInterval {
		d.intervalStart, d.leaseIDs = now, d.leaseIDs[:0]
	}
	for _, id := range ids {
		d.firstID = cmp.Or(d.firstID, id)
		d.hasSeveralLeases = d.hasSeveralLeases || id != d.firstID
		if len(d.leaseIDs) < highRateLeaseCount && !slices.Contains(d.leaseIDs, id) {
			d.leaseIDs = append(d.leaseIDs, id)
		}
	}
	return len(d.leaseIDs) == highRateLeaseCount
}
