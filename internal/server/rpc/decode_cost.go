package rpc

import (
	"math"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"levee.example/levee/internal/resource/budget"
	"levee.example/levee/internal/server/http2/grpccall"
)

const (
	// nestedMessageBytes is the memory of a nested message: its struct, and its
	// part of the command, the result and the response.
	nestedMessageBytes = 256
	// listElementBytes is the memory of a scalar in a repeated field, with the slack of a growing slice.
	listElementBytes = 32
	// nestingLevelBytes is the stack that each level takes in the recursive functions.
	nestingLevelBytes = 1 << 10
	// MaxNestingDepth is four times what Txns nested to etcd's default limit need.
	MaxNestingDepth = 1024
	// coveredStructureBytes, enough for a typical Txn, are part of a stream's fixed cost.
	coveredStructureBytes = 6 << 10
	// excessiveBytes exceeds every pool.
	excessiveBytes = math.MaxInt64 / 2
)

// estimateStructureBytes returns the memory that decoding needs beyond the data.
// Two bytes encode an empty message, whose decoded form is a hundred times larger.
// It counts up to the first malformed field, where decoding also stops.
func estimateStructureBytes(encoded []byte, descriptor protoreflect.MessageDescriptor) int64 {
	var estimate RequestStructure
	estimate.addMessage(encoded, descriptor, 0)
	return estimate.GetSizeBytes()
}

// getStructureAllowanceBytes returns what a large Txn reserves for its structure together with
// the dataBytes of its data. It cannot wait for more once it holds those.
func (s *Stream) getStructureAllowanceBytes(message proto.Message, dataBytes int64) int64 {
	// A compare is one message, and an operation of each of the two branches is two.
	const messagesPerOperation = 5
	if _, isTxn := message.(*pb.TxnRequest); !isTxn || dataBytes <= budget.SmallMessageBytes {
		return 0
	}
	options := &s.connection.server.options
	operationCount := int64(min(options.MaxTxnOperationCount, options.MaxMessageBytes))
	return max(0, min(operationCount*messagesPerOperation*nestedMessageBytes, options.Plan.MaxDecodedRequestBytes-dataBytes-grpccall.GzipDecoderBytes))
}

// RequestStructure counts the parts of a request whose decoded form is larger than their encoding.
type RequestStructure struct {
	MessageCount, ListElementCount int64
	Depth                          int
}

// GetSizeBytes returns the memory that decoding needs beyond the data and a call's fixed charge.
func (e *RequestStructure) GetSizeBytes() int64 {
	if e.Depth > MaxNestingDepth {
		return excessiveBytes
	}
	return max(0, e.MessageCount*nestedMessageBytes+e.ListElementCount*listElementBytes+int64(e.Depth)*nestingLevelBytes-coveredStructureBytes)
}

func (e *RequestStructure) addMessage(encoded []byte, descriptor protoreflect.MessageDescriptor, depth int) {
	e.Depth = max(e.Depth, depth)
	for len(encoded) > 0 && e.Depth <= MaxNestingDepth {
		number, wireType, tagLength := protowire.ConsumeTag(encoded)
		if tagLength < 0 {
			return
		}
		if wireType == protowire.StartGroupType {
			// Skipping a group is recursive, and no etcd client sends one.
			e.Depth = MaxNestingDepth + 1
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
			e.MessageCount++
			e.addMessage(content, field.Message(), depth+1)
		case field.IsPacked():
			e.ListElementCount += int64(valueLength)
		case field.IsList():
			e.ListElementCount++
		}
	}
}
