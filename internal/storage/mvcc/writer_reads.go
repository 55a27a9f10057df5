package mvcc

import "bytes"

// selectedKey is the key that the Writer has used last. A transaction usually compares and writes the same one.
type selectedKey struct {
	// key is meaningless unless isValid.
	key     []byte
	hash    keyHash
	state   keyState
	isValid bool
}

// selectKey reports whether key was selected already. Otherwise the caller must set the state.
func (w *Writer) selectKey(key []byte) (wasSelected bool) {
	s := &w.selected
	if s.isValid && bytes.Equal(s.key, key) {
		return true
	}
	s.key, s.hash, s.isValid = append(s.key[:0], key...), w.engine.latest.hashKey(key), true
	return false
}

// getLatest returns the state of key, which is valid until the next call or event.
func (w *Writer) getLatest(key []byte) (_ *keyState, err error) {
	s := &w.selected
	if w.err != nil || w.selectKey(key) || w.findCachedState(s.hash, &s.state) {
		return &s.state, w.err
	}
	if s.state, err = w.findKey(key, w.GetSequence()); err == nil {
		w.engine.latest.addState(s.hash, &s.state, w.indexedThrough, false)
	}
	return &s.state, err
}

// setLatest records the event that results in state.
func (w *Writer) setLatest(key []byte, state keyState) {
	w.selectKey(key)
	w.selected.state, w.selected.state.version.Key = state, nil
	w.engine.latest.recordEvent(w.selected.hash, &w.selected.state)
}

// findCachedState fills state, unless that is nil. If the key is absent, it makes the index contain the key's rows, or sets w.err.
func (w *Writer) findCachedState(hash keyHash, state *keyState) (isFound bool) {
	isFound, droppedThrough := w.engine.latest.findState(hash, state)
	if droppedThrough.Compare(w.indexedThrough) > 0 {
		_ = w.flushBatch()
	}
	return isFound
}

// findKey looks key up in the index, without the pending batch.
func (w *Writer) findKey(key []byte, at Sequence) (state keyState, err error) {
	if w.finder == nil {
		finder, err := w.engine.newKeyFinder()
		if err != nil {
			return state, w.recordError(err)
		}
		w.finder = finder
	}
	state, err = w.finder.findKey(key, at)
	return state, w.recordError(err)
}

func (w *Writer) findFlushedKey(key []byte, at Sequence) (keyState, error) {
	if err := w.flushBatch(); err != nil {
		return keyState{}, err
	}
	return w.findKey(key, at)
}

// GetVersion returns the latest version of key, if the key is live. Its Key is key.
func (w *Writer) GetVersion(key []byte) (Version, bool, error) {
	latest, err := w.getLatest(key)
	if err != nil {
		return Version{}, false, err
	}
	return latest.getVersion(key), latest.isLive, nil
}

// VisitVersions visits the latest version of each live key in r, in key order, until visit returns
// false. The argument is valid only during the call. visit may call ReadValue, but no other method.
func (w *Writer) VisitVersions(r KeyRange, visit func(*Version) bool) error {
	if r.IsSingleKey() {
		version, isLive, err := w.GetVersion(r.Start)
		if isLive {
			visit(&version)
		}
		return err
	}
	_, err := w.walkRange(r, visit)
	return err
}

// walkRange is VisitVersions without the cache of single keys. keyCount includes the deleted keys that it examined.
func (w *Writer) walkRange(r KeyRange, visit func(*Version) bool) (keyCount int, err error) {
	if w.emptyRange != nil && w.emptyRange.ContainsRange(r) {
		return 0, w.err
	}
	points := []Sequence{w.GetSequence()}
	for w.flushBatch() == nil && w.freeCompactedSpace() == nil {
		keyBudget := maxKeysPerIterator
		r.Start, err = w.engine.walkSkippingEmptyRanges(r, points, &keyBudget, func(v *Version, _ int) bool { return visit(v) })
		keyCount += maxKeysPerIterator - keyBudget
		if w.recordError(err) != nil || r.Start == nil {
			break
		}
	}
	return keyCount, w.err
}

// ReadValue returns a copy of the value of a version that w returned.
func (w *Writer) ReadValue(version *Version) (value []byte, err error) {
	if w.err != nil || version.hasInlineValue() && w.flushBatch() != nil {
		return nil, w.err
	}
	err = w.store.readValuesFrom(w.engine, []Version{*version}, false, nil, func(_ int, read []byte) { value = retainLastValue(read) })
	return value, w.recordError(err)
}
