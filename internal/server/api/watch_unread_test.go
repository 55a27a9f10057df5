package api_test

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"

	"levee.example/levee/internal/server/member/membertest"
	"levee.example/levee/internal/tools/expectedfailure"
)

func receiveEvents(stream pb.Watch_WatchClient, eventCount int) (err error) {
	for eventCount > 0 && err == nil {
		var response *pb.WatchResponse
		response, err = stream.Recv()
		eventCount -= len(response.GetEvents())
	}
	return err
}

func TestUnreadWatchStreamsAreNotResetForAStreamThatIsRead(t *testing.T) {
	t.Parallel()
	requireUnreadStreamsResume(t, 1)
}

// Each event is written in pieces, so the unread streams wait for credit inside a message.
func TestStreamThatIsReadGetsLargeEventsBesideUnreadOnes(t *testing.T) {
	t.Parallel()
	const eventCount = 10
	client, streams := openWatchStreams(t)
	putWatchedKeys(t, client, eventCount, 300_000)
	require.NoError(t, receiveEvents(streams[len(streams)-1], eventCount))
}

func TestUnreadWatchStreamsAreNotResetWhileManyResume(t *testing.T) {
	t.Parallel()
	expectedfailure.RunIntermittent(t, "REFUSED_STREAM", func(t *testing.T) { requireUnreadStreamsResume(t, -1) })
}

// openWatchStreams returns so many streams of one connection that one piece for each would exceed its share of the send pool.
func openWatchStreams(t *testing.T) (*clientv3.Client, []pb.Watch_WatchClient) {
	const unreadCount = 900
	m, ctx := membertest.StartCluster(t, 1, "--memory-budget=128MiB", "--list-stall-timeout=1s", "--watch-stall-timeout=10m")[0], newWatchContext(t)
	client := m.NewClient()
	connection, err := grpc.NewClient(m.ClientURL[len("http://"):], grpc.WithTransportCredentials(insecure.NewCredentials()), grpc.WithStaticStreamWindowSize(64<<10))
	require.NoError(t, err)
	t.Cleanup(func() { assert.NoError(t, connection.Close()) })
	streams := make([]pb.Watch_WatchClient, 1+unreadCount)
	for index := range streams {
		streams[index], err = pb.NewWatchClient(connection).Watch(ctx)
		require.NoError(t, err)
		require.NoError(t, streams[index].Send(&pb.WatchRequest{RequestUnion: &pb.WatchRequest_CreateRequest{
			CreateRequest: &pb.WatchCreateRequest{Key: []byte("key/"), RangeEnd: []byte("key0")},
		}}))
		_, err = streams[index].Recv()
		require.NoError(t, err)
	}
	return client, streams
}

// maxReaderCount of the unread streams resume at a time, or all if it is negative.
func requireUnreadStreamsResume(t *testing.T, maxReaderCount int) {
	const eventCount = 30
	client, streams := openWatchStreams(t)
	// The first round fills the windows of the unread streams.
	for range 2 {
		putWatchedKeys(t, client, eventCount, 5000)
		require.NoError(t, receiveEvents(streams[0], eventCount))
	}
	var readers errgroup.Group
	readers.SetLimit(maxReaderCount)
	for _, stream := range streams[1:] {
		readers.Go(func() error { return receiveEvents(stream, eventCount) })
	}
	require.NoError(t, readers.Wait())
}
