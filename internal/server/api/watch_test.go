package api_test

import (
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"regexp"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"
	"google.golang.org/genproto/googleapis/rpc/errdetails"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"levee.example/levee/internal/server/member/membertest"
)

const watchTestTimeout = 2 * time.Minute

// pausableConnection stops reading while gate is locked, as a stopped process does.
type pausableConnection struct {
	net.Conn
	gate *sync.RWMutex
}

func (c pausableConnection) Read(buffer []byte) (int, error) {
	sizeBytes, err := c.Conn.Read(buffer)
	c.gate.RLock()
	defer c.gate.RUnlock()
	return sizeBytes, err
}

// newPausableClient returns a client with the smallest flow-control window, so that a few events stall it.
func newPausableClient(t *testing.T, m *membertest.Member, gate *sync.RWMutex) *clientv3.Client {
	client, err := clientv3.New(clientv3.Config{Endpoints: []string{m.ClientURL}, Logger: zap.NewNop(), DialOptions: []grpc.DialOption{
		grpc.WithStaticStreamWindowSize(64 << 10),
		grpc.WithContextDialer(func(ctx context.Context, address string) (net.Conn, error) {
			connection, err := new(net.Dialer).DialContext(ctx, "tcp", address)
			return pausableConnection{connection, gate}, err
		}),
	}})
	require.NoError(t, err)
	t.Cleanup(func() { _ = client.Close() })
	return client
}

func newWatchContext(t *testing.T) context.Context {
	ctx, cancel := context.WithTimeout(t.Context(), watchTestTimeout)
	t.Cleanup(cancel)
	return ctx
}

// putWatchedKeys writes keyCount keys under "key/", and returns the last revision.
func putWatchedKeys(t *testing.T, client *clientv3.Client, keyCount, valueBytes int) (revision int64) {
	for i := range keyCount {
		response, err := client.Put(t.Context(), fmt.Sprintf("key/%04d", i), strings.Repeat("v", valueBytes))
		require.NoError(t, err)
		revision = response.Header.Revision
	}
	return revision
}

// requireRevisions requires one event for each revision from first to last.
func requireRevisions(t *testing.T, responses clientv3.WatchChan, first, last int64) {
	t.Helper()
	for first <= last {
		response, isOpen := <-responses
		require.True(t, isOpen, "the watch closed before revision %d", first)
		require.NoError(t, response.Err())
		for _, event := range response.Events {
			require.Equal(t, first, event.Kv.ModRevision)
			first++
		}
	}
}

func waitForWatchMetric(t *testing.T, m *membertest.Member, line string) {
	t.Helper()
	require.Eventually(t, func() bool {
		response, err := http.Get(m.ClientURL + "/metrics")
		if err != nil {
			return false
		}
		defer func() { _ = response.Body.Close() }()
		body, err := io.ReadAll(response.Body)
		return err == nil && strings.Contains(string(body), "\n"+line+"\n")
	}, watchTestTimeout, 20*time.Millisecond, line)
}

func parseLastDeliveredRevision(t *testing.T, text string) int64 {
	match := regexp.MustCompile(`last_delivered_revision=(\d+)`).FindStringSubmatch(text)
	require.NotNil(t, match, "text %q", text)
	revision, err := strconv.ParseInt(match[1], 10, 64)
	require.NoError(t, err)
	return revision
}

