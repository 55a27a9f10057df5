package backup

import (
	"context"
	"slices"
	"time"

	"levee.example/levee/internal/storage/mvcc"
	"levee.example/levee/internal/transfer/follow"
	"levee.example/levee/internal/write/changes"
)

// maxProvisionalLookahead limits the search for a final TTL, because a lease can also be granted with the provisional one.
const maxProvisionalLookahead = time.Minute

// provisionalTTLs has the restored leases with the TTL that a standby gives a lease until it has copied the final one.
type provisionalTTLs struct {
	// leaseIndexes maps each to the segment of its SetLease, or to zero if that precedes the remaining changes.
	leaseIndexes map[mvcc.LeaseID]segmentIndex
	// isStandby means that a segment since the snapshot is from a standby.
	isStandby bool
}

// addAppliedChange takes a change of the segment index, or a lease of the snapshot with index zero.
func (t *provisionalTTLs) addAppliedChange(change changes.Change, index segmentIndex) {
	if change.Kind == changes.SetLease && follow.IsProvisionalTTL(change.TTLSeconds) {
		if t.leaseIndexes == nil {
			t.leaseIndexes = map[mvcc.LeaseID]segmentIndex{}
		}
		t.leaseIndexes[change.Lease] = index
	} else if change.Kind == changes.SetLease || change.Kind == changes.RemoveLease {
		delete(t.leaseIndexes, change.Lease)
	}
}

func (t *provisionalTTLs) addSegment(s *segment) {
	t.isStandby = t.isStandby || slices.ContainsFunc(s.TimeMarks, func(mark timeMark) bool { return mark.IsStandby })
}

// applyFinalTTL takes each change of the segment index, whether or not it precedes the Point.
func (t *provisionalTTLs) applyFinalTTL(change changes.Change, index segmentIndex, apply func(changes.Change) error) error {
	leaseIndex, exists := t.leaseIndexes[change.Lease]
	switch isSet := change.Kind == changes.SetLease; {
	case !exists || index < leaseIndex:
	case index == leaseIndex:
		// The changes before the lease's own SetLease can belong to an earlier grant.
		if isSet && follow.IsProvisionalTTL(change.TTLSeconds) {
			t.leaseIndexes[change.Lease] = 0
		}
	case change.Kind == changes.RemoveLease || isSet && change.Revision != 0:
		delete(t.leaseIndexes, change.Lease)
	case isSet && !follow.IsProvisionalTTL(change.TTLSeconds):
		delete(t.leaseIndexes, change.Lease)
		return apply(changes.Change{Kind: changes.SetLease, Lease: change.Lease, TTLSeconds: change.TTLSeconds})
	}
	return nil
}

// playFinalTTLs replaces the provisional TTLs with those from the segments after the Point. No segment before firstIndex has a change after the Point.
func (p *archiveReplayer) playFinalTTLs(ctx context.Context, firstIndex segmentIndex, apply func(changes.Change) error) error {
	var deadline time.Time
	t, lastIndex := &p.provisionalTTLs, p.archive.getLastIndex()
	for index := firstIndex; index <= lastIndex && len(t.leaseIndexes) > 0; index++ {
		err := readSegment(ctx, p.Store, p.directory, index, func(s *segment) error {
			if t.addSegment(s); !t.isStandby || s.ChainIndex > p.base.firstIndex {
				lastIndex = index
				return nil
			}
			if deadline.IsZero() {
				deadline = s.EndTime.Add(maxProvisionalLookahead)
			} else if s.EndTime.After(deadline) {
				lastIndex = index
			}
			return s.visitChanges(func(change changes.Change) error { return t.applyFinalTTL(change, index, apply) })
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
