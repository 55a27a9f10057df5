package sealed

import (
	"bytes"
	"sort"
	"sync"
	"time"

	"levee.example/levee/internal/storage/mvcc"
)

const (
	// A watcher counts for demandIntervalCount intervals after its end, in which its client can restart and list: 10 minutes by default.
	demandIntervalCount = 2400
	// maxPreviousRangeCount keeps demand.previousRanges below 100 KiB. kube-apiserver watches about 70 ranges.
	maxPreviousRangeCount = 128
)

// demand is what the watchers need from the sealer.
type demand struct {
	// mutex protects the fields below. It is a leaf in the lock order.
	mutex       sync.Mutex
	watcherTime time.Time
	// requestedRevision is the lowest argument of RequestSegments since takeDemand, or 0.
	requestedRevision mvcc.Revision
	previousRanges    map[rangeKey]previousRange
}

// rangeKey is a KeyRange as a key of a map. An empty end is unbounded.
type rangeKey struct{ start, end string }

// previousRange is a range that is or was watched with previous values.
type previousRange struct {
	watcherCount int
	changeTime   time.Time
}

// RecordWatchers is called at each interval in which the member has a watcher. A member without any seals nothing.
func (c *Cache) RecordWatchers() {
	c.demand.mutex.Lock()
	defer c.demand.mutex.Unlock()
	c.demand.watcherTime = time.Now()
}

// RequestSegments seals the history from revision on, in the background, as far as that is not done yet.
func (c *Cache) RequestSegments(revision mvcc.Revision) {
	d := &c.demand
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.watcherTime = time.Now(); d.requestedRevision == 0 || revision < d.requestedRevision {
		d.requestedRevision = revision
	}
}

// CountPreviousWatcher follows the addition or the removal of a watcher with previous values, for which delta is 1 or -1. The segments store the previous
// values in keys until some time after the last removal. It ignores a single key, a range with a long bound, and the ranges beyond maxPreviousRangeCount.
func (c *Cache) CountPreviousWatcher(keys mvcc.KeyRange, delta int) {
	if keys.IsSingleKey() || max(len(keys.Start), len(keys.End)) > maxBoundBytes {
		return
	}
	d := &c.demand
	d.mutex.Lock()
	defer d.mutex.Unlock()
	key := rangeKey{string(keys.Start), string(keys.End)}
	if r, exists := d.previousRanges[key]; exists || len(d.previousRanges) < maxPreviousRangeCount {
		d.previousRanges[key] = previousRange{max(r.watcherCount+delta, 0), time.Now()}
	}
}

// takeDemand forgets the watchers that ended before expiryTime.
func (d *demand) takeDemand(expiryTime time.Time) (hasWatchers bool, requestedRevision mvcc.Revision, previousRanges keyRanges) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	for key, r := range d.previousRanges {
		if r.watcherCount == 0 && r.changeTime.Before(expiryTime) {
			delete(d.previousRanges, key)
		} else {
			previousRanges = append(previousRanges, mvcc.KeyRange{Start: []byte(key.start), End: append([]byte(nil), key.end...)})
		}
	}
	requestedRevision, d.requestedRevision = d.requestedRevision, 0
	return d.watcherTime.After(expiryTime), requestedRevision, mvcc.MergeRanges(previousRanges)
}

// keyRanges are disjoint and ascending.
type keyRanges []mvcc.KeyRange

func (r keyRanges) containsKey(key []byte) bool {
	index := sort.Search(len(r), func(index int) bool { return bytes.Compare(r[index].Start, key) > 0 })
	return index > 0 && r[index-1].Contains(key)
}
