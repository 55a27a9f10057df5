package scan

import (
	"encoding/binary"

	"google.golang.org/protobuf/encoding/protowire"

	"levee.example/levee/internal/mvcc"
	"levee.example/levee/internal/wire"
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
	return wire.GetFieldSizeBytes(version.GetEncodedSizeBytes(omit))
}

func appendPair(output []byte, field protowire.Number, version *mvcc.Version, value []byte, omit mvcc.Omissions) []byte {
	return version.AppendKeyValue(wire.AppendFieldPrefix(output, field, version.GetEncodedSizeBytes(omit)), value, omit)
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
