package client

import (
	"context"
	"os"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc"

	"levee.example/levee/internal/server/member/membertest"
)

func TestRunningMirrorListsAgainAfterARollback(t *testing.T) {
	t.Parallel()
	for name, pageSize := range map[string]int64{"stream": 0, "pages": 10} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			testMirrorAfterRollback(t, pageSize)
		})
	}
}

func testMirrorAfterRollback(t *testing.T, pageSize int64) {
	members, copyDirectory, view := membertest.StartCluster(t, 1), t.TempDir(), newTestView()
	member := members[0]
	putKeys(t, member.NewClient(), 1, 1)
	member.Stop()
	require.NoError(t, os.CopyFS(copyDirectory, os.DirFS(member.DataDirectory)))
	member.Start()
	member.WaitUntilReady()
	applyOperations(t, member.NewClient(), clientv3.OpPut(formatKey(0), "first history"))
	request := view.newRequest()
	request.PageSize = pageSize
	newTestClient(t, getEndpoints(members)).startMirrorOfRequest(t, request, view)
	waitUntilExact(t, member.NewClient(), view)

	member.Stop()
	// The witness lies outside the data directory, and would reveal the rollback.
	member.Arguments = append(member.Arguments, "--witness-directory="+t.TempDir(), "--state-directory="+t.TempDir())
	require.NoError(t, os.RemoveAll(member.DataDirectory))
	require.NoError(t, os.CopyFS(member.DataDirectory, os.DirFS(copyDirectory)))
	member.Start()
	member.WaitUntilReady()
	for index := range 2 {
		applyOperations(t, member.NewClient(), clientv3.OpPut(formatKey(index+1), "second history"))
	}
	waitUntilExact(t, member.NewClient(), view)
}

// observedWatchStream stores the revision of the latest progress response, and reports each error as a move.
type observedWatchStream struct {
	grpc.ClientStream
	progressRevision *atomic.Int64
}

func (s observedWatchStream) RecvMsg(message any) error {
	if err := s.ClientStream.RecvMsg(message); err != nil {
		return errCallMoved
	}
	if response := message.(*pb.WatchResponse); response.WatchId == clientv3.InvalidWatchID {
		s.progressRevision.Store(response.Header.Revision)
	}
	return nil
}

func TestIdleWatchOfClientv3SurvivesAMoveAfterACompaction(t *testing.T) {
	t.Parallel()
	members := membertest.StartCluster(t, 1)
	var progressRevision atomic.Int64
	breakers := make(chan context.CancelFunc, 2)
	c := newTestClient(t, getEndpoints(members), grpc.WithChainStreamInterceptor(
		func(ctx context.Context, description *grpc.StreamDesc, connection *grpc.ClientConn, method string, open grpc.Streamer, options ...grpc.CallOption) (grpc.ClientStream, error) {
			ctx, cancel := context.WithCancel(ctx)
			breakers <- cancel
			stream, err := open(ctx, description, connection, method, options...)
			return observedWatchStream{stream, &progressRevision}, err
		}))
	responses := c.Watch(t.Context(), formatKey(0), clientv3.WithCreatedNotify())
	require.True(t, (<-responses).Created)
	applyOperations(t, c, clientv3.OpPut("/other", ""))
	compactHistory(t, c)
	revision := applyOperations(t, c, clientv3.OpPut("/other", ""))
	require.Eventually(t, func() bool { return progressRevision.Load() == revision }, testTimeout, 5*time.Millisecond)
	(<-breakers)()
	progress := <-responses
	require.True(t, progress.IsProgressNotify(), "%+v", progress)
	applyOperations(t, c, clientv3.OpPut(formatKey(0), ""))
	require.Len(t, (<-responses).Events, 1)
}
