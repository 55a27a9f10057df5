// Package roofline is the yardstick of the restart storm: a server that gives the
// storm's clients correct answers with as little work as grpc-go allows. It holds
// every version in memory, already encoded, and has no disk, replication, pacing
// or compaction. It supports only the requests of a storm.
package roofline

import (
	"context"
	"crypto/tls"
	"net"
	"sync"

	"github.com/RaduBerinde/btreemap"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/encoding"
	grpcproto "google.golang.org/grpc/encoding/proto"
	"google.golang.org/grpc/keepalive"
	"google.golang.org/grpc/mem"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
)

const (
	chunkBytes       = 256 << 10
	writeBufferBytes = 256 << 10
	windowBytes      = 4 << 20
	// chunkResponseField is the number of RangeStreamResponse.range_response.
	chunkResponseField = 1
)

var errUnsupported = status.Error(codes.Unimplemented, "the roofline server supports only the requests of a storm")

// Serve serves listener until ctx ends, with TLS unless tlsConfig is nil.
func Serve(ctx context.Context, listener net.Listener, tlsConfig *tls.Config) error {
	transportCredentials := insecure.NewCredentials()
	if tlsConfig != nil {
		transportCredentials = credentials.NewTLS(tlsConfig)
	}
	service := &server{store: newStore()}
	grpcServer := grpc.NewServer(
		grpc.Creds(transportCredentials),
		grpc.UnaryInterceptor(service.interceptPage),
		grpc.ForceServerCodecV2(passThroughCodec{encoding.GetCodecV2(grpcproto.Name)}),
		grpc.WriteBufferSize(writeBufferBytes),
		grpc.StaticStreamWindowSize(windowBytes),
		grpc.StaticConnWindowSize(windowBytes),
		grpc.KeepaliveEnforcementPolicy(keepalive.EnforcementPolicy{MinTime: 1, PermitWithoutStream: true}),
	)
	pb.RegisterLeaseServer(grpcServer, &leaseServer{})
	pb.RegisterKVServer(grpcServer, service)
	pb.RegisterWatchServer(grpcServer, service)
	defer context.AfterFunc(ctx, grpcServer.Stop)()
	return grpcServer.Serve(listener)
}

// passThroughCodec sends a mem.BufferSlice as it is.
type passThroughCodec struct{ encoding.CodecV2 }

func (c passThroughCodec) Marshal(message any) (mem.BufferSlice, error) {
	if encoded, isEncoded := message.(mem.BufferSlice); isEncoded {
		return encoded, nil
	}
	return c.CodecV2.Marshal(message)
}

// mustEncode takes messages without string fields, whose encoding cannot fail.
func mustEncode(message proto.Message) mem.SliceBuffer {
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
	pb.UnimplementedKVServer
	pb.UnimplementedWatchServer
	store *store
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

func (s *server) Txn(_ context.Context, request *pb.TxnRequest) (*pb.TxnResponse, error) {
	return s.store.applyTxn(request)
}

func (s *server) Put(_ context.Context, request *pb.PutRequest) (*pb.PutResponse, error) {
	response, err := s.applyOperation(&pb.RequestOp{Request: &pb.RequestOp_RequestPut{RequestPut: request}})
	return response.GetResponsePut(), err
}

func (s *server) DeleteRange(_ context.Context, request *pb.DeleteRangeRequest) (*pb.DeleteRangeResponse, error) {
	response, err := s.applyOperation(&pb.RequestOp{Request: &pb.RequestOp_RequestDeleteRange{RequestDeleteRange: request}})
	return response.GetResponseDeleteRange(), err
}

func (s *server) Range(_ context.Context, request *pb.RangeRequest) (*pb.RangeResponse, error) {
	response, err := s.applyOperation(&pb.RequestOp{Request: &pb.RequestOp_RequestRange{RequestRange: request}})
	return response.GetResponseRange(), err
}

// Compact keeps all history.
func (s *server) Compact(context.Context, *pb.CompactionRequest) (*pb.CompactionResponse, error) {
	response, err := s.store.applyTxn(&pb.TxnRequest{})
	return &pb.CompactionResponse{Header: response.GetHeader()}, err
}

func (s *server) RangeStream(request *pb.RangeRequest, stream pb.KV_RangeStreamServer) error {
	if !isRangeSupported(request) {
		return errUnsupported
	}
	records, revision := s.store.takeSnapshot()
	keys := newKeyRange(request.Key, request.RangeEnd)
	// The first buffer is for the chunk's field prefix.
	buffers, sizeBytes, keyCount := make(mem.BufferSlice, 1), 0, int64(0)
	sendChunk := func() error {
		prefix := protowire.AppendTag(nil, chunkResponseField, protowire.BytesType)
		buffers[0] = mem.SliceBuffer(protowire.AppendVarint(prefix, uint64(buffers[1:].Len())))
		err := stream.SendMsg(buffers)
		buffers, sizeBytes = make(mem.BufferSlice, 1, cap(buffers)), 0
		return err
	}
	for _, current := range records.Ascend(btreemap.GE(keys.start), btreemap.LT(keys.end)) {
		// A pointer in the interface saves an allocation for each key.
		buffers = append(buffers, &current.encoded)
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
