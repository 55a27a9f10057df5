package keyindex

import (
	"bytes"

	"levee.example/levee/internal/storage/index"
	"levee.example/levee/internal/storage/mvcc/keyspace"
)

// Direction is the key order of a walk.
type Direction int

// The values are the result of bytes.Compare for a key and the key that the walk examined before it.
const (
	Ascending  Direction = 1
	Descending Direction = -1
)

// Walk describes one step of a range read.
type Walk struct {
	Range keyspace.KeyRange
	// Points ascend, and are not empty.
	Points    []keyspace.Sequence
	Direction Direction
	// KeyBudget is decremented for each examined key, live or not. The step ends at zero.
	KeyBudget *int
	// CheckFloor runs once the rows are fixed, and its error ends the step.
	CheckFloor func() error
	// Visit receives once each version that is live at one or more of Points, newest first within a key, until it returns false.
	// Points[lastPointIndex] is the highest point that sees the version. The arguments are valid only during the call.
	Visit func(key []byte, version Version, lastPointIndex int) (bool, error)
}

// walker merges the keys that can be live at a point: those of the current rows, of the deleted rows that end after
// the first point, and those that a recent table has created.
type walker struct {
	view
	Walk
	// currentKey is the key of the row at view.rows, or nil at the end.
	currentKey []byte
	deleted    deletedCursor
	listed     []listCursor
}

// WalkVersions returns the first key that it has not examined if the budget has ended the step, and otherwise nil.
func (x *Index) WalkVersions(walk Walk) (nextKey []byte, err error) {
	if walk.Range.IsEmpty() {
		return nil, walk.CheckFloor()
	}
	bounds := getRowBounds(CurrentRowTag, walk.Range)
	w := &walker{Walk: walk}
	if w.view, err = x.openView(bounds); err != nil {
		return nil, err
	}
	defer w.close(&err)
	if err := walk.CheckFloor(); err != nil {
		return nil, err
	}
	if walk.Points[0].Compare(w.lastDeletion) < 0 {
		if err := w.deleted.open(w.rows, &w.Walk); err != nil {
			return nil, err
		}
		defer closeIterator(w.deleted.rows, &err)
	}
	for _, table := range w.tables {
		if table.first.Compare(walk.Points[len(walk.Points)-1]) <= 0 {
			w.listed = append(w.listed, table.listedKeys.newCursor(walk.Range, walk.Direction))
		}
	}
	nextKey, err = w.walkKeys()
	x.options.OnWalkEnd(w.rows, bounds.LowerBound, bounds.UpperBound)
	for cursorIndex := range w.listed {
		x.recordListSteps(&w.listed[cursorIndex])
	}
	return nextKey, err
}

func (w *walker) walkKeys() (nextKey []byte, err error) {
	start, step := w.rows.First, w.rows.Next
	if w.Direction == Descending {
		start, step = w.rows.Last, w.rows.Prev
	}
	for err = w.loadCurrentKey(start()); err == nil; {
		key, hasCurrentRow := w.chooseKey()
		if key == nil || *w.KeyBudget <= 0 {
			return bytes.Clone(key), nil
		}
		*w.KeyBudget--
		var current versionRow
		if hasCurrentRow {
			current = w.rows.Value()
		}
		hasDeletedRow := w.deleted.key != nil && bytes.Equal(w.deleted.key, key)
		if shouldContinue, err := w.visitKey(key, current, hasDeletedRow); !shouldContinue || err != nil {
			return nil, err
		}
		// A cursor that owns key moves after the comparisons with it.
		for cursorIndex := range w.listed {
			if cursor := &w.listed[cursorIndex]; cursor.isAtKey(key) {
				cursor.advance()
			}
		}
		if hasDeletedRow {
			err = w.deleted.advance()
		}
		if hasCurrentRow && err == nil {
			err = w.loadCurrentKey(step())
		}
	}
	return nil, err
}

// loadCurrentKey must return the iterator's error at once: without its current row, a key would get an older version.
func (w *walker) loadCurrentKey(isValid bool) error {
	if w.currentKey = nil; isValid {
		w.currentKey = decodeRowKey(w.rows.Key())
		return nil
	}
	return index.ClassifyError(w.rows.Error())
}

// chooseKey returns the next key of any source, or nil.
func (w *walker) chooseKey() (key []byte, hasCurrentRow bool) {
	key, hasCurrentRow = w.currentKey, w.currentKey != nil
	isEarlier := func(other []byte) bool {
		return other != nil && (key == nil || bytes.Compare(key, other) == int(w.Direction))
	}
	if isEarlier(w.deleted.key) {
		key, hasCurrentRow = w.deleted.key, false
	}
	for cursorIndex := range w.listed {
		if other := w.listed[cursorIndex].key; isEarlier(other) {
			key, hasCurrentRow = other, false
		}
	}
	return key, hasCurrentRow
}

func (w *walker) visitKey(key []byte, current versionRow, hasDeletedRow bool) (shouldContinue bool, err error) {
	for pointIndex := len(w.Points) - 1; pointIndex >= 0; {
		version, err := w.findVersion(key, w.Points[pointIndex], current, hasDeletedRow)
		if err != nil {
			return false, err
		}
		if !version.IsLive() {
			pointIndex--
			continue
		}
		if shouldContinue, err := w.Visit(key, version, pointIndex); !shouldContinue || err != nil || version.Sequence.Compare(w.Points[0]) <= 0 {
			return shouldContinue, err
		}
		for version.Sequence.Compare(w.Points[pointIndex]) <= 0 {
			pointIndex--
		}
	}
	return true, nil
}

func (w *walker) findVersion(key []byte, at keyspace.Sequence, current versionRow, hasDeletedRow bool) (Version, error) {
	if version, isFound := w.findRecentVersion(key, at); isFound {
		return version, nil
	}
	if hasDeletedRow && at.Compare(w.deleted.end) < 0 {
		// No earlier deleted row ends after the first point, so this one stands for the current row.
		return w.findStoredVersion(key, at, w.deleted.row, false)
	}
	return w.findStoredVersion(key, at, current, hasDeletedRow)
}
