package mvcc

import (
	"bytes"
	"crypto/rand"
	"crypto/sha256"
	"encoding/binary"
	"sync"
	"unsafe"
)

const (
	// With this many ways, few buckets overflow until the table is four fifths full.
	latestWayCount = 64
	// The first ways of a full bucket take the keys of readers, and those for which the others have no room; see takeWay.
	transientWayCount = 8
	// One miss of the Writer examines this many protected ways.
	examinedWayCount = 4
	// keyDigestSizeBytes and the tag make a false match less likely than 2^-90 per lookup.
	keyDigestSizeBytes = 11
	// latestFieldsSizeBytes holds the state of a leased key at a revision below 2^35. A larger state is not stored.
	latestFieldsSizeBytes = 41
)

// latestTable caches the latest state of recently used keys, for the Writer and for reads of single keys.
// A salted SHA-256 digest stands for the key, so a state takes 55 bytes and has no pointer for the garbage collector to trace.
//
// The Writer reports each event before it publishes it. So a stored state is always the latest one, and
// the last event of an absent key is at or before the droppedThrough of its bucket. journal/latest-table.md has the measurements.
type latestTable struct {
	buckets    []latestBucket
	salt       [16]byte
	generation uint32
	// initialEvent is the lowest droppedThrough. A bucket takes it at its first use, so an unused one is not resident.
	initialEvent Sequence
}

type latestBucket struct {
	// mutex protects all fields. It is a leaf in the lock order.
	mutex          sync.Mutex
	droppedThrough Sequence
	// referencedWays has the bits of the CLOCK algorithm, which evicts from the transient ways.
	referencedWays               uint64
	transientHand, protectedHand uint8
	// A tag is 0 if its slot is free.
	tags  [latestWayCount]byte
	slots [latestWayCount]latestSlot
}

type latestSlot struct {
	digest [keyDigestSizeBytes]byte
	// The first sizeBytes of fields are the sequence and, for a live key, the version fields.
	sizeBytes uint8
	fields    [latestFieldsSizeBytes]byte
}

func (s *latestSlot) getSequence() Sequence {
	decoder := rowDecoder{data: s.fields[:]}
	return decoder.readSequence()
}

// keyHash identifies a key within one latestTable.
type keyHash struct {
	digest      [keyDigestSizeBytes]byte
	tag         byte
	bucketIndex uint32
}

// newLatestTable returns an empty table for a store whose events end at lastEvent.
func newLatestTable(limitBytes int64, generation uint32, lastEvent Sequence) *latestTable {
	t := &latestTable{buckets: make([]latestBucket, max(1, limitBytes/int64(unsafe.Sizeof(latestBucket{})))), generation: generation, initialEvent: lastEvent}
	rand.Read(t.salt[:])
	return t
}

func (t *latestTable) getCapacity() int { return len(t.buckets) * latestWayCount }

func (t *latestTable) hashKey(key []byte) keyHash {
	var buffer [256]byte
	sum := sha256.Sum256(append(append(buffer[:0], t.salt[:]...), key...))
	return keyHash{
		digest: [keyDigestSizeBytes]byte(sum[:]), tag: max(sum[keyDigestSizeBytes], 1),
		bucketIndex: uint32(uint64(binary.LittleEndian.Uint32(sum[keyDigestSizeBytes+1:])) * uint64(len(t.buckets)) >> 32),
	}
}

func (t *latestTable) lockBucket(hash keyHash) *latestBucket {
	b := &t.buckets[hash.bucketIndex]
	b.mutex.Lock()
	b.recordDrop(t.initialEvent)
	return b
}

// findWay returns -1 if the key is absent.
func (b *latestBucket) findWay(hash keyHash) int {
	for way := 0; ; way++ {
		offset := bytes.IndexByte(b.tags[way:], hash.tag)
		if offset < 0 {
			return -1
		}
		if way += offset; b.slots[way].digest == hash.digest {
			return way
		}
	}
}

// findState returns the latest state of a key. If the key is absent, droppedThrough is at or after its last event.
func (t *latestTable) findState(hash keyHash, state *keyState) (isFound bool, droppedThrough Sequence) {
	b := t.lockBucket(hash)
	defer b.mutex.Unlock()
	way := b.findWay(hash)
	if way < 0 {
		return false, b.droppedThrough
	}
	if b.referencedWays |= 1 << way; state != nil {
		slot := &b.slots[way]
		decoder := rowDecoder{data: slot.fields[:slot.sizeBytes]}
		*state = keyState{version: Version{Sequence: decoder.readSequence()}, isLive: len(decoder.data) > 0}
		if state.isLive {
			decoder.readVersionFields(&state.version, t.generation)
		}
	}
	return true, Sequence{}
}

