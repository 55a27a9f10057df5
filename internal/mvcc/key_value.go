package mvcc

import (
	"encoding/binary"

	"google.golang.org/protobuf/encoding/protowire"
)

// Omissions is a set of mvccpb.KeyValue fields to leave out of the encoding.
type Omissions uint8

// The zero Omissions encodes every field.
const (
	OmitValue Omissions = 1 << iota
	OmitLease
)

// Protobuf tags of the fields of mvccpb.KeyValue.
const (
	keyTag            = 1<<3 | byte(protowire.BytesType)
	createRevisionTag = 2<<3 | byte(protowire.VarintType)
	modRevisionTag    = 3<<3 | byte(protowire.VarintType)
	versionTag        = 4<<3 | byte(protowire.VarintType)
	valueTag          = 5<<3 | byte(protowire.BytesType)
	leaseTag          = 6<<3 | byte(protowire.VarintType)
)

// GetEncodedSizeBytes returns the number of bytes that AppendKeyValue appends.
func (v *Version) GetEncodedSizeBytes(omit Omissions) int {
	sizeBytes := getBytesFieldSize(len(v.Key)) + getVarintFieldSize(int64(v.CreateRevision)) +
		getVarintFieldSize(int64(v.Sequence.Revision)) + getVarintFieldSize(v.VersionNumber)
	if omit&OmitValue == 0 {
		sizeBytes += getBytesFieldSize(v.ValueSizeBytes)
	}
	if omit&OmitLease == 0 {
		sizeBytes += getVarintFieldSize(int64(v.Lease))
	}
	return sizeBytes
}

// AppendKeyValue appends v as an mvccpb.KeyValue message, without an enclosing tag or length. The
// bytes equal those of proto.Marshal. value must have ValueSizeBytes bytes unless it is omitted.
func (v *Version) AppendKeyValue(buffer, value []byte, omit Omissions) []byte {
	buffer = appendBytesField(buffer, keyTag, v.Key)
	buffer = appendVarintField(buffer, createRevisionTag, int64(v.CreateRevision))
	buffer = appendVarintField(buffer, modRevisionTag, int64(v.Sequence.Revision))
	buffer = appendVarintField(buffer, versionTag, v.VersionNumber)
	if omit&OmitValue == 0 {
		buffer = appendBytesField(buffer, valueTag, value)
	}
	if omit&OmitLease == 0 {
		buffer = appendVarintField(buffer, leaseTag, int64(v.Lease))
	}
	return buffer
}

func getBytesFieldSize(length int) int {
	if length == 0 {
		return 0
	}
	return 1 + protowire.SizeBytes(length)
}

func getVarintFieldSize(value int64) int {
	if value == 0 {
		return 0
	}
	return 1 + protowire.SizeVarint(uint64(value))
}

func appendBytesField(buffer []byte, tag byte, value []byte) []byte {
	if len(value) == 0 {
		return buffer
	}
	return append(binary.AppendUvarint(append(buffer, tag), uint64(len(value))), value...)
}

func appendVarintField(buffer []byte, tag byte, value int64) []byte {
	if value == 0 {
		return buffer
	}
	return binary.AppendUvarint(append(buffer, tag), uint64(value))
}
