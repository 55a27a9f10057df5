package mvcc

import (
	"bytes"

	"github.com/cockroachdb/pebble/v2"
)

// maxReverseStepCount steps over the versions of one key cost about as much as the two seeks that skip them.
const maxReverseStepCount = 16

// VisitVersionsDescendingInStep is VisitVersionsInStep in descending key order. nextEnd is the
// End of the range in which to continue, or nil if the walk has ended. maxKeyCount must be positive.
func (s *Store) VisitVersionsDescendingInStep(r KeyRange, at Sequence, maxKeyCount int, visit func(*Version) bool) (keyCount int, nextEnd []byte, err error) {
	e, err := s.acquireEngineAt(at.Revision)
	if err != nil {
		return 0, nil, err
	}
	defer s.releaseEngine(&err)
	defer e.index.ReleaseIterator(e.index.AdmitIterator(keyTables))
	parts, err := e.emptyRanges.removeFromRange(r, []Sequence{at})
	isStopped := false
	for index := len(parts) - 1; index >= 0 && err == nil && !isStopped && nextEnd == nil; index-- {
		if keyCount == maxKeyCount {
			return keyCount, bytes.Clone(parts[index].End), nil
		}
		var partKeyCount int
		partKeyCount, nextEnd, err = e.walkVersionsDescending(parts[index], at, maxKeyCount-keyCount, func(version *Version) bool {
			isStopped = !visit(version)
			return !isStopped
		})
		keyCount += partKeyCount
	}
	return keyCount, nextEnd, err
}

func (e *engine) walkVersionsDescending(r KeyRange, at Sequence, maxKeyCount int, visit func(*Version) bool) (keyCount int, nextEnd []byte, err error) {
	if r.IsEmpty() {
		return 0, nil, checkRetained(at, e.getStateFloor())
	}
	pending, bounds := e.deletions.getPending(), getKeyRowBounds(r)
	iterator, err := e.index.NewIter(&bounds)
	if err != nil {
		return 0, nil, err
	}
	defer closeIterator(iterator, &err)
	defer e.reportIfSparse(iterator, bounds.LowerBound, bounds.UpperBound)
	if err := checkRetained(at, e.getStateFloor()); err != nil {
		return 0, nil, err
	}
	var version Version
	for iterator.Last(); iterator.Valid(); {
		if keyCount == maxKeyCount {
			return keyCount, version.Key, nil
		}
		keyCount++
		if isLive, err := e.readKeyBackward(iterator, at, &version); err != nil || isLive && pending.findDeletion(version.Key, &version, at) == nil && !visit(&version) {
			return keyCount, nil, err
		}
	}
	return keyCount, nil, nil
}

// readKeyBackward moves iterator from the oldest row of a key to that of the preceding key. It
// sets version.Key, and the other fields if the key is live at the read point.
func (e *engine) readKeyBackward(iterator *pebble.Iterator, at Sequence, version *Version) (isLive bool, err error) {
	key, _ := decodeKeyRowKey(iterator.Key())
	version.Key = append(version.Key[:0], key...)
	// readRow reports whether the iterator is at a row of the key.
	readRow := func() bool {
		if !iterator.Valid() || err != nil {
			return false
		}
		key, sequence := decodeKeyRowKey(iterator.Key())
		isSameKey := bytes.Equal(key, version.Key)
		if isSameKey && sequence.Compare(at) <= 0 {
			rowValue := iterator.Value()
			if version.Sequence, isLive = sequence, len(rowValue) > 0; isLive {
				err = decodeKeyRowValue(rowValue, version, e.generation)
			}
		}
		return isSameKey
	}
	for stepCount := 1; readRow(); stepCount++ {
		if stepCount < maxReverseStepCount {
			iterator.Prev()
		} else if iterator.SeekGE(appendKeyRowKey(nil, version.Key, at)); iterator.Error() == nil {
			readRow()
			iterator.SeekLT(appendKeyRowPrefix(nil, version.Key))
		}
	}
	if err == nil {
		// A failed step may have hidden a newer version.
		err = classifyError(iterator.Error())
	}
	return isLive, err
}
