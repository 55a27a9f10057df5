package client

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"
	"google.golang.org/grpc"
	"google.golang.org/protobuf/proto"

	"levee.example/levee/internal/server/member/membertest"
)

const (
	testPrefix  = "/fleet/"
	testTimeout = time.Minute
	// testWindowBytes keeps most of a list on its member until the view has taken it.
	testWindowBytes = 64 << 10
)

func formatKey(index int) string { return fmt.Sprintf("%s%06d", testPrefix, index) }

// newValue returns incompressible bytes.
func newValue(random *rand.Rand, sizeBytes int) string {
	value := make([]byte, sizeBytes)
	for index := range value {
		value[index] = byte(random.Uint32())
	}
	return string(value)
}

// applyOperations returns the revision of the last operation.
func applyOperations(t *testing.T, writer clientv3.KV, operations ...clientv3.Op) (revision int64) {
	for batch := range slices.Chunk(operations, 50) {
		response, err := writer.Txn(t.Context()).Then(batch...).Commit()
		require.NoError(t, err)
		revision = response.Header.Revision
	}
	return revision
}

func putKeys(t *testing.T, writer clientv3.KV, keyCount, valueBytes int) {
	var operations []clientv3.Op
	random := rand.New(rand.NewPCG(1, 0))
	for index := range keyCount {
		operations = append(operations, clientv3.OpPut(formatKey(index), newValue(random, valueBytes)))
	}
	applyOperations(t, writer, operations...)
}

// compactHistory removes every event under testPrefix.
func compactHistory(t *testing.T, writer clientv3.KV) {
	_, err := writer.Compact(t.Context(), applyOperations(t, writer, clientv3.OpPut("/other", "")))
	require.NoError(t, err)
}

func getEndpoints(members []*membertest.Member) (endpoints []string) {
	for _, member := range members {
		endpoints = append(endpoints, member.ClientURL)
	}
	return endpoints
}

// testClient is a Client whose connections the test can observe and pause.
type testClient struct {
	*Client
	links map[string]*link
}

type link struct {
	receivedBytes atomic.Int64
	// While pause is locked, the client receives nothing.
	pause sync.RWMutex
}

type linkConnection struct {
	net.Conn
	link *link
}

func (c linkConnection) Read(buffer []byte) (int, error) {
	sizeBytes, err := c.Conn.Read(buffer)
	c.link.pause.RLock()
	defer c.link.pause.RUnlock()
	c.link.receivedBytes.Add(int64(sizeBytes))
	return sizeBytes, err
}

// newTestClient prefers the first endpoint.
func newTestClient(t *testing.T, endpoints []string, options ...grpc.DialOption) testClient {
	links := map[string]*link{}
	for _, endpoint := range endpoints {
		links[endpoint] = new(link)
	}
	options = append(options, grpc.WithStaticStreamWindowSize(testWindowBytes), grpc.WithContextDialer(func(ctx context.Context, address string) (net.Conn, error) {
		connection, err := new(net.Dialer).DialContext(ctx, "tcp", address)
		return linkConnection{connection, links["http://"+address]}, err
	}))
	c, err := New(Config{Config: clientv3.Config{Endpoints: endpoints, Logger: zap.NewNop(), DialOptions: options}, PreferredEndpoint: endpoints[0]})
	require.NoError(t, err)
	t.Cleanup(func() { _ = c.Close() })
	return testClient{c, links}
}

// testView is a Cache that records what it receives.
type testView struct {
	*Cache
	listCount, eventCount atomic.Int64
	// afterEvent, if not nil, receives eventCount.
	afterEvent         func(int64)
	checkpointPath     string
	checkpointInterval time.Duration

	mutex   sync.Mutex
	retries []error
}

func newTestView() *testView { return &testView{Cache: NewCache(nil)} }

func (v *testView) Reset() {
	v.listCount.Add(1)
	v.Cache.Reset()
}

func (v *testView) Apply(event *mvccpb.Event) error {
	if eventCount := v.eventCount.Add(1); v.afterEvent != nil {
		v.afterEvent(eventCount)
	}
	return v.Cache.Apply(event)
}

func (v *testView) getRetries() []error {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	return slices.Clone(v.retries)
}

func (v *testView) newRequest() Request {
	request := NewPrefixRequest(testPrefix)
	_, request.ResumePosition = v.GetSnapshot()
	request.CheckpointPath, request.CheckpointInterval = v.checkpointPath, v.checkpointInterval
	request.ProgressInterval = 10 * time.Millisecond
	request.OnRetry = func(err error) {
		v.mutex.Lock()
		defer v.mutex.Unlock()
		v.retries = append(v.retries, err)
	}
	return request
}

// startMirror resumes at the view's position, if it has one.
func (c testClient) startMirror(t *testing.T, view *testView) (stop func()) {
	return c.startMirrorOfRequest(t, view.newRequest(), view)
}

func (c testClient) startMirrorOfRequest(t *testing.T, request Request, view *testView) (stop func()) {
	ctx, cancel := context.WithCancel(t.Context())
	result := make(chan error)
	go func() { result <- c.Mirror(ctx, request, view) }()
	stop = sync.OnceFunc(func() {
		cancel()
		assert.ErrorIs(t, <-result, context.Canceled)
	})
	t.Cleanup(stop)
	return stop
}

// waitUntilExact requires that view reaches the current revision, and equals a list there. Nothing may write meanwhile.
func waitUntilExact(t *testing.T, reader clientv3.KV, view *testView) {
	t.Helper()
	expected, err := reader.Get(t.Context(), testPrefix, clientv3.WithPrefix())
	require.NoError(t, err)
	var keyValues []*mvccpb.KeyValue
	require.EventuallyWithT(t, func(t *assert.CollectT) {
		var position Position
		keyValues, position = view.GetSnapshot()
		require.Equal(t, getPosition(expected.Header), position, "retries: %v", view.getRetries())
	}, testTimeout, 5*time.Millisecond)
	requireEqualKeyValues(t, expected.Kvs, keyValues)
}

func requireEqualKeyValues(t *testing.T, expected, actual []*mvccpb.KeyValue) {
	t.Helper()
	require.Equal(t, len(expected), len(actual))
	for index := range expected {
		require.True(t, proto.Equal(expected[index], actual[index]), "expected key %q at revision %d, got key %q at revision %d",
			expected[index].Key, expected[index].ModRevision, actual[index].Key, actual[index].ModRevision)
	}
}
