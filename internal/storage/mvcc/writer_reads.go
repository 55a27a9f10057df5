package mvcc

// getLatest returns the cached state of key, which the caller may modify until it next calls
// getLatest or StartPrefetch.
func (w *Writer) getLatest(key []byte) (*keyState, error) {
	if err := w.reserveCacheEntries(1); err != nil {
		return nil, err
	}
	if cached := w.latest.findState(key); cached != nil {
		return cached, nil
	}
	state, err := w.findKey(key, w.GetSequence())
	if err != nil {
		return nil, err
	}
	return w.latest.addState(key, state), nil
}

// reserveCacheEntries evicts a step of entries unless count are free. count is at most a step.
func (w *Writer) reserveCacheEntries(count int) error {
	if w.err == nil && w.latest.getFreeCount() < count && w.flushBatch() == nil {
		w.latest.evictOldest(w.latest.entryCount - w.latest.getStepCount())
	}
	return w.err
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
	if w.emptyRange != nil && w.emptyRange.containsRange(r) {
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
	err = w.store.readValuesFrom(w.engine, []Version{*version}, nil, func(_ int, read []byte) { value = retainLastValue(read) })
	return value, w.recordError(err)
}
