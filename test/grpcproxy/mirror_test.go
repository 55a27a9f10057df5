package grpcproxy

import (
	"context"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"

	"levee.example/levee/client"
	"levee.example/levee/internal/server/member/membertest"
)

var pagedRequest = client.Request{Key: "a", RangeEnd: "c", PageSize: 1}

// startProxiedClient returns a client of a proxy, and one of its member, which has the keys "a" and "b".
func startProxiedClient(t *testing.T) (proxied *client.Client, writer *clientv3.Client) {
	members := membertest.StartCluster(t, 1, "--watch-progress-notify-interval=200ms")
	_, proxyClient := startProxy(t, members)
	proxied, err := client.New(client.Config{Config: clientv3.Config{Endpoints: proxyClient.Endpoints(), Logger: zap.NewNop()}})
	require.NoError(t, err)
	t.Cleanup(func() { _ = proxied.Close() })
	writer = members[0].NewClient()
	_, err = writer.Txn(t.Context()).Then(clientv3.OpPut("a", ""), clientv3.OpPut("b", "")).Commit()
	require.NoError(t, err)
	return proxied, writer
}

// interruptedCache runs interrupt before it applies an event.
type interruptedCache struct {
	*client.Cache
	interrupt func()
}

func (c interruptedCache) Apply(event *mvccpb.Event) error {
	c.interrupt()
	return c.Cache.Apply(event)
}

func TestListThroughAProxyRestartsAfterACompaction(t *testing.T) {
	t.Parallel()
	proxied, writer := startProxiedClient(t)
	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	defer cancel()
	var compactedRevision int64
	view := interruptedCache{client.NewCache(nil), sync.OnceFunc(func() {
		put, err := writer.Put(ctx, "b", "")
		require.NoError(t, err)
		compactedRevision = put.Header.Revision
		_, err = writer.Compact(ctx, compactedRevision)
		require.NoError(t, err)
	})}
	require.NoError(t, proxied.List(ctx, pagedRequest, view))
	require.NoError(t, view.WaitForRevision(ctx, compactedRevision))
}

func TestIdleMirrorThroughAProxyCommitsTheCurrentRevision(t *testing.T) {
	t.Parallel()
	proxied, writer := startProxiedClient(t)
	var mirror sync.WaitGroup
	defer mirror.Wait()
	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	defer cancel()
	cache := client.NewCache(nil)
	mirror.Go(func() { _ = proxied.Mirror(ctx, pagedRequest, cache) }) // An early return fails the waits.
	require.NoError(t, cache.WaitForRevision(ctx, 2))
	put, err := writer.Put(ctx, "other", "")
	require.NoError(t, err)
	require.NoError(t, cache.WaitForRevision(ctx, put.Header.Revision))
}
