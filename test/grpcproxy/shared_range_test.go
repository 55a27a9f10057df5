package grpcproxy

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"

	"levee.example/levee/internal/server/member/membertest"
	"levee.example/levee/internal/tools/expectedfailure"
)

// The proxy joins the second watch to the one that has ended.
func TestCompactedWatchDoesNotSilenceItsRangeBehindAProxy(t *testing.T) {
	t.Parallel()
	expectedfailure.Run(t, "the second watch of the range is silent", func(t *testing.T) {
		members := membertest.StartCluster(t, 1)
		_, client := startProxy(t, members)
		ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
		defer cancel()
		writer := members[0].NewClient()
		put, err := writer.Put(ctx, "key", "")
		require.NoError(t, err)
		_, err = writer.Compact(ctx, put.Header.Revision)
		require.NoError(t, err)
		// This call waits for the proxy's listener, which a raw stream would not.
		_, err = client.Get(ctx, "key")
		require.NoError(t, err)
		stream, err := pb.NewWatchClient(client.ActiveConnection()).Watch(ctx)
		require.NoError(t, err)
		require.NoError(t, stream.Send(&pb.WatchRequest{RequestUnion: &pb.WatchRequest_CreateRequest{
			CreateRequest: &pb.WatchCreateRequest{Key: []byte("key"), StartRevision: 1},
		}}))
		for response := new(pb.WatchResponse); response.CompactRevision == 0; {
			response, err = stream.Recv()
			require.NoError(t, err)
		}

		select {
		case response := <-client.Watch(ctx, "key", clientv3.WithRev(put.Header.Revision)):
			require.Len(t, response.Events, 1)
		case <-time.After(3 * time.Second):
			require.FailNow(t, "the second watch of the range is silent")
		}
	})
}

// At its next event, the proxy joins the established watch to the one whose cancellation is pending, or was just sent.
func TestCompactedWatchEndsNoOtherWatchOfItsRangeBehindAProxy(t *testing.T) {
	t.Parallel()
	expectedfailure.RunIntermittent(t, "the established watch (has ended: .*compacted|is silent)", func(t *testing.T) {
		members := membertest.StartCluster(t, 1)
		_, client := startProxy(t, members)
		ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
		defer cancel()
		writer := members[0].NewClient()
		put, err := writer.Put(ctx, "key", "")
		require.NoError(t, err)
		_, err = writer.Compact(ctx, put.Header.Revision)
		require.NoError(t, err)
		established := client.Watch(ctx, "key", clientv3.WithCreatedNotify())
		require.True(t, (<-established).Created)
		for range 5 {
			for compacted := client.Watch(ctx, "key", clientv3.WithRev(1)); len(compacted) == 0; {
				_, err = writer.Put(ctx, "key", "")
				require.NoError(t, err)
				select {
				case response, isOpen := <-established:
					require.True(t, isOpen && response.Err() == nil, "the established watch has ended: %v", response.Err())
				case <-time.After(3 * time.Second):
					require.FailNow(t, "the established watch is silent")
				}
			}
		}
	})
}
