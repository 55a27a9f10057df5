package history

import (
	"encoding/binary"
	"maps"
	"math/rand/v2"
	"sync"
	"sync/atomic"

	"levee.example/levee/internal/resource/budget"
	"levee.example/levee/internal/storage/mvcc"
)

const (
	// maxRetainedValueBytes admits the values that save the most disk reads for their memory.
	maxRetainedValueBytes = 2 << 10
	// A slabLocation has 16 bits each for the offset and for the slab's index.
	slabBytes, maxSlabCount = 1 << 16, 1 << 16
	// A slab record is its sequence (8 and 4 bytes LE), the value's size (2 bytes LE), 1 if it is live or else 0, and the value.
	slabRecordHeaderBytes, liveFlagOffset = 15, 14
	// mapSlotBytes is the memory of an entry of valueTable.locations, at the lowest load of a growing map.
	mapSlotBytes = 32
	// The map's memory is reserved in steps of slotStepCount entries.
	slotStepCount = 256
	// sampledSlabCount slabs are compared to find one with few live records.
	sampledSlabCount = 8
	// A table grows while its slabs have a mean of growthLiveBytes. At its limit, it evicts from a mean of evictionLiveBytes.
	growthLiveBytes, evictionLiveBytes = slabBytes * 2 / 3, slabBytes * 7 / 8
)

type slabLocation struct{ slabIndex, offsetBytes uint16 }

// slab holds consecutive records. valueTable.locations refers to the live ones.
type slab struct {
	data      []byte
	liveBytes int
}

// valueTable holds small values until the next event of their key takes them as its previous value, so its size follows
// the keys, not the time. It has no pointers for the garbage collector to follow, and allocates only to grow.
type valueTable struct {
	// mutex protects the fields below. It precedes the mutex of the ledger.
	mutex sync.Mutex
	// locations is indexed by hashSequence. A collision drops the older value.
	locations map[uint32]slabLocation
	// slotCount is at least the highest length of locations, because a map does not shrink.
	slotCount int
	slabs     []slab
	// liveBytes is the sum over slabs.
	liveBytes int
	// openIndex is that of the slab that receives new records, if there is a slab.
	openIndex int
	// reservation has getUsedBytesLocked.
	reservation *budget.Reservation
	limitBytes  int64
	// addedCount counts the calls of addValue.
	addedCount uint64
	random     *rand.Rand
	// hasOverflowed means that the table has evicted a slab for new values since it was last freed. It does not need mutex.
	hasOverflowed atomic.Bool
}

func newValueTable(pool *budget.Pool) *valueTable {
	return &valueTable{locations: map[uint32]slabLocation{}, reservation: pool.NewReservation(0), random: rand.New(rand.NewPCG(0, 0))}
}

func hashSequence(sequence mvcc.Sequence) uint32 {
	const multiplier = 0x9e3779b97f4a7c15
	return uint32((uint64(sequence.Revision) + uint64(sequence.SubRevision)<<40) * multiplier >> 32)
}

// decodeSlabRecord returns the first record of data.
func decodeSlabRecord(data []byte) (_ mvcc.Sequence, record []byte) {
	sequence := mvcc.Sequence{Revision: mvcc.Revision(binary.LittleEndian.Uint64(data)), SubRevision: binary.LittleEndian.Uint32(data[8:])}
	return sequence, data[:slabRecordHeaderBytes+int(binary.LittleEndian.Uint16(data[12:]))]
}

func (t *valueTable) getUsedBytesLocked() int64 {
	return int64(len(t.slabs)*slabBytes + t.slotCount*mapSlotBytes)
}

func (t *valueTable) getUsage() (usedBytes int64, addedCount uint64) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.getUsedBytesLocked(), t.addedCount
}

func (t *valueTable) tryReserveLocked(addedBytes int64) bool {
	return t.getUsedBytesLocked()+addedBytes <= t.limitBytes && t.reservation.TryGrow(addedBytes)
}

