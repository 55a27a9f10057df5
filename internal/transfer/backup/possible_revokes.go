package backup

import (
	"context"
	"maps"

	"levee.example/levee/internal/storage/mvcc"
	"levee.example/levee/internal/transfer/snapshot"
	"levee.example/levee/internal/write/changes"
)

// maxLookaheadSegmentCount limits the search for a listing of leases. Listings are at most a minute apart, and release 0.4.0 records none.
const maxLookaheadSegmentCount = 128

// removeDisprovedRevokes implements snapshot.ReplayOptions.RemoveDisprovedRevokes. It follows playSegments.
func (p *archiveReplayer) removeDisprovedRevokes(ctx context.Context, revokes snapshot.PossibleRevokes) error {
	undecided := maps.Clone(revokes)
	decideRevoke := func(id mvcc.LeaseID, existenceRevision mvcc.Revision) {
		if revision, isUndecided := undecided[id]; isUndecided && revision <= existenceRevision {
			delete(revokes, id)
		}
		delete(undecided, id)
	}
	addRecord := func(record segmentRecord) {
		for id, revision := range undecided {
			if record.AllLeasesSince > max(p.base.firstIndex, p.leaseIndexes[id]) {
				decideRevoke(id, 0)
			} else if revision <= record.ConfirmedRevision {
				decideRevoke(id, record.ConfirmedRevision)
			}
		}
	}
	if p.isFromRelease040 {
		// Release 0.4.0 records no listings, so only a later RemoveLease shows a revoke.
		defer func() {
			for id := range undecided {
				delete(revokes, id)
			}
		}()
	}
	addRecord(segmentRecord{ConfirmedRevision: p.confirmedRevision})
	firstIndex := max(p.lastWholeIndex, p.base.firstIndex) + 1
	lastIndex := min(max(firstIndex, p.previous.Index)+maxLookaheadSegmentCount, p.archive.getLastIndex())
	for index := firstIndex; index <= lastIndex && len(undecided) > 0; index++ {
		err := readSegment(ctx, p.Store, p.directory, index, func(s *segment) error {
			if s.ChainIndex != p.previous.ChainIndex || s.ClusterID != p.previous.ClusterID {
				lastIndex = index
				return nil
			}
			err := s.visitChanges(func(change changes.Change) error {
				if _, isUndecided := undecided[change.Lease]; isUndecided && change.Kind == changes.SetLease {
					p.recordLeaseChange(change, index)
				} else if change.Kind == changes.RemoveLease {
					decideRevoke(change.Lease, change.Revision)
				}
				return nil
			})
			addRecord(s.segmentRecord)
			return err
		})
		if isArchiveDefect(err) {
			// The keys do not depend on that segment.
			return nil
		} else if err != nil {
			return err
		}
	}
	return nil
}
