package watch

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"levee.example/levee/internal/resource/admission"
	"levee.example/levee/internal/resource/budget"
)

// proxyMark is the proxy state of a testStream's connection.
type proxyMark struct{ markCount atomic.Int64 }

func (m *proxyMark) MarkProxy() int64 { return m.markCount.Add(1) }
func (m *proxyMark) IsProxy() bool    { return m.markCount.Load() > 0 }

// newSingleWatcherHub has memory for one watcher.
func newSingleWatcherHub(t *testing.T) *Hub {
	hub, err := NewHub(Options{
		Store: emptyStore{}, Cache: budget.NewFixedCache(1), Scheduler: admission.NewScheduler(1),
		SendPool: budget.NewPool("send", 1<<20), WatcherPool: budget.NewPool("watchers", 2*watcherOverheadBytes),
	})
	require.NoError(t, err)
	t.Cleanup(hub.Close)
	return hub
}

func TestLeaderWatchOfAProxyMarksItsConnectionAndEnds(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		hub := newSingleWatcherHub(t)
		for markCount, expectedLifetime := range map[int64]time.Duration{0: initialProxyStreamLifetime, initialProxyMarkCount: proxyStreamLifetime} {
			s, startTime := openTestStream(t, hub), time.Now()
			s.markCount.Store(markCount)
			s.createWatch(&pb.WatchCreateRequest{Key: []byte("tenant__lostleader"), StartRevision: proxyLeaderStartRevision})
			_, err := s.receive()
			require.ErrorIs(t, err, ErrAborted)
			require.Equal(t, expectedLifetime, time.Since(startTime))
			require.Equal(t, markCount+1, s.markCount.Load())
		}
	})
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
	s, request := openTestStream(t, newSingleWatcherHub(t)), &pb.WatchCreateRequest{Key: []byte("a")}
	s.MarkProxy()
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

func TestForwardedLeaderWatchDoesNotEndItsStream(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		s := openTestStream(t, newSingleWatcherHub(t))
		s.createWatch(&pb.WatchCreateRequest{Key: []byte(proxyLeaderKey), StartRevision: proxyLeaderStartRevision, PrevKv: true})
		time.Sleep(2 * proxyStreamLifetime)
		s.sendCancel(0)
		require.True(t, s.requireResponse().Canceled)
	})
}
