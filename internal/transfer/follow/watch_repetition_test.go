package follow_test

import (
	"context"
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"
	"google.golang.org/grpc"
	"google.golang.org/grpc/stats"

	"levee.example/levee/internal/server/member/membertest"
)

// watchHeaderDelay pauses a client between the headers and the first request of each watch that gRPC repeats, as an overloaded machine can.
type watchHeaderDelay struct {
	isRepeating atomic.Bool
	// attemptCount counts the streams that clientv3 has opened after the first repetition.
	attemptCount    atomic.Int64
	repetitionCount atomic.Int64
}

type isWatchKey struct{}

func (d *watchHeaderDelay) TagRPC(ctx context.Context, info *stats.RPCTagInfo) context.Context {
	return context.WithValue(ctx, isWatchKey{}, info.FullMethodName == pb.Watch_Watch_FullMethodName)
}

func (d *watchHeaderDelay) HandleRPC(ctx context.Context, event stats.RPCStats) {
	if ctx.Value(isWatchKey{}) != true {
		return
	}
	switch typed := event.(type) {
	case *stats.Begin:
		if d.isRepeating.Store(typed.IsTransparentRetryAttempt); !typed.IsTransparentRetryAttempt && d.repetitionCount.Load() > 0 {
			d.attemptCount.Add(1)
		}
	case *stats.OutHeader:
		if d.isRepeating.Load() {
			time.Sleep(100 * time.Millisecond)
			d.repetitionCount.Add(1)
		}
	}
}

func (*watchHeaderDelay) TagConn(ctx context.Context, _ *stats.ConnTagInfo) context.Context {
	return ctx
}

func (*watchHeaderDelay) HandleConn(context.Context, stats.ConnStats) {}

// gRPC returns io.EOF for a stream that ends before it has written the repeated request, and clientv3 then ends its watches.
func TestDivertedWatchOutlivesARefusalOfItsRepetition(t *testing.T) {
	t.Parallel()
	// The repetition has a new connection with one member, and an old one with three.
	for _, memberCount := range []int{1, 3} {
		t.Run(fmt.Sprint("memberCount=", memberCount), func(t *testing.T) {
			t.Parallel()
			standby, delay := membertest.StartCluster(t, memberCount), &watchHeaderDelay{}
			startScriptedSession(t, standby[0]).endSnapshot()
			endpoints := waitForFollowingMembers(t, standby)
			client, err := clientv3.New(clientv3.Config{Endpoints: endpoints, Logger: zap.NewNop(), DialOptions: []grpc.DialOption{grpc.WithStatsHandler(delay)}})
			require.NoError(t, err)
			t.Cleanup(func() { _ = client.Close() })
			waitForConnections(t, client.ActiveConnection(), memberCount, endpoints[0])
			// A member drains no connection below an age of 0.4 s.
			time.Sleep(500 * time.Millisecond)
			watchErrors := make(chan error, 1)
			go func() {
				response := <-client.Watch(t.Context(), "key")
				watchErrors <- response.Err()
			}()
			require.Eventually(t, func() bool { return len(watchErrors) > 0 || delay.attemptCount.Load() >= 3 }, time.Minute, 10*time.Millisecond)
			if len(watchErrors) > 0 {
				require.FailNow(t, "the watch has ended", "error: %v", <-watchErrors)
			}
		})
	}
}
