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
	"levee.example/levee/internal/tools/expectedfailure"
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
	expectedfailure.Run(t, "grpc-proxy drops this refusal", func(t *testing.T) {
		synctest.Test(t, func(t *testing.T) {
			s, request := openTestStream(t, newSingleWatcherHub(t)), &pb.WatchCreateRequest{Key: []byte("a")}
			s.MarkProxy()
			s.createWatch(request)
			s.sendCreate(request)
			require.False(t, s.requireResponse().Canceled, "grpc-proxy drops this refusal")
		})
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
