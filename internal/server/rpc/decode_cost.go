package rpc

import (
	"math"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/reflect/protoreflect"
)

const (
	// nestedMessageBytes is the memory of a nested message: its struct, and its
	// part of the command, the result and the response.
	nestedMessageBytes = 256
	// listElementBytes is the memory of a scalar in a repeated field, with the slack of a growing slice.
	listElementBytes = 32
	// nestingLevelBytes is the stack that each level takes in the recursive functions.
	nestingLevelBytes = 1 << 10
	// maxNestingDepth is four times what Txns nested to etcd's default limit need.
	maxNestingDepth = 1024
	// coveredStructureBytes, enough for a typical Txn, are part of a stream's fixed cost.
	coveredStructureBytes = 6 << 10
	// excessiveBytes exceeds every pool.
	excessiveBytes = math.MaxInt64 / 2
)

// estimateStructureBytes returns the memory that decoding needs beyond the data.
// Two bytes encode an empty message, whose decoded form is a hundred times larger.
// It counts up to the first malformed field, where decoding also stops.
func estimateStructureBytes(encoded []byte, descriptor protoreflect.MessageDescriptor) int64 {
	var estimate structureEstimate
	estimate.addMessage(encoded, descriptor, 0)
	if estimate.depth > maxNestingDepth {
		return excessiveBytes
	}
	return max(0, estimate.sizeBytes+int64(estimate.depth)*nestingLevelBytes-coveredStructureBytes)
}

type structureEstimate struct {
	sizeBytes int64
	depth     int
}

func (e *structureEstimate) addMessage(encoded []byte, descriptor protoreflect.MessageDescriptor, depth int) {
	e.depth = max(e.depth, depth)
	for len(encoded) > 0 && e.depth <= maxNestingDepth {
		number, wireType, tagLength := protowire.ConsumeTag(encoded)
		if tagLength < 0 {
			return
		}
		if wireType == protowire.StartGroupType {
			// Skipping a group is recursive, and no etcd client sends one.
			e.depth = maxNestingDepth + 1
			return
		}
		valueLength := protowire.ConsumeFieldValue(number, wireType, encoded[tagLength:])
		if valueLength < 0 {
			return
		}
		value := encoded[tagLength : tagLength+valueLength]
		encoded = encoded[tagLength+valueLength:]
		switch field := descriptor.Fields().ByNumber(number); {
		case field == nil:
		case field.Message() != nil && wireType == protowire.BytesType:
			content, _ := protowire.ConsumeBytes(value)
			e.sizeBytes += nestedMessageBytes
			e.addMessage(content, field.Message(), depth+1)
		case field.IsPacked():
			e.sizeBytes += int64(valueLength) * listElementBytes
		case field.IsList():
			e.sizeBytes += listElementBytes
		}
	}
}
