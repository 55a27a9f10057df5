package mvcc

import (
	"bytes"
	"errors"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
)

const (
	// MaxPrefetchKeyCount is the most keys that one Prefetch covers. A small Options.IndexBytes lowers that.
	MaxPrefetchKeyCount = 4096
	// maxPrefetchWorkerCount is the queue depth of lookups that wait for the disk. It sets the rate
	// at which a member catches up when the index is larger than its cache.
	maxPrefetchWorkerCount = 32
	// prefetchTimePerWorker is the lookup time that pays for waking another goroutine.
	prefetchTimePerWorker = 500 * time.Microsecond
	// prefetchClaimsPerWorker lets other workers take over the share of one that waits for the disk.
	prefetchClaimsPerWorker = 4
)

// prefetchState belongs to the Writer. While keys is not empty, workers fill states.
type prefetchState struct {
	keys   [][]byte
	states []keyState
	// nextKeys collects the keys of the next lookups.
	nextKeys [][]byte
	// previousKeyCount includes the cached keys of the last prefetch of the open write.
	previousKeyCount int
	// at is the read point of the lookups, and removalCount that of the cache when they started.
	at           Sequence
	removalCount uint64
	// A worker claims claimSize consecutive keys at a time, by raising claimedCount.
	claimSize    int
	claimedCount atomic.Int64
	workers      *errgroup.Group
	// workTime is the sum of the workers' times, in nanoseconds.
	workTime atomic.Int64
	// lookupTime is a moving average. It is a few microseconds until lookups wait for the disk.
	lookupTime time.Duration
}

// Prefetch looks up the keys that are not cached, in parallel if that is faster, and caches them.
// Later calls report its errors.
func (w *Writer) Prefetch(keys [][]byte) {
	w.StartPrefetch(keys)
	w.finishPrefetch()
}

// StartPrefetch is a Prefetch that completes in the next one, or at the end of the write. Until
// then the caller may use w, but must not modify the bytes of keys.
func (w *Writer) StartPrefetch(keys [][]byte) {
	if w.err != nil || len(keys) == 0 {
		w.finishPrefetch()
		return
	}
	p, stepCount := &w.prefetch, w.latest.getStepCount()
	keys = keys[:min(len(keys), stepCount)]
	// Evicting ahead makes it rare that an eviction invalidates the lookups. The keys of the preceding call are still needed.
	// At the start of a write it needs no flush, and it keeps the map small enough for the processor's cache.
	if p.previousKeyCount == 0 || w.latest.getFreeCount() < stepCount+len(keys)+len(p.keys) {
		if w.finishPrefetch(); w.flushBatch() != nil {
			return
		}
		w.latest.evictOldest(p.previousKeyCount)
	}
	p.previousKeyCount = len(keys)
	// The lookups of the preceding call continue during this search, and may then add some of its keys.
	for _, key := range keys {
		if w.latest.findState(key) == nil {
			p.nextKeys = append(p.nextKeys, key)
		}
	}
	hadLookups := len(p.keys) > 0
	w.finishPrefetch()
	for _, key := range p.nextKeys {
		if w.err == nil && (!hadLookups || w.latest.findState(key) == nil) {
			p.keys, p.states = append(p.keys, key), append(p.states, keyState{})
		}
	}
	clear(p.nextKeys)
	if p.nextKeys = p.nextKeys[:0]; len(p.keys) == 0 {
		return
	}

	// In key order, consecutive lookups reuse the open files and blocks of the iterator.
	slices.SortFunc(p.keys, bytes.Compare)
	workerCount := max(1, min(int(p.lookupTime*time.Duration(len(p.keys))/prefetchTimePerWorker), len(p.keys), maxPrefetchWorkerCount))
	p.at, p.removalCount, p.workers = w.GetSequence(), w.latest.removalCount, &errgroup.Group{}
	p.claimSize = max(1, len(p.keys)/(workerCount*prefetchClaimsPerWorker))
	// The Writer itself is the last worker, in finishPrefetch.
	for range workerCount - 1 {
		charge, isAdmitted := w.engine.index.TryAdmitIterator(keyTables)
		if !isAdmitted {
			break
		}
		p.workers.Go(func() (err error) {
			defer w.engine.index.ReleaseIterator(charge)
			finder, err := w.engine.newKeyFinder()
			if err != nil {
				return err
			}
			defer closeIterator(finder.iterator, &err)
			return p.findUnclaimedKeys(finder.findKey)
		})
	}
}

func (p *prefetchState) findUnclaimedKeys(findKey func([]byte, Sequence) (keyState, error)) (err error) {
	for startTime := time.Now(); ; {
		end := int(p.claimedCount.Add(int64(p.claimSize)))
		start := end - p.claimSize
		if start >= len(p.keys) {
			p.workTime.Add(int64(time.Since(startTime)))
			return nil
		}
		for index := start; index < min(end, len(p.keys)); index++ {
			if p.states[index], err = findKey(p.keys[index], p.at); err != nil {
				return err
			}
		}
	}
}

// finishPrefetch completes the lookups. A key that was written meanwhile is in the cache, unless
// the cache has lost keys; then no result is known to be current.
func (w *Writer) finishPrefetch() {
	p := &w.prefetch
	if len(p.keys) == 0 {
		return
	}
	err := p.findUnclaimedKeys(w.findKey)
	if w.recordError(errors.Join(err, p.workers.Wait())) == nil && p.removalCount == w.latest.removalCount {
		for index, key := range p.keys {
			if w.latest.getFreeCount() > 0 && w.latest.findState(key) == nil {
				w.latest.addState(key, p.states[index])
			}
		}
	}
	p.lookupTime += (time.Duration(p.workTime.Swap(0))/time.Duration(len(p.keys)) - p.lookupTime) / 8
	p.claimedCount.Store(0)
	clear(p.keys)
	p.keys, p.states = p.keys[:0], p.states[:0]
}
