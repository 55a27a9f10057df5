package mvcc

import (
	"encoding/binary"
	"fmt"

	"levee.example/levee/internal/base/version"
	"levee.example/levee/internal/storage/raftlog"
)

// rowDecoder reads the fields of a row value. After malformed input it returns zeros.
type rowDecoder struct {
	data        []byte
	isMalformed bool
}

func (d *rowDecoder) readUvarint() uint64 {
	var value uint64
	for index, b := range d.data {
		value |= uint64(b&0x7f) << (7 * uint(index) & 63)
		if b < 0x80 {
			d.data = d.data[index+1:]
			return value
		}
	}
	d.data, d.isMalformed = nil, true
	return 0
}

func (d *rowDecoder) readBytes() []byte {
	size := d.readUvarint()
	if size > uint64(len(d.data)) {
		d.data, d.isMalformed = nil, true
		return nil
	}
	field := d.data[:size:size]
	d.data = d.data[size:]
	return field
}

func (d *rowDecoder) readSequence() Sequence {
	return Sequence{Revision: Revision(d.readUvarint()), SubRevision: uint32(d.readUvarint())}
}

func (d *rowDecoder) getError(rowKind string) error {
	if d.isMalformed {
		return fmt.Errorf("%w: malformed %s row", ErrUndecodable, rowKind)
	}
	return nil
}

func appendUvarints(buffer []byte, values ...uint64) []byte {
	for _, value := range values {
		buffer = binary.AppendUvarint(buffer, value)
	}
	return buffer
}

func appendVarintSequence(buffer []byte, s Sequence) []byte {
	return appendUvarints(buffer, uint64(s.Revision), uint64(s.SubRevision))
}

// appendVersionFields appends everything but the key and the sequence. This is the value of a key
// row; a tombstone's value is empty.
func appendVersionFields(buffer []byte, v *Version) []byte {
	buffer = appendUvarints(buffer, uint64(v.Sequence.Revision-v.CreateRevision), uint64(v.VersionNumber), uint64(v.Lease),
		uint64(v.ValueSizeBytes), uint64(v.address.encodedSizeBytes))
	if v.address.checksum != 0 {
		buffer = appendUvarints(appendPosition(buffer, checksumMarker), uint64(v.address.checksum))
	}
	if v.hasSharedValue() {
		buffer = appendVarintSequence(appendPosition(buffer, sharedValueMarker), v.address.origin)
	}
	return appendPosition(buffer, v.address.position)
}

// A marker is an offset of segment 0, which does not exist. It precedes an optional field, and the real position follows the last one.
const (
	sharedValueMarker raftlog.Position = 1
	checksumMarker    raftlog.Position = 2
)

func appendPosition(buffer []byte, position raftlog.Position) []byte {
	return appendUvarints(buffer, uint64(position.GetSegmentID()), uint64(position.GetOffset()))
}

func (d *rowDecoder) readPosition() raftlog.Position {
	return raftlog.NewPosition(raftlog.SegmentID(d.readUvarint()), uint32(d.readUvarint()))
}

// readVersionFields completes v, whose Sequence is set.
func (d *rowDecoder) readVersionFields(v *Version, generation uint32) {
	v.CreateRevision = v.Sequence.Revision - Revision(d.readUvarint())
	v.VersionNumber = int64(d.readUvarint())
	v.Lease = LeaseID(d.readUvarint())
	v.ValueSizeBytes = int(d.readUvarint())
	v.address = valueAddress{encodedSizeBytes: uint32(d.readUvarint()), position: d.readPosition(), generation: generation}
	if v.address.position == checksumMarker {
		v.address.checksum, v.address.position = uint32(d.readUvarint()), d.readPosition()
	}
	if v.address.position == sharedValueMarker {
		v.address.origin, v.address.position = d.readSequence(), d.readPosition()
	}
}

func decodeKeyRowValue(rowValue []byte, v *Version, generation uint32) error {
	decoder := rowDecoder{data: rowValue}
	decoder.readVersionFields(v, generation)
	return decoder.getError("key")
}

// storedEvent is an Event together with the version that it supersedes. That is Previous, unless
// the key had an earlier event in the same revision.
type storedEvent struct {
	Event
	// superseded is zero if the key was not live just before the event.
	superseded Sequence
	// releasedInlineRow is the inline row of the superseded version, unless the new version shares it. Otherwise it is zero.
	releasedInlineRow Sequence
}

// setPredecessors takes the states of the key just before e, and at the end of the preceding revision.
func (e *storedEvent) setPredecessors(latest, previous *keyState) {
	e.Previous, e.HasPrevious = previous.getVersion(e.Version.Key), previous.isLive
	if latest.isLive {
		e.superseded = latest.version.Sequence
		if !e.Version.hasSharedValue() && latest.version.hasInlineRow() {
			e.releasedInlineRow = latest.version.getValueSequence()
		}
	}
}

const (
	eventFlagDelete = 1 << iota
	eventFlagHasPrevious
	eventFlagSupersedesPrevious
	eventFlagSupersedesSameRevision
	eventFlagSupersedesInlineValue
	eventFlagSupersedesSharedValue
)

