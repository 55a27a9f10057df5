package follow

import (
	"context"
	"maps"
	"sync"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"

	"levee.example/levee/internal/base/wait"
	"levee.example/levee/internal/storage/mvcc"
)

// spooledLeaseBudgetBytes is the part of the memory budget for which spooledLeases may have one lease. That takes about a sixteenth of it.
const spooledLeaseBudgetBytes = 1024

// spooledLeases has the TTLs of the leases of Puts that no listing covers yet. The copier lists only while the target keeps up,
// and the source may be lost before it continues. It is safe for concurrent use.
type spooledLeases struct {
	maxCount int

	mutex  sync.Mutex
	leases map[mvcc.LeaseID]spooledLease
	// deletionRevision is that of the feed's last deletion, and coveredRevision is the last argument of removeThrough.
	deletionRevision, coveredRevision mvcc.Revision
	// listing is nil, or a listing that waits for the copier to reach its revision. The copier has used no later one.
	listing *leaseListing
	// copierListingCount is the number of calls of replaceListing.
	copierListingCount uint64
}

type spooledLease struct {
	// revision is that of the last Put. ttlSeconds is zero until it has been read.
	revision   mvcc.Revision
	ttlSeconds int64
	// isOverdue means that the lease has outlasted a refreshInterval.
	isOverdue bool
}

func newSpooledLeases(budgetBytes int64) *spooledLeases {
	return &spooledLeases{maxCount: int(budgetBytes / spooledLeaseBudgetBytes), leases: map[mvcc.LeaseID]spooledLease{}}
}

func (s *spooledLeases) addResponse(response *pb.WatchResponse) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, event := range response.Events {
		if event.Type == mvccpb.Event_DELETE {
			s.deletionRevision = max(s.deletionRevision, mvcc.Revision(event.Kv.ModRevision))
		}
		id := mvcc.LeaseID(event.Kv.Lease)
		if lease, exists := s.leases[id]; id != mvcc.NoLease && (exists || len(s.leases) < s.maxCount) {
			lease.revision = max(lease.revision, mvcc.Revision(event.Kv.ModRevision))
			s.leases[id] = lease
		}
	}
}

// getTTL returns seconds, or zero if the TTL is unknown.
func (s *spooledLeases) getTTL(id mvcc.LeaseID) int64 {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.leases[id].ttlSeconds
}

// removeThrough takes the target's revision at a listing, which has copied the TTLs of all Puts up to it.
func (s *spooledLeases) removeThrough(revision mvcc.Revision) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.coveredRevision = revision
	maps.DeleteFunc(s.leases, func(_ mvcc.LeaseID, lease spooledLease) bool { return lease.revision <= revision })
}

// selectOverdueLeases returns the leases without a TTL that its previous call has seen too.
func (s *spooledLeases) selectOverdueLeases() (ids []mvcc.LeaseID) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for id, lease := range s.leases {
		if !lease.isOverdue {
			lease.isOverdue = true
			s.leases[id] = lease
		} else if lease.ttlSeconds == 0 {
			ids = append(ids, id)
		}
	}
	return ids
}

// readUntilCanceled ignores errors, which the copier's own reads report.
func (s *spooledLeases) readUntilCanceled(ctx context.Context, source *source) {
	for wait.SleepFor(ctx, refreshInterval) == nil {
		ids := s.selectOverdueLeases()
		ttlSeconds, err := source.readLeaseTTLs(ctx, ids)
		s.mutex.Lock()
		for index, id := range ids {
			if lease, exists := s.leases[id]; exists && ttlSeconds[index] > 0 {
				lease.ttlSeconds = ttlSeconds[index]
				s.leases[id] = lease
			} else if err == nil {
				delete(s.leases, id)
			}
		}
		s.mutex.Unlock()
	}
}
