package backup

import (
	"context"
	"maps"
	"slices"
	"time"

	"levee.example/levee/internal/base/wait"
	"levee.example/levee/internal/storage/mvcc"
	"levee.example/levee/internal/tenant"
	"levee.example/levee/internal/transfer/changes"
)

const (
	// newLeaseTimeout is the longest delay of a segment for the TTLs of its keys' leases.
	newLeaseTimeout = time.Second
	// listingTimeDivisor limits the listings of leases to this fraction of the time.
	listingTimeDivisor = 10
)

// leaseTable has the leases that a session has recorded. The cluster has no events for leases, so the session lists them.
type leaseTable struct {
	recorded map[mvcc.LeaseID]recordedLease
	// unreadIDs has the leases of the open segment's keys whose TTL may be unrecorded.
	unreadIDs map[mvcc.LeaseID]struct{}
	// listingCount is the number of listings that have started.
	listingCount uint64
	// firstIndex is the session's first segment.
	firstIndex segmentIndex
}

type recordedLease struct {
	ttlSeconds int64
	// listingCount is that of the table when the lease was last seen to exist.
	listingCount uint64
	// tenantName is the last owner that was recorded. It is current if isOwnerRead.
	tenantName  string
	isOwnerRead bool
}

// listingsPerProvisionalRead separates the reads of a TTL that may be provisional, because it may be final too.
const listingsPerProvisionalRead = 4

func newLeaseTable(firstIndex segmentIndex) leaseTable {
	return leaseTable{firstIndex: firstIndex, recorded: map[mvcc.LeaseID]recordedLease{}, unreadIDs: map[mvcc.LeaseID]struct{}{}}
}

func (t *leaseTable) addKey(put changes.Change) {
	// A new key can belong to a later grant of the same ID.
	if _, isRecorded := t.recorded[put.Lease]; put.Lease != mvcc.NoLease && (!isRecorded || put.Version == 1) {
		t.unreadIDs[put.Lease] = struct{}{}
	}
}

func (t *leaseTable) takeUnreadIDs() []mvcc.LeaseID {
	defer clear(t.unreadIDs)
	return slices.Collect(maps.Keys(t.unreadIDs))
}

// leaseBatch has the TTLs and the owners of ids. They are recorded together, so that no segment ends between them.
type leaseBatch struct {
	ids []mvcc.LeaseID
	// ttlSeconds is the result of follow.Reader.ReadLeaseTTLs.
	ttlSeconds []int64
	// tenantNames is shorter than ids after a failure.
	tenantNames []string
}

// readLeases also returns what it has read before a failure. It reads all TTLs first, because a key whose lease has none expires early.
func (s *session) readLeases(ctx context.Context, ids []mvcc.LeaseID) (batch leaseBatch, err error) {
	batch.ids = ids
	if batch.ttlSeconds, err = s.reader.ReadLeaseTTLs(ctx, ids); err != nil {
		return batch, err
	}
	for chunk := range slices.Chunk(ids, tenant.MaxLeaseOwnerCount) {
		names, err := s.reader.ReadLeaseOwners(ctx, chunk)
		if err != nil {
			return batch, err
		}
		batch.tenantNames = append(batch.tenantNames, names...)
	}
	return batch, nil
}

func (s *session) addLeasesLocked(batch leaseBatch) {
	for index, id := range batch.ids {
		if batch.ttlSeconds[index] == 0 {
			continue
		}
		previous := s.leases.recorded[id]
		lease := recordedLease{ttlSeconds: batch.ttlSeconds[index], listingCount: s.leases.listingCount, tenantName: previous.tenantName}
		if lease.isOwnerRead = index < len(batch.tenantNames); lease.isOwnerRead {
			lease.tenantName = batch.tenantNames[index]
		}
		if lease.ttlSeconds != previous.ttlSeconds || lease.tenantName != previous.tenantName {
			_ = s.addChangeLocked(changes.Change{Kind: changes.SetLease, Lease: id, TTLSeconds: lease.ttlSeconds, Key: []byte(lease.tenantName)}) // writeErr has the error.
		}
		s.leases.recorded[id] = lease
	}
}

// recordListedLeases records nothing after a failure. The last segment still reads the leases of its keys.
func (s *session) recordListedLeases(ctx context.Context, ids []mvcc.LeaseID) error {
	batch, err := s.readLeases(ctx, ids)
	if err != nil {
		return err
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.addLeasesLocked(batch)
	return nil
}

func (s *session) recordLeases(ctx context.Context) error {
	for ctx.Err() == nil {
		startTime := time.Now()
		unrecordedIDs, err := s.listUnrecordedLeases(ctx)
		listingTime := time.Since(startTime)
		if err == nil {
			err = s.recordListedLeases(ctx, unrecordedIDs)
		}
		if err == nil {
			err = s.recordRemovedLeases(ctx)
		}
		if err != nil {
			return err
		}
		_ = wait.SleepFor(ctx, max(s.getPollInterval(), min(listingTimeDivisor*listingTime, time.Minute))) // The loop's condition checks ctx.
	}
	return ctx.Err()
}

// listUnrecordedLeases returns the leases whose TTL or owner must be read. It also updates the listingCount of each recorded lease that exists.
func (s *session) listUnrecordedLeases(ctx context.Context) (unrecordedIDs []mvcc.LeaseID, _ error) {
	s.mutex.Lock()
	s.leases.listingCount++
	s.mutex.Unlock()
	listed, err := s.reader.ListLeases(ctx)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, status := range listed {
		id := mvcc.LeaseID(status.ID)
		if lease, isRecorded := s.leases.recorded[id]; isRecorded {
			lease.listingCount = s.leases.listingCount
			s.leases.recorded[id] = lease
			if !lease.isOwnerRead || s.leases.listingCount%listingsPerProvisionalRead == 0 && s.reader.MayBeProvisional(lease.ttlSeconds) {
				unrecordedIDs = append(unrecordedIDs, id)
			}
		} else {
			unrecordedIDs = append(unrecordedIDs, id)
		}
	}
	return unrecordedIDs, err
}

// recordRemovedLeases removes the leases that the last listing lacks, after the deletions of their keys.
func (s *session) recordRemovedLeases(ctx context.Context) error {
	revision, err := s.reader.ReadRevision(ctx)
	for err == nil && s.getOpenSegment().LastRevision < revision {
		err = wait.SleepFor(ctx, min(markInterval, s.Interval))
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for id, lease := range s.leases.recorded {
		if err == nil && lease.listingCount < s.leases.listingCount {
			delete(s.leases.recorded, id)
			err = s.addChangeLocked(changes.Change{Kind: changes.RemoveLease, Lease: id})
		}
	}
	// The table lacks the leases that have ended before the session. A reader finds them, and a new chain has none.
	if err == nil && s.leases.listingCount == 1 && s.leases.firstIndex != s.open.ChainIndex {
		// It takes effect only at the segment's end.
		if s.open.AllLeasesSince = s.leases.firstIndex; s.Interval > maxSettingsAge {
			s.segmentFull.Notify()
		}
	}
	return err
}
