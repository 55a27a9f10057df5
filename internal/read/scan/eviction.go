package scan

import (
	"bytes"
	"cmp"
	"math"
	"slices"

	"levee.example/levee/internal/storage/mvcc"
)

const (
	// evictionShare is the inverse of the fraction of the cache that one pass frees.
	evictionShare = 32
	// metadataShare is the inverse of the fraction of the cache that the size map and the hints share.
	metadataShare = 64
	// sampleOverheadBytes is the size of a sizeSample without its key.
	sampleOverheadBytes = 32
)

// evictLocked drops the blocks that are farthest from every list; ties go to the least recently used.
func (c *cache) evictLocked() {
	type candidate struct {
		slot          *slot
		distanceBytes int64
	}
	ranges := make([]mvcc.KeyRange, 0, len(c.slots))
	candidates := make([]candidate, 0, len(c.slots))
	for _, cached := range c.slots {
		if cached.block != nil {
			ranges = append(ranges, cached.keyRange)
			candidates = append(candidates, candidate{slot: cached})
		}
	}
	// A list on another member skips the blocks just ahead of its hint, and would keep exactly those.
	lists := slices.DeleteFunc(slices.Collect(c.visitPositionsLocked), func(list *listPosition) bool { return list.isRemote })
	for index, distanceBytes := range computeDistances(ranges, lists, c.sizeMap.newOffsetFunction()) {
		candidates[index].distanceBytes = distanceBytes
	}
	slices.SortFunc(candidates, func(a, b candidate) int {
		return cmp.Or(cmp.Compare(b.distanceBytes, a.distanceBytes), cmp.Compare(a.slot.lastAccess, b.slot.lastAccess))
	})
	for _, evicted := range candidates {
		if c.usedBytes <= c.limitBytes-c.limitBytes/evictionShare {
			break
		}
		c.dropBlockLocked(evicted.slot)
	}
	c.slots = slices.DeleteFunc(c.slots, func(cached *slot) bool { return cached.block == nil && cached.load == nil })
}

// computeDistances returns, for each of the ordered and disjoint ranges, the fewest
// bytes that any list must send before it reaches the range, or math.MaxInt64 if
// no list will. It reorders lists.
func computeDistances(ranges []mvcc.KeyRange, lists []*listPosition, getOffset func(key []byte) int64) []int64 {
	slices.SortFunc(lists, func(a, b *listPosition) int { return bytes.Compare(a.remaining.Start, b.remaining.Start) })
	distances := make([]int64, len(ranges))
	// started is a stack of the lists that are not past the range; the nearest is on top.
	var started []mvcc.KeyRange
	for index, keyRange := range ranges {
		for len(lists) > 0 && mvcc.IsBeforeEnd(lists[0].remaining.Start, keyRange.End) {
			started, lists = append(started, lists[0].remaining), lists[1:]
		}
		for len(started) > 0 && !mvcc.IsBeforeEnd(keyRange.Start, started[len(started)-1].End) {
			started = started[:len(started)-1]
		}
		distances[index] = math.MaxInt64
		if len(started) > 0 {
			distances[index] = max(getOffset(keyRange.Start)-getOffset(started[len(started)-1].Start), 0)
		}
	}
	return distances
}

// A sizeMap estimates the bytes between two keys from the blocks loaded so far,
// evicted ones included. It loses resolution instead of exceeding limitBytes.
type sizeMap struct {
	limitBytes, usedBytes int64
	// samples is ordered by key.
	samples []sizeSample
}

// A sizeSample says that sizeBytes of key-values start at key.
type sizeSample struct {
	key       []byte
	sizeBytes int64
}

func (m *sizeMap) findSample(key []byte) int {
	index, _ := slices.BinarySearchFunc(m.samples, key, func(sample sizeSample, key []byte) int { return bytes.Compare(sample.key, key) })
	return index
}

// recordRange replaces the samples in keyRange. It retains keyRange.Start.
func (m *sizeMap) recordRange(keyRange mvcc.KeyRange, sizeBytes int64) {
	first, end := m.findSample(keyRange.Start), len(m.samples)
	if keyRange.End != nil {
		end = m.findSample(keyRange.End)
	}
	added := []sizeSample{{keyRange.Start, sizeBytes}}
	m.usedBytes += getSamplesSizeBytes(added) - getSamplesSizeBytes(m.samples[first:end])
	m.samples = slices.Replace(m.samples, first, end, added...)
	for m.usedBytes > m.limitBytes && len(m.samples) > 1 {
		m.mergeSamples()
	}
}

// mergeSamples about halves the number of samples. It merges by size: merging
// pairs would let the oldest samples double every time.
func (m *sizeMap) mergeSamples() {
	var totalBytes int64
	for _, sample := range m.samples {
		totalBytes += sample.sizeBytes
	}
	maxSizeBytes := 4 * totalBytes / int64(len(m.samples))
	merged := m.samples[:1]
	for _, sample := range m.samples[1:] {
		if last := &merged[len(merged)-1]; last.sizeBytes+sample.sizeBytes <= maxSizeBytes {
			last.sizeBytes += sample.sizeBytes
		} else {
			merged = append(merged, sample)
		}
	}
	clear(m.samples[len(merged):])
	m.samples, m.usedBytes = merged, getSamplesSizeBytes(merged)
}

func getSamplesSizeBytes(samples []sizeSample) (sizeBytes int64) {
	for _, sample := range samples {
		sizeBytes += int64(len(sample.key) + sampleOverheadBytes)
	}
	return sizeBytes
}

// newOffsetFunction returns a function that estimates the bytes below a key. It is valid until the next recordRange.
func (m *sizeMap) newOffsetFunction() func(key []byte) int64 {
	offsets := make([]int64, len(m.samples)+1)
	for index, sample := range m.samples {
		offsets[index+1] = offsets[index] + sample.sizeBytes
	}
	return func(key []byte) int64 { return offsets[m.findSample(key)] }
}