func TestWatchEvictionThroughRawGRPC(t *testing.T) {
	t.Parallel()
	// With the larger values, the stream stalls in the middle of a message.
	for keyCount, valueBytes := range map[int]int{100: 3000, 5: 500_000} {
		t.Run(fmt.Sprint("valueBytes=", valueBytes), func(t *testing.T) {
			t.Parallel()
			m := membertest.StartCluster(t, 1, "--watch-stall-timeout", "1s")[0]
			ctx, client := newWatchContext(t), m.NewClient()
			stream, err := pb.NewWatchClient(newPausableClient(t, m, new(sync.RWMutex)).ActiveConnection()).Watch(ctx)
			require.NoError(t, err)
			require.NoError(t, stream.Send(&pb.WatchRequest{RequestUnion: &pb.WatchRequest_CreateRequest{
				CreateRequest: &pb.WatchCreateRequest{Key: []byte("key/"), RangeEnd: []byte("key0"), WatchId: 7, StartRevision: 2},
			}}))
			lastRevision := putWatchedKeys(t, client, keyCount, valueBytes)
			waitForWatchMetric(t, m, `levee_watch_evictions_total{reason="stalled"} 1`)

			receivedRevision := int64(1)
			for err == nil {
				var response *pb.WatchResponse
				response, err = stream.Recv()
				for _, event := range response.GetEvents() {
					receivedRevision++
					require.Equal(t, receivedRevision, event.Kv.ModRevision)
				}
			}
			require.Equal(t, codes.ResourceExhausted, status.Code(err), "error %v", err)
			require.Equal(t, receivedRevision, parseLastDeliveredRevision(t, err.Error()))
			details := status.Convert(err).Details()
			require.Len(t, details, 1)
			require.Equal(t, map[string]string{"7": fmt.Sprint(receivedRevision)}, details[0].(*errdetails.ErrorInfo).Metadata)
			require.Less(t, receivedRevision, lastRevision)
			requireRevisions(t, client.Watch(ctx, "key/", clientv3.WithPrefix(), clientv3.WithRev(receivedRevision+1)), receivedRevision+1, lastRevision)
		})
	}
}

func TestWatchEvictionThroughClient(t *testing.T) {
	t.Parallel()
	m := membertest.StartCluster(t, 1, "--watch-stall-timeout", "1s")[0]
	var gate sync.RWMutex
	ctx, client, pausedClient := newWatchContext(t), m.NewClient(), newPausableClient(t, m, &gate)
	healthyResponses := client.Watch(ctx, "key/", clientv3.WithPrefix())
	responses := pausedClient.Watch(ctx, "key/", clientv3.WithPrefix())
	gate.Lock()
	resume := sync.OnceFunc(gate.Unlock)
	defer resume()
	lastRevision := putWatchedKeys(t, client, 100, 3000)
	requireRevisions(t, healthyResponses, 2, lastRevision)
	waitForWatchMetric(t, m, `levee_watch_evictions_total{reason="stalled"} 1`)
	resume()

	processedRevision := int64(1)
	var err error
	for response := range responses {
		for _, event := range response.Events {
			processedRevision++
			require.Equal(t, processedRevision, event.Kv.ModRevision)
		}
		err = response.Err()
	}
	require.Equal(t, codes.ResourceExhausted, status.Code(err), "error %v", err)
	require.LessOrEqual(t, processedRevision, parseLastDeliveredRevision(t, err.Error()))
	// clientv3 may add an immediate Watch to the stream that is still closing, and fail it with the same error.
	resumed := clientv3.NewWatcher(pausedClient)
	defer func() { _ = resumed.Close() }()
	requireRevisions(t, resumed.Watch(ctx, "key/", clientv3.WithPrefix(), clientv3.WithRev(processedRevision+1)), processedRevision+1, lastRevision)
}

func TestWatchOpenedDuringAnEvictionKeepsBothWatches(t *testing.T) {
	t.Parallel()
	m := membertest.StartCluster(t, 1, "--watch-stall-timeout", "1s")[0]
	var gate sync.RWMutex
	ctx, client, pausedClient := newWatchContext(t), m.NewClient(), newPausableClient(t, m, &gate)
	first, second := pausedClient.Watch(ctx, "key/", clientv3.WithPrefix()), make(chan clientv3.WatchChan, 1)
	gate.Lock()
	resume := sync.OnceFunc(gate.Unlock)
	defer resume()
	lastRevision := putWatchedKeys(t, client, 100, 3000)
	waitForWatchMetric(t, m, `levee_watch_evictions_total{reason="stalled"} 1`)
	go func() { second <- pausedClient.Watch(ctx, "key/0000") }()
	waitForWatchMetric(t, m, `grpc_server_msg_received_total{grpc_method="Watch",grpc_service="etcdserverpb.Watch",grpc_type="bidi_stream"} 2`)
	resume()

	requireRevisions(t, first, 2, lastRevision)
	responses := <-second
	requireRevisions(t, responses, lastRevision+1, putWatchedKeys(t, client, 1, 1))
	requireRevisions(t, first, lastRevision+1, lastRevision+1)
}

