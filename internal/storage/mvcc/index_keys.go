package mvcc

import (
	"bytes"
	"encoding/binary"

	"levee.example/levee/internal/storage/index"
	"levee.example/levee/internal/storage/mvcc/valuestore"
)

// A row key starts with the tag of its kind. Only key rows have a suffix; see index.PrefixTerminator.
const (
	eventRowTag  = 'e' // The sequence of the row's last event.
	keyRowTag    = 'k' // The user key, then the inverted sequence as suffix.
	leaseRowTag  = 'l' // The lease ID and the user key.
	metaRowTag   = 'm' // One of the meta row names.
	recordRowTag = 'r' // The table and the record key.
	inlineRowTag = 'v' // The sequence of a version whose value is inline.

	prefixTerminator  = index.PrefixTerminator
	sequenceSizeBytes = 12
	suffixSizeBytes   = sequenceSizeBytes + 1
)

// The keys of the meta rows.
const (
	clusterRowKey     = string(metaRowTag) + "cluster\x00"
	dataSizeRowKey    = string(metaRowTag) + "datasize\x00"
	formatRowKey      = string(metaRowTag) + "format\x00"
	layoutRowKey      = string(metaRowTag) + "layout\x00"
	reclamationRowKey = string(metaRowTag) + "reclamation\x00"
	stateRowKey       = string(metaRowTag) + "state\x00"
)

func appendSequence(buffer []byte, s Sequence) []byte {
	return binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint64(buffer, uint64(s.Revision)), s.SubRevision)
}

func decodeSequence(data []byte) Sequence {
	return Sequence{Revision: Revision(binary.BigEndian.Uint64(data)), SubRevision: binary.BigEndian.Uint32(data[8:])}
}

// invertSequence reverses the order of encoded sequences, so that a key's newest row comes first.
func invertSequence(s Sequence) Sequence {
	return Sequence{Revision: ^s.Revision, SubRevision: ^s.SubRevision}
}

func getVersionID(s Sequence) (id valuestore.VersionID) {
	appendSequence(id[:0], s)
	return id
}

// appendKeyRowPrefix appends the row key that sorts just before all rows of key.
func appendKeyRowPrefix(buffer, key []byte) []byte {
	return append(append(append(buffer, keyRowTag), key...), prefixTerminator)
}

func appendKeyRowKey(buffer, key []byte, s Sequence) []byte {
	return append(appendSequence(appendKeyRowPrefix(buffer, key), invertSequence(s)), suffixSizeBytes)
}

func decodeKeyRowKey(rowKey []byte) (key []byte, s Sequence) {
	prefixSize := len(rowKey) - suffixSizeBytes
	return rowKey[1 : prefixSize-1 : prefixSize-1], invertSequence(decodeSequence(rowKey[prefixSize:]))
}

func appendSequenceRowKey(buffer []byte, tag byte, s Sequence) []byte {
	return append(appendSequence(append(buffer, tag), s), prefixTerminator)
}

const leaseRowHeaderSizeBytes = 1 + 8

func appendLeaseRowKey(buffer []byte, lease LeaseID, key []byte) []byte {
	return append(append(binary.BigEndian.AppendUint64(append(buffer, leaseRowTag), uint64(lease)), key...), prefixTerminator)
}

const recordRowHeaderSizeBytes = 1 + 1

func encodeRecordRowKey(table Table, key []byte) []byte {
	return append(append([]byte{recordRowTag, byte(table)}, key...), prefixTerminator)
}

// getUpperBound returns the lowest row key after all those that start with header, whose first
// byte is a tag.
func getUpperBound(header ...byte) []byte {
	for header[len(header)-1] == 0xff {
		header = header[:len(header)-1]
	}
	bound := append(bytes.Clone(header), prefixTerminator)
	bound[len(header)-1]++
	return bound
}
