package client

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"
	"google.golang.org/grpc"

	"levee.example/levee/internal/server/member/membertest"
)

func TestListContinuesAtItsRevisionOnAnotherMember(t *testing.T) {
	t.Parallel()
	const keyCount = 1000
	for _, fault := range []string{"stopped", "stopped between pages", "unreachable"} {
		t.Run(fault, func(t *testing.T) {
			t.Parallel()
			members := membertest.StartCluster(t, 3)
			writer, c, view := members[1].NewClient(), newTestClient(t, getEndpoints(members)), newTestView()
			putKeys(t, writer, keyCount, 4000)
			expected, err := writer.Get(t.Context(), testPrefix, clientv3.WithPrefix())
			require.NoError(t, err)
			var stopping sync.WaitGroup
			defer stopping.Wait()
			view.afterEvent = func(eventCount int64) {
				if eventCount != keyCount/10 {
					return
				}
				applyOperations(t, writer, clientv3.OpDelete(formatKey(keyCount-1)), clientv3.OpPut(formatKey(keyCount-2), "new"))
				if fault == "unreachable" {
					c.links[members[0].ClientURL].pause.Lock()
					t.Cleanup(c.links[members[0].ClientURL].pause.Unlock)
					return
				}
				stopping.Go(members[0].Stop)
				waitUntilStopping(t, members[0])
			}
			request := view.newRequest()
			if fault == "stopped between pages" {
				request.PageSize = 70
			}
			require.NoError(t, c.List(t.Context(), request, view))
			keyValues, position := view.GetSnapshot()
			require.Equal(t, getPosition(expected.Header), position)
			requireEqualKeyValues(t, expected.Kvs, keyValues)
			require.EqualValues(t, keyCount, view.eventCount.Load(), "no key is sent to the view twice")
			require.Less(t, c.links[members[0].ClientURL].receivedBytes.Load(), int64(keyCount*4000/2))
			if fault == "unreachable" {
				require.Empty(t, view.getRetries(), "the list moves before the keepalive fails")
			}
		})
	}
}

func waitUntilStopping(t *testing.T, member *membertest.Member) {
	reader := member.NewClient()
	require.Eventually(t, func() bool {
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		_, err := reader.Get(ctx, testPrefix, clientv3.WithSerializable())
		return err != nil
	}, testTimeout, time.Millisecond)
}

// slowStream delays each message, like a slow network path.
type slowStream struct{ grpc.ClientStream }

func (s slowStream) RecvMsg(message any) error {
	time.Sleep(500 * time.Millisecond)
	return s.ClientStream.RecvMsg(message)
}

func TestListLeavesASlowPath(t *testing.T) {
	t.Parallel()
	const keyCount, valueBytes = 2000, 4000
	members := membertest.StartCluster(t, 2)
	putKeys(t, members[0].NewClient(), keyCount, valueBytes)
	var firstStream sync.Once
	c, view := newTestClient(t, getEndpoints(members), wrapStreams(func(stream grpc.ClientStream) grpc.ClientStream {
		firstStream.Do(func() { stream = slowStream{stream} })
		return stream
	})), newTestView()
	require.NoError(t, c.List(t.Context(), view.newRequest(), view))
	waitUntilExact(t, members[0].NewClient(), view)
	require.EqualValues(t, keyCount, view.eventCount.Load())
	require.Greater(t, c.links[members[1].ClientURL].receivedBytes.Load(), int64(keyCount*valueBytes/4))
}

func wrapStreams(wrap func(grpc.ClientStream) grpc.ClientStream) grpc.DialOption {
	return grpc.WithChainStreamInterceptor(func(ctx context.Context, description *grpc.StreamDesc, connection *grpc.ClientConn,
		method string, openStream grpc.Streamer, options ...grpc.CallOption,
	) (grpc.ClientStream, error) {
		stream, err := openStream(ctx, description, connection, method, options...)
		return wrap(stream), err
	})
}

func TestListMovesOnlyForALargeGain(t *testing.T) {
	for compared, expected := range map[comparison]bool{
		{listCount: 60, candidateListCount: 45}: false,
		{listCount: 60, candidateListCount: 20}: true,
		{listCount: 1}:                          true,
		{listCount: 1, hasLeftCandidate: true, bytesPerSecond: 100, candidateBytesPerSecond: 150}: false,
		{listCount: 1, hasLeftCandidate: true, bytesPerSecond: 100, candidateBytesPerSecond: 300}: true,
	} {
		require.Equal(t, expected, compared.shouldMove(), "%+v", compared)
	}
}

