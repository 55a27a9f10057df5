package api

import (
	"slices"
	"time"

	"levee.example/levee/internal/storage/mvcc"
)

// A stream that renews fewer than highRateLeaseCount leases in renewalRateInterval needs less than
// the ten messages per second that it gets beside thousands of writes.
const (
	highRateLeaseCount  = 16
	renewalRateInterval = 4 * time.Second
)

// renewalRateDetector counts the distinct leases of one stream in consecutive intervals.
type renewalRateDetector struct {
	intervalStart time.Time
	leaseIDs      []mvcc.LeaseID
}

func (d *renewalRateDetector) addRenewals(ids []mvcc.LeaseID, now time.Time) (isRateHigh bool) {
	if now.Sub(d.intervalStart) > renewalRateInterval {
		d.intervalStart, d.leaseIDs = now, d.leaseIDs[:0]
	}
	for _, id := range ids {
		if len(d.leaseIDs) < highRateLeaseCount && !slices.Contains(d.leaseIDs, id) {
			d.leaseIDs = append(d.leaseIDs, id)
		}
	}
	return len(d.leaseIDs) == highRateLeaseCount
}
