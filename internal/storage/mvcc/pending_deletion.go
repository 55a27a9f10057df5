package mvcc

import (
	"bytes"
	"slices"
	"sync"
	"sync/atomic"
)

// pendingDeletion is the part of a large deletion whose rows are not written yet. It deletes, in key order and with
// consecutive sequences from start, each version that it covers and that is live just before start.
// Reads hide those versions and generate their events, until expansion has written the rows and removed it.
type pendingDeletion struct {
	start    Sequence
	keyRange KeyRange
	// lease is NoLease unless the deletion covers only the keys of that lease.
	lease LeaseID
	// earlierIndex is an applied index before the deletion's entry.
	earlierIndex uint64
	generation   uint32
	// span includes the immediate part, and belongs to the Writer. changedKeys is set when the revision ends. A restart loses both.
	span        DeletionSpan
	changedKeys atomic.Pointer[ChangedKeys]

	// mutex protects positions. Expansion holds it while it commits a chunk.
	mutex sync.Mutex
	// positions ascend. The rows before the first are in the index. The others spare readers a walk from there.
	positions []deletionPosition
}

// deletionPosition says that the first deleted key from key on has the given sequence. key is nil at the end of the deletion.
type deletionPosition struct {
	sequence Sequence
	key      []byte
}

// positionOverheadBytes is a deletionPosition in a slice with spare capacity.
const positionOverheadBytes = 80

func (d *pendingDeletion) coversKey(key []byte, lease LeaseID) bool {
	return (d.lease == NoLease || d.lease == lease) && d.keyRange.Contains(key)
}

// findPosition returns the last known position at or before sequence, or else the first one.
func (d *pendingDeletion) findPosition(sequence Sequence) deletionPosition {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	index, _ := slices.BinarySearchFunc(d.positions, sequence.GetSuccessor(), func(p deletionPosition, target Sequence) int { return p.sequence.Compare(target) })
	return d.positions[max(index-1, 0)]
}

// hasExpanded reports whether expansion has passed position.
func (d *pendingDeletion) hasExpanded(position deletionPosition) bool {
	return CompareEnds(d.getExpandedPosition().key, position.key) > 0
}

func (d *pendingDeletion) getExpandedPosition() deletionPosition { return d.findPosition(Sequence{}) }

// addPosition remembers a position beyond the known ones. It drops every second one when they exceed maxBytes.
func (d *pendingDeletion) addPosition(position deletionPosition, maxBytes int) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if CompareEnds(position.key, d.positions[len(d.positions)-1].key) <= 0 {
		return
	}
	sizeBytes := 0
	for _, known := range d.positions {
		sizeBytes += len(known.key) + positionOverheadBytes
	}
	if sizeBytes > maxBytes {
		var retained []deletionPosition
		for pair := range slices.Chunk(d.positions, 2) {
			retained = append(retained, pair[0])
		}
		d.positions = retained
	}
	d.positions = append(d.positions, position)
}

// commitChunk commits batch, which has the rows before next.
func (d *pendingDeletion) commitChunk(batch *indexBatch, next deletionPosition) error {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if err := batch.commitChanges(); err != nil {
		return err
	}
	d.positions = slices.DeleteFunc(d.positions, func(p deletionPosition) bool { return CompareEnds(p.key, next.key) <= 0 })
	d.positions = slices.Insert(d.positions, 0, next)
	return nil
}

func (d *pendingDeletion) encodeRowKey() []byte {
	return encodeRecordRowKey(tablePendingDeletions, appendSequence(nil, d.start))
}

// encodeRowValue returns the record of d once expansion has reached position. An empty End is unbounded.
func (d *pendingDeletion) encodeRowValue(position deletionPosition) []byte {
	rowValue := appendUvarints(nil, uint64(d.lease), d.earlierIndex, uint64(position.sequence.SubRevision), uint64(len(position.key)))
	return slices.Concat(rowValue, position.key, d.keyRange.End)
}

func decodePendingDeletion(name, rowValue []byte, generation uint32) (*pendingDeletion, error) {
	decoder := rowDecoder{data: bytes.Clone(rowValue), isMalformed: len(name) != sequenceSizeBytes}
	d := &pendingDeletion{lease: LeaseID(decoder.readUvarint()), earlierIndex: decoder.readUvarint(), generation: generation}
	subRevision := uint32(decoder.readUvarint())
	if d.keyRange.Start = decoder.readBytes(); len(decoder.data) > 0 {
		d.keyRange.End = decoder.data
	}
	if err := decoder.getError("pending deletion"); err != nil {
		return nil, err
	}
	d.start = decodeSequence(name)
	d.positions = []deletionPosition{{Sequence{Revision: d.start.Revision, SubRevision: subRevision}, d.keyRange.Start}}
	return d, nil
}
