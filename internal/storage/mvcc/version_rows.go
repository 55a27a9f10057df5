package mvcc

// Before version.Format6, each version and each tombstone has a key row. This file reads the keys that are not converted yet.

import (
	"bytes"
	"errors"

	"github.com/cockroachdb/pebble/v2"

	"levee.example/levee/internal/storage/mvcc/keyindex"
)

// maxReverseStepCount steps over the versions of one key cost about as much as the two seeks that skip them.
const maxReverseStepCount = 16

// errLayoutChanged means that the conversion may have deleted the key rows of a walk, which must start again.
var errLayoutChanged = errors.New("the conversion has advanced")

func getKeyRowBounds(r KeyRange) pebble.IterOptions {
	bounds := pebble.IterOptions{LowerBound: appendKeyRowPrefix(nil, r.Start), UpperBound: getUpperBound(keyRowTag)}
	if r.End != nil {
		bounds.UpperBound = appendKeyRowPrefix(nil, r.End)
	}
	return bounds
}

// findKeyRow returns the last row of key at a read point. iterator spans the key rows.
func (f *keyFinder) findKeyRow(key []byte, at Sequence) (state keyState, err error) {
	if f.rowKey = appendKeyRowKey(f.rowKey[:0], key, at); !f.keyRows.SeekPrefixGE(f.rowKey) {
		return state, classifyError(f.keyRows.Error())
	}
	_, sequence := decodeKeyRowKey(f.keyRows.Key())
	return decodeKeyState(keyindex.Version{Sequence: sequence, Fields: f.keyRows.Value()}, f.generation)
}

// walkKeyRows is walkVersions for keys that layout has in key rows.
func (e *engine) walkKeyRows(layout *keyLayout, r KeyRange, points []Sequence, direction keyindex.Direction, keyBudget *int, visit func(*Version, int) bool) (next []byte, err error) {
	bounds := getKeyRowBounds(r)
	iterator, err := e.index.NewIter(&bounds)
	if err != nil {
		return nil, err
	}
	defer closeIterator(iterator, &err)
	if e.layout.Load() != layout {
		return nil, errLayoutChanged
	}
	defer e.reportIfSparse(iterator, bounds.LowerBound, bounds.UpperBound)
	if err := checkRetained(points[0], e.getStateFloor()); err != nil {
		return nil, err
	}
	if direction == keyindex.Descending {
		return e.walkKeyRowsDescending(iterator, points[0], keyBudget, visit)
	}
	return e.walkKeyRowsAscending(iterator, points, keyBudget, visit)
}

func (e *engine) walkKeyRowsAscending(iterator *pebble.Iterator, points []Sequence, keyBudget *int, visit func(*Version, int) bool) (nextKey []byte, _ error) {
	var version Version
	var seekKey []byte
	// pointIndex is the highest point whose version of the current key is still to be found.
	lastPointIndex, pointIndex := len(points)-1, len(points)-1
	for isValid := iterator.First(); isValid; {
		version.Key, version.Sequence = decodeKeyRowKey(iterator.Key())
		isSameKey := false
		if len(seekKey) > 0 {
			soughtKey, _ := decodeKeyRowKey(seekKey)
			isSameKey = bytes.Equal(soughtKey, version.Key)
		}
		if !isSameKey {
			if *keyBudget == 0 {
				return bytes.Clone(version.Key), nil
			}
			*keyBudget--
			pointIndex, seekKey = lastPointIndex, seekKey[:0]
		}
		if version.Sequence.Compare(points[pointIndex]) <= 0 {
			if rowValue := iterator.Value(); len(rowValue) > 0 {
				if err := decodeKeyRowValue(rowValue, &version, e.generation); err != nil {
					return nil, err
				}
				if !visit(&version, pointIndex) {
					return nil, nil
				}
			}
			if version.Sequence.Compare(points[0]) <= 0 {
				isValid = iterator.NextPrefix()
				continue
			}
			for version.Sequence.Compare(points[pointIndex]) <= 0 {
				pointIndex--
			}
		} else if isSameKey {
			// One step was not enough, so this is a hot key.
			isValid = iterator.SeekGE(seekKey)
			continue
		}
		seekKey = appendKeyRowKey(seekKey[:0], version.Key, points[pointIndex])
		isValid = iterator.Next()
	}
	return nil, nil
}

func (e *engine) walkKeyRowsDescending(iterator *pebble.Iterator, at Sequence, keyBudget *int, visit func(*Version, int) bool) (nextEnd []byte, _ error) {
	var version Version
	for iterator.Last(); iterator.Valid(); *keyBudget-- {
		if *keyBudget == 0 {
			key, _ := decodeKeyRowKey(iterator.Key())
			return GetSuccessorKey(key), nil
		}
		if isLive, err := e.readKeyBackward(iterator, at, &version); err != nil || isLive && !visit(&version, 0) {
			*keyBudget--
			return nil, err
		}
	}
	return nil, nil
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
