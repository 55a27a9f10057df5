package client

import (
	"context"
	"net"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"
	"google.golang.org/grpc"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/test/bufconn"

	"levee.example/levee/internal/base/wait"
)

const slowChunkDuration = 25 * time.Second

// slowLinkServer needs slowChunkDuration for the only chunk of a list, and answers no probe meanwhile.
type slowLinkServer struct {
	pb.UnimplementedKVServer
	listCount atomic.Int64
}

func (s *slowLinkServer) RangeStream(request *pb.RangeRequest, stream pb.KV_RangeStreamServer) error {
	if request.CountOnly && s.listCount.Load() > 0 {
		return wait.SleepFor(stream.Context(), time.Hour)
	}
	if err := stream.SendHeader(metadata.Pairs(listInfoKey, "cluster_id=7 revision=1 other_lists=0")); err != nil || request.CountOnly {
		return err
	}
	s.listCount.Add(1)
	defer s.listCount.Add(-1)
	if err := wait.SleepFor(stream.Context(), slowChunkDuration); err != nil {
		return err
	}
	return stream.Send(&pb.RangeStreamResponse{RangeResponse: &pb.RangeResponse{Header: scriptedHeader}})
}

func TestListCompletesIfEveryLinkIsSlow(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		listeners := map[string]*bufconn.Listener{"a.invalid:1": bufconn.Listen(1 << 20), "b.invalid:1": bufconn.Listen(1 << 20)}
		var endpoints []string
		for endpoint, listener := range listeners {
			server := grpc.NewServer()
			pb.RegisterKVServer(server, new(slowLinkServer))
			go func() { _ = server.Serve(listener) }()
			defer server.Stop()
			endpoints = append(endpoints, endpoint)
		}
		dial := func(ctx context.Context, address string) (net.Conn, error) {
			return listeners[address].DialContext(ctx)
		}
		c, err := New(Config{Config: clientv3.Config{
			Endpoints: endpoints, Logger: zap.NewNop(), DialKeepAliveTime: time.Hour, DialOptions: []grpc.DialOption{grpc.WithContextDialer(dial)},
		}})
		require.NoError(t, err)
		defer func() { require.NoError(t, c.Close()) }()
		ctx, cancel := context.WithTimeout(t.Context(), 4*slowChunkDuration)
		defer cancel()
		require.NoError(t, c.List(ctx, NewPrefixRequest(testPrefix), NewCache(nil)))
	})
}
