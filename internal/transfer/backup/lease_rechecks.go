package backup

import (
	"context"
	"maps"
	"slices"

	"levee.example/levee/internal/base/wait"
	"levee.example/levee/internal/storage/mvcc"
)

// recheckedLeaseCount is the number of recorded leases that are read again in each maxPollInterval.
const recheckedLeaseCount = 256

// recheckLeases reads the recorded leases in a cycle. Neither a listing nor an event shows that one was revoked and granted again without a new key.
func (s *session) recheckLeases(ctx context.Context) error {
	var remainingIDs []mvcc.LeaseID
	for wait.SleepFor(ctx, maxPollInterval) == nil {
		if len(remainingIDs) == 0 {
			s.mutex.Lock()
			remainingIDs = slices.Collect(maps.Keys(s.leases.recorded))
			s.mutex.Unlock()
		}
		count := min(len(remainingIDs), recheckedLeaseCount)
		if err := s.readLeases(ctx, leaseRequest{ids: remainingIDs[:count]}, s.markOutdatedLeases); err != nil {
			return err
		}
		remainingIDs = remainingIDs[count:]
	}
	return ctx.Err()
}

// markOutdatedLeases leaves the recording to the next listing, because batch can be older than the table.
func (s *session) markOutdatedLeases(batch leaseBatch) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for index, id := range batch.ids {
		lease, isRecorded := s.leases.getLease(id)
		hasOtherOwner := batch.tenantNames != nil && batch.tenantNames[index] != lease.tenantName
		if ttlSeconds := batch.ttlSeconds[index]; isRecorded && ttlSeconds != 0 && (ttlSeconds != lease.ttlSeconds || hasOtherOwner) {
			lease.isOutdated = true
			s.leases.setLease(id, lease)
		}
	}
}

// getEarlierGrantRevisionLocked returns zero, unless ttlSeconds shows a later grant of id than the recorded one.
// The result is then the last revision whose keys of id all precede the read of the recorded grant.
func (s *session) getEarlierGrantRevisionLocked(id mvcc.LeaseID, ttlSeconds int64) mvcc.Revision {
	previous, isRecorded := s.leases.getLease(id)
	if !isRecorded || ttlSeconds == previous.ttlSeconds || s.reader.MayBeProvisional(previous.ttlSeconds) {
		return 0
	} else if unread, isUnread := s.leases.unreadIDs[id]; isUnread {
		return unread.firstRevision - 1
	}
	return s.open.LastRevision
}
