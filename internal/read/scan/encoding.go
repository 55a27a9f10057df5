package scan

import (
	"google.golang.org/protobuf/encoding/protowire"

	"levee.example/levee/internal/base/wire"
	"levee.example/levee/internal/storage/mvcc"
)

// Field numbers of etcd's RangeResponse and RangeStreamResponse. Every response
// of the KV service has its header in headerField.
const (
	headerField        protowire.Number = 1
	rangePairsField    protowire.Number = 2
	rangeMoreField     protowire.Number = 3
	rangeCountField    protowire.Number = 4
	rangeResponseField protowire.Number = 1
	// minPaddingBytes is less than the size of any key-value field.
	minPaddingBytes = 2
)

// getPairSizeBytes returns the size of a key-value field whose number is below 16.
func getPairSizeBytes(version *mvcc.Version, omit mvcc.Omissions) int {
	return wire.GetFieldSizeBytes(version.GetEncodedSizeBytes(omit))
}

func appendPair(output []byte, field protowire.Number, version *mvcc.Version, value []byte, omit mvcc.Omissions) []byte {
	return version.AppendKeyValue(wire.AppendFieldPrefix(output, field, version.GetEncodedSizeBytes(omit)), value, omit)
}
