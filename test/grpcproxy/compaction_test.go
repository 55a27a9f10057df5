package grpcproxy

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"

	"levee.example/levee/internal/server/member/membertest"
)

// The proxy adds prev_kv to every watch, with which another client's watch is cancelled.
func TestProxyDeliversTheCompactionRevision(t *testing.T) {
	t.Parallel()
	members := membertest.StartCluster(t, 1)
	_, client := startProxy(t, members)
	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	defer cancel()
	writer := members[0].NewClient()
	_, err := writer.Put(ctx, "key", "first")
	require.NoError(t, err)
	put, err := writer.Put(ctx, "key", "second")
	require.NoError(t, err)
	_, err = writer.Compact(ctx, put.Header.Revision, clientv3.WithCompactPhysical())
	require.NoError(t, err)

	response := <-client.Watch(ctx, "key", clientv3.WithRev(put.Header.Revision))
	require.Zero(t, response.CompactRevision, "the watch from the compaction revision was cancelled")
	require.Len(t, response.Events, 1)
	require.Equal(t, "second", string(response.Events[0].Kv.Value))
}

// The proxy sends the same request when it resumes an idle watch.
func TestWatchOfAnUnchangedRangePassesACompactionBehindAProxy(t *testing.T) {
	t.Parallel()
	members := membertest.StartCluster(t, 1)
	_, client := startProxy(t, members)
	writer := members[0].NewClient()
	var revisions []int64
	for range 2 {
		put, err := writer.Put(t.Context(), "other", "")
		require.NoError(t, err)
		revisions = append(revisions, put.Header.Revision)
	}
	_, err := writer.Compact(t.Context(), revisions[1], clientv3.WithCompactPhysical())
	require.NoError(t, err)
	requirePutEvent(t, members[0], client.Watch(t.Context(), "key", clientv3.WithPrefix(), clientv3.WithRev(revisions[0])))
}
