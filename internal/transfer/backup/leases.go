package backup

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"levee.example/levee/internal/base/wait"
	"levee.example/levee/internal/storage/mvcc"
	"levee.example/levee/internal/tenant"
	"levee.example/levee/internal/write/changes"
)

const (
	// newLeaseTimeout is the longest delay of a segment for the TTLs of its keys' leases.
	newLeaseTimeout = time.Second
	// listingTimeDivisor limits the listings of leases to this fraction of the time.
	listingTimeDivisor = 10
	// maxListingTimePerLease bounds the work of a listing. Any further time is a wait for the member.
	maxListingTimePerLease = 5 * time.Microsecond
	// concurrentLeaseBatchCount gives about 5,000 leases a second at a round trip of 60 ms.
	concurrentLeaseBatchCount = 8
)

// leaseTable has the leases that a session has recorded. The cluster has no events for leases, so the session lists them.
type leaseTable struct {
	recorded map[mvcc.LeaseID]packedLease
	// tenantNames has each owner that the session has recorded once, and tenantIndexes is its inverse.
	tenantNames   []string
	tenantIndexes map[string]uint32
	// unreadIDs has the leases of keys whose TTL or owner may be unrecorded. Only a complete leaseBatch removes one.
	unreadIDs map[mvcc.LeaseID]unreadLease
	// inheritedRevision is the UnreadLeaseRevision of the previous session, until the first listing is recorded.
	inheritedRevision mvcc.Revision
	// listingCount is the number of listings that have started.
	listingCount uint64
	// firstIndex is the session's first segment.
	firstIndex segmentIndex
	// uncheckedSnapshots has those that no later listing has followed, oldest first.
	uncheckedSnapshots []snapshotLeases
}

// unreadLease has the first and the last revision of the Puts that need a read of the lease.
type unreadLease struct{ firstRevision, lastRevision mvcc.Revision }

type recordedLease struct {
	ttlSeconds int64
	// listingCount is that of the table when the lease was last seen to exist.
	listingCount uint64
	// tenantName is the last owner that was recorded. It is current if isOwnerRead.
	tenantName  string
	isOwnerRead bool
	// isOutdated means that a recheck has read another TTL or owner.
	isOutdated bool
}

// listingsPerProvisionalRead separates the reads of a TTL that may be provisional, because it may be final too.
const listingsPerProvisionalRead = 4

func newLeaseTable(open segmentRecord) leaseTable {
	return leaseTable{
		firstIndex: open.Index, inheritedRevision: open.UnreadLeaseRevision, recorded: map[mvcc.LeaseID]packedLease{}, unreadIDs: map[mvcc.LeaseID]unreadLease{},
		tenantIndexes: map[string]uint32{},
	}
}

func (t *leaseTable) addKey(put changes.Change) {
	// A new key can belong to a later grant of the same ID. So can an existing key, but that is left to recheckLeases,
	// because the reads of unreadIDs delay time marks, segments and the head.
	if _, isRecorded := t.recorded[put.Lease]; put.Lease != mvcc.NoLease && (!isRecorded || put.Version == 1) {
		t.unreadIDs[put.Lease] = unreadLease{firstRevision: cmp.Or(t.unreadIDs[put.Lease].firstRevision, put.Revision), lastRevision: put.Revision}
	}
}

// markRead takes the revision that the watch had reached before the read of the lease id.
func (t *leaseTable) markRead(id mvcc.LeaseID, revision mvcc.Revision) {
	if unread := t.unreadIDs[id]; unread.lastRevision > revision {
		t.unreadIDs[id] = unreadLease{firstRevision: max(unread.firstRevision, revision+1), lastRevision: unread.lastRevision}
	} else {
		delete(t.unreadIDs, id)
	}
}

// getUnreadRevision returns the value of segmentRecord.UnreadLeaseRevision.
func (t *leaseTable) getUnreadRevision() mvcc.Revision {
	revision := t.inheritedRevision
	for _, unread := range t.unreadIDs {
		revision = min(cmp.Or(revision, unread.firstRevision), unread.firstRevision)
	}
	return revision
}

// leaseRequest selects the leases to read. The watch has reached revision before that.
type leaseRequest struct {
	ids      []mvcc.LeaseID
	revision mvcc.Revision
}

func (s *session) listUnreadLeasesLocked() leaseRequest {
	return leaseRequest{ids: slices.Collect(maps.Keys(s.leases.unreadIDs)), revision: s.open.LastRevision}
}

// leaseBatch has the TTLs and the owners of ids. They are recorded together, so that no segment ends between them.
type leaseBatch struct {
	leaseRequest
	// ttlSeconds is the result of follow.Reader.ReadLeaseTTLs.
	ttlSeconds []int64
	// tenantNames is nil after a failure.
	tenantNames []string
	// isComplete is false after a failure.
	isComplete bool
}

// readLeases passes the batches to consume one at a time, also those that have failed.
func (s *session) readLeases(ctx context.Context, request leaseRequest, consume func(leaseBatch)) error {
	var consumeMutex sync.Mutex
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(concurrentLeaseBatchCount)
	for ids := range slices.Chunk(request.ids, tenant.MaxLeaseOwnerCount) {
		group.Go(func() (err error) {
			if err := ctx.Err(); err != nil {
				return err
			}
			batch := leaseBatch{leaseRequest: leaseRequest{ids: ids, revision: request.revision}}
			if batch.ttlSeconds, err = s.reader.ReadLeaseTTLs(ctx, ids); err == nil {
				batch.tenantNames, err = s.reader.ReadLeaseOwners(ctx, ids)
			}
			batch.isComplete = err == nil
			consumeMutex.Lock()
			defer consumeMutex.Unlock()
			consume(batch)
			return err
		})
	}
	return group.Wait()
}

