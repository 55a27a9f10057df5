package mvcc

import (
	"google.golang.org/protobuf/encoding/protowire"

	"levee.example/levee/internal/base/wire"
)

// Omissions is a set of mvccpb.KeyValue fields to leave out of the encoding.
type Omissions uint8

// The zero Omissions encodes every field.
const (
	OmitValue Omissions = 1 << iota
	OmitLease
)

// Field numbers of mvccpb.KeyValue.
const (
	keyField            = 1
	createRevisionField = 2
	modRevisionField    = 3
	versionField        = 4
	valueField          = 5
	leaseField          = 6
)

// GetEncodedSizeBytes returns the number of bytes that AppendKeyValue appends.
func (v *Version) GetEncodedSizeBytes(omit Omissions) int {
	sizeBytes := getBytesFieldSize(len(v.Key)) + wire.GetVarintFieldSizeBytes(v.CreateRevision) +
		wire.GetVarintFieldSizeBytes(v.Sequence.Revision) + wire.GetVarintFieldSizeBytes(v.VersionNumber)
	if omit&OmitValue == 0 {
		sizeBytes += getBytesFieldSize(v.ValueSizeBytes)
	}
	if omit&OmitLease == 0 {
		sizeBytes += wire.GetVarintFieldSizeBytes(v.Lease)
	}
	return sizeBytes
}

// AppendKeyValue appends v as an mvccpb.KeyValue message, without an enclosing tag or length. The
// bytes equal those of proto.Marshal. value must have ValueSizeBytes bytes unless it is omitted.
func (v *Version) AppendKeyValue(buffer, value []byte, omit Omissions) []byte {
	if buffer = v.AppendKeyValuePrefix(buffer, omit); omit&OmitValue == 0 {
		buffer = append(buffer, value...)
	}
	return v.AppendKeyValueSuffix(buffer, omit)
}

// AppendKeyValuePrefix appends the bytes of AppendKeyValue that precede the value.
func (v *Version) AppendKeyValuePrefix(buffer []byte, omit Omissions) []byte {
	buffer = appendBytesField(buffer, keyField, v.Key)
	buffer = wire.AppendVarintField(buffer, createRevisionField, v.CreateRevision)
	buffer = wire.AppendVarintField(buffer, modRevisionField, v.Sequence.Revision)
	buffer = wire.AppendVarintField(buffer, versionField, v.VersionNumber)
	if omit&OmitValue == 0 && v.ValueSizeBytes > 0 {
		buffer = wire.AppendFieldPrefix(buffer, valueField, v.ValueSizeBytes)
	}
	return buffer
}

// AppendKeyValueSuffix appends the bytes of AppendKeyValue that follow the value.
func (v *Version) AppendKeyValueSuffix(buffer []byte, omit Omissions) []byte {
	if omit&OmitLease == 0 {
		buffer = wire.AppendVarintField(buffer, leaseField, v.Lease)
	}
	return buffer
}

func getBytesFieldSize(length int) int {
	if length == 0 {
		return 0
	}
	return wire.GetFieldSizeBytes(length)
}

func appendBytesField(buffer []byte, field protowire.Number, value []byte) []byte {
	if len(value) == 0 {
		return buffer
	}
	return append(wire.AppendFieldPrefix(buffer, field, len(value)), value...)
}
