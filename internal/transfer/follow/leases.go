package follow

import (
	"cmp"
	"context"
	"slices"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc"

	"levee.example/levee/internal/storage/mvcc"
	"levee.example/levee/internal/transfer/snapshot/etcdfile"
	"levee.example/levee/internal/write/changes"
)

const (
	// provisionalTTLSeconds stands in for a TTL that has not been read yet. It takes effect only after a forced promotion.
	provisionalTTLSeconds  = 60
	concurrentTTLReadCount = 64
	// recheckedLeaseCount is the number of copied TTLs that each listing reads again. A lease can be revoked and granted again between two listings.
	recheckedLeaseCount = 256
)

// leaseCopier keeps the target's leases equal to the source's. The source has no events for leases, so it lists them.
type leaseCopier struct {
	source  *source
	target  *connection
	batcher *changes.Batcher
	// leases has every lease of the target, including the changes in batcher.
	leases map[mvcc.LeaseID]copiedLease
	// storedCount is the number of leases without isAbsent. maxStoredCount is the target's limit, or zero if that is unknown or does not apply.
	storedCount, maxStoredCount int
	// putIDs has the leases of the Puts of putRevision, which may be open.
	putRevision mvcc.Revision
	putIDs      map[mvcc.LeaseID]bool
	// startRevision is the target's when the session began to follow the source's events.
	startRevision mvcc.Revision
	// lastRecheckedID is where selectRecheckedLeases continues.
	lastRecheckedID mvcc.LeaseID
	// The session's last listing reflects the revokes up to listedRevision, which the target had. confirmedRevision is that of its last changes.ConfirmLeases.
	listedRevision, confirmedRevision mvcc.Revision
	spooled                           *spooledLeases
}

type copiedLease struct {
	// removalRevision is zero, or a revision by which the source had removed the lease and its keys.
	removalRevision mvcc.Revision
	// existenceRevision precedes that removal.
	existenceRevision mvcc.Revision
	// ttlSeconds is the target's, or zero if that is unknown. isTTLCopied means that the source has confirmed it.
	ttlSeconds  int64
	isTTLCopied bool
	// isListed is used only during copyLeases and replaceLeases.
	isListed bool
	// isAbsent means that a listing has found the lease, and the target may lack it, because its TTL was not read.
	isAbsent bool
}

func (l *leaseCopier) loadTargetLeases(ctx context.Context, target *connection) error {
	listed, err := target.listLeases(ctx)
	for _, lease := range listed {
		l.leases[mvcc.LeaseID(lease.ID)] = copiedLease{}
	}
	l.storedCount = len(l.leases)
	return err
}

func (l *leaseCopier) setLease(ctx context.Context, id mvcc.LeaseID, ttlSeconds int64) error {
	previous, exists := l.leases[id]
	if !exists || previous.isAbsent {
		l.storedCount++
	}
	if l.leases[id] = (copiedLease{ttlSeconds: ttlSeconds, isTTLCopied: true}); previous.ttlSeconds == ttlSeconds && ttlSeconds != 0 {
		return nil
	}
	return l.batcher.AddChange(ctx, changes.Change{Kind: changes.SetLease, Lease: id, TTLSeconds: ttlSeconds})
}

func (l *leaseCopier) removeLease(ctx context.Context, id mvcc.LeaseID) error {
	if !l.leases[id].isAbsent {
		l.storedCount--
	}
	delete(l.leases, id)
	return l.batcher.AddChange(ctx, changes.Change{Kind: changes.RemoveLease, Lease: id})
}

