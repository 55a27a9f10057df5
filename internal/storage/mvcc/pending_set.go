package mvcc

import (
	"cmp"
	"slices"
	"sync"
	"sync/atomic"
)

// tablePendingDeletions holds each pendingDeletion. Unlike other records, these differ between members and are not hashed.
const tablePendingDeletions Table = 11

// pendingSet holds the pending deletions of an engine, including those that the Writer has not committed.
type pendingSet struct {
	// mutex serializes the changes of list.
	mutex sync.Mutex
	list  atomic.Pointer[pendingList]
	// expanded has the last deletions that have left list, for FindDeletedRange. Their events can outlast them in a reader's backlog.
	expanded atomic.Pointer[pendingList]
}

// maxExpandedBytes limits the memory of pendingSet.expanded, counting expandedOverheadBytes for each deletion.
const maxExpandedBytes, expandedOverheadBytes = 128 << 10, 4 << 10

// pendingList is immutable, and ascends by start.
type pendingList []*pendingDeletion

// getPending must precede the creation of the iterator whose rows it filters: a deletion that it lacks then has all its rows there.
func (s *pendingSet) getPending() pendingList {
	if list := s.list.Load(); list != nil {
		return *list
	}
	return nil
}

func (s *pendingSet) getExpanded() pendingList {
	if expanded := s.expanded.Load(); expanded != nil {
		return *expanded
	}
	return nil
}

func (s *pendingSet) addDeletion(added *pendingDeletion) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.list.Store(new(append(slices.Clone(s.getPending()), added)))
}

func (s *pendingSet) removeDeletion(removed *pendingDeletion) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	expanded := append(slices.Clone(s.getExpanded()), removed)
	for expanded.getSizeBytes(expandedOverheadBytes) > maxExpandedBytes {
		expanded = slices.Delete(expanded, 0, 1)
	}
	s.expanded.Store(&expanded)
	s.list.Store(new(slices.DeleteFunc(slices.Clone(s.getPending()), func(d *pendingDeletion) bool { return d == removed })))
}

func (s *pendingSet) loadDeletions(e *engine) error {
	var decodeError error
	err := e.visitRows(e.index, encodeRecordRowKey(tablePendingDeletions, nil), recordRowHeaderSizeBytes, func(name, rowValue []byte) bool {
		var d *pendingDeletion
		if d, decodeError = decodePendingDeletion(name, rowValue, e.generation); decodeError == nil {
			s.addDeletion(d)
		}
		return decodeError == nil
	})
	return cmp.Or(err, decodeError)
}

// findDeletion returns the deletion that has removed version by the read point at, or nil. version is the last row of key at that point.
func (l pendingList) findDeletion(key []byte, version *Version, at Sequence) *pendingDeletion {
	for _, d := range l {
		if version.Sequence.Compare(d.start) < 0 && d.start.Compare(at) <= 0 && d.coversKey(key, version.Lease) {
			return d
		}
	}
	return nil
}

func (l pendingList) coversKey(key []byte, lease LeaseID) bool {
	return slices.ContainsFunc(l, func(d *pendingDeletion) bool { return d.coversKey(key, lease) })
}

// findRevoke returns the deletion of the keys of lease, or nil.
func (l pendingList) findRevoke(lease LeaseID) *pendingDeletion {
	for _, d := range l {
		if d.lease == lease && lease != NoLease {
			return d
		}
	}
	return nil
}

// filterVisitor returns a visitor for walkVersions that passes each version to visit only for the points before its deletion.
func (l pendingList) filterVisitor(points []Sequence, visit func(*Version, int) bool) func(*Version, int) bool {
	return func(version *Version, pointIndex int) bool {
		for ; pointIndex >= 0 && version.Sequence.Compare(points[pointIndex]) <= 0; pointIndex-- {
			if l.findDeletion(version.Key, version, points[pointIndex]) == nil {
				return visit(version, pointIndex)
			}
		}
		return true
	}
}

// getSizeBytes returns the memory of the deletions, each of which has up to positionBytes of positions.
func (l pendingList) getSizeBytes(positionBytes int) (sizeBytes int64) {
	for _, d := range l {
		sizeBytes += int64(4*len(d.keyRange.Start) + len(d.keyRange.End) + d.changedKeys.Load().getKeyBytes() + positionBytes)
	}
	return sizeBytes
}

// limitCompaction lowers a compaction revision to below every deletion, which needs the versions that it covers.
func (l pendingList) limitCompaction(compacted Revision) Revision {
	if len(l) > 0 {
		return min(compacted, l[0].start.Revision-1)
	}
	return compacted
}
