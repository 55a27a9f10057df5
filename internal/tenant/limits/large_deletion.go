package limits

import (
	"bytes"
	"context"
	"slices"

	"levee.example/levee/internal/storage/mvcc"
)

// deletionSkipper spares one advance of a storageMeter the events of large deletions. It counts the prefixes that
// a deletion overlaps again, as soon as that takes no more steps than the events of the deletion have taken.
type deletionSkipper struct {
	meter    *storageMeter
	accounts *accountSet
	// revision is the target of the advance, and pin keeps it readable.
	revision mvcc.Revision
	pin      *mvcc.Pin
	// storedBytes has the size at revision of each prefix whose events were skipped.
	storedBytes map[*account]int64
	// stepCount steps have ended within deletionRevision.
	deletionRevision mvcc.Revision
	stepCount        int
}

// skipDeletion follows a step that has ended at after. It returns the end of that revision if its other events are not needed, and otherwise after.
func (s *deletionSkipper) skipDeletion(ctx context.Context, after mvcc.Sequence) (mvcc.Sequence, error) {
	deleted, isKnown := s.meter.store.FindDeletedRange(after.Revision)
	if !isKnown || after == mvcc.AtRevision(after.Revision) {
		return after, nil
	}
	if s.deletionRevision != after.Revision {
		s.deletionRevision, s.stepCount = after.Revision, 0
	}
	// An attempt at each power of two keeps all attempts together within twice the last.
	if s.stepCount++; s.stepCount&(s.stepCount-1) != 0 {
		return after, nil
	}
	for _, owner := range s.accounts.byPrefix {
		overlapsPrefix := func(r mvcc.KeyRange) bool { return r.Contains(owner.Prefix) || bytes.HasPrefix(r.Start, owner.Prefix) }
		if _, isCounted := s.storedBytes[owner]; isCounted || !slices.ContainsFunc(deleted.Ranges, overlapsPrefix) {
			continue
		}
		count := prefixCount{nextKey: owner.Prefix}
		isComplete, err := s.meter.countPrefix(ctx, owner.Prefix, &count, s.revision, s.pin, s.stepCount)
		if err != nil || !isComplete {
			return after, err
		}
		s.storedBytes[owner] = count.sizeBytes
	}
	return mvcc.AtRevision(after.Revision), nil
}