// addState caches the result of an index lookup that saw all events up to seenThrough, unless the key may have a later one.
func (t *latestTable) addState(hash keyHash, state *keyState, seenThrough Sequence, isReader bool) {
	b := t.lockBucket(hash)
	defer b.mutex.Unlock()
	if b.droppedThrough.Compare(seenThrough) > 0 || b.findWay(hash) >= 0 {
		return
	}
	way := b.takeWay(state.version.Sequence, isReader)
	if b.tags[way] != 0 {
		b.recordDrop(b.slots[way].getSequence())
	}
	// The Writer uses a key soon after its prefetch.
	if !isReader {
		b.referencedWays |= 1 << way
	}
	b.setSlot(way, hash, state)
}

// recordEvent replaces the state of a key. An absent key stays absent.
func (t *latestTable) recordEvent(hash keyHash, state *keyState) {
	b := t.lockBucket(hash)
	defer b.mutex.Unlock()
	if way := b.findWay(hash); way >= 0 {
		b.setSlot(way, hash, state)
	} else {
		b.recordDrop(state.version.Sequence)
	}
}

// removeAllStates reports events of any keys, at or before lastEvent.
func (t *latestTable) removeAllStates(lastEvent Sequence) {
	for index := range t.buckets {
		b := &t.buckets[index]
		b.mutex.Lock()
		b.droppedThrough = lastEvent
		clear(b.tags[:])
		b.mutex.Unlock()
	}
}

func (b *latestBucket) recordDrop(sequence Sequence) {
	if sequence.Compare(b.droppedThrough) > 0 {
		b.droppedThrough = sequence
	}
}

// takeWay returns a free way, or else the one to evict for a key whose last event is lastEvent. A protected way goes only to
// a key of the Writer that was written more recently than its own. So a flood of reads or of cold writes evicts no heartbeat
// key, and of more heartbeat keys than fit, the same ones stay.
func (b *latestBucket) takeWay(lastEvent Sequence, isReader bool) int {
	if way := bytes.IndexByte(b.tags[:], 0); way >= 0 {
		return way
	}
	for count := 0; !isReader && count < examinedWayCount; count++ {
		b.protectedHand = (b.protectedHand + 1) % (latestWayCount - transientWayCount)
		if way := transientWayCount + int(b.protectedHand); b.slots[way].getSequence().Compare(lastEvent) < 0 {
			return way
		}
	}
	for {
		if b.transientHand = (b.transientHand + 1) % transientWayCount; b.referencedWays&(1<<b.transientHand) == 0 {
			return int(b.transientHand)
		}
		b.referencedWays &^= 1 << b.transientHand
	}
}

func (b *latestBucket) setSlot(way int, hash keyHash, state *keyState) {
	slot := &b.slots[way]
	fields := appendVarintSequence(slot.fields[:0], state.version.Sequence)
	if state.isLive {
		fields = appendVersionFields(fields, &state.version)
	}
	if len(fields) > latestFieldsSizeBytes {
		b.tags[way] = 0
		b.recordDrop(state.version.Sequence)
		return
	}
	b.tags[way], slot.digest, slot.sizeBytes = hash.tag, hash.digest, uint8(len(fields))
}

// prefetchSlots loads the memory of several keys into the processor's cache. The cache misses overlap only without
// locks, so the loads race with other goroutines. The result only keeps the compiler from removing them.
//
//go:norace
//go:noinline
func (t *latestTable) prefetchSlots(hashes []keyHash) (sum byte) {
	for _, hash := range hashes {
		b := &t.buckets[hash.bucketIndex]
		sum += byte(b.droppedThrough.Revision) + b.tags[0] + b.tags[latestWayCount-1]
	}
	for _, hash := range hashes {
		b := &t.buckets[hash.bucketIndex]
		if way := bytes.IndexByte(b.tags[:], hash.tag); way >= 0 {
			sum += b.slots[way].digest[0] + b.slots[way].fields[latestFieldsSizeBytes-1]
		}
	}
	return sum
}

// findPublishedKey is findKey for a read point whose revision is published.
func (e *engine) findPublishedKey(key []byte, at Sequence) (state keyState, err error) {
	if at != AtRevision(at.Revision) || at.Revision < e.getStateFloor() {
		return e.findKey(key, at)
	}
	hash := e.latest.hashKey(key)
	isFound, _ := e.latest.findState(hash, &state)
	if isFound && state.version.Sequence.Compare(at) <= 0 {
		return state, nil
	}
	if state, err = e.findKey(key, at); err == nil && !isFound {
		e.latest.addState(hash, &state, at, true)
	}
	return state, err
}
