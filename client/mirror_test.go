package client

import (
	"context"
	"errors"
	"io"
	"math/rand/v2"
	"net/http"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"levee.example/levee/internal/server/member/membertest"
)

// refusedStream ends as a stream for which the member has no memory.
type refusedStream struct{ grpc.ClientStream }

func (refusedStream) RecvMsg(any) error {
	return status.Error(codes.Unavailable, "levee: overloaded, retry later: memory budget exhausted")
}

func TestMirrorSurvivesRefusalAndEvictionWithoutAGapOrADuplicate(t *testing.T) {
	t.Parallel()
	member := membertest.StartCluster(t, 1, "--watch-stall-timeout=1s", "--list-stall-timeout=10m")[0]
	var firstStream sync.Once
	writer, view, c := member.NewClient(), newTestView(), newTestClient(t, []string{member.ClientURL}, wrapStreams(func(stream grpc.ClientStream) grpc.ClientStream {
		firstStream.Do(func() { stream = refusedStream{stream} })
		return stream
	}))
	putKeys(t, writer, 10, 1)
	c.startMirror(t, view)
	waitUntilExact(t, writer, view)
	require.ErrorContains(t, errors.Join(view.getRetries()...), "overloaded")
	putKeys(t, writer, 1, 1)
	waitUntilExact(t, writer, view)

	c.links[member.ClientURL].pause.Lock()
	for range 32 {
		putKeys(t, writer, 2, 16<<10)
	}
	assert.EventuallyWithT(t, func(t *assert.CollectT) {
		response, err := http.Get(member.ClientURL + "/metrics")
		require.NoError(t, err)
		metrics, err := io.ReadAll(response.Body)
		require.NoError(t, errors.Join(err, response.Body.Close()))
		require.Contains(t, string(metrics), "levee_watch_evictions_total{reason=\"stalled\"} 1\n")
	}, testTimeout, 50*time.Millisecond)
	c.links[member.ClientURL].pause.Unlock()
	waitUntilExact(t, writer, view)
	require.ErrorContains(t, errors.Join(view.getRetries()...), "last_delivered_revision=")
	require.EqualValues(t, 1, view.listCount.Load())
	require.EqualValues(t, 10+1+32*2, view.eventCount.Load())
}

func TestResynchronizationAfterOnePercentChangedReceivesAtMostThreePercent(t *testing.T) {
	t.Parallel()
	const keyCount, valueBytes = 5000, 1000
	// The limit is below the client's first batches of counts.
	member := membertest.StartCluster(t, 1, "--max-txn-ops=50")[0]
	writer, view, c := member.NewClient(), newTestView(), newTestClient(t, []string{member.ClientURL})
	putKeys(t, writer, keyCount, valueBytes)
	require.NoError(t, c.List(t.Context(), view.newRequest(), view))
	receivedBytes, random := &c.links[member.ClientURL].receivedBytes, rand.New(rand.NewPCG(2, 0))
	listBytes, keyIndexes := receivedBytes.Load(), random.Perm(keyCount)
	for round, deletedPercent := range []int{0, 10, 100} {
		var operations []clientv3.Op
		for index, keyIndex := range keyIndexes[round*keyCount/100:][:keyCount/100] {
			switch {
			case random.IntN(100) < deletedPercent:
				operations = append(operations, clientv3.OpDelete(formatKey(keyIndex)))
			case index%10 == 0:
				operations = append(operations, clientv3.OpPut(formatKey(keyIndex)+"-new", newValue(random, valueBytes)))
			default:
				operations = append(operations, clientv3.OpPut(formatKey(keyIndex), newValue(random, valueBytes)))
			}
		}
		applyOperations(t, writer, operations...)
		compactHistory(t, writer)
		receivedBytes.Store(0)
		view.eventCount.Store(0)
		stop := c.startMirror(t, view)
		waitUntilExact(t, writer, view)
		stop()
		percent := 100 * float64(receivedBytes.Load()) / float64(listBytes)
		t.Logf("%d%% of the changes are deletions: %.2f%% of the list's bytes", deletedPercent, percent)
		require.LessOrEqual(t, percent, 3.0)
		require.EqualValues(t, len(operations), view.eventCount.Load())
	}
}

func TestResynchronizationDetectsAViewThatLacksAKey(t *testing.T) {
	t.Parallel()
	view, c := newTestView(), newTestClient(t, getEndpoints(membertest.StartCluster(t, 1)))
	putKeys(t, c, 10, 1)
	require.NoError(t, c.List(t.Context(), view.newRequest(), view))
	delete(view.keyValues, formatKey(5))
	putKeys(t, c, 1, 1)
	compactHistory(t, c)
	c.startMirror(t, view)
	waitUntilExact(t, c, view)
	require.ErrorIs(t, errors.Join(view.getRetries()...), ErrFullListRequired)
}

func TestResynchronizationOfMostKeysBecomesAFullList(t *testing.T) {
	t.Parallel()
	view, c := newTestView(), newTestClient(t, getEndpoints(membertest.StartCluster(t, 1)))
	require.NoError(t, c.List(t.Context(), view.newRequest(), view))
	putKeys(t, c, minChangeLimit+1, 1)
	compactHistory(t, c)
	c.startMirror(t, view)
	waitUntilExact(t, c, view)
	require.EqualValues(t, 2, view.listCount.Load())
}

type failingView struct {
	*Cache
	err error
}

func (v failingView) Apply(*mvccpb.Event) error { return v.err }

func TestMirrorEndsWithAnErrorOfTheViewOrWithClose(t *testing.T) {
	t.Parallel()
	c := newTestClient(t, getEndpoints(membertest.StartCluster(t, 1)))
	putKeys(t, c, 1, 1)
	for _, err := range []error{rpctypes.ErrCompacted, rpctypes.ErrGRPCNoLeader} {
		require.Equal(t, err, c.Mirror(t.Context(), NewPrefixRequest(testPrefix), failingView{NewCache(nil), err}))
	}
	closingView := NewCache(func(_, _ *mvccpb.KeyValue) { require.NoError(t, c.Close()) })
	require.ErrorIs(t, c.Mirror(t.Context(), NewPrefixRequest(testPrefix), closingView), context.Canceled)
}
