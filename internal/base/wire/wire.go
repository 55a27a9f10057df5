// Package wire encodes the protobuf fields of responses that are assembled from stored bytes. Every
// field number must be below 16, so that its tag is one byte.
package wire

import (
	"encoding/binary"

	"google.golang.org/protobuf/encoding/protowire"
)

// AppendVarintField omits a zero value, as proto3 does.
func AppendVarintField[Integer ~int32 | ~int64 | ~uint64](buffer []byte, field protowire.Number, value Integer) []byte {
	if value == 0 {
		return buffer
	}
	return binary.AppendUvarint(append(buffer, byte(field)<<3|byte(protowire.VarintType)), uint64(value))
}

// GetVarintFieldSizeBytes returns the number of bytes that AppendVarintField appends.
func GetVarintFieldSizeBytes[Integer ~int64](value Integer) int {
	if value == 0 {
		return 0
	}
	return 1 + protowire.SizeVarint(uint64(value))
}

// AppendFieldPrefix appends the tag and the length of a length-delimited field.
func AppendFieldPrefix[Integer int | int64](buffer []byte, field protowire.Number, lengthBytes Integer) []byte {
	return binary.AppendUvarint(append(buffer, byte(field)<<3|byte(protowire.BytesType)), uint64(lengthBytes))
}

// GetFieldSizeBytes returns the size of a length-delimited field, its prefix included.
func GetFieldSizeBytes(lengthBytes int) int { return 1 + protowire.SizeBytes(lengthBytes) }