func TestWatchLargeRevisionThroughClient(t *testing.T) {
	t.Parallel()
	const keyCount, valueBytes = 12, 400_000
	m := membertest.StartCluster(t, 1)[0]
	ctx, client := newWatchContext(t), m.NewClient()
	putWatchedKeys(t, client, keyCount, valueBytes)
	whole := client.Watch(ctx, "key/", clientv3.WithPrefix(), clientv3.WithPrevKV())
	fragmented := client.Watch(ctx, "key/", clientv3.WithPrefix(), clientv3.WithPrevKV(), clientv3.WithFragment())
	_, err := client.Delete(ctx, "key/", clientv3.WithPrefix())
	require.NoError(t, err)
	for _, responses := range []clientv3.WatchChan{whole, fragmented} {
		events := (<-responses).Events
		require.Len(t, events, keyCount)
		for i, event := range events {
			require.Equal(t, fmt.Sprintf("key/%04d", i), string(event.Kv.Key))
			require.True(t, string(event.PrevKv.Value) == strings.Repeat("v", valueBytes), "previous value of event %d", i)
		}
	}
}

func TestWatchAcrossRestartAndCompaction(t *testing.T) {
	t.Parallel()
	m := membertest.StartCluster(t, 1)[0]
	ctx, client := newWatchContext(t), m.NewClient()
	running := client.Watch(ctx, "key/", clientv3.WithPrefix())
	putWatchedKeys(t, client, 1, 10)
	deletion, err := client.Delete(ctx, "key/0000")
	require.NoError(t, err)
	deleteRevision := deletion.Header.Revision
	_, err = client.Compact(ctx, deleteRevision, clientv3.WithCompactPhysical())
	require.NoError(t, err)
	requireRevisions(t, running, 2, deleteRevision)

	m.Stop()
	m.Start()
	m.WaitUntilReady()
	client = m.NewClient()
	event := (<-client.Watch(ctx, "key/0000", clientv3.WithRev(deleteRevision))).Events[0]
	require.Equal(t, clientv3.EventTypeDelete, event.Type)
	response := <-client.Watch(ctx, "key/0000", clientv3.WithRev(deleteRevision), clientv3.WithPrevKV())
	require.ErrorIs(t, response.Err(), rpctypes.ErrCompacted)
	require.Equal(t, deleteRevision+1, response.CompactRevision)
	response = <-client.Watch(ctx, "key/0000", clientv3.WithRev(deleteRevision-1))
	require.ErrorIs(t, response.Err(), rpctypes.ErrCompacted)
	require.Equal(t, deleteRevision, response.CompactRevision)
	require.Equal(t, deleteRevision-2, parseLastDeliveredRevision(t, response.CancelReason))
	requireRevisions(t, running, deleteRevision+1, putWatchedKeys(t, client, 3, 10))
}

func TestWatchProgressAndLeaderLoss(t *testing.T) {
	t.Parallel()
	members := membertest.StartCluster(t, 2, "--heartbeat-interval", "50", "--election-timeout", "500")
	ctx, client := clientv3.WithRequireLeader(newWatchContext(t)), members[0].NewClient()
	responses := client.Watch(ctx, "idle")
	revision := putWatchedKeys(t, client, 3, 10)
	require.NoError(t, client.RequestProgress(ctx))
	response := <-responses
	require.True(t, response.IsProgressNotify())
	require.Equal(t, revision, response.Header.Revision)
	require.NotContains(t, []uint64{response.Header.ClusterId, response.Header.MemberId, response.Header.RaftTerm}, uint64(0))

	members[1].Stop()
	response = <-responses
	require.ErrorIs(t, response.Err(), rpctypes.ErrNoLeader)
}
