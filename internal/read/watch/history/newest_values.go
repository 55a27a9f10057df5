package history

import (
	"bytes"
	"maps"
	"sync"

	"levee.example/levee/internal/storage/mvcc"
)

const (
	// maxNewestValueBytes admits the values that save the most disk reads for their memory.
	maxNewestValueBytes = 2 << 10
	// mapSlotBytes is the memory of an entry of newestValues.values, at the lowest load of a growing map.
	mapSlotBytes = 96
)

// newestValues holds small values until the next event of their key needs them as its previous value.
// Each would otherwise cost a random read of the log, whose pages lists displace from the page cache.
type newestValues struct {
	// mutex protects the fields below. It is a leaf in the lock order.
	mutex  sync.Mutex
	values map[mvcc.Sequence][]byte
	// slotCount is the highest length of values, because a map does not shrink.
	slotCount              int
	valueBytes, limitBytes int64
}

func (v *newestValues) getUsedBytesLocked() int64 {
	return v.valueBytes + int64(v.slotCount)*mapSlotBytes
}

func (v *newestValues) addValue(sequence mvcc.Sequence, value []byte) {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	if len(value) > maxNewestValueBytes || v.limitBytes == 0 {
		return
	}
	v.removeValueLocked(sequence)
	clone := bytes.Clone(value)
	v.values[sequence] = clone
	v.valueBytes, v.slotCount = v.valueBytes+int64(cap(clone)), max(v.slotCount, len(v.values))
	v.evictValuesLocked()
}

func (v *newestValues) takeValue(sequence mvcc.Sequence) (value []byte, exists bool) {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	return v.removeValueLocked(sequence)
}

func (v *newestValues) removeValueLocked(sequence mvcc.Sequence) (value []byte, exists bool) {
	if value, exists = v.values[sequence]; exists {
		delete(v.values, sequence)
		v.valueBytes -= int64(cap(value))
	}
	return value, exists
}

// evictValuesLocked evicts at random. Keys that are rewritten in turn would never hit under FIFO order.
func (v *newestValues) evictValuesLocked() {
	if v.getUsedBytesLocked() <= v.limitBytes {
		return
	}
	for sequence := range v.values {
		if v.removeValueLocked(sequence); v.getUsedBytesLocked() <= v.limitBytes || len(v.values) < v.slotCount/2 {
			break
		}
	}
	if v.getUsedBytesLocked() > v.limitBytes {
		v.values, v.slotCount = maps.Collect(maps.All(v.values)), len(v.values)
		v.evictValuesLocked()
	}
}

// SetNewestValueLimit bounds the memory of the values that are kept as future previous values, and returns what they take. It is zero at first.
func (r *Reader) SetNewestValueLimit(limitBytes int64) (usedBytes int64) {
	v := &r.newestValues
	v.mutex.Lock()
	defer v.mutex.Unlock()
	v.limitBytes = limitBytes
	v.evictValuesLocked()
	return v.getUsedBytesLocked()
}

// encodePreviousValues encodes those of the events at indexes of the tail that newestValues has.
func (r *Reader) encodePreviousValues(indexes []int) {
	type hit struct {
		partIndex int
		value     []byte
	}
	b, hits := r.tail, make([]hit, 0, len(indexes))
	for _, index := range indexes {
		if event := &b.events[r.tailIndex+index]; event.HasPrevious {
			if value, exists := r.newestValues.takeValue(event.Previous.Sequence); exists && computePartSizeBytes(event, previousPart) > 0 {
				hits = append(hits, hit{getPartIndex(r.tailIndex+index, previousPart), value})
			}
		}
	}
	if len(hits) == 0 {
		return
	}
	r.cache.updateBlock(b, func() {
		for _, hit := range hits {
			b.allocatePartLocked(hit.partIndex)
			r.tailEncoder.encodePart(b.events, b.pages, hit.partIndex, &b.parts[hit.partIndex], hit.value)
		}
	})
}