// replaceLeases gives the target the leases of file, whose keys it must have. The removals come first, so that the target never holds more.
func (l *leaseCopier) replaceLeases(ctx context.Context, file *etcdfile.File) error {
	err := file.VisitLeases(func(stored etcdfile.Lease) error {
		if lease, exists := l.leases[stored.ID]; exists {
			lease.isListed = true
			l.leases[stored.ID] = lease
		}
		return nil
	})
	for id, lease := range l.leases {
		if err == nil && !lease.isListed {
			err = l.removeLease(ctx, id)
		}
	}
	if err != nil {
		return err
	}
	return file.VisitLeases(func(lease etcdfile.Lease) error { return l.setLease(ctx, lease.ID, lease.TTLSeconds) })
}

// addKey gives the target the lease of keyValue, so that no key is without its lease.
func (l *leaseCopier) addKey(ctx context.Context, keyValue *mvccpb.KeyValue) (err error) {
	id := mvcc.LeaseID(keyValue.Lease)
	if id == mvcc.NoLease {
		return nil
	}
	if revision := mvcc.Revision(keyValue.ModRevision); revision != l.putRevision || l.putIDs == nil {
		l.putRevision, l.putIDs = revision, map[mvcc.LeaseID]bool{}
	}
	l.putIDs[id] = true
	if lease, exists := l.leases[id]; !exists || lease.isAbsent {
		if err := l.evictLeasesIfFull(ctx); err != nil {
			return err
		}
		err = l.setLease(ctx, id, cmp.Or(l.spooled.getTTL(id), provisionalTTLSeconds))
	}
	// Any Put can belong to a later grant of the same ID.
	l.leases[id] = copiedLease{ttlSeconds: l.leases[id].ttlSeconds}
	return err
}

// copyLeases returns the source's revision. A removal waits until targetRevision includes the deletion of the lease's keys.
func (l *leaseCopier) copyLeases(ctx context.Context, targetRevision mvcc.Revision) (sourceRevision mvcc.Revision, _ error) {
	listing, err := l.source.readLeaseListing(ctx)
	if err == nil {
		sourceRevision, err = l.source.readRevision(ctx)
	}
	if err != nil {
		return 0, err
	}
	l.spooled.replaceListing(listing)
	listedRevision := min(listing.revision, targetRevision)
	var copiedIDs, uncopiedIDs []mvcc.LeaseID
	for _, id := range listing.ids {
		lease, exists := l.leases[id]
		if !exists && listedRevision < l.startRevision {
			// The export of a standby omits the leases that may be revoked, and this listing may still have them.
			continue
		}
		lease.removalRevision, lease.isListed, lease.isAbsent = 0, true, lease.isAbsent || !exists
		if l.leases[id] = lease; !lease.isTTLCopied || l.source.mayBeProvisional(lease.ttlSeconds) {
			uncopiedIDs = append(uncopiedIDs, id)
		} else {
			copiedIDs = append(copiedIDs, id)
		}
	}
	confirmedRevision := listedRevision
	for id, lease := range l.leases {
		if !lease.isListed && lease.removalRevision == 0 {
			lease = copiedLease{removalRevision: sourceRevision, existenceRevision: l.listedRevision, isAbsent: lease.isAbsent}
		}
		lease.isListed = false
		if l.leases[id] = lease; lease.removalRevision != 0 && lease.removalRevision <= targetRevision {
			if err := l.removeLease(ctx, id); err != nil {
				return 0, err
			}
		} else if lease.removalRevision != 0 {
			confirmedRevision = min(confirmedRevision, lease.existenceRevision)
		}
	}
	if l.listedRevision = listedRevision; confirmedRevision > l.confirmedRevision {
		if err := l.confirmLeases(ctx, confirmedRevision); err != nil {
			return 0, err
		}
	}
	if err := l.copyTTLs(ctx, append(uncopiedIDs, l.selectRecheckedLeases(copiedIDs)...), len(listing.ids)); err != nil {
		return 0, err
	}
	l.spooled.removeThrough(targetRevision)
	return sourceRevision, nil
}

