package differential

import (
	"context"
	"errors"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"

	"levee.example/levee/client"
	"levee.example/levee/internal/tools/localcluster"
)

// The client names Levee's encoding and metadata in its requests, which etcd must ignore.
func TestMirrorOfEtcdListsAgainAfterACompaction(t *testing.T) {
	t.Parallel()
	etcd := prepareBinaries(t).etcd
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	cluster, err := localcluster.Start(ctx, localcluster.Options{Command: []string{etcd}, MemberCount: 1})
	require.NoError(t, err)
	defer func() { require.NoError(t, cluster.Close()) }()
	mirror, err := client.New(client.Config{Config: clientv3.Config{Endpoints: cluster.GetEndpoints(), Logger: zap.NewNop()}})
	require.NoError(t, err)
	defer func() { _ = mirror.Close() }()
	applyOperations := func(operations ...clientv3.Op) int64 {
		response, err := mirror.Txn(ctx).Then(operations...).Commit()
		require.NoError(t, err)
		return response.Header.Revision
	}

	var retries []error
	request, cache := client.NewPrefixRequest("/fleet/"), client.NewCache(nil)
	request.OnRetry = func(err error) { retries = append(retries, err) }
	applyOperations(clientv3.OpPut("/fleet/kept", ""), clientv3.OpPut("/fleet/deleted", ""))
	require.NoError(t, mirror.List(ctx, request, cache))
	applyOperations(clientv3.OpDelete("/fleet/deleted"))
	revision := applyOperations(clientv3.OpPut("/fleet/created", ""))
	_, err = mirror.Compact(ctx, revision)
	require.NoError(t, err)

	_, request.ResumePosition = cache.GetSnapshot()
	result := make(chan error, 1)
	go func() { result <- mirror.Mirror(ctx, request, cache) }()
	require.NoError(t, cache.WaitForRevision(ctx, revision))
	require.NoError(t, cache.WaitForRevision(ctx, applyOperations(clientv3.OpPut("/fleet/watched", ""))))
	cancel()
	require.ErrorIs(t, <-result, context.Canceled)
	require.ErrorIs(t, errors.Join(retries...), client.ErrFullListRequired)
	var keys []string
	keyValues, _ := cache.GetSnapshot()
	for _, keyValue := range keyValues {
		keys = append(keys, string(keyValue.Key))
	}
	require.Equal(t, []string{"/fleet/created", "/fleet/kept", "/fleet/watched"}, keys)

	// A restored etcd can keep its cluster ID, so a checkpoint could not be trusted.
	request.ResumePosition, request.CheckpointPath = client.Position{}, filepath.Join(t.TempDir(), "fleet")
	for request.PageSize = range 2 {
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		cache := client.NewCache(func(_, _ *mvccpb.KeyValue) { cancel() })
		require.Equal(t, context.Canceled, mirror.Mirror(ctx, request, cache))
		require.NotNil(t, cache.Get("/fleet/watched"))
		require.NoFileExists(t, request.CheckpointPath)
	}
}
