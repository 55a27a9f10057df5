package watch

import (
	"errors"
	"log/slog"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"levee.example/levee/internal/resource/admission"
	"levee.example/levee/internal/resource/budget"
	"levee.example/levee/internal/storage/mvcc"
	"levee.example/levee/internal/storage/mvcc/mvcctest"
)

type unreadableStore struct{ *mvcc.Store }

func (unreadableStore) ReadValues([]mvcc.Version, func(int, []byte)) error { return syscall.EIO }

func TestReadErrorLetsOnlyAProxyResume(t *testing.T) {
	t.Parallel()
	store := mvcctest.New(t, mvcctest.Options{})
	putKeys(store, "key", 1, 100)
	hub, err := newTestHub(Options{
		Store: unreadableStore{store.Store}, Cache: budget.NewFixedCache(8 << 20), Scheduler: admission.NewScheduler(1),
		SendPool: budget.NewPool("send", 1<<20), WatcherPool: budget.NewPool("watchers", 1<<20), Logger: slog.New(slog.DiscardHandler),
	})
	require.NoError(t, err)
	t.Cleanup(hub.Close)
	for _, isProxy := range []bool{false, true} {
		s := openTestStream(t, hub)
		s.createWatch(&pb.WatchCreateRequest{Key: []byte("key000000"), StartRevision: 1, PrevKv: isProxy, ProgressNotify: isProxy})
		_, err := s.receive()
		require.ErrorIs(t, err, syscall.EIO)
		require.Equal(t, isProxy, errors.Is(err, ErrAborted))
	}
}
