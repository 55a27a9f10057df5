package scan

import (
	"bytes"
	"slices"
	"sort"
	"sync"
	"time"
	"unsafe"

	"levee.example/levee/internal/storage/mvcc"
)

const (
	// sizeCacheShare is the inverse of the fraction of the cache that holds measured intervals.
	sizeCacheShare = 256
	// sizeCacheLifetime bounds the writes by which a cached size is wrong.
	sizeCacheLifetime = 10 * time.Second
)

// A measuredInterval had key-values of sizeBytes at a recent revision. The cached ones have about one block.
type measuredInterval struct {
	keyRange  mvcc.KeyRange
	sizeBytes int64
}

// A sizeCache lets streams of overlapping ranges share the index walk that tells whether they are long. It affects no result.
type sizeCache struct {
	// mutex protects the fields below.
	mutex                 sync.Mutex
	limitBytes, usedBytes int64
	// intervals is ordered and disjoint. All of them expire at expiryTime.
	intervals  []measuredInterval
	expiryTime time.Time
}

// setLimit empties the cache if it exceeds limitBytes, and returns its size.
func (c *sizeCache) setLimit(limitBytes int64) (usedBytes int64) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.limitBytes = limitBytes; c.usedBytes > limitBytes {
		c.intervals, c.usedBytes = nil, 0
	}
	return c.usedBytes
}

// findIndexLocked returns the index of the first interval that ends after key.
func (c *sizeCache) findIndexLocked(key []byte) int {
	if now := time.Now(); now.After(c.expiryTime) {
		c.intervals, c.usedBytes, c.expiryTime = nil, 0, now.Add(sizeCacheLifetime)
	}
	return sort.Search(len(c.intervals), func(index int) bool { return mvcc.IsBeforeEnd(key, c.intervals[index].keyRange.End) })
}

// findInterval returns the cached interval that contains keyRange.Start, or else the part of keyRange before the next one.
func (c *sizeCache) findInterval(keyRange mvcc.KeyRange) (_ measuredInterval, isCached bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if index := c.findIndexLocked(keyRange.Start); index < len(c.intervals) {
		next := c.intervals[index]
		if next.keyRange.Contains(keyRange.Start) {
			return next, true
		}
		if keyRange.Contains(next.keyRange.Start) {
			keyRange.End = next.keyRange.Start
		}
	}
	return measuredInterval{keyRange: keyRange}, false
}

// addInterval does nothing if the cache is full, or if a concurrent walk has added an overlapping interval.
func (c *sizeCache) addInterval(added measuredInterval) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	index := c.findIndexLocked(added.keyRange.Start)
	// The factor covers the spare capacity of c.intervals.
	memoryBytes := int64(2*int(unsafe.Sizeof(added)) + len(added.keyRange.Start) + len(added.keyRange.End))
	if c.usedBytes+memoryBytes > c.limitBytes || index < len(c.intervals) && c.intervals[index].keyRange.Overlaps(added.keyRange) {
		return
	}
	added.keyRange = mvcc.KeyRange{Start: bytes.Clone(added.keyRange.Start), End: bytes.Clone(added.keyRange.End)}
	c.intervals, c.usedBytes = slices.Insert(c.intervals, index, added), c.usedBytes+memoryBytes
}

// isLongRange reports whether keyRange exceeds longListBytes at point, which is recent. It omits the cached intervals that keyRange covers in part.
func (r *reader) isLongRange(keyRange mvcc.KeyRange, point mvcc.Sequence) (isLong bool, err error) {
	var sizeBytes int64
	err = r.runSteps(func(*versionBatch) (_ bool, err error) {
		for r.rowCount < r.rowLimit {
			next, isCached := r.scanner.sizes.findInterval(keyRange)
			if !isCached {
				if next, err = r.measureInterval(next.keyRange, point); err != nil {
					return true, err
				}
				r.scanner.sizes.addInterval(next)
			}
			endOrder := mvcc.CompareEnds(next.keyRange.End, keyRange.End)
			if bytes.Equal(next.keyRange.Start, keyRange.Start) && endOrder <= 0 {
				sizeBytes += next.sizeBytes
			}
			if isLong = sizeBytes > r.scanner.longListBytes; isLong || endOrder >= 0 {
				return true, nil
			}
			keyRange.Start = next.keyRange.End
			r.rowCount++
		}
		return false, r.state.reserveKey(len(keyRange.Start))
	})
	return isLong, err
}

// measureInterval walks the start of keyRange, for one block or until the current step ends.
func (r *reader) measureInterval(keyRange mvcc.KeyRange, point mvcc.Sequence) (measuredInterval, error) {
	measured, w := measuredInterval{keyRange: keyRange}, walk{remaining: keyRange, point: point}
	isDone, err := r.advanceWalk(&w, func(version *mvcc.Version) bool {
		if measured.sizeBytes >= int64(r.scanner.cache.blockSizeBytes) {
			measured.keyRange.End = bytes.Clone(version.Key)
			return false
		}
		measured.sizeBytes += int64(getPairSizeBytes(version, 0))
		return true
	})
	if !isDone {
		measured.keyRange.End = w.remaining.Start
	}
	return measured, err
}
