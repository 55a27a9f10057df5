package regression

import (
	"context"
	"fmt"
	"net/http"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"

	"levee.example/levee/client"
	"levee.example/levee/internal/tools/exposition"
)

const spreadPrefix, spreadKeyCount, spreadPageSize = "/spread/", 1000, 100

func (s *scenario) newStockClient(endpoints ...string) *clientv3.Client {
	stock, err := clientv3.New(clientv3.Config{Endpoints: endpoints, Logger: zap.NewNop()})
	require.NoError(s.t, err)
	s.t.Cleanup(func() { _ = stock.Close() })
	return stock
}

func countPagedKeys(ctx context.Context, stock *clientv3.Client, revision int64) (keyCount int, _ error) {
	for key := spreadPrefix; ; {
		page, err := stock.Get(ctx, key, clientv3.WithRange(clientv3.GetPrefixRangeEnd(spreadPrefix)), clientv3.WithLimit(spreadPageSize), clientv3.WithRev(revision))
		if err != nil {
			return 0, err
		}
		if keyCount += len(page.Kvs); !page.More {
			return keyCount, nil
		}
		key = string(page.Kvs[len(page.Kvs)-1].Key) + "\x00"
	}
}

func countStreamedKeys(ctx context.Context, stock *clientv3.Client, revision int64) (keyCount int, _ error) {
	chunks, err := stock.GetStream(ctx, spreadPrefix, clientv3.WithPrefix(), clientv3.WithRev(revision))
	if err != nil {
		return 0, err
	}
	for chunk := range chunks {
		keyCount, err = keyCount+len(chunk.GetKvs()), chunk.Err()
	}
	return keyCount, err
}

func countWatchedKeys(ctx context.Context, stock *clientv3.Client, _ int64) (keyCount int, _ error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	for response := range stock.Watch(ctx, spreadPrefix, clientv3.WithPrefix(), clientv3.WithRev(1)) {
		if keyCount += len(response.Events); keyCount >= spreadKeyCount || response.Err() != nil {
			return keyCount, response.Err()
		}
	}
	return keyCount, nil
}

func TestSlowMemberSendsBulkWorkAwayAndFailsNone(t *testing.T) {
	s := startScenario(t, 3, noEvictionFlag, noLagTimeoutFlag, "--list-stall-timeout=10m")
	members := s.getMembersLeaderFirst()
	slow := members[2]
	writer := s.newStockClient(members[0].ClientURL)
	for firstIndex := 0; firstIndex < spreadKeyCount; firstIndex += spreadPageSize {
		var puts []clientv3.Op
		for index := range spreadPageSize {
			puts = append(puts, clientv3.OpPut(fmt.Sprint(spreadPrefix, firstIndex+index), newRandomValue(8000)))
		}
		_, err := writer.Txn(t.Context()).Then(puts...).Commit()
		require.NoError(t, err)
	}
	if err := slow.SetCPULimit(0.05); err != nil {
		t.Skipf("the test needs cgroups: %v", err)
	}

	packageClient, err := client.New(client.Config{Config: clientv3.Config{Endpoints: s.GetEndpoints(), Logger: zap.NewNop()}, DisablesCompression: true})
	require.NoError(t, err)
	t.Cleanup(func() { _ = packageClient.Close() })
	countCachedKeys := func(ctx context.Context, _ *clientv3.Client, _ int64) (int, error) {
		cache := client.NewCache(nil)
		err := packageClient.List(ctx, client.Request{Key: spreadPrefix, RangeEnd: clientv3.GetPrefixRangeEnd(spreadPrefix), PageSize: spreadPageSize}, cache)
		keyValues, _ := cache.GetSnapshot()
		return len(keyValues), err
	}
	type reader struct {
		countKeys func(context.Context, *clientv3.Client, int64) (int, error)
		stock     *clientv3.Client
	}
	// The readers of the slow member alone keep it busy.
	readers := []reader{
		{countPagedKeys, s.newStockClient(slow.ClientURL)}, {countStreamedKeys, s.newStockClient(slow.ClientURL)},
		{countWatchedKeys, s.newStockClient(slow.ClientURL)}, {countPagedKeys, s.newStockClient(s.GetEndpoints()...)},
		{countStreamedKeys, s.newStockClient(s.GetEndpoints()...)}, {countWatchedKeys, s.newStockClient(s.GetEndpoints()...)}, {countCachedKeys, nil},
	}
	stop := s.startLoops(len(readers), func(ctx context.Context, index int) {
		// A read that has begun is completed, so that a refused one must succeed.
		response, err := writer.Put(s.newContext(), "/other", "")
		if assert.NoError(t, err) {
			keyCount, err := readers[index].countKeys(s.newContext(), readers[index].stock, response.Header.Revision)
			assert.NoError(t, err, "reader %d", index)
			assert.Equal(t, spreadKeyCount, keyCount, "reader %d", index)
		}
		if t.Failed() {
			<-ctx.Done()
		}
	})
	for _, kind := range []string{"page", "stream", "watch"} {
		s.waitUntil("the slow member refuses calls of kind "+kind, func() bool {
			families, err := exposition.FetchFamilies(s.newContext(), http.DefaultClient, slow.ClientURL)
			return t.Failed() || err == nil && families.SumSeries("levee_spread_refusals_total", kind) >= 3
		})
	}
	require.NoError(t, slow.SetCPULimit(0))
	stop()
}

func TestWatchLeavesAMemberThatFallsEverFurtherBehind(t *testing.T) {
	s := startScenario(t, 3, noLagTimeoutFlag, longLogFlag)
	members := s.getMembersLeaderFirst()
	slow, writer := members[2], s.newStockClient(members[0].ClientURL)
	status, err := slow.GetStatus(s.newContext())
	require.NoError(t, err)
	watcher := s.newStockClient(slow.ClientURL)
	responses := watcher.Watch(s.newContext(), "/watched", clientv3.WithCreatedNotify())
	require.True(t, (<-responses).Created)
	watcher.SetEndpoints(s.GetEndpoints()...)
	if err := slow.SetCPULimit(0.03); err != nil {
		t.Skipf("the test needs cgroups: %v", err)
	}
	defer s.startLoops(4, func(ctx context.Context, goroutineIndex int) {
		puts := []clientv3.Op{clientv3.OpPut("/watched", "")}
		for index := range 100 {
			puts = append(puts, clientv3.OpPut(fmt.Sprint("/load/", goroutineIndex, "/", index), ""))
		}
		_, _ = writer.Txn(ctx).Then(puts...).Commit() // The watch checks the versions of those that succeed.
	})()
	for version, memberID := int64(0), status.Header.MemberId; memberID == status.Header.MemberId; {
		response, isOpen := <-responses
		require.True(t, isOpen, "the watch has stayed on the slow member")
		require.NoError(t, response.Err())
		for _, event := range response.Events {
			version++
			require.Equal(t, version, event.Kv.Version)
			memberID = response.Header.MemberId
		}
	}
	require.NoError(t, slow.SetCPULimit(0))
}