func TestCompactedListStartsAgainAtANewRevision(t *testing.T) {
	t.Parallel()
	member := membertest.StartCluster(t, 1)[0]
	writer, view := member.NewClient(), newTestView()
	putKeys(t, writer, 1000, 4000)
	view.afterEvent = func(eventCount int64) {
		if eventCount == 1 {
			applyOperations(t, writer, clientv3.OpDelete(formatKey(0)))
			compactHistory(t, writer)
		}
	}
	require.NoError(t, newTestClient(t, []string{member.ClientURL}).List(t.Context(), view.newRequest(), view))
	waitUntilExact(t, writer, view)
	require.ErrorIs(t, errors.Join(view.getRetries()...), rpctypes.ErrCompacted)
}

func TestClientsSpreadOverDiscoveredReadReplicas(t *testing.T) {
	t.Parallel()
	voter, replica := membertest.StartCluster(t, 1)[0], membertest.New(t, "replica")
	_, err := voter.NewClient().MemberAddAsLearner(t.Context(), []string{replica.PeerURL})
	require.NoError(t, err)
	replica.Arguments = append(replica.Arguments, "--initial-cluster-state=existing", fmt.Sprintf("--initial-cluster=%s=%s,replica=%s", voter.Name, voter.PeerURL, replica.PeerURL))
	replica.Start()
	replica.WaitUntilReady()
	usedEndpoints := map[string]bool{}
	for deadline := time.Now().Add(testTimeout); len(usedEndpoints) < 2 && time.Now().Before(deadline); {
		c, err := New(Config{Config: clientv3.Config{Endpoints: []string{voter.ClientURL}, AutoSyncInterval: time.Hour, Logger: zap.NewNop()}})
		require.NoError(t, err)
		require.NoError(t, c.List(t.Context(), NewPrefixRequest(testPrefix), NewCache(nil)))
		for endpoint := range c.connections {
			usedEndpoints[endpoint] = true
		}
		require.NoError(t, c.Close())
	}
	require.Equal(t, map[string]bool{voter.ClientURL: true, replica.ClientURL: true}, usedEndpoints)
}

func TestRequestsSelectRangesAsInEtcd(t *testing.T) {
	t.Parallel()
	c := newTestClient(t, getEndpoints(membertest.StartCluster(t, 1)))
	keys := []string{"\x00", "a", "a\x00", "b", "\xff\xff"}
	for _, key := range keys {
		applyOperations(t, c, clientv3.OpPut(key, ""))
	}
	for _, test := range []struct {
		request  Request
		expected []string
	}{
		{NewPrefixRequest(""), keys},
		{NewPrefixRequest("a"), keys[1:3]},
		{NewPrefixRequest("\xff"), keys[4:]},
		{NewPrefixRequest("c"), nil},
		{Request{Key: "a"}, keys[1:2]},
		{Request{Key: "b", RangeEnd: "\x00"}, keys[3:]},
	} {
		for test.request.PageSize = range 3 {
			var listed []string
			require.NoError(t, c.List(t.Context(), test.request, NewCache(func(_, current *mvccpb.KeyValue) { listed = append(listed, string(current.Key)) })))
			slices.Sort(listed)
			require.Equal(t, test.expected, listed, "%+v", test.request)
		}
	}
	for _, request := range []Request{{}, {Key: "b", RangeEnd: "a"}, {Key: "a", PageSize: -1}} {
		require.ErrorContains(t, c.List(t.Context(), request, NewCache(nil)), "the request")
	}
}

func TestListIsCompressedUnlessThatIsDisabled(t *testing.T) {
	t.Parallel()
	const keyCount, valueBytes = 3000, 3000
	c := newTestClient(t, getEndpoints(membertest.StartCluster(t, 1)))
	var operations []clientv3.Op
	for index := range keyCount {
		operations = append(operations, clientv3.OpPut(formatKey(index), fmt.Sprintf("%*d", valueBytes, index)))
	}
	applyOperations(t, c, operations...)
	receivedBytes := &c.links[c.config.PreferredEndpoint].receivedBytes
	for _, c.config.DisablesCompression = range []bool{false, true} {
		for _, pageSize := range []int64{0, 1000} {
			view := newTestView()
			request := view.newRequest()
			request.PageSize = pageSize
			receivedBytes.Store(0)
			require.NoError(t, c.List(t.Context(), request, view))
			require.Equal(t, c.config.DisablesCompression, receivedBytes.Load() > keyCount*valueBytes/3, "%d bytes with PageSize %d", receivedBytes.Load(), pageSize)
			waitUntilExact(t, c, view)
		}
	}
}
