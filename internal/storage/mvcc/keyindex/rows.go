package keyindex

import (
	"encoding/binary"
	"errors"
	"fmt"

	"github.com/cockroachdb/pebble/v2"

	"levee.example/levee/internal/storage/index"
	"levee.example/levee/internal/storage/mvcc/keyspace"
)

// The tags of the rows. They are part of the format.
const (
	CurrentRowTag = 'C' // The key.
	DeletedRowTag = 'D' // The key, then the sequence of the Deletion as suffix.
	HistoryRowTag = 'H' // The key, then the sequence of the Rollover as suffix.
	progressTag   = 'P'
	SummaryRowTag = 'S' // The first key of the bucket's range.

	suffixSizeBytes = keyspace.SequenceSizeBytes + 1
)

var progressRowKey = appendRowKey(nil, progressTag, nil)

// appendRowKey appends a row key without a suffix. It sorts just before those of key that have one.
func appendRowKey(buffer []byte, tag byte, key []byte) []byte {
	return append(append(append(buffer, tag), key...), index.PrefixTerminator)
}

func decodeRowKey(rowKey []byte) []byte { return rowKey[1 : len(rowKey)-1 : len(rowKey)-1] }

func appendEndedRowKey(buffer []byte, tag byte, key []byte, end keyspace.Sequence) []byte {
	return append(keyspace.AppendSequence(appendRowKey(buffer, tag, key), end), suffixSizeBytes)
}

func decodeEndedRowKey(rowKey []byte) (key []byte, end keyspace.Sequence) {
	prefixBytes := len(rowKey) - suffixSizeBytes
	return decodeRowKey(rowKey[:prefixBytes]), keyspace.DecodeSequence(rowKey[prefixBytes:])
}

// AppendObsoleteRowKey appends the key of the row that becomes garbage once an event is compacted. An event that
// is neither a Rollover nor a Deletion has none. The caller deletes that row, but only after the event's checkpoint.
func AppendObsoleteRowKey(buffer, key []byte, kind Kind, event keyspace.Sequence) (_ []byte, exists bool) {
	switch kind {
	case Rollover:
		return appendEndedRowKey(buffer, HistoryRowTag, key, event), true
	case Deletion:
		return appendEndedRowKey(buffer, DeletedRowTag, key, event), true
	default:
		return buffer, false
	}
}

func getRowBounds(tag byte, r keyspace.KeyRange) *pebble.IterOptions {
	bounds := &pebble.IterOptions{LowerBound: appendRowKey(nil, tag, r.Start), UpperBound: appendRowKey(nil, tag+1, nil)}
	if r.End != nil {
		bounds.UpperBound = appendRowKey(bounds.UpperBound[:0], tag, r.End)
	}
	return bounds
}

// getLookupOptions returns the options of an iterator that seeks single rows of any tag.
func getLookupOptions() *pebble.IterOptions {
	return &pebble.IterOptions{LowerBound: appendRowKey(nil, CurrentRowTag, nil), UpperBound: appendRowKey(nil, SummaryRowTag+1, nil), UseL6Filters: true}
}

// closeIterator accepts nil. It stores the iterator's error in *err, because a failed iterator looks like an exhausted one.
func closeIterator(iterator *pebble.Iterator, err *error) {
	if iterator == nil {
		return
	}
	if closeError := iterator.Close(); closeError != nil {
		*err = index.ClassifyError(closeError)
	}
}

// decoder reads the fields of a row value. After malformed input it returns zeros.
type decoder struct {
	data        []byte
	isMalformed bool
}

func (d *decoder) readUvarint() uint64 {
	var value uint64
	for offset, b := range d.data {
		if value |= uint64(b&0x7f) << (7 * uint(offset) & 63); b < 0x80 {
			d.data = d.data[offset+1:]
			return value
		}
	}
	d.data, d.isMalformed = nil, true
	return 0
}

func (d *decoder) readSequence() keyspace.Sequence {
	return keyspace.Sequence{Revision: keyspace.Revision(d.readUvarint()), SubRevision: uint32(d.readUvarint())}
}

func (d *decoder) readVersion() Version {
	sequence, sizeBytes := d.readSequence(), d.readUvarint()
	if sizeBytes == 0 || sizeBytes > uint64(len(d.data)) {
		d.data, d.isMalformed = nil, true
		return Version{}
	}
	fields := d.data[:sizeBytes]
	d.data = d.data[sizeBytes:]
	return Version{sequence, fields}
}

func (d *decoder) getError(rowKind string) error {
	if d.isMalformed {
		return fmt.Errorf("%w: malformed %s row", ErrUndecodable, rowKind)
	}
	return nil
}

func appendVarintSequence(buffer []byte, s keyspace.Sequence) []byte {
	return binary.AppendUvarint(binary.AppendUvarint(buffer, uint64(s.Revision)), uint64(s.SubRevision))
}

// versionRow is the value of a current, history or deleted row: one byte of flags, and consecutive versions, newest first.
// It is empty if the row does not exist.
type versionRow []byte

// rowFlagContinuesHistory means that a history row ends where the row begins.
const rowFlagContinuesHistory = 1

func (r versionRow) continuesHistory() bool { return len(r) > 0 && r[0]&rowFlagContinuesHistory != 0 }

func appendVersion(buffer []byte, v Version) []byte {
	return append(binary.AppendUvarint(appendVarintSequence(buffer, v.Sequence), uint64(len(v.Fields))), v.Fields...)
}

// findVersion returns the newest version at or before a read point, or the zero Version. r[start:end] is its encoding.
func (r versionRow) findVersion(at keyspace.Sequence) (_ Version, start, end int, err error) {
	d := decoder{data: r[min(1, len(r)):]}
	for len(d.data) > 0 {
		start = len(r) - len(d.data)
		if version := d.readVersion(); version.IsLive() && version.Sequence.Compare(at) <= 0 {
			return version, start, len(r) - len(d.data), nil
		}
	}
	return Version{}, len(r), len(r), d.getError("version")
}

// progress is the value of the progress row.
type progress struct {
	// The rows have all changes through completed, and possibly some through started.
	completed, started keyspace.Sequence
	// lastDeletion is at least the sequence of every deleted row.
	lastDeletion keyspace.Sequence
}

func (p *progress) encodeRowValue() []byte {
	return appendVarintSequence(appendVarintSequence(appendVarintSequence(nil, p.completed), p.started), p.lastDeletion)
}

func readProgress(rows pebble.Reader) (progress, error) {
	value, closer, err := rows.Get(progressRowKey)
	if errors.Is(err, pebble.ErrNotFound) {
		return progress{}, nil
	} else if err != nil {
		return progress{}, index.ClassifyError(err)
	}
	d := decoder{data: value}
	stored := progress{completed: d.readSequence(), started: d.readSequence(), lastDeletion: d.readSequence()}
	return stored, errors.Join(d.getError("progress"), closer.Close())
}
