package keyindex

import (
	"bytes"
	"encoding/binary"
	"hash/maphash"
	"math/bits"
	"sync/atomic"

	"levee.example/levee/internal/storage/mvcc/keyspace"
)

// hashSeed is shared by all tables, so a lookup hashes its key once.
var hashSeed = maphash.MakeSeed()

func hashKey(key []byte) uint64 { return maphash.Bytes(hashSeed, key) }

// The fields of a record's header. The version's fields follow it, and then the key, unless an earlier record has it.
const (
	previousFieldOffset   = 0
	keyOffsetFieldOffset  = 4
	keySizeFieldOffset    = 8
	sequenceFieldOffset   = 12
	kindFieldOffset       = sequenceFieldOffset + keyspace.SequenceSizeBytes
	isListedFieldOffset   = kindFieldOffset + 1
	fieldsSizeFieldOffset = isListedFieldOffset + 1
	recordHeaderBytes     = fieldsSizeFieldOffset + 1
)

// A table has room for one key in tableBytesPerKey, of which indexBytesPerKey are two hash slots, a node of the keyList, and the filter and chunks.
const (
	tableBytesPerKey = 160
	slotsPerKey      = 2
	indexBytesPerKey = 8*slotsPerKey + 4*listWordsPerKey + 3
	changesPerChunk  = 256
)

// recordOffset locates a record in recentTable.records. noRecord ends a chain.
type recordOffset uint32

const noRecord, firstRecord recordOffset = 0, 1

// recentTable holds consecutive changes. It only grows, has one writer, and its readers take no lock. It has no pointers for the garbage collector to follow.
type recentTable struct {
	// first is immutable. last belongs to the writer until the table is sealed.
	first, last keyspace.Sequence
	sizeBytes   int
	// records is immutable before endOffset. The records of one key are chained, newest first.
	records   []byte
	endOffset atomic.Uint32
	// A slot is 0, or the low half of a key's hash and the offset of its newest record. Collisions probe linearly.
	slots    []atomic.Uint64
	keyCount atomic.Int64
	// filter is a Bloom filter with two bits in one word for each key. Unlike slots, it stays in the CPU's cache during a walk.
	filter []atomic.Uint32
	// The first chunkCount chunks are immutable. openChunk and the two counts belong to the writer.
	chunks           []changeChunk
	chunkCount       atomic.Int64
	openChunk        Bounds
	changeCount      int
	deletionCount    int
	decodeAttributes func(Version) Attributes
	// listedKeys has the keys with a Creation or a Deletion. A walk finds every other key in the rows or in an older table.
	listedKeys keyList

	listStepCount   atomic.Int64
	isCheckpointDue atomic.Bool
}

// changeChunk has the bounds of the changesPerChunk changes before endOffset.
type changeChunk struct {
	bounds    Bounds
	endOffset recordOffset
}

// newRecentTable returns a table that holds one change.
func newRecentTable(sizeBytes int, decodeAttributes func(Version) Attributes, key []byte, first change) *recentTable {
	maxKeyCount := max(sizeBytes/tableBytesPerKey, 1)
	indexBytes := maxKeyCount * indexBytesPerKey
	recordBytes := max(sizeBytes-indexBytes, int(firstRecord)+recordHeaderBytes+len(first.Fields)+len(key))
	t := &recentTable{
		first: first.Sequence, sizeBytes: indexBytes + recordBytes,
		records: make([]byte, recordBytes), slots: make([]atomic.Uint64, slotsPerKey*maxKeyCount), filter: make([]atomic.Uint32, maxKeyCount/4+1),
		chunks: make([]changeChunk, recordBytes/(changesPerChunk*recordHeaderBytes)), openChunk: emptyBounds, decodeAttributes: decodeAttributes,
	}
	t.listedKeys.initialize(t, maxKeyCount)
	t.endOffset.Store(uint32(firstRecord))
	t.addChange(key, first)
	return t
}

// getUsedBytes returns the size of a table that the changes of t would fill.
func (t *recentTable) getUsedBytes() int {
	return max(int(t.endOffset.Load())*tableBytesPerKey/(tableBytesPerKey-indexBytesPerKey), int(t.keyCount.Load())*tableBytesPerKey)
}

func (t *recentTable) readUint32(record recordOffset, fieldOffset int) uint32 {
	return binary.LittleEndian.Uint32(t.records[int(record)+fieldOffset:])
}

func (t *recentTable) getKey(record recordOffset) []byte {
	start := t.readUint32(record, keyOffsetFieldOffset)
	end := start + t.readUint32(record, keySizeFieldOffset)
	return t.records[start:end:end]
}

func (t *recentTable) getPrevious(record recordOffset) recordOffset {
	return recordOffset(t.readUint32(record, previousFieldOffset))
}

