package mvcc

import (
	"bytes"
	"errors"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"
)

const (
	// maxPrefetchWorkerCount is the queue depth of lookups that wait for the disk. It sets the rate
	// at which a member catches up when the index is larger than its cache.
	maxPrefetchWorkerCount = 32
	// prefetchTimePerWorker is the lookup time that pays for waking another goroutine.
	prefetchTimePerWorker = 500 * time.Microsecond
)

// getLatest returns the cached state of key, which the caller may modify until it next calls
// getLatest or Prefetch.
func (w *Writer) getLatest(key []byte) (*keyState, error) {
	if err := w.evictFromFullCache(); err != nil {
		return nil, err
	}
	if cached := w.latest.find(key); cached != nil {
		return cached, nil
	}
	state, err := w.findKey(key, w.GetSequence())
	if err != nil {
		return nil, err
	}
	return w.latest.add(key, state), nil
}

func (w *Writer) evictFromFullCache() error {
	if w.err == nil && w.latest.isFull() && w.flushBatch() == nil {
		w.latest.evictUnused()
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
	points := []Sequence{w.GetSequence()}
	for w.flushBatch() == nil {
		var err error
		r.Start, err = w.engine.walkVersions(r, points, new(maxKeysPerIterator), func(v *Version, _ int) bool { return visit(v) })
		if w.recordError(err) != nil || r.Start == nil {
			break
		}
	}
	return w.err
}

// ReadValue returns a copy of the value of a version that w returned.
func (w *Writer) ReadValue(version *Version) (value []byte, err error) {
	if w.err != nil || version.hasInlineValue() && w.flushBatch() != nil {
		return nil, w.err
	}
	err = w.store.readValuesFrom(w.engine, []Version{*version}, func(_ int, read []byte) { value = bytes.Clone(read) })
	return value, w.recordError(err)
}

type prefetchState struct {
	keys   [][]byte
	states []keyState
	// lookupTime is a moving average. It is a few microseconds until lookups wait for the disk.
	lookupTime time.Duration
}

// Prefetch looks up the keys that are not cached, in parallel if that is faster, and caches them.
// Later calls report its errors.
func (w *Writer) Prefetch(keys [][]byte) {
	if w.evictFromFullCache() != nil {
		return
	}
	p := &w.prefetch
	defer func() { clear(p.keys) }()
	p.keys, p.states = p.keys[:0], p.states[:0]
	// More keys would exceed the limit of the cache.
	remainingBytes := w.latest.getStepBytes()
	for _, key := range keys {
		if remainingBytes -= getLatestEntrySizeBytes(len(key)); remainingBytes < 0 {
			break
		}
		if w.latest.find(key) == nil {
			p.keys, p.states = append(p.keys, key), append(p.states, keyState{})
		}
	}
	if len(p.keys) == 0 {
		return
	}

	// In key order, consecutive lookups reuse the open files and blocks of the iterator.
	slices.SortFunc(p.keys, bytes.Compare)
	workerCount := max(1, min(int(p.lookupTime*time.Duration(len(p.keys))/prefetchTimePerWorker), len(p.keys), maxPrefetchWorkerCount))
	at := w.GetSequence()
	findShare := func(workerIndex int, findKey func([]byte, Sequence) (keyState, error)) (err error) {
		for index := len(p.keys) * workerIndex / workerCount; index < len(p.keys)*(workerIndex+1)/workerCount && err == nil; index++ {
			p.states[index], err = findKey(p.keys[index], at)
		}
		return err
	}
	var workers errgroup.Group
	for workerIndex := 1; workerIndex < workerCount; workerIndex++ {
		workers.Go(func() (err error) {
			finder, err := w.engine.newKeyFinder()
			if err != nil {
				return err
			}
			defer closeIterator(finder.iterator, &err)
			return findShare(workerIndex, finder.findKey)
		})
	}
	startTime := time.Now()
	err := findShare(0, w.findKey)
	p.lookupTime += (time.Since(startTime)/time.Duration(len(p.keys)/workerCount) - p.lookupTime) / 8
	if w.recordError(errors.Join(err, workers.Wait())) == nil {
		for index, key := range p.keys {
			w.latest.add(key, p.states[index])
		}
	}
}
