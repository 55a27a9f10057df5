package mvcc

import (
	"fmt"

	"levee.example/levee/internal/storage/mvcc/keyindex"
)

// acquireEngineAt is acquireEngine for a read at revision.
func (s *Store) acquireEngineAt(revision Revision) (*engine, error) {
	e, err := s.acquireEngine()
	if err != nil {
		return nil, err
	}
	if current := e.published.Load().revision; revision > current {
		s.releaseEngine(&err)
		return nil, fmt.Errorf("%w: revision %d > current revision %d", ErrFutureRevision, revision, current)
	}
	return e, nil
}

// GetVersion returns the version of key at a read point, if the key is live there. Its Key is key.
func (s *Store) GetVersion(key []byte, at Sequence) (_ Version, isLive bool, err error) {
	e, err := s.acquireEngineAt(at.Revision)
	if err != nil {
		return Version{}, false, err
	}
	defer s.releaseEngine(&err)
	state, err := e.findPublishedKey(key, at)
	return state.getVersion(key), state.isLive && err == nil, err
}

// VisitVersions visits the version of each key in r that is live at a read point, in key order,
// until visit returns false. It reads only the index.
func (s *Store) VisitVersions(r KeyRange, at Sequence, visit func(*Version) bool) error {
	if r.IsSingleKey() {
		version, isLive, err := s.GetVersion(r.Start, at)
		if isLive {
			visit(&version)
		}
		return err
	}
	return s.VisitVersionsAtPoints(r, []Sequence{at}, func(v *Version, _ int) bool { return visit(v) })
}

// VisitVersionsAtPoints visits once each version in r that is live at one or more of points, which
// must be ascending and not empty. The order is by key, and newest first within a key.
// points[lastPointIndex] is the highest point that sees the version.
func (s *Store) VisitVersionsAtPoints(r KeyRange, points []Sequence, visit func(v *Version, lastPointIndex int) bool) error {
	for {
		var err error
		if r.Start, err = s.walkVersions(r, points, new(maxKeysPerIterator), visit); r.Start == nil || err != nil {
			return err
		}
	}
}

// VisitVersionsInStep is VisitVersions that examines at most maxKeyCount keys, so that its duration
// is bounded even if none of them is live. nextKey is where to continue, or nil if the walk has ended.
func (s *Store) VisitVersionsInStep(r KeyRange, at Sequence, maxKeyCount int, visit func(*Version) bool) (keyCount int, nextKey []byte, err error) {
	keyBudget := maxKeyCount
	nextKey, err = s.walkVersions(r, []Sequence{at}, &keyBudget, func(v *Version, _ int) bool { return visit(v) })
	return maxKeyCount - keyBudget, nextKey, err
}

func (s *Store) walkVersions(r KeyRange, points []Sequence, keyBudget *int, visit func(*Version, int) bool) (nextKey []byte, err error) {
	e, err := s.acquireEngineAt(points[len(points)-1].Revision)
	if err != nil {
		return nil, err
	}
	defer s.releaseEngine(&err)
	defer e.index.ReleaseIterator(e.index.AdmitIterator(e.getKeyTables()))
	return e.walkSkippingEmptyRanges(r, points, keyBudget, visit)
}

// VisitEvents visits the events from from to the end of revision through, in order, until visit
// returns false. It reads only the index.
func (s *Store) VisitEvents(from Sequence, through Revision, visit func(*Event) bool) (err error) {
	e, err := s.acquireEngineAt(through)
	if err != nil {
		return err
	}
	defer s.releaseEngine(&err)
	defer e.index.ReleaseIterator(e.index.AdmitIterator(eventTables))
	return e.walkRetainedEvents(from, AtRevision(through), visit)
}

// GetRecord returns a copy of a record's value.
func (s *Store) GetRecord(table Table, key []byte) (value []byte, exists bool, err error) {
	e, err := s.acquireEngine()
	if err != nil {
		return nil, false, err
	}
	defer s.releaseEngine(&err)
	value, err = readRow(e.index, encodeRecordRowKey(table, key))
	return value, value != nil, err
}

// VisitRecords visits the records of table in key order, until visit returns false.
func (s *Store) VisitRecords(table Table, visit func(key, value []byte) bool) (err error) {
	e, err := s.acquireEngine()
	if err != nil {
		return err
	}
	defer s.releaseEngine(&err)
	defer e.index.ReleaseIterator(e.index.AdmitIterator(otherTables))
	return e.visitRows(e.index, encodeRecordRowKey(table, nil), recordRowHeaderSizeBytes, visit)
}

// VisitVersionsDescendingInStep is VisitVersionsInStep in descending key order. nextEnd is the
// End of the range in which to continue, or nil if the walk has ended. maxKeyCount must be positive.
func (s *Store) VisitVersionsDescendingInStep(r KeyRange, at Sequence, maxKeyCount int, visit func(*Version) bool) (keyCount int, nextEnd []byte, err error) {
	e, err := s.acquireEngineAt(at.Revision)
	if err != nil {
		return 0, nil, err
	}
	defer s.releaseEngine(&err)
	defer e.index.ReleaseIterator(e.index.AdmitIterator(e.getKeyTables()))
	parts, err := e.emptyRanges.removeFromRange(r, []Sequence{at})
	keyBudget, isStopped := maxKeyCount, false
	for index := len(parts) - 1; index >= 0 && err == nil && !isStopped && nextEnd == nil; index-- {
		nextEnd, err = e.walkInDirection(parts[index], []Sequence{at}, keyindex.Descending, &keyBudget, func(version *Version, _ int) bool {
			isStopped = !visit(version)
			return !isStopped
		})
	}
	return maxKeyCount - keyBudget, nextEnd, err
}
