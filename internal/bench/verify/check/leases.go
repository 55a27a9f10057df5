package check

import (
	"time"

	"levee.example/levee/internal/bench/verify/history"
)

// checkLeases checks that no lease ends earlier than one TTL after an
// acknowledged grant or renewal was sent, and that no lease outlives the round.
func (c *checker) checkLeases() {
	// endTimes holds the earliest time at which a client saw that a lease had ended.
	endTimes, revokeTimes := map[int64]time.Duration{}, map[int64]time.Duration{}
	keepEarliest := func(times map[int64]time.Duration, lease int64, candidate time.Duration) {
		if current, isPresent := times[lease]; !isPresent || candidate < current {
			times[lease] = candidate
		}
	}
	for lease, revision := range c.leaseDeletions {
		keepEarliest(endTimes, lease, revision.ReceiveTime)
	}
	for _, operation := range c.history.LeaseOperations {
		if operation.Kind == history.LeaseRevoke {
			keepEarliest(revokeTimes, operation.Lease, operation.StartTime)
		} else if operation.Kind == history.LeaseRenew && operation.Error == nil && operation.TTL <= 0 {
			keepEarliest(endTimes, operation.Lease, operation.EndTime)
		}
	}
	for lease, endTime := range endTimes {
		if revokeTime, isRevoked := revokeTimes[lease]; isRevoked && revokeTime < endTime {
			delete(endTimes, lease)
		} else if c.leaseDeletions[lease] != nil {
			c.result.Counts[LeaseExpiries]++
		}
	}
	for _, operation := range c.history.LeaseOperations {
		if operation.Error != nil || operation.TTL <= 0 {
			continue
		}
		c.result.Counts[LeaseRenewals]++
		if endTime, isExpired := endTimes[operation.Lease]; isExpired && endTime < operation.StartTime+operation.TTL {
			c.reportViolation(LeaseLifetime, "lease %x had expired at %v, although its %s %v returned a TTL of %v",
				operation.Lease, endTime, operation.Kind, operation.Call, operation.TTL)
		}
	}
	for _, keyValue := range c.model.readRange(history.NewPrefixRange(c.history.KeyPrefix), c.model.revision) {
		if keyValue.Lease != 0 {
			c.reportViolation(LeaseLifetime, "key %q still exists at the end, although its lease %x is no longer renewed", keyValue.Key, keyValue.Lease)
		}
	}
}