// addLeasesLocked also records the TTLs of a batch that has failed, because a key whose lease has none expires early.
func (s *session) addLeasesLocked(batch leaseBatch) {
	for index, id := range batch.ids {
		earlierGrantRevision := s.getEarlierGrantRevisionLocked(id, batch.ttlSeconds[index])
		if batch.isComplete {
			s.leases.markRead(id, batch.revision)
		}
		if batch.ttlSeconds[index] == 0 {
			continue
		}
		previous, _ := s.leases.getLease(id)
		lease := recordedLease{ttlSeconds: batch.ttlSeconds[index], listingCount: s.leases.listingCount, tenantName: previous.tenantName}
		if lease.isOwnerRead = batch.tenantNames != nil; lease.isOwnerRead {
			lease.tenantName = batch.tenantNames[index]
		}
		if lease.ttlSeconds != previous.ttlSeconds || lease.tenantName != previous.tenantName {
			change := changes.Change{Kind: changes.SetLease, Lease: id, Revision: earlierGrantRevision, TTLSeconds: lease.ttlSeconds, Key: []byte(lease.tenantName)}
			_ = s.addChangeLocked(change) // writeErr has the error.
		}
		s.leases.setLease(id, lease)
	}
}

func (s *session) addLeases(batch leaseBatch) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.addLeasesLocked(batch)
}

// recordListedLeases omits a batch that has failed. The last segment still reads the leases of its keys.
func (s *session) recordListedLeases(ctx context.Context, request leaseRequest) error {
	return s.readLeases(ctx, request, func(batch leaseBatch) {
		if batch.isComplete {
			s.addLeases(batch)
		}
	})
}

// getListingDelay returns the pause after a listing of leaseCount leases. Only their work counts, not an outage during the listing.
func getListingDelay(listingTime, previousListingTime time.Duration, leaseCount int) time.Duration {
	return min(listingTimeDivisor*min(listingTime, previousListingTime, time.Duration(leaseCount)*maxListingTimePerLease), time.Minute)
}

func (s *session) countRecordedLeases() int {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return len(s.leases.recorded)
}

func (s *session) recordLeases(ctx context.Context) error {
	for previousListingTime := time.Duration(0); ctx.Err() == nil; {
		startTime := time.Now()
		request, err := s.listUnrecordedLeases(ctx)
		listingTime := time.Since(startTime)
		if err == nil {
			err = s.recordListedLeases(ctx, request)
		}
		if err == nil {
			err = s.recordRemovedLeases(ctx)
		}
		if err != nil {
			return err
		}
		s.recordPollTime(&s.pollTimes.leaseTime, startTime)
		_ = wait.SleepFor(ctx, max(s.getPollInterval(), getListingDelay(listingTime, previousListingTime, s.countRecordedLeases()))) // The loop's condition checks ctx.
		previousListingTime = listingTime
	}
	return ctx.Err()
}

// listUnrecordedLeases returns the leases whose TTL or owner must be read.
// It also updates the listingCount of each recorded lease that exists.
func (s *session) listUnrecordedLeases(ctx context.Context) (request leaseRequest, _ error) {
	listedRevision, err := s.reader.LimitConfirmedRevision(ctx, s.getOpenSegment().LastRevision)
	if err != nil {
		return request, err
	}
	s.mutex.Lock()
	s.leases.listingCount++
	s.leaseEvidence.listedRevision = listedRevision
	s.mutex.Unlock()
	listed, err := s.reader.ListLeases(ctx)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	request = s.listUnreadLeasesLocked()
	for _, id := range listed {
		s.leaseEvidence.addListedLease(id)
		lease, isRecorded := s.leases.getLease(id)
		if isRecorded {
			lease.listingCount = s.leases.listingCount
			s.leases.setLease(id, lease)
		}
		switch _, isRequested := s.leases.unreadIDs[id]; {
		case isRequested:
		case !isRecorded || lease.isOutdated || !lease.isOwnerRead || s.leases.listingCount%listingsPerProvisionalRead == 0 && s.reader.MayBeProvisional(lease.ttlSeconds):
			request.ids = append(request.ids, id)
		}
	}
	return request, err
}

// recordRemovedLeases removes the leases that the last listing lacks, after the deletions of their keys.
func (s *session) recordRemovedLeases(ctx context.Context) error {
	revision, err := s.reader.ReadRevision(ctx)
	for err == nil && s.getOpenSegment().LastRevision < revision {
		err = wait.SleepFor(ctx, min(markInterval, s.Interval))
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for id, packed := range s.leases.recorded {
		if err == nil && s.leases.unpackLease(packed).listingCount < s.leases.listingCount {
			err = s.removeLeaseLocked(id)
		}
	}
	if err == nil {
		err = s.removeSnapshotLeasesLocked()
	}
	if err == nil {
		s.leases.inheritedRevision, err = 0, s.confirmListingLocked()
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
