package client

import (
	"net"
	"testing"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
)

// scriptedServer answers with one chunk and one watch response, and then fails with errScriptEnded.
type scriptedServer struct {
	pb.UnimplementedKVServer
	pb.UnimplementedWatchServer
	chunk  *pb.RangeResponse
	events []*mvccpb.Event
}

var errScriptEnded = status.Error(codes.PermissionDenied, "the script has ended")

func (s *scriptedServer) RangeStream(_ *pb.RangeRequest, stream pb.KV_RangeStreamServer) error {
	return stream.Send(&pb.RangeStreamResponse{RangeResponse: s.chunk})
}

func (s *scriptedServer) Watch(stream pb.Watch_WatchServer) error {
	if err := stream.Send(&pb.WatchResponse{Header: s.chunk.Header, Events: s.events}); err != nil {
		return err
	}
	return errScriptEnded
}

func TestContradictoryResponsesEndMirror(t *testing.T) {
	t.Parallel()
	for name, corrupt := range map[string]func(*scriptedServer){
		"":                        func(*scriptedServer) {},
		"duplicate key":           func(s *scriptedServer) { s.chunk.Kvs[1] = s.chunk.Kvs[0] },
		"key outside the range":   func(s *scriptedServer) { s.chunk.Kvs[1].Key = []byte("/other") },
		"missing key":             func(s *scriptedServer) { s.chunk.Count++ },
		"more keys":               func(s *scriptedServer) { s.chunk.More = true },
		"no header":               func(s *scriptedServer) { s.chunk.Header = nil },
		"event of the list":       func(s *scriptedServer) { s.chunk.Header.Revision++ },
		"events out of order":     func(s *scriptedServer) { s.events[0].Kv.ModRevision += 2 },
		"event without key-value": func(s *scriptedServer) { s.events[0].Kv = nil },
	} {
		watched := newKeyValues(2, 1)
		script := &scriptedServer{
			chunk:  &pb.RangeResponse{Header: &pb.ResponseHeader{Revision: watched[0].ModRevision - 1}, Kvs: newKeyValues(2, 1), Count: 2},
			events: []*mvccpb.Event{{Kv: watched[0]}, {Kv: watched[1]}},
		}
		corrupt(script)
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		require.NoError(t, err)
		server := grpc.NewServer()
		pb.RegisterKVServer(server, script)
		pb.RegisterWatchServer(server, script)
		go func() { _ = server.Serve(listener) }()
		t.Cleanup(server.Stop)
		expected := ErrInvalidResponse
		if name == "" {
			expected = errScriptEnded
		}
		require.ErrorIs(t, newTestClient(t, []string{"http://" + listener.Addr().String()}).Mirror(t.Context(), NewPrefixRequest(testPrefix), NewCache(nil)), expected, name)
	}
}
