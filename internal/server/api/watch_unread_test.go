package api_test

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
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

func TestUnreadWatchStreamsAreNotResetWhileManyResume(t *testing.T) {
	t.Parallel()
	expectedfailure.RunIntermittent(t, "REFUSED_STREAM", func(t *testing.T) { requireUnreadStreamsResume(t, -1) })
}

// One piece for each of the unread streams would exceed their connection's share of the send pool.
// maxReaderCount of them resume at a time, or all if it is negative.
func requireUnreadStreamsResume(t *testing.T, maxReaderCount int) {
	const unreadCount, eventCount = 900, 30
	m, ctx := membertest.StartCluster(t, 1, "--memory-budget=128MiB", "--list-stall-timeout=1s", "--watch-stall-timeout=10m")[0], newWatchContext(t)
	client := m.NewClient()
	connection, err := grpc.NewClient(m.ClientURL[len("http://"):], grpc.WithTransportCredentials(insecure.NewCredentials()), grpc.WithStaticStreamWindowSize(64<<10))
	require.NoError(t, err)
	defer func() { assert.NoError(t, connection.Close()) }()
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
