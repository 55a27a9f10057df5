package scan

import (
	"encoding/binary"

	"google.golang.org/protobuf/encoding/protowire"

	"levee.example/levee/internal/mvcc"
)

// Field numbers of etcd's RangeResponse and RangeStreamResponse. Every response
// of the KV service has its header in headerField.
const (
	headerField        protowire.Number = 1
	rangePairsField    protowire.Number = 2
	rangeMoreField     protowire.Number = 3
	rangeCountField    protowire.Number = 4
	rangeResponseField protowire.Number = 1
	// paddingField is unused in all responses, and has a one-byte tag.
	paddingField protowire.Number = 15
)

// paddingPrefixSizeBytes is less than the size of any key-value field.
const paddingPrefixSizeBytes = 1 + binary.MaxVarintLen32

// getPairSizeBytes returns the size of a key-value field whose number is below 16.
func getPairSizeBytes(version *mvcc.Version, omit mvcc.Omissions) int {
	return 1 + protowire.SizeBytes(version.GetEncodedSizeBytes(omit))
}

func appendPair(output []byte, field protowire.Number, version *mvcc.Version, value []byte, omit mvcc.Omissions) []byte {
	return version.AppendKeyValue(appendFieldPrefix(output, field, int64(version.GetEncodedSizeBytes(omit))), value, omit)
}

// appendFieldPrefix appends the tag and the length of a length-delimited field.
func appendFieldPrefix(output []byte, field protowire.Number, sizeBytes int64) []byte {
	return protowire.AppendVarint(protowire.AppendTag(output, field, protowire.BytesType), uint64(sizeBytes))
}

// appendInteger omits a zero value, as proto3 does.
func appendInteger(output []byte, field protowire.Number, value int64) []byte {
	if value == 0 {
		return output
	}
	return protowire.AppendVarint(protowire.AppendTag(output, field, protowire.VarintType), uint64(value))
}

// encodePaddingPrefix returns the start of an unknown field that has totalBytes
// in all. Its length has a fixed width, so that every total is possible.
func encodePaddingPrefix(totalBytes int64) []byte {
	prefix := protowire.AppendTag(nil, paddingField, protowire.BytesType)
	length := totalBytes - paddingPrefixSizeBytes
	for range binary.MaxVarintLen32 - 1 {
		prefix = append(prefix, byte(length)|0x80)
		length >>= 7
	}
	return append(prefix, byte(length))
}