// addValue copies value, unless it is too large or the table has no memory.
func (t *valueTable) addValue(sequence mvcc.Sequence, value []byte) {
	if len(value) > maxRetainedValueBytes {
		return
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.addedCount++
	hash, recordBytes := hashSequence(sequence), slabRecordHeaderBytes+len(value)
	if location, exists := t.locations[hash]; exists {
		t.removeRecordLocked(hash, location)
	}
	if !t.allocateRecordLocked(recordBytes) {
		return
	}
	open := &t.slabs[t.openIndex]
	t.locations[hash] = slabLocation{uint16(t.openIndex), uint16(len(open.data))}
	open.data = binary.LittleEndian.AppendUint32(binary.LittleEndian.AppendUint64(open.data, uint64(sequence.Revision)), sequence.SubRevision)
	open.data = append(append(binary.LittleEndian.AppendUint16(open.data, uint16(len(value))), 1), value...)
	open.liveBytes += recordBytes
	t.liveBytes += recordBytes
}

// takeValue removes the value of sequence, and appends it to buffer.
func (t *valueTable) takeValue(sequence mvcc.Sequence, buffer []byte) (_ []byte, exists bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	hash := hashSequence(sequence)
	location, exists := t.locations[hash]
	if !exists {
		return buffer, false
	}
	stored, record := decodeSlabRecord(t.slabs[location.slabIndex].data[location.offsetBytes:])
	if stored != sequence {
		return buffer, false
	}
	t.removeRecordLocked(hash, location)
	return append(buffer, record[slabRecordHeaderBytes:]...), true
}

func (t *valueTable) removeRecordLocked(hash uint32, location slabLocation) {
	owner := &t.slabs[location.slabIndex]
	_, record := decodeSlabRecord(owner.data[location.offsetBytes:])
	record[liveFlagOffset] = 0
	owner.liveBytes -= len(record)
	t.liveBytes -= len(record)
	delete(t.locations, hash)
}

// allocateRecordLocked provides a slot of the map, and recordBytes in the open slab. It evicts at
// random, because keys that are rewritten in turn would never hit under FIFO order.
func (t *valueTable) allocateRecordLocked(recordBytes int) bool {
	if len(t.locations) == t.slotCount {
		switch {
		case t.tryReserveLocked(slotStepCount * mapSlotBytes):
			t.slotCount += slotStepCount
		case t.liveBytes < (len(t.slabs)-1)*evictionLiveBytes:
			// The slabs have grown ahead of their contents, and the map takes over the memory of one.
			t.removeLastSlabLocked()
			t.slotCount += slabBytes / mapSlotBytes
		case len(t.slabs) > 0:
			t.evictSlabLocked()
		}
	}
	if len(t.slabs) == 0 || len(t.slabs[t.openIndex].data)+recordBytes > slabBytes {
		t.replaceOpenSlabLocked()
	}
	return len(t.slabs) > 0 && len(t.locations) < t.slotCount
}

func (t *valueTable) replaceOpenSlabLocked() {
	switch slabCount := len(t.slabs); {
	case t.liveBytes >= slabCount*growthLiveBytes && slabCount < maxSlabCount && t.tryReserveLocked(slabBytes):
		t.openIndex, t.slabs = slabCount, append(t.slabs, slab{data: make([]byte, 0, slabBytes)})
	case t.liveBytes < slabCount*evictionLiveBytes:
		// Some slab is below evictionLiveBytes, because the mean is.
		for count := 0; count < sampledSlabCount || t.slabs[t.openIndex].liveBytes > evictionLiveBytes; count++ {
			if index := t.random.IntN(slabCount); t.slabs[index].liveBytes < t.slabs[t.openIndex].liveBytes {
				t.openIndex = index
			}
		}
		t.compactSlabLocked(t.openIndex)
	case slabCount > 0:
		t.evictSlabLocked()
	}
}

func (t *valueTable) evictSlabLocked() {
	t.openIndex = t.random.IntN(len(t.slabs))
	t.emptySlabLocked(t.openIndex)
	t.hasOverflowed.Store(true)
}

func (t *valueTable) visitLiveRecordsLocked(slabIndex int, visit func(hash uint32, record []byte)) {
	data := t.slabs[slabIndex].data
	for offsetBytes := 0; offsetBytes < len(data); {
		sequence, record := decodeSlabRecord(data[offsetBytes:])
		if record[liveFlagOffset] != 0 {
			visit(hashSequence(sequence), record)
		}
		offsetBytes += len(record)
	}
}

func (t *valueTable) compactSlabLocked(slabIndex int) {
	compacted := t.slabs[slabIndex].data[:0]
	t.visitLiveRecordsLocked(slabIndex, func(hash uint32, record []byte) {
		t.locations[hash], compacted = slabLocation{uint16(slabIndex), uint16(len(compacted))}, append(compacted, record...)
	})
	t.slabs[slabIndex].data = compacted
}

func (t *valueTable) emptySlabLocked(slabIndex int) {
	t.visitLiveRecordsLocked(slabIndex, func(hash uint32, _ []byte) { delete(t.locations, hash) })
	t.liveBytes -= t.slabs[slabIndex].liveBytes
	t.slabs[slabIndex] = slab{data: t.slabs[slabIndex].data[:0]}
}

func (t *valueTable) removeLastSlabLocked() {
	last := len(t.slabs) - 1
	t.emptySlabLocked(last)
	t.slabs[last], t.slabs, t.openIndex = slab{}, t.slabs[:last], 0
}

// setLimit frees the memory above limitBytes.
func (t *valueTable) setLimit(limitBytes int64) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.limitBytes = limitBytes; limitBytes < slabBytes && t.slotCount+len(t.slabs) > 0 {
		t.locations, t.slotCount, t.slabs, t.liveBytes = map[uint32]slabLocation{}, 0, nil, 0
		t.hasOverflowed.Store(false)
	}
	for t.getUsedBytesLocked() > limitBytes {
		if t.removeLastSlabLocked(); len(t.locations) <= t.slotCount/2 {
			t.locations, t.slotCount = maps.Collect(maps.All(t.locations)), len(t.locations)
		}
	}
	t.reservation.Shrink(t.getUsedBytesLocked())
}
