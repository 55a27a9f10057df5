package client

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc"

	"levee.example/levee/internal/server/member/membertest"
)

func getCachedKeys(cache *Cache) (keys []string) {
	keyValues, _ := cache.GetSnapshot()
	for _, keyValue := range keyValues {
		keys = append(keys, string(keyValue.Key))
	}
	return keys
}

var errViewStopped = errors.New("the view has stopped the call")

// stoppingView fails after its first event or commit.
type stoppingView struct{ *Cache }

func (v stoppingView) Apply(event *mvccpb.Event) error {
	return errors.Join(v.Cache.Apply(event), errViewStopped)
}

func (v stoppingView) Commit(position Position) error {
	return errors.Join(v.Cache.Commit(position), errViewStopped)
}

func TestReusedCacheHasOnlyItsLastCompleteList(t *testing.T) {
	t.Parallel()
	members := membertest.StartCluster(t, 1)
	c, cache := newTestClient(t, getEndpoints(members)), NewCache(nil)
	applyOperations(t, c, clientv3.OpPut("/a/1", ""), clientv3.OpPut("/b/1", ""), clientv3.OpPut("/b/2", ""))
	for prefix, expected := range map[string][]string{"/a/": {"/a/1"}, "/b/": {"/b/1", "/b/2"}, "/c/": nil} {
		require.NoError(t, c.List(t.Context(), NewPrefixRequest(prefix), cache))
		require.Equal(t, expected, getCachedKeys(cache))

		require.ErrorIs(t, c.List(t.Context(), NewPrefixRequest("/"), stoppingView{cache}), errViewStopped)
		request := NewPrefixRequest(prefix)
		_, request.ResumePosition = cache.GetSnapshot()
		require.ErrorIs(t, c.Mirror(t.Context(), request, stoppingView{cache}), errViewStopped)
		require.Equal(t, expected, getCachedKeys(cache))
	}
}

type failingCommitView struct{ *Cache }

func (failingCommitView) Commit(Position) error { return errViewStopped }

func TestResumedMirrorPublishesNoListWhoseCommitFailed(t *testing.T) {
	t.Parallel()
	c, cache, request := newTestClient(t, getEndpoints(membertest.StartCluster(t, 1))), NewCache(nil), NewPrefixRequest("/")
	applyOperations(t, c, clientv3.OpPut("/1", ""))
	require.NoError(t, c.List(t.Context(), request, cache))
	applyOperations(t, c, clientv3.OpPut("/2", ""))
	require.ErrorIs(t, c.List(t.Context(), request, failingCommitView{cache}), errViewStopped)

	_, request.ResumePosition = cache.GetSnapshot()
	require.ErrorIs(t, c.Mirror(t.Context(), request, stoppingView{cache}), errViewStopped)
	_, position := cache.GetSnapshot()
	require.Equal(t, request.ResumePosition, position)
	require.Equal(t, []string{"/1"}, getCachedKeys(cache))
}

func TestEmptyEndpointListIsIgnored(t *testing.T) {
	t.Parallel()
	endpoints := getEndpoints(membertest.StartCluster(t, 1))
	c := newTestClient(t, endpoints)
	c.SetEndpoints()
	require.Equal(t, endpoints, c.Endpoints())
	require.NoError(t, c.List(t.Context(), NewPrefixRequest(testPrefix), NewCache(nil)))
}

func TestPagedListLeavesAnUnresponsiveMemberForGood(t *testing.T) {
	t.Parallel()
	const keyCount = 60
	members := membertest.StartCluster(t, 3)
	putKeys(t, members[0].NewClient(), keyCount, 1)
	var pageCount atomic.Int64
	c := newTestClient(t, getEndpoints(members), grpc.WithChainUnaryInterceptor(
		func(ctx context.Context, method string, request, response any, connection *grpc.ClientConn, invoke grpc.UnaryInvoker, options ...grpc.CallOption) error {
			if page, isRange := request.(*pb.RangeRequest); isRange && page.Limit > 0 {
				pageCount.Add(1)
			}
			return invoke(ctx, method, request, response, connection, options...)
		}))
	pause := &c.links[members[1].ClientURL].pause
	pause.Lock()
	defer pause.Unlock()

	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	defer cancel()
	view := newTestView()
	request := view.newRequest()
	request.PageSize = 1
	require.NoError(t, c.List(ctx, request, view))
	require.Len(t, getCachedKeys(view.Cache), keyCount)
	require.Empty(t, view.getRetries(), "the list waited for a timeout of the connection")
	require.Less(t, pageCount.Load(), int64(keyCount+keyCount/6), "the paused member kept its turns")
}

func TestResynchronizationWithLongKeysStaysWithinTheRequestLimit(t *testing.T) {
	t.Parallel()
	members := membertest.StartCluster(t, 1, "--max-request-bytes=512KiB")
	writer, c, view := members[0].NewClient(), newTestClient(t, getEndpoints(members)), newTestView()
	var puts, deletions []clientv3.Op
	for index := range 256 {
		key := fmt.Sprint(formatKey(index), strings.Repeat("k", 8000))
		if puts = append(puts, clientv3.OpPut(key, "")); index%4 == 0 {
			deletions = append(deletions, clientv3.OpDelete(key))
		}
	}
	applyOperations(t, writer, puts...)
	require.NoError(t, c.List(t.Context(), view.newRequest(), view))
	applyOperations(t, writer, deletions...)
	compactHistory(t, writer)

	c.startMirror(t, view)
	waitUntilExact(t, writer, view)
	require.EqualValues(t, 1, view.listCount.Load())
}
