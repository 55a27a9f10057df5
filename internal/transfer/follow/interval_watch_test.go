package follow

import (
	"testing"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
)

func TestWatchThatResumesInsideARevisionSelectsEachEventOnce(t *testing.T) {
	t.Parallel()
	w := &intervalWatch{source: &source{}, next: 2, last: 4}
	var selectedKeys []string
	// Each key starts with the digit of its revision.
	receiveKeys := func(isFragment bool, keys ...string) *pb.WatchResponse {
		response := &pb.WatchResponse{Header: &pb.ResponseHeader{Revision: 100}, Fragment: isFragment}
		for _, key := range keys {
			response.Events = append(response.Events, &mvccpb.Event{Kv: &mvccpb.KeyValue{Key: []byte(key), ModRevision: int64(key[0] - '0')}})
		}
		require.True(t, w.selectEvents(response))
		for _, event := range response.Events {
			selectedKeys = append(selectedKeys, string(event.Kv.Key))
		}
		return response
	}
	receiveKeys(true, "2a", "3a", "3b")
	require.EqualValues(t, 3, w.restartStream())
	receiveKeys(true, "3a")
	require.EqualValues(t, 3, receiveKeys(false, "3b", "3c").Header.Revision)
	require.False(t, w.isComplete())

	last := receiveKeys(true, "4a", "5a")
	require.Equal(t, []string{"2a", "3a", "3b", "3c", "4a"}, selectedKeys)
	require.EqualValues(t, 4, last.Header.Revision)
	require.True(t, w.isComplete() && !last.Fragment)
}