// confirmLeases requires that batcher has removed each lease that the source has revoked up to revision. A target below format version 5 records nothing.
func (l *leaseCopier) confirmLeases(ctx context.Context, revision mvcc.Revision) error {
	if l.batcher.RequestLimitBytes == 0 {
		return nil
	}
	l.confirmedRevision = revision
	return l.batcher.AddChange(ctx, changes.Change{Kind: changes.ConfirmLeases, Revision: revision})
}

// copySpooledTTLs replaces provisional TTLs without the source.
func (l *leaseCopier) copySpooledTTLs(ctx context.Context) error {
	for id, lease := range l.leases {
		if ttlSeconds := l.spooled.getTTL(id); ttlSeconds != 0 && ttlSeconds != lease.ttlSeconds && !lease.isTTLCopied {
			lease.ttlSeconds = ttlSeconds
			l.leases[id] = lease
			if err := l.batcher.AddChange(ctx, changes.Change{Kind: changes.SetLease, Lease: id, TTLSeconds: ttlSeconds}); err != nil {
				return err
			}
		}
	}
	return nil
}

// mayBeProvisional reports whether a TTL from the source can be the provisionalTTLSeconds of a standby. Its reader must keep reading it.
func (s *source) mayBeProvisional(ttlSeconds int64) bool {
	return s.wasFollowing.Load() && IsProvisionalTTL(ttlSeconds)
}

// IsProvisionalTTL reports whether ttlSeconds is what a standby has until it has copied a lease's TTL. A lease can also be granted with it.
func IsProvisionalTTL(ttlSeconds int64) bool { return ttlSeconds == provisionalTTLSeconds }

// selectRecheckedLeases returns the next recheckedLeaseCount of ids, in a cycle.
func (l *leaseCopier) selectRecheckedLeases(ids []mvcc.LeaseID) (selected []mvcc.LeaseID) {
	slices.Sort(ids)
	startIndex, _ := slices.BinarySearch(ids, l.lastRecheckedID)
	for offset := range min(len(ids), recheckedLeaseCount) {
		l.lastRecheckedID = ids[(startIndex+offset)%len(ids)]
		selected = append(selected, l.lastRecheckedID)
	}
	return selected
}

// readLeaseTTLs returns the granted TTL of each of ids in seconds, also after an error. It is zero if the lease is removed or was not read.
func (c *connection) readLeaseTTLs(ctx context.Context, ids []mvcc.LeaseID) ([]int64, error) {
	ttlSeconds := make([]int64, len(ids))
	group, groupContext := errgroup.WithContext(ctx)
	group.SetLimit(concurrentTTLReadCount)
	for index, id := range ids {
		group.Go(func() (err error) {
			ttlSeconds[index], err = callUnary(groupContext, c, func(ctx context.Context, member *grpc.ClientConn) (int64, error) {
				response, err := pb.NewLeaseClient(member).LeaseTimeToLive(ctx, &pb.LeaseTimeToLiveRequest{ID: int64(id)})
				return response.GetGrantedTTL(), err
			})
			return err
		})
	}
	return ttlSeconds, group.Wait()
}

// copyTTLs leaves a lease to a later listing if the target has room for all listedCount leases only after the pending removals.
func (l *leaseCopier) copyTTLs(ctx context.Context, ids []mvcc.LeaseID, listedCount int) error {
	ttlSeconds, err := l.source.readLeaseTTLs(ctx, ids)
	for index, id := range ids {
		if l.leases[id].isAbsent && l.isFull() && listedCount <= l.maxStoredCount {
			continue
		}
		// A lease that the source has removed since the listing has no TTL.
		if err == nil && ttlSeconds[index] > 0 {
			err = l.setLease(ctx, id, ttlSeconds[index])
		}
	}
	return err
}

// findUncopiedLease returns a lease whose TTL the source has not confirmed.
func (l *leaseCopier) findUncopiedLease() (_ mvcc.LeaseID, isFound bool) {
	for id, lease := range l.leases {
		if !lease.isTTLCopied {
			return id, true
		}
	}
	return mvcc.NoLease, false
}