func (t *recentTable) getChange(record recordOffset) change {
	data := t.records[record:]
	fields := data[recordHeaderBytes : recordHeaderBytes+int(data[fieldsSizeFieldOffset])]
	return change{Version{keyspace.DecodeSequence(data[sequenceFieldOffset:]), fields}, Kind(data[kindFieldOffset])}
}

// findSlot returns the slot of key and its newest record, or else the empty slot for key.
func (t *recentTable) findSlot(key []byte, hash uint64) (*atomic.Uint64, recordOffset) {
	index, _ := bits.Mul64(hash, uint64(len(t.slots)))
	for ; ; index++ {
		if index == uint64(len(t.slots)) {
			index = 0
		}
		slot := t.slots[index].Load()
		if record := recordOffset(slot); slot == 0 || uint32(slot>>32) == uint32(hash) && bytes.Equal(t.getKey(record), key) {
			return &t.slots[index], record
		}
	}
}

func (t *recentTable) getFilterBits(hash uint64) (word *atomic.Uint32, mask uint32) {
	index, _ := bits.Mul64(hash, uint64(len(t.filter)))
	return &t.filter[index], 1<<(hash&31) | 1<<(hash>>5&31)
}

// findVersion returns the last change of key at or before a read point.
func (t *recentTable) findVersion(key []byte, hash uint64, at keyspace.Sequence) (_ Version, isFound bool) {
	if word, mask := t.getFilterBits(hash); word.Load()&mask != mask {
		return Version{}, false
	}
	for _, record := t.findSlot(key, hash); record != noRecord; record = t.getPrevious(record) {
		if found := t.getChange(record); found.Sequence.Compare(at) <= 0 {
			return found.Version, true
		}
	}
	return Version{}, false
}

// addChange reports whether t had room.
func (t *recentTable) addChange(key []byte, added change) bool {
	hash := hashKey(key)
	slot, previous := t.findSlot(key, hash)
	record := recordOffset(t.endOffset.Load())
	keyOffset, storedKey, wasListed := uint32(record)+recordHeaderBytes+uint32(len(added.Fields)), key, false
	if previous != noRecord {
		keyOffset, storedKey, wasListed = t.readUint32(previous, keyOffsetFieldOffset), nil, t.records[previous+isListedFieldOffset] != 0
	}
	endOffset := int(record) + recordHeaderBytes + len(added.Fields) + len(storedKey)
	if endOffset > len(t.records) || previous == noRecord && int(t.keyCount.Load())*slotsPerKey == len(t.slots) {
		return false
	}
	var isListed byte
	if wasListed || added.kind == Creation || added.kind == Deletion {
		isListed = 1
	}
	data := binary.LittleEndian.AppendUint32(t.records[record:record], uint32(previous))
	data = binary.LittleEndian.AppendUint32(binary.LittleEndian.AppendUint32(data, keyOffset), uint32(len(key)))
	data = append(keyspace.AppendSequence(data, added.Sequence), byte(added.kind), isListed, byte(len(added.Fields)))
	_ = append(append(data, added.Fields...), storedKey...)

	slot.Store(hash<<32 | uint64(record))
	t.endOffset.Store(uint32(endOffset))
	if t.last = added.Sequence; previous == noRecord {
		word, mask := t.getFilterBits(hash)
		word.Or(mask)
		t.keyCount.Add(1)
	}
	if isListed != 0 && !wasListed {
		t.listedKeys.insertKey(record, uint32(hash))
	}
	if added.IsLive() {
		t.openChunk.addAttributes(t.decodeAttributes(added.Version))
	} else {
		t.deletionCount++
	}
	if t.changeCount++; t.changeCount%changesPerChunk == 0 {
		t.chunks[t.chunkCount.Load()], t.openChunk = changeChunk{t.openChunk, recordOffset(endOffset)}, emptyBounds
		t.chunkCount.Add(1)
	}
	return true
}

// visitChanges visits the changes through a read point in order, without the chunks whose bounds isCandidate rejects.
func (t *recentTable) visitChanges(at keyspace.Sequence, isCandidate func(*Bounds) bool, visit func(recordOffset, Version)) {
	chunks := t.chunks[:t.chunkCount.Load()]
	for record := firstRecord; ; chunks = chunks[1:] {
		end := recordOffset(t.endOffset.Load())
		if len(chunks) > 0 {
			if end = chunks[0].endOffset; !isCandidate(&chunks[0].bounds) {
				record = end
			}
		}
		for record < end {
			next := t.getChange(record)
			if next.Sequence.Compare(at) > 0 {
				return
			}
			if visit(record, next.Version); t.getPrevious(record) == noRecord {
				record += recordOffset(t.readUint32(record, keySizeFieldOffset))
			}
			record += recordOffset(recordHeaderBytes + len(next.Fields))
		}
		if len(chunks) == 0 {
			return
		}
	}
}
