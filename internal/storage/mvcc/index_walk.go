package mvcc

import (
	"bytes"
	"fmt"

	"github.com/cockroachdb/pebble/v2"
)

// maxKeysPerIterator bounds how long a walk keeps memtables and obsolete files alive.
const maxKeysPerIterator = 16 << 10

// keyState is the last event of a key at some read point. It is zero if there is none.
type keyState struct {
	// version has no Key, and only a Sequence unless isLive.
	version Version
	isLive  bool
}

func (s *keyState) getVersion(key []byte) Version {
	if !s.isLive {
		return Version{}
	}
	version := s.version
	version.Key = key
	return version
}

// keyFinder looks up single keys in one state of the index.
type keyFinder struct {
	iterator   *pebble.Iterator
	generation uint32
	pending    pendingList
	rowKey     []byte
}

func (e *engine) newKeyFinder() (*keyFinder, error) {
	// Filters of the last level pay off because many lookups are for new keys.
	options := getKeyRowBounds(KeyRange{})
	options.UseL6Filters = true
	pending := e.deletions.getPending()
	iterator, err := e.index.NewIter(&options)
	return &keyFinder{iterator: iterator, generation: e.generation, pending: pending}, err
}

func (f *keyFinder) findKey(key []byte, at Sequence) (state keyState, err error) {
	f.rowKey = appendKeyRowKey(f.rowKey[:0], key, at)
	if !f.iterator.SeekPrefixGE(f.rowKey) {
		return state, classifyError(f.iterator.Error())
	}
	return f.decodeRow(key, at)
}

// findNextKey is findKey for ascending keys that are often neighbors. It must not be mixed with findKey.
func (f *keyFinder) findNextKey(key []byte, at Sequence) (keyState, error) {
	isAtRow := func() bool {
		rowKey, sequence := decodeKeyRowKey(f.iterator.Key())
		return bytes.Equal(rowKey, key) && sequence.Compare(at) <= 0
	}
	if !f.iterator.Valid() || !f.iterator.NextPrefix() || !isAtRow() {
		if f.rowKey = appendKeyRowKey(f.rowKey[:0], key, at); !f.iterator.SeekGE(f.rowKey) || !isAtRow() {
			return keyState{}, classifyError(f.iterator.Error())
		}
	}
	return f.decodeRow(key, at)
}

// decodeRow requires that the iterator is at the last row of key at the read point.
func (f *keyFinder) decodeRow(key []byte, at Sequence) (state keyState, err error) {
	_, state.version.Sequence = decodeKeyRowKey(f.iterator.Key())
	if rowValue := f.iterator.Value(); len(rowValue) > 0 {
		state.isLive, err = true, decodeKeyRowValue(rowValue, &state.version, f.generation)
		if deletion := f.pending.findDeletion(key, &state.version, at); deletion != nil {
			state = keyState{version: Version{Sequence: deletion.start}}
		}
	}
	return state, err
}

// checkRetained returns ErrCompacted if physical compaction may have damaged the state at a read
// point. The floor rises before rows are deleted, so a check after the creation of an iterator
// covers everything that the iterator returns.
func checkRetained(at Sequence, floor Revision) error {
	if at.Compare(AtRevision(floor)) < 0 {
		return fmt.Errorf("%w: read point %s is before the end of revision %d", ErrCompacted, at, floor)
	}
	return nil
}

func (e *engine) findKey(key []byte, at Sequence) (state keyState, err error) {
	defer e.index.ReleaseIterator(e.index.AdmitIterator(keyTables))
	finder, err := e.newKeyFinder()
	if err != nil {
		return state, err
	}
	defer closeIterator(finder.iterator, &err)
	if err := checkRetained(at, e.getStateFloor()); err != nil {
		return state, err
	}
	return finder.findKey(key, at)
}

func getKeyRowBounds(r KeyRange) pebble.IterOptions {
	bounds := pebble.IterOptions{LowerBound: appendKeyRowPrefix(nil, r.Start), UpperBound: getUpperBound(keyRowTag)}
	if r.End != nil {
		bounds.UpperBound = appendKeyRowPrefix(nil, r.End)
	}
	return bounds
}

// walkVersions visits versions as Store.VisitVersionsAtPoints specifies. It decrements *keyBudget for
// each key, live or not, and stops at zero. It returns the key at which to continue, or nil when the
// walk has ended.
func (e *engine) walkVersions(r KeyRange, points []Sequence, keyBudget *int, visit func(*Version, int) bool) (nextKey []byte, err error) {
	if r.IsEmpty() {
		return nil, checkRetained(points[0], e.getStateFloor())
	}
	if pending := e.deletions.getPending(); len(pending) > 0 {
		visit = pending.filterVisitor(points, visit)
	}
	bounds := getKeyRowBounds(r)
	iterator, err := e.index.NewIter(&bounds)
	if err != nil {
		return nil, err
	}
	defer closeIterator(iterator, &err)
	defer e.reportIfSparse(iterator, bounds.LowerBound, bounds.UpperBound)
	if err := checkRetained(points[0], e.getStateFloor()); err != nil {
		return nil, err
	}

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

// walkEventRows visits the event rows that contain events at or after from. checkFloor, if
// not nil, runs after the iterator is created.
func (e *engine) walkEventRows(from Sequence, checkFloor func() error, visit func(rowKey, rowValue []byte) (bool, error)) (err error) {
	iterator, err := e.index.NewIter(&pebble.IterOptions{
		LowerBound: appendSequenceRowKey(nil, eventRowTag, from), UpperBound: getUpperBound(eventRowTag),
	})
	if err != nil {
		return err
	}
	defer closeIterator(iterator, &err)
	if checkFloor != nil {
		if err := checkFloor(); err != nil {
			return err
		}
	}
	for isValid := iterator.First(); isValid; isValid = iterator.Next() {
		if shouldContinue, err := visit(iterator.Key(), iterator.Value()); !shouldContinue || err != nil {
			return err
		}
	}
	return nil
}

// visitRowEvents visits the events of one row that are in [from, through]. It reports whether
// visit accepted all of them and later rows can hold more.
func (e *engine) visitRowEvents(rowValue []byte, from, through Sequence, event *storedEvent, visit func(*storedEvent) bool) (bool, error) {
	for decoder := (rowDecoder{data: rowValue}); len(decoder.data) > 0; {
		decoder.readEvent(event, e.generation)
		if decoder.isMalformed || event.Version.Sequence.Compare(through) > 0 {
			return false, decoder.getError("event")
		}
		if event.Version.Sequence.Compare(from) >= 0 && !visit(event) {
			return false, nil
		}
	}
	return true, nil
}

// walkStoredEvents is walkEvents for an interval without pending events.
func (e *engine) walkStoredEvents(from, through Sequence, checkFloor func() error, visit func(*storedEvent) bool) error {
	var event storedEvent
	return e.walkEventRows(from, checkFloor, func(_, rowValue []byte) (bool, error) {
		return e.visitRowEvents(rowValue, from, through, &event, visit)
	})
}

// walkRetainedEvents visits the events in [from, through], or returns ErrCompacted.
func (e *engine) walkRetainedEvents(from, through Sequence, visit func(*Event) bool) error {
	if from.Revision < 1 {
		from = Sequence{Revision: 1}
	}
	checkFloor := func() error { return checkRetained(from.GetPredecessor(), e.getFloor()) }
	return e.walkEvents(from, through, checkFloor, func(event *storedEvent) bool { return visit(&event.Event) })
}
