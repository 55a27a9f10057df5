package mvcc

import (
	"cmp"
	"fmt"
)

// GetSizeBytes returns the size of the key and the decoded value.
func (v *Version) GetSizeBytes() int64 { return int64(len(v.Key) + v.ValueSizeBytes) }

// VisitSizeChangesInStep reports what each event in (after, through] adds to the GetSizeBytes of the live keys. It visits at
// most maxEventCount events, and returns the next call's after, which is AtRevision(through) at the end.
func (s *Store) VisitSizeChangesInStep(after Sequence, through Revision, maxEventCount int, visit func(key []byte, addedBytes int64)) (last Sequence, err error) {
	e, err := s.acquireEngineAt(through)
	if err != nil {
		return after, err
	}
	defer s.releaseEngine(&err)
	defer e.index.ReleaseIterator(e.index.AdmitIterator(eventTables))
	last = AtRevision(through)
	walkErr := e.walkEvents(after.GetSuccessor(), last, nil, func(event *storedEvent) bool {
		var addedBytes int64
		if !event.IsDelete {
			addedBytes = event.Version.GetSizeBytes()
		}
		err = e.visitSuperseded(event, func(superseded *Version) { addedBytes -= superseded.GetSizeBytes() })
		visit(event.Version.Key, addedBytes)
		if maxEventCount--; maxEventCount == 0 {
			last = event.Version.Sequence
		}
		return err == nil && maxEventCount > 0
	})
	if floor := e.getFloor(); after.GetSuccessor().Revision <= floor {
		return after, fmt.Errorf("%w: the events after %s begin at or below reclaimed revision %d", ErrCompacted, after, floor)
	}
	return last, cmp.Or(walkErr, err)
}
