package mvcc

import (
	"cmp"

	"github.com/cockroachdb/pebble/v2"
)

// VisitLeaseKeys visits the keys from fromKey on that are attached to lease, in order, until visit
// returns false. It sees one state of the index. Attachments are not versioned, so that state can
// include events of a Writer that has not committed yet.
func (s *Store) VisitLeaseKeys(lease LeaseID, fromKey []byte, visit func(key []byte) bool) (err error) {
	e, err := s.acquireEngine()
	if err != nil {
		return err
	}
	defer s.releaseEngine(&err)
	defer e.index.ReleaseIterator(e.index.AdmitIterator(otherTables))
	return e.walkLeaseKeys(lease, fromKey, visit)
}

// VisitLeaseKeys is Store.VisitLeaseKeys with all events of w.
func (w *Writer) VisitLeaseKeys(lease LeaseID, fromKey []byte, visit func(key []byte) bool) error {
	if err := w.flushBatch(); err != nil {
		return err
	}
	return w.recordError(w.engine.walkLeaseKeys(lease, fromKey, visit))
}

// VisitLeaseRows is VisitLeaseKeys that also visits the keys which a pending deletion has removed. It looks no key up.
func (s *Store) VisitLeaseRows(lease LeaseID, fromKey []byte, visit func(key []byte) bool) (err error) {
	e, err := s.acquireEngine()
	if err != nil {
		return err
	}
	defer s.releaseEngine(&err)
	defer e.index.ReleaseIterator(e.index.AdmitIterator(otherTables))
	return e.visitLeaseRows(e.index, lease, fromKey, visit)
}

// VisitLeaseRows is Store.VisitLeaseRows with all events of w.
func (w *Writer) VisitLeaseRows(lease LeaseID, fromKey []byte, visit func(key []byte) bool) error {
	if err := w.flushBatch(); err != nil {
		return err
	}
	return w.recordError(w.engine.visitLeaseRows(w.engine.index, lease, fromKey, visit))
}

// findLeaseEnd returns the End of a range from start that contains the keys of all later lease rows of lease.
func (e *engine) findLeaseEnd(lease LeaseID, start []byte) (end []byte, err error) {
	startKey := appendLeaseRowKey(nil, lease, start)
	iterator, err := e.index.NewIter(&pebble.IterOptions{LowerBound: startKey, UpperBound: getUpperBound(startKey[:leaseRowHeaderSizeBytes]...)})
	if err != nil {
		return nil, err
	}
	defer closeIterator(iterator, &err)
	if !iterator.Last() {
		return start, nil
	}
	return GetSuccessorKey(iterator.Key()[leaseRowHeaderSizeBytes : len(iterator.Key())-1]), nil
}

// walkLeaseKeys skips the lease rows that pending deletions have yet to delete.
func (e *engine) walkLeaseKeys(lease LeaseID, fromKey []byte, visit func(key []byte) bool) (err error) {
	pending := e.deletions.getPending()
	if len(pending) == 0 {
		return e.visitLeaseRows(e.index, lease, fromKey, visit)
	}
	if pending.findRevoke(lease) != nil {
		return nil
	}
	snapshot := e.index.NewSnapshot()
	defer func() { err = cmp.Or(err, snapshot.Close()) }()
	finder, err := e.newKeyFinder()
	if err != nil {
		return err
	}
	defer finder.close(&err)
	finder.pending = pending
	walk := leaseKeyWalk{engine: e, lease: lease, visit: visit, snapshot: snapshot, finder: finder, maxObsoleteCount: e.limits.minEmptyKeyCount}
	for {
		obsoleteKey, err := walk.walkRows(fromKey)
		if obsoleteKey == nil || err != nil {
			return err
		}
		if fromKey, err = walk.walkLaterPuts(obsoleteKey); fromKey == nil || err != nil {
			return err
		}
	}
}

func (e *engine) visitLeaseRows(db pebble.Reader, lease LeaseID, fromKey []byte, visit func(key []byte) bool) error {
	return e.visitRows(db, appendLeaseRowKey(nil, lease, fromKey), leaseRowHeaderSizeBytes, func(key, _ []byte) bool { return visit(key) })
}
