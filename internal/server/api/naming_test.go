package api_test

import (
	"context"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/client/v3/naming/endpoints"

	"levee.example/levee/internal/server/member/membertest"
)

// stallFixture has a client whose watch stream can be stalled.
type stallFixture struct {
	member               *membertest.Member
	gate                 sync.RWMutex
	client, pausedClient *clientv3.Client
}

func startStallFixture(t *testing.T) *stallFixture {
	f := &stallFixture{member: membertest.StartCluster(t, 1, "--watch-stall-timeout", "1s")[0]}
	f.client, f.pausedClient = f.member.NewClient(), newPausableClient(t, f.member, &f.gate)
	return f
}

// stallWithSecondWatch adds a watch to the stream of pausedClient, which must have one, and stalls that stream for the stall timeout.
func (f *stallFixture) stallWithSecondWatch(ctx context.Context, t *testing.T) (_ clientv3.WatchChan, lastRevision int64) {
	responses := f.pausedClient.Watch(ctx, "key/", clientv3.WithPrefix())
	waitForWatchMetric(t, f.member, "levee_watch_watchers 2")
	f.gate.Lock()
	defer f.gate.Unlock()
	lastRevision = putWatchedKeys(t, f.client, 20, 30_000)
	waitForWatchMetric(t, f.member, "levee_watch_stalls_total 1")
	return responses, lastRevision
}

// clientv3's gRPC resolver reads this channel, and opens no other once it is closed.
func TestEndpointWatchContinuesAfterAStall(t *testing.T) {
	t.Parallel()
	f, ctx := startStallFixture(t), newWatchContext(t)
	manager, err := endpoints.NewManager(f.pausedClient, "service")
	require.NoError(t, err)
	updates, err := manager.NewWatchChannel(ctx)
	require.NoError(t, err)
	f.stallWithSecondWatch(ctx, t)
	require.NoError(t, manager.AddEndpoint(ctx, "service/first", endpoints.Endpoint{Addr: "first"}))
	require.Len(t, <-updates, 1, "the stall closed the channel of endpoint updates")
}

// clientv3 opens one stream for each set of metadata, and a paused client's streams share the connection's window.
func TestEndpointWatchContinuesAfterAnotherStreamStallsItsConnection(t *testing.T) {
	t.Parallel()
	f, ctx := startStallFixture(t), newWatchContext(t)
	manager, err := endpoints.NewManager(f.pausedClient, "service")
	require.NoError(t, err)
	updates, err := manager.NewWatchChannel(ctx)
	require.NoError(t, err)
	<-f.pausedClient.Watch(clientv3.WithRequireLeader(ctx), "key/", clientv3.WithPrefix(), clientv3.WithCreatedNotify())
	waitForWatchMetric(t, f.member, "levee_watch_watchers 2")
	writer, err := endpoints.NewManager(f.client, "service")
	require.NoError(t, err)
	func() {
		f.gate.Lock()
		defer f.gate.Unlock()
		putWatchedKeys(t, f.client, 20, 30_000)
		waitForWatchMetric(t, f.member, "levee_watch_stalls_total 1")
		require.NoError(t, writer.AddEndpoint(ctx, "service/first", endpoints.Endpoint{Addr: "first"}))
		waitForWatchMetric(t, f.member, "levee_watch_stalls_total 2")
	}()
	require.Len(t, <-updates, 1, "the update during the stall is missing")
	require.NoError(t, writer.AddEndpoint(ctx, "service/second", endpoints.Endpoint{Addr: "second"}))
	require.Len(t, <-updates, 1, "the stall closed the channel of endpoint updates")
}

func TestEndpointWatchContinuesAfterACompactionAndRestarts(t *testing.T) {
	t.Parallel()
	member, ctx := membertest.StartCluster(t, 1)[0], newWatchContext(t)
	client := member.NewClient()
	startRevision := putWatchedKeys(t, client, 1, 1)
	_, err := client.Compact(ctx, putWatchedKeys(t, client, 3, 1))
	require.NoError(t, err)
	for range 2 {
		member.Stop()
		member.Start()
		member.WaitUntilReady()
	}
	// This is the request with which clientv3 resumes an idle watch that has had no progress notification.
	responses := client.Watch(ctx, "service/", clientv3.WithPrefix(), clientv3.WithRev(startRevision))
	_, err = client.Put(ctx, "service/first", "")
	require.NoError(t, err)
	response := <-responses
	require.NoError(t, response.Err())
	require.Len(t, response.Events, 1)
}
