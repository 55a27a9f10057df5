package watch

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"levee.example/levee/internal/resource/admission"
	"levee.example/levee/internal/resource/budget"
)

// newSingleWatcherHub has memory for one watcher.
func newSingleWatcherHub(t *testing.T) *Hub {
	hub, err := newTestHub(Options{
		Store: emptyStore{}, Cache: budget.NewFixedCache(1), Scheduler: admission.NewScheduler(1),
		SendPool: budget.NewPool("send", 1<<20), WatcherPool: budget.NewPool("watchers", 2*watcherOverheadBytes),
	})
	require.NoError(t, err)
	t.Cleanup(hub.Close)
	return hub
}

func TestWatchOfAProxyIsNotRefusedWithAResponse(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		s := openProxyStreamWithWaitingWatch(t)
		s.sendCancel(0)
		require.True(t, s.requireResponse().Canceled)
		response := s.requireResponse()
		require.False(t, response.Canceled, "grpc-proxy drops this refusal")
		require.True(t, response.Created)
	})
}

// openProxyStreamWithWaitingWatch returns a stream whose watch 0 runs, and whose next one has waited far beyond the pool's timeout.
func openProxyStreamWithWaitingWatch(t *testing.T) *testStream {
	s, request := openTestStream(t, newSingleWatcherHub(t)), &pb.WatchCreateRequest{Key: []byte("a"), PrevKv: true, ProgressNotify: true}
	s.createWatch(request)
	s.sendCreate(request)
	time.Sleep(10 * budget.QueueTimeout)
	require.Zero(t, s.getQueuedPieceCount(), "grpc-proxy drops this refusal")
	return s
}

func TestLaterCreateRequestDoesNotOvertakeTheWaitingWatchOfAProxy(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		s := openProxyStreamWithWaitingWatch(t)
		s.sendCreate(&pb.WatchCreateRequest{StartRevision: -1})
		synctest.Wait()
		require.Zero(t, s.getQueuedPieceCount())
	})
}

func TestWaitingWatchOfAProxyEndsWithItsStream(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		s := openProxyStreamWithWaitingWatch(t)
		hub := s.server.hub
		hub.AbortStreams(errConnectionClosed)
		_, err := s.receive()
		require.ErrorIs(t, err, ErrAborted)
		require.Zero(t, hub.options.WatcherPool.GetUsedBytes())
		require.False(t, hub.options.WatcherPool.HasWaiters())
	})
}

func TestCompactedProxyWatchIsCanceledAfterTheDelayAndBeforeProgress(t *testing.T) {
	t.Parallel()
	f := newFixture(t, Options{})
	f.putKeys("key/", 3, 10)
	f.CompactPhysically(f.Put("other", "1"))
	s, request, startTime := f.openStream(), newPrefixRequest("key/", 1), time.Now()
	request.PrevKv, request.ProgressNotify = true, true
	s.createWatch(request)
	s.requests <- &pb.WatchRequest{RequestUnion: &pb.WatchRequest_ProgressRequest{ProgressRequest: &pb.WatchProgressRequest{}}}
	require.Positive(t, s.requireResponse().CompactRevision)
	require.GreaterOrEqual(t, time.Since(startTime), proxyCancellationDelay)
}