// appendEvent appends e to the value of an event row, which is a concatenation of events.
func appendEvent(buffer []byte, e *storedEvent) []byte {
	flagsIndex, revision := len(buffer), e.Version.Sequence.Revision
	buffer = appendVarintSequence(append(buffer, 0), e.Version.Sequence)
	buffer = append(appendUvarints(buffer, uint64(len(e.Version.Key))), e.Version.Key...)
	var flags byte
	if e.IsDelete {
		flags |= eventFlagDelete
	} else {
		buffer = appendVersionFields(buffer, &e.Version)
	}
	if e.HasPrevious {
		flags |= eventFlagHasPrevious
		buffer = appendUvarints(buffer, uint64(revision-e.Previous.Sequence.Revision), uint64(e.Previous.Sequence.SubRevision))
		buffer = appendVersionFields(buffer, &e.Previous)
	}
	switch e.superseded.Revision {
	case 0:
	case revision:
		flags |= eventFlagSupersedesSameRevision
		buffer = appendUvarints(buffer, uint64(e.superseded.SubRevision))
	default:
		flags |= eventFlagSupersedesPrevious
	}
	switch e.releasedInlineRow {
	case Sequence{}:
	case e.superseded:
		flags |= eventFlagSupersedesInlineValue
	default:
		flags |= eventFlagSupersedesSharedValue
		buffer = appendVarintSequence(buffer, e.releasedInlineRow)
	}
	buffer[flagsIndex] = flags
	return buffer
}

func (d *rowDecoder) readEvent(e *storedEvent, generation uint32) {
	flags := d.readUvarint()
	*e = storedEvent{}
	e.Version.Sequence = d.readSequence()
	e.Version.Key = d.readBytes()
	revision := e.Version.Sequence.Revision
	if e.IsDelete = flags&eventFlagDelete != 0; !e.IsDelete {
		d.readVersionFields(&e.Version, generation)
	}
	if e.HasPrevious = flags&eventFlagHasPrevious != 0; e.HasPrevious {
		e.Previous.Key = e.Version.Key
		e.Previous.Sequence = Sequence{Revision: revision - Revision(d.readUvarint()), SubRevision: uint32(d.readUvarint())}
		d.readVersionFields(&e.Previous, generation)
	}
	if flags&eventFlagSupersedesSameRevision != 0 {
		e.superseded = Sequence{Revision: revision, SubRevision: uint32(d.readUvarint())}
	} else if flags&eventFlagSupersedesPrevious != 0 {
		e.superseded = e.Previous.Sequence
	}
	if flags&eventFlagSupersedesInlineValue != 0 {
		e.releasedInlineRow = e.superseded
	} else if flags&eventFlagSupersedesSharedValue != 0 {
		e.releasedInlineRow = d.readSequence()
	}
}

// indexState is what Writer.Commit stores and publishes.
type indexState struct {
	revision, compactedRevision Revision
	appliedIndex, appliedTerm   uint64
	// lastEvent is zero until the first event.
	lastEvent Sequence
	// loggedBytes is the sum of getCopySizeBytes over all versions ever written.
	loggedBytes int64
	// format is the cluster format version. It and the fields below are stored from version.Format2 on.
	format version.Format
	// stateHash is zero before version.Format2.
	stateHash StateHash
	// revisionGaps mirrors a record of TableRevisions, and is not in the state row. It may be nil.
	revisionGaps *RevisionGaps
}

func newIndexState() indexState {
	return indexState{revision: 1, compactedRevision: -1, format: version.Format1}
}

func (s *indexState) appendRowValue(buffer []byte) []byte {
	buffer = appendUvarints(buffer, uint64(s.revision), uint64(s.compactedRevision), s.appliedIndex, s.appliedTerm, uint64(s.loggedBytes))
	buffer = appendVarintSequence(buffer, s.lastEvent)
	if s.format < version.Format2 {
		return buffer
	}
	return appendUvarints(buffer, uint64(s.format), uint64(s.stateHash))
}

// decodeIndexState accepts a nil rowValue, which stands for a new store.
func decodeIndexState(rowValue []byte) (indexState, error) {
	if rowValue == nil {
		return newIndexState(), nil
	}
	d := rowDecoder{data: rowValue}
	state := indexState{
		revision: Revision(d.readUvarint()), compactedRevision: Revision(d.readUvarint()),
		appliedIndex: d.readUvarint(), appliedTerm: d.readUvarint(), loggedBytes: int64(d.readUvarint()), lastEvent: d.readSequence(),
		format: version.Format1,
	}
	if len(d.data) > 0 {
		state.format, state.stateHash = version.Format(d.readUvarint()), StateHash(d.readUvarint())
	}
	return state, d.getError("state")
}

// reclamationState is the progress of physical compaction.
type reclamationState struct {
	// floor is the lowest revision whose state is complete. Events after it are complete too.
	floor Revision
	// processed is at most AtRevision(floor). What the events up to it superseded has been deleted.
	processed Sequence
	// Defragment raises stateFloor to floor+1 before it deletes what the events of that revision
	// superseded, and purgedRevision afterwards. Neither matters once floor has caught up.
	stateFloor, purgedRevision Revision
	// removedBytes is a running total of the sizes of the deleted versions. Release 0.1.0 resets it.
	removedBytes int64
}

// getCompletedRevision returns the highest revision all of whose events are processed.
func (s *reclamationState) getCompletedRevision() Revision {
	return s.processed.GetSuccessor().Revision - 1
}

func (s *reclamationState) appendRowValue(buffer []byte) []byte {
	return appendUvarints(appendVarintSequence(appendUvarints(buffer, uint64(s.floor)), s.processed), uint64(s.stateFloor), uint64(s.purgedRevision), uint64(s.removedBytes))
}

// decodeReclamationState accepts a nil rowValue, which stands for a new store.
func decodeReclamationState(rowValue []byte) (reclamationState, error) {
	if rowValue == nil {
		return reclamationState{processed: AtRevision(0)}, nil
	}
	d := rowDecoder{data: rowValue}
	state := reclamationState{
		floor: Revision(d.readUvarint()), processed: d.readSequence(),
		stateFloor: Revision(d.readUvarint()), purgedRevision: Revision(d.readUvarint()),
	}
	if len(d.data) > 0 {
		state.removedBytes = int64(d.readUvarint())
	}
	return state, d.getError("reclamation")
}
