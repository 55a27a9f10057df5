// Package emptyserver answers etcd's small RPCs with no storage, replication or
// locking. Its rate is what grpc-go, clientv3 and the machine allow any server.
package emptyserver

import (
	"context"
	"math/rand/v2"
	"net"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"google.golang.org/grpc"

	"levee.example/levee/internal/bench/workload"
)

const (
	// RangeKeyCount is the number of keys in the response to a Range with a range end.
	RangeKeyCount = 100
	// LeaseTTLSeconds is the TTL of every lease.
	LeaseTTLSeconds = 24 * 60 * 60

	windowBytes = 4 << 20
	workerCount = 256
)

type server struct {
	pb.UnimplementedKVServer
	pb.UnimplementedLeaseServer
	pb.UnimplementedWatchServer
	header    *pb.ResponseHeader
	keyValues []*mvccpb.KeyValue
}

// Start serves on a free local port until ctx ends. Its keys and values have the sizes of traffic's.
func Start(ctx context.Context, traffic workload.Traffic) (endpoint string, err error) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return "", err
	}
	s := &server{header: &pb.ResponseHeader{ClusterId: rand.Uint64(), MemberId: rand.Uint64(), Revision: 1, RaftTerm: 1}}
	keyspace, values := traffic.GetKeyspace(), workload.NewValueGenerator(traffic.Seed, traffic.CompressionRatio)
	for keyIndex := range min(RangeKeyCount, keyspace.ObjectCount) {
		value, _ := values.AppendValue(nil, uint64(keyIndex), 0, traffic.MeanObjectSizeBytes)
		s.keyValues = append(s.keyValues, &mvccpb.KeyValue{Key: []byte(keyspace.FormatKey(keyIndex)), Value: value, CreateRevision: 1, ModRevision: 1, Version: 1})
	}
	// Workers keep their grown stacks, which saves each call a goroutine and its stack copies.
	grpcServer := grpc.NewServer(grpc.NumStreamWorkers(workerCount), grpc.StaticStreamWindowSize(windowBytes), grpc.StaticConnWindowSize(windowBytes))
	pb.RegisterKVServer(grpcServer, s)
	pb.RegisterLeaseServer(grpcServer, s)
	pb.RegisterWatchServer(grpcServer, s)
	context.AfterFunc(ctx, grpcServer.Stop)
	go func() { _ = grpcServer.Serve(listener) }() // The clients report a failure.
	return "http://" + listener.Addr().String(), nil
}

func (s *server) Range(_ context.Context, request *pb.RangeRequest) (*pb.RangeResponse, error) {
	keyValues := s.keyValues
	if len(request.RangeEnd) == 0 {
		keyValues = keyValues[:1]
	}
	return &pb.RangeResponse{Header: s.header, Kvs: keyValues, Count: int64(len(keyValues))}, nil
}

func (s *server) Put(context.Context, *pb.PutRequest) (*pb.PutResponse, error) {
	return &pb.PutResponse{Header: s.header}, nil
}

func (s *server) LeaseGrant(context.Context, *pb.LeaseGrantRequest) (*pb.LeaseGrantResponse, error) {
	return &pb.LeaseGrantResponse{Header: s.header, ID: rand.Int64(), TTL: LeaseTTLSeconds}, nil
}

func (s *server) LeaseKeepAlive(stream pb.Lease_LeaseKeepAliveServer) error {
	return answerEach(stream, func(request *pb.LeaseKeepAliveRequest) *pb.LeaseKeepAliveResponse {
		return &pb.LeaseKeepAliveResponse{Header: s.header, ID: request.ID, TTL: LeaseTTLSeconds}
	})
}

func (s *server) Watch(stream pb.Watch_WatchServer) error {
	var lastWatchID int64
	return answerEach(stream, func(request *pb.WatchRequest) *pb.WatchResponse {
		if cancellation := request.GetCancelRequest(); cancellation != nil {
			return &pb.WatchResponse{Header: s.header, WatchId: cancellation.WatchId, Canceled: true}
		}
		lastWatchID++
		return &pb.WatchResponse{Header: s.header, WatchId: lastWatchID, Created: true}
	})
}

func answerEach[Request, Response any](stream grpc.BidiStreamingServer[Request, Response], answer func(*Request) *Response) error {
	for {
		request, err := stream.Recv()
		if err != nil {
			return err
		}
		if err := stream.Send(answer(request)); err != nil {
			return err
		}
	}
}
