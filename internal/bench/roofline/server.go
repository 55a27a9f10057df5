// Package roofline is the yardstick of the restart storm: a server that gives the
// storm's clients correct answers with as little work as Levee's transport allows. It holds
// every version in memory, already encoded, and has no disk, replication, pacing
// or compaction. It supports only the requests of a storm.
package roofline

import (
	"sync"

	"github.com/RaduBerinde/btreemap"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
)

const (
	chunkBytes = 256 << 10
	// chunkResponseField is the number of RangeStreamResponse.range_response.
	chunkResponseField = 1
)

var errUnsupported = status.Error(codes.Unimplemented, "the roofline server supports only the requests of a storm")

// mustEncode takes messages without string fields, whose encoding cannot fail.
func mustEncode(message proto.Message) []byte {
	encoded, err := proto.Marshal(message)
	if err != nil {
		panic(err)
	}
	return encoded
}

// mustDecode takes a result of mustEncode.
func mustDecode(encoded []byte, message proto.Message) {
	if err := proto.Unmarshal(encoded, message); err != nil {
		panic(err)
	}
}

type server struct {
	leases leaseTable
	store  *store
	// cursors maps a pagePosition to its pageCursor.
	cursors sync.Map
}

func (s *server) applyOperation(operation *pb.RequestOp) (*pb.ResponseOp, error) {
	response, err := s.store.applyTxn(&pb.TxnRequest{Success: []*pb.RequestOp{operation}})
	if err != nil {
		return nil, err
	}
	return response.Responses[0], nil
}

func (s *server) applyPut(request *pb.PutRequest) (*pb.PutResponse, error) {
	response, err := s.applyOperation(&pb.RequestOp{Request: &pb.RequestOp_RequestPut{RequestPut: request}})
	return response.GetResponsePut(), err
}

func (s *server) applyDeleteRange(request *pb.DeleteRangeRequest) (*pb.DeleteRangeResponse, error) {
	response, err := s.applyOperation(&pb.RequestOp{Request: &pb.RequestOp_RequestDeleteRange{RequestDeleteRange: request}})
	return response.GetResponseDeleteRange(), err
}

func (s *server) sendRange(call serverCall, request *pb.RangeRequest) error {
	if request.Limit > 0 {
		page, err := s.readPage(pagePosition{newKeyRange(request.Key, request.RangeEnd), request.Revision}, request.Limit)
		if err != nil {
			return err
		}
		return call.sendMessage(page...)
	}
	response, err := s.applyOperation(&pb.RequestOp{Request: &pb.RequestOp_RequestRange{RequestRange: request}})
	if err != nil {
		return err
	}
	return call.sendMessage(mustEncode(response.GetResponseRange()))
}

// acknowledgeCompaction keeps all history.
func (s *server) acknowledgeCompaction(*pb.CompactionRequest) (*pb.CompactionResponse, error) {
	response, err := s.store.applyTxn(&pb.TxnRequest{})
	return &pb.CompactionResponse{Header: response.GetHeader()}, err
}

func (s *server) sendRangeStream(call serverCall, request *pb.RangeRequest) error {
	if !isRangeSupported(request) {
		return errUnsupported
	}
	records, revision := s.store.takeSnapshot()
	keys := newKeyRange(request.Key, request.RangeEnd)
	// The first buffer is for the chunk's field prefix.
	buffers, sizeBytes, keyCount := make([][]byte, 1), 0, int64(0)
	sendChunk := func() error {
		prefix := protowire.AppendTag(nil, chunkResponseField, protowire.BytesType)
		buffers[0] = protowire.AppendVarint(prefix, uint64(countBytes(buffers[1:])))
		err := call.sendMessage(buffers...)
		buffers, sizeBytes = buffers[:1], 0
		return err
	}
	for _, current := range records.Ascend(btreemap.GE(keys.start), btreemap.LT(keys.end)) {
		buffers = append(buffers, current.encoded)
		keyCount++
		if sizeBytes += len(current.encoded); sizeBytes >= chunkBytes {
			if err := sendChunk(); err != nil {
				return err
			}
		}
	}
	buffers = append(buffers, mustEncode(&pb.RangeResponse{Header: newHeader(revision), Count: keyCount}))
	return sendChunk()
}
