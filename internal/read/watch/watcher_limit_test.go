package watch

import (
	"errors"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"levee.example/levee/internal/storage/mvcc"
)

var errTooManyWatchers = errors.New("too many watchers")

// singleWatcherLimit allows one watcher.
type singleWatcherLimit struct{ watcherCount atomic.Int32 }

func (l *singleWatcherLimit) AddWatcher() error {
	if !l.watcherCount.CompareAndSwap(0, 1) {
		return errTooManyWatchers
	}
	return nil
}

func (l *singleWatcherLimit) RemoveWatcher() { l.watcherCount.Add(-1) }

// kube-apiserver has the options of grpc-proxy.
func TestDirectWatchWithTheOptionsOfAProxyIsRefusedAboveTheLimit(t *testing.T) {
	t.Parallel()
	s := newFixture(t, Options{}).openStreamOf(Client{Kind: ClientV3})
	s.server.SetWatcherLimit(new(singleWatcherLimit))
	request := &pb.WatchCreateRequest{Key: []byte("a"), PrevKv: true, ProgressNotify: true}
	s.createWatch(request)
	s.sendCreate(request)
	response := s.requireResponse()
	require.True(t, response.Created && response.Canceled, "response %v", response)
	require.Equal(t, errTooManyWatchers.Error(), response.CancelReason)
}

func TestProxyWatchAboveTheLimitIsCanceledAsCompacted(t *testing.T) {
	t.Parallel()
	f, limit := newFixture(t, Options{}), new(singleWatcherLimit)
	f.Put("other", "1")
	s := f.openStream()
	s.server.SetWatcherLimit(limit)
	request := &pb.WatchCreateRequest{Key: []byte("a"), PrevKv: true, ProgressNotify: true}
	allowedID, deniedID := s.createWatch(request).WatchId, s.createWatch(request).WatchId
	response := s.requireResponse()
	require.Equal(t, deniedID, response.WatchId)
	require.True(t, response.Canceled)
	require.Positive(t, response.CompactRevision, "grpc-proxy drops every other error")
	require.Equal(t, errTooManyWatchers.Error(), response.CancelReason)
	require.EqualValues(t, 1, limit.watcherCount.Load())

	s.sendCancel(allowedID)
	require.True(t, s.requireResponse().Canceled)
	nextID := s.createWatch(request).WatchId
	f.Put("a", "1")
	response = s.requireResponse()
	require.Equal(t, nextID, response.WatchId)
	require.Len(t, response.Events, 1)
}

// python3-etcd3 takes a refusal for the creation of its watch.
func TestWatchOfPythonAboveTheLimitEndsItsStream(t *testing.T) {
	t.Parallel()
	s, limit := newFixture(t, Options{}).openStreamWithUserAgent(pythonUserAgent), new(singleWatcherLimit)
	s.server.SetWatcherLimit(limit)
	request := &pb.WatchCreateRequest{Key: []byte("a")}
	s.createWatch(request)
	s.sendCreate(request)
	_, err := s.receive()
	require.ErrorIs(t, err, errTooManyWatchers)
	require.Zero(t, limit.watcherCount.Load())
}

// npm's etcd3 sends no create request on a stream after a response with both created and canceled.
func TestWatchOfNodeAboveTheLimitIsCreatedAndThenCanceled(t *testing.T) {
	t.Parallel()
	f := newFixture(t, Options{})
	s := f.openStreamWithUserAgent("grpc-node-js/1.14.0")
	limit := new(singleWatcherLimit)
	s.server.SetWatcherLimit(limit)
	running := s.createWatch(&pb.WatchCreateRequest{Key: []byte("a"), RangeEnd: []byte("b")})
	f.putKeys("other/", 3, 1)
	header := newTestHeader(f.getRevision())

	s.sendCreate(&pb.WatchCreateRequest{Key: []byte("b"), StartRevision: 2})
	s.sendCreate(&pb.WatchCreateRequest{Key: []byte("b"), WatchId: 7})
	s.requireNext(&pb.WatchResponse{Header: newTestHeader(1), WatchId: running.WatchId + 1, Created: true})
	s.requireNext(&pb.WatchResponse{Header: header, WatchId: running.WatchId + 1, Canceled: true, CancelReason: errTooManyWatchers.Error()})
	s.requireNext(&pb.WatchResponse{Header: header, WatchId: 7, Created: true})
	s.requireNext(&pb.WatchResponse{Header: header, WatchId: 7, Canceled: true, CancelReason: errTooManyWatchers.Error()})

	// etcd has this refusal too.
	s.sendCreate(&pb.WatchCreateRequest{Key: []byte("b"), RangeEnd: []byte("a")})
	s.requireNext(&pb.WatchResponse{Header: header, WatchId: noWatchID, Created: true, Canceled: true, CancelReason: reasonEmptyRange})
	require.EqualValues(t, 1, limit.watcherCount.Load())
	limit.RemoveWatcher()
	// A refused watch is created too, so only an event shows that a watch runs.
	admitted := s.createWatch(&pb.WatchCreateRequest{Key: []byte("b"), RangeEnd: []byte("c")})
	f.putKeys("b", 1, 1)
	response := s.requireResponse()
	require.True(t, response.WatchId == admitted.WatchId && len(response.Events) == 1, "response %v", response)
	f.putKeys("a", 1, 1)
	response = s.requireResponse()
	require.True(t, response.WatchId == running.WatchId && len(response.Events) == 1, "response %v", response)
}

// npm's etcd3 resumes each watch after its last response.
func TestStreamOfNodeEndsAfterItsProgress(t *testing.T) {
	t.Parallel()
	f := newFixture(t, Options{MonitorInterval: time.Minute})
	s := f.openStreamWithUserAgent("grpc-node-js/1.14.0")
	idle := s.createWatch(&pb.WatchCreateRequest{Key: []byte("a")})
	f.putKeys("other/", 3, 1)
	f.Compact(mvcc.Revision(f.getRevision()))
	f.waitForPublication()

	s.server.End(ErrAborted)
	s.requireNext(&pb.WatchResponse{Header: newTestHeader(f.getRevision()), WatchId: idle.WatchId})
	_, err := s.receive()
	require.ErrorIs(t, err, ErrAborted)
}
