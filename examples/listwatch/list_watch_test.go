package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"levee.example/levee/internal/member/membertest"
)

const (
	testPrefix      = "/fleet/"
	testTimeout     = time.Minute
	testWindowBytes = 64 << 10
)

// pausableConnection delivers nothing while pause is locked, like the connection of a stopped process.
type pausableConnection struct {
	net.Conn
	pause *sync.RWMutex
}

func (c pausableConnection) Read(buffer []byte) (int, error) {
	sizeBytes, err := c.Conn.Read(buffer)
	c.pause.RLock()
	defer c.pause.RUnlock()
	return sizeBytes, err
}

// scenario runs listAndWatch against one member.
type scenario struct {
	t      *testing.T
	member *membertest.Member
	writer *clientv3.Client
	pause  sync.RWMutex
	// isRefusing makes the next stream fail.
	isRefusing atomic.Bool
	// retries is unbuffered, so listAndWatch does not continue until the test has received the error.
	retries chan error
	// expectedRevisions and expectedEvents follow the writes. Each event is its revision.
	expectedRevisions map[string]int64
	expectedEvents    []int64

	// mutex protects what the handlers have received. A list resets events.
	mutex     sync.Mutex
	listCount int
	revisions map[string]int64
	events    []int64
}

func (s *scenario) putKey(key string, valueSizeBytes int) int64 {
	response, err := s.writer.Put(s.t.Context(), testPrefix+key, strings.Repeat("v", valueSizeBytes))
	require.NoError(s.t, err)
	s.expectedRevisions[testPrefix+key], s.expectedEvents = response.Header.Revision, append(s.expectedEvents, response.Header.Revision)
	return response.Header.Revision
}

func (s *scenario) startListAndWatch() {
	client, err := clientv3.New(clientv3.Config{Endpoints: []string{s.member.ClientURL}, Logger: zap.NewNop(), DialOptions: []grpc.DialOption{
		grpc.WithStaticStreamWindowSize(testWindowBytes),
		grpc.WithChainStreamInterceptor(s.interceptStream),
		grpc.WithContextDialer(func(ctx context.Context, address string) (net.Conn, error) {
			connection, err := new(net.Dialer).DialContext(ctx, "tcp", address)
			return pausableConnection{connection, &s.pause}, err
		}),
	}})
	require.NoError(s.t, err)
	result := make(chan error)
	s.t.Cleanup(func() {
		require.ErrorIs(s.t, <-result, context.Canceled)
		_ = client.Close()
	})
	go func() {
		result <- listAndWatch(s.t.Context(), client, testPrefix, handlers{onList: s.recordList, onEvent: s.recordEvent, onRetry: func(err error) {
			select {
			case s.retries <- err:
			case <-s.t.Context().Done():
			}
		}})
	}()
}

func (s *scenario) recordList(keyValues []*mvccpb.KeyValue) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.listCount, s.revisions, s.events = s.listCount+1, map[string]int64{}, nil
	for _, keyValue := range keyValues {
		s.revisions[string(keyValue.Key)] = keyValue.ModRevision
	}
}

func (s *scenario) recordEvent(event *clientv3.Event) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.revisions[string(event.Kv.Key)], s.events = event.Kv.ModRevision, append(s.events, event.Kv.ModRevision)
}

func (s *scenario) receiveRetry() error {
	select {
	case err := <-s.retries:
		return err
	case <-time.After(testTimeout):
		require.FailNow(s.t, "listAndWatch has not retried")
		return nil
	}
}

// waitUntilCurrent lets listAndWatch retry until the handlers have exactly the expected keys and events.
func (s *scenario) waitUntilCurrent(expectedListCount int) {
	require.EventuallyWithT(s.t, func(t *assert.CollectT) {
		select {
		case err := <-s.retries:
			s.t.Log("retrying after:", err)
		default:
		}
		s.mutex.Lock()
		defer s.mutex.Unlock()
		require.Equal(t, expectedListCount, s.listCount)
		require.Equal(t, s.expectedRevisions, s.revisions)
		require.Equal(t, s.expectedEvents, s.events)
	}, testTimeout, 10*time.Millisecond)
}

