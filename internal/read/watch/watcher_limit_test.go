package watch

import (
	"context"
	"errors"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"levee.example/levee/internal/base/wait"
	"levee.example/levee/internal/storage/mvcc"
	"levee.example/levee/internal/tools/expectedfailure"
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

// notifyingWatcherLimit signals isExceeded when it refuses a watcher.
type notifyingWatcherLimit struct {
	singleWatcherLimit
	isExceeded wait.Signal
}

func (l *notifyingWatcherLimit) AddWatcher() error {
	err := l.singleWatcherLimit.AddWatcher()
	if err != nil {
		l.isExceeded.Notify()
	}
	return err
}

// replaceWatchWithBlockedSender cancels the only watch of the result, and returns once the next one has reached the limit.
func replaceWatchWithBlockedSender(t *testing.T) *testStream {
	f, limit := newFixture(t, Options{}), &notifyingWatcherLimit{isExceeded: wait.NewSignal()}
	s := f.openStreamWithUserAgent(pythonUserAgent)
	s.server.SetWatcherLimit(limit)
	replaced := s.createWatch(&pb.WatchCreateRequest{Key: []byte("a")})
	for index := 0; s.IsWritable(); index++ {
		f.Put("a", strings.Repeat("v", 4<<10))
		require.Eventually(t, func() bool { return s.getQueuedPieceCount() > index }, testTimeout, time.Millisecond)
	}
	s.sendCancel(replaced.WatchId)
	s.sendCreate(&pb.WatchCreateRequest{Key: []byte("b")})
	<-limit.isExceeded
	return s
}

func TestCanceledWatchDoesNotCountForTheNextRequest(t *testing.T) {
	t.Parallel()
	s := replaceWatchWithBlockedSender(t)
	response := s.requireResponse()
	for !response.Created {
		response = s.requireResponse()
	}
	require.False(t, response.Canceled, "response %v", response)
}

func TestStreamClosesWhileAWatchWaitsForACancellation(t *testing.T) {
	t.Parallel()
	s := replaceWatchWithBlockedSender(t)
	s.cancel()
	<-s.done
	require.ErrorIs(t, s.result, context.Canceled)
}

const nodeUserAgent = "grpc-node-js/1.14.0"

// After a creation, npm's etcd3 can discard the cancellation of a watch, or wait indefinitely in Watcher.cancel.
func TestWatchOfNodeAboveTheLimitIsRefusedAndTheOthersContinue(t *testing.T) {
	t.Parallel()
	f := newFixture(t, Options{})
	s, limit := f.openStreamWithUserAgent(nodeUserAgent), new(singleWatcherLimit)
	s.server.SetWatcherLimit(limit)
	running := s.createWatch(&pb.WatchCreateRequest{Key: []byte("a")})
	s.sendCreate(&pb.WatchCreateRequest{Key: []byte("b")})
	s.requireNext(&pb.WatchResponse{Header: newTestHeader(f.getRevision()), WatchId: noWatchID, Created: true, Canceled: true, CancelReason: errTooManyWatchers.Error()})
	s.sendCreate(&pb.WatchCreateRequest{Key: []byte("b"), RangeEnd: []byte("a")})
	s.requireNext(&pb.WatchResponse{Header: newTestHeader(f.getRevision()), WatchId: noWatchID, Created: true, Canceled: true, CancelReason: reasonEmptyRange})
	require.EqualValues(t, 1, limit.watcherCount.Load())
	requireEvent := func(key string, watchID int64) {
		f.Put(key, "1")
		response := s.requireResponse()
		require.Equal(t, watchID, response.WatchId)
		require.Len(t, response.Events, 1)
	}
	requireEvent("a", running.WatchId)

	limit.RemoveWatcher()
	requireEvent("b", s.createWatch(&pb.WatchCreateRequest{Key: []byte("b")}).WatchId)
	requireEvent("a", running.WatchId)
}

// npm's etcd3 sends no create request on a stream after a response with both created and canceled.
func TestRefusalEndsAStreamOfNodeWithoutWatchers(t *testing.T) {
	t.Parallel()
	s, limit := newFixture(t, Options{}).openStreamWithUserAgent(nodeUserAgent), new(singleWatcherLimit)
	s.server.SetWatcherLimit(limit)
	require.NoError(t, limit.AddWatcher())
	s.sendCreate(&pb.WatchCreateRequest{Key: []byte("a")})
	response := s.requireResponse()
	require.True(t, response.Created && response.Canceled, "response %v", response)
	s.sendProgressRequest()
	_, err := s.receive()
	require.ErrorIs(t, err, ErrAborted)
}

// Only a response with created alone, or the end of the stream, makes npm's etcd3 send its next create request.
func TestNodeWithARunningWatchCanCreateOneAfterARefusal(t *testing.T) {
	t.Parallel()
	expectedfailure.Run(t, "etcd3 sends no further create request", func(t *testing.T) {
		f := newFixture(t, Options{})
		s := f.openStreamWithUserAgent(nodeUserAgent)
		s.server.SetWatcherLimit(new(singleWatcherLimit))
		s.createWatch(&pb.WatchCreateRequest{Key: []byte("a")})
		s.sendCreate(&pb.WatchCreateRequest{Key: []byte("b")})
		require.True(t, s.requireResponse().Canceled)
		f.Put("a", "1")
		response, err := s.receive()
		require.True(t, err != nil || response.Created, "etcd3 sends no further create request")
	})
}

// npm's etcd3 resumes each watch after its last response.
func TestStreamOfNodeEndsAfterItsProgress(t *testing.T) {
	t.Parallel()
	f := newFixture(t, Options{MonitorInterval: time.Minute})
	s := f.openStreamWithUserAgent(nodeUserAgent)
	idle := s.createWatch(&pb.WatchCreateRequest{Key: []byte("a")})
	f.putKeys("other/", 3, 1)
	f.Compact(mvcc.Revision(f.getRevision()))
	f.waitForPublication()

	s.server.End(ErrAborted)
	s.requireNext(&pb.WatchResponse{Header: newTestHeader(f.getRevision()), WatchId: idle.WatchId})
	_, err := s.receive()
	require.ErrorIs(t, err, ErrAborted)
}
