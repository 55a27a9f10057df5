package follow

import (
	"context"
	"math"
	"slices"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"levee.example/levee/internal/base/wait"
	"levee.example/levee/internal/storage/mvcc"
)

// maxLeaseKeysResponseBytes bounds the memory of a response that only has to show whether a lease has a key.
const maxLeaseKeysResponseBytes = 16 << 10

// leaseListing lacks every lease that the source has revoked up to revision. It has every other lease of a Put up to revision, unless that has ended since.
type leaseListing struct {
	revision mvcc.Revision
	// ids is sorted.
	ids []mvcc.LeaseID
}

func (l *leaseListing) hasLease(id mvcc.LeaseID) bool {
	_, isFound := slices.BinarySearch(l.ids, id)
	return isFound
}

func (s *source) readLeaseListing(ctx context.Context) (*leaseListing, error) {
	revision, err := s.readRevision(ctx)
	if err == nil {
		revision, err = s.limitConfirmedRevision(ctx, revision)
	}
	if err != nil {
		return nil, err
	}
	listed, err := s.listLeases(ctx)
	listing := &leaseListing{revision: revision, ids: make([]mvcc.LeaseID, len(listed))}
	for index, lease := range listed {
		listing.ids[index] = mvcc.LeaseID(lease.ID)
	}
	slices.Sort(listing.ids)
	return listing, err
}

// listUntilCanceled lists the leases once a deletion has waited a refreshInterval for the copier's listing. Otherwise, after the loss
// of the source, every deletion in the spool would remain a possible revoke. It ignores errors, which the copier's own reads report.
func (s *spooledLeases) listUntilCanceled(ctx context.Context, source *source) {
	var overdueRevision mvcc.Revision
	var listingTimes listingTimeFilter
	for delay := refreshInterval; wait.SleepFor(ctx, delay) == nil; {
		s.mutex.Lock()
		isNeeded, copierListingCount := overdueRevision > s.coveredRevision && (s.listing == nil || overdueRevision > s.listing.revision), s.copierListingCount
		overdueRevision = s.deletionRevision
		s.mutex.Unlock()
		if delay = refreshInterval; !isNeeded {
			continue
		}
		startTime := time.Now()
		listing, err := source.readLeaseListing(limitSourceCalls(ctx))
		if err != nil {
			continue
		}
		delay = getRefreshDelay(listingTimes.estimateWorkTime(time.Since(startTime)))
		s.mutex.Lock()
		if s.copierListingCount == copierListingCount {
			s.listing = listing
		}
		s.mutex.Unlock()
	}
}

// replaceListing takes each listing of the copier, which can add leases that the waiting listing lacks.
func (s *spooledLeases) replaceListing(listing *leaseListing) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.copierListingCount++; s.listing != nil {
		s.listing = listing
	}
}

// getListing returns the waiting listing, or nil.
func (s *spooledLeases) getListing() *leaseListing {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.listing
}

// takeListing removes and returns the waiting listing if its revision is at most maxRevision, and otherwise returns nil.
func (s *spooledLeases) takeListing(maxRevision mvcc.Revision) (listing *leaseListing) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.listing != nil && s.listing.revision <= maxRevision {
		listing, s.listing = s.listing, nil
	}
	return listing
}

// copySpooledListing confirms the leases without the source. The batcher must have all events up to completeRevision, and no later one.
func (c *copier) copySpooledListing(ctx context.Context, completeRevision mvcc.Revision) error {
	return c.copyListing(ctx, c.leases.spooled.takeListing(completeRevision))
}

// copyWaitingListing precedes a wait for the source, after whose loss the copier would never reach the listing's revision. No revision may be open.
func (c *copier) copyWaitingListing(ctx context.Context) error {
	if err := c.copyListing(ctx, c.leases.spooled.getListing()); err != nil {
		return err
	}
	return c.batcher.Flush(ctx)
}

// copyListing ignores nil. A listing from after lastRevision also removes the keyless leases that the source has ended in between.
func (c *copier) copyListing(ctx context.Context, listing *leaseListing) error {
	if listing == nil || listing.revision < c.lastRevision {
		return nil
	}
	if err := c.skipThrough(ctx, c.lastRevision); err != nil {
		return err
	}
	// An unlisted lease that still has a key loses it in a later revision, which makes it a possible revoke.
	err := c.leases.removeKeylessLeases(ctx, math.MaxInt, func(id mvcc.LeaseID, _ copiedLease) bool { return !listing.hasLease(id) })
	if err != nil || c.lastRevision <= c.leases.confirmedRevision {
		return err
	}
	return c.leases.confirmLeases(ctx, c.lastRevision)
}

// removeKeylessLeases flushes batcher, and removes up to maxCount of the selected leases that then have no key in the target.
// isSelected must exclude the leases of the open revision's Puts.
func (l *leaseCopier) removeKeylessLeases(ctx context.Context, maxCount int, isSelected func(mvcc.LeaseID, copiedLease) bool) error {
	if err := l.batcher.Flush(ctx); err != nil {
		return err
	}
	var ids []mvcc.LeaseID
	for id, lease := range l.leases {
		if !lease.isAbsent && isSelected(id, lease) {
			ids = append(ids, id)
		}
	}
	hasKeys := make([]bool, len(ids))
	group, groupContext := errgroup.WithContext(ctx)
	group.SetLimit(concurrentTTLReadCount)
	for index, id := range ids {
		group.Go(func() (err error) {
			hasKeys[index], err = l.target.hasLeaseKeys(groupContext, id)
			return err
		})
	}
	err := group.Wait()
	for index, id := range ids {
		if err == nil && !hasKeys[index] && maxCount > 0 {
			maxCount--
			err = l.removeLease(ctx, id)
		}
	}
	return err
}

// hasLeaseKeys is a linearizable read. It also returns true if the response is too large.
func (c *connection) hasLeaseKeys(ctx context.Context, id mvcc.LeaseID) (bool, error) {
	hasKeys, err := callUnary(ctx, c, func(ctx context.Context, member *grpc.ClientConn) (bool, error) {
		request := &pb.LeaseTimeToLiveRequest{ID: int64(id), Keys: true}
		response, err := pb.NewLeaseClient(member).LeaseTimeToLive(ctx, request, grpc.MaxCallRecvMsgSize(maxLeaseKeysResponseBytes))
		if status.Code(err) == codes.ResourceExhausted && !isTransientError(err) {
			return true, nil
		}
		return len(response.GetKeys()) > 0, err
	})
	return hasKeys, err
}