// refusedStream ends as a stream for which the member has no memory.
type refusedStream struct{ grpc.ClientStream }

func (refusedStream) RecvMsg(any) error {
	return status.Error(codes.Unavailable, "levee: overloaded, retry later: memory budget exhausted")
}

func (s *scenario) interceptStream(ctx context.Context, description *grpc.StreamDesc, connection *grpc.ClientConn, method string,
	openStream grpc.Streamer, options ...grpc.CallOption,
) (grpc.ClientStream, error) {
	stream, err := openStream(ctx, description, connection, method, options...)
	if s.isRefusing.Swap(false) {
		stream = refusedStream{stream}
	}
	return stream, err
}

// evictWatch pauses the client, and writes until the member has evicted evictionCount streams in all.
func (s *scenario) evictWatch(evictionCount int) {
	s.pause.Lock()
	defer s.pause.Unlock()
	for index := range 32 {
		s.putKey(fmt.Sprint(index), 32<<10)
	}
	require.EventuallyWithT(s.t, func(t *assert.CollectT) {
		response, err := http.Get(s.member.ClientURL + "/metrics")
		require.NoError(t, err)
		metrics, err := io.ReadAll(response.Body)
		require.NoError(t, errors.Join(err, response.Body.Close()))
		require.True(t, strings.Contains(string(metrics), fmt.Sprintf("levee_watch_evictions_total{reason=\"stalled\"} %d\n", evictionCount)))
	}, testTimeout, 50*time.Millisecond)
}

func (s *scenario) requireEvictionRetry() {
	if err := s.receiveRetry(); !errors.Is(err, errWatchClosed) {
		require.ErrorContains(s.t, err, "last_delivered_revision=")
	}
}

func TestListAndWatchSurvivesRefusalEvictionAndCompaction(t *testing.T) {
	member := membertest.StartCluster(t, 1, "--memory-budget=128MiB", "--watch-stall-timeout=1s", "--list-stall-timeout=10m")[0]
	s := &scenario{t: t, member: member, writer: member.NewClient(), retries: make(chan error), expectedRevisions: map[string]int64{}}
	for index := range 64 {
		s.putKey(fmt.Sprint(index), 32<<10)
	}

	// A refused list is repeated.
	s.isRefusing.Store(true)
	s.startListAndWatch()
	require.ErrorContains(t, s.receiveRetry(), "overloaded, retry later")
	s.expectedEvents = nil
	s.waitUntilCurrent(1)
	s.putKey("watched", 1)
	s.waitUntilCurrent(1)

	// An evicted watch resumes with no gap, no duplicate and no list.
	s.evictWatch(1)
	s.requireEvictionRetry()
	s.waitUntilCurrent(1)

	// A compacted watch lists again, which reveals a deletion whose event is gone.
	s.evictWatch(2)
	_, err := s.writer.Delete(t.Context(), testPrefix+"watched")
	require.NoError(t, err)
	delete(s.expectedRevisions, testPrefix+"watched")
	_, err = s.writer.Compact(t.Context(), s.putKey("last", 1))
	require.NoError(t, err)
	s.requireEvictionRetry()
	require.ErrorIs(t, s.receiveRetry(), rpctypes.ErrCompacted)
	s.expectedEvents = nil
	s.waitUntilCurrent(2)
	s.putKey("watched", 1)
	s.waitUntilCurrent(2)
}

func TestOnlyTransientErrorsAreRetried(t *testing.T) {
	require.True(t, isRetryable(rpctypes.ErrTooManyRequests))
	require.True(t, isRetryable(rpctypes.ErrNoLeader))
	require.False(t, isRetryable(rpctypes.ErrCorrupt))
}
