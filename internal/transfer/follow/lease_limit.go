package follow

import (
	"context"
	"errors"
	"math"

	"google.golang.org/grpc"

	"levee.example/levee/internal/storage/mvcc"
	"levee.example/levee/internal/write/changes"
)

// evictionDivisor is the fraction of the target's limit that one eviction of listed leases may remove.
const evictionDivisor = 16

// readTargetLimit sets maxStoredCount, unless the target is below format version 5.
func (l *leaseCopier) readTargetLimit(ctx context.Context) error {
	if l.batcher.RequestLimitBytes == 0 {
		return nil
	}
	limit, err := callUnary(ctx, l.target, func(ctx context.Context, member *grpc.ClientConn) (int64, error) {
		return readMemberLimit(ctx, member, changes.ReadLeaseLimit)
	})
	l.maxStoredCount = int(limit)
	return err
}

func (l *leaseCopier) isFull() bool { return l.maxStoredCount > 0 && l.storedCount >= l.maxStoredCount }

// evictLeasesIfFull makes room for the lease of a Put. A backlog can name any number of leases that have ended, but the target needs
// only those that have a key at its revision: a later Put or listing adds an evicted lease again. The leases that most likely have ended go first.
// If no room results, the target refuses the Put's batch.
func (l *leaseCopier) evictLeasesIfFull(ctx context.Context) error {
	if !l.isFull() {
		return nil
	} else if err := l.readTargetLimit(ctx); err != nil || !l.isFull() {
		return err
	}
	listing := l.spooled.getListing()
	isUnlisted := func(id mvcc.LeaseID, _ copiedLease) bool {
		return !l.putIDs[id] && (listing == nil || !listing.hasLease(id))
	}
	err := l.removeKeylessLeases(ctx, math.MaxInt, func(id mvcc.LeaseID, lease copiedLease) bool { return !lease.isTTLCopied && isUnlisted(id, lease) })
	if err != nil || !l.isFull() {
		return err
	}
	if current, err := l.source.readLeaseListing(limitSourceCalls(ctx)); err == nil {
		listing = current
	} else if !errors.Is(err, errSourceSilent) {
		return err
	}
	if listing != nil {
		if err := l.removeKeylessLeases(ctx, math.MaxInt, isUnlisted); err != nil || !l.isFull() || len(listing.ids) > l.maxStoredCount {
			return err
		}
	}
	// A listing has added leases that the source granted after the target's revision.
	return l.removeKeylessLeases(ctx, l.maxStoredCount/evictionDivisor, func(id mvcc.LeaseID, _ copiedLease) bool { return !l.putIDs[id] })
}
