package scan

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus/testutil"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"levee.example/levee/internal/resource/budget"
	"levee.example/levee/internal/resource/fairqueue"
	"levee.example/levee/internal/storage/mvcc"
)

func TestChoiceOfALoadHasABoundedCost(t *testing.T) {
	t.Parallel()
	const listCount = 3 * maxExaminedLoadCount
	synctest.Test(t, func(t *testing.T) {
		cache := newCache(&Scanner{scheduler: busyScheduler{}}, 1, 1)
		for index := range listCount {
			reader := &cursor{position: listPosition{isLong: true, remaining: mvcc.KeyRange{Start: encodeKey(index)}}}
			cache.cursors[reader] = struct{}{}
			_, err := cache.requestSlotLocked(encodeKey(index), reader)
			require.NoError(t, err)
		}
		// The last load has the earliest deadline, but is not among the oldest.
		cache.slots[listCount-1].load.requestIndex = -1 << 40
		countRecounts := func(elapsed time.Duration) (recountCount int) {
			time.Sleep(elapsed)
			candidates, _ := cache.findLoadCandidatesLocked()
			require.Same(t, cache.slots[0], candidates.findEarliest().target)
			for _, queued := range cache.slots {
				if queued.load.countTime.Equal(time.Now()) {
					recountCount++
				}
			}
			return recountCount
		}
		require.Equal(t, maxRecountVisitCount/listCount, countRecounts(maxLoadDelay/2))
		require.Zero(t, countRecounts(maxLoadDelay/2), "overdue loads wait for no follower")
	})
}

func TestLoadsOfCanceledListsAreDropped(t *testing.T) {
	t.Parallel()
	f := newFixture(t, fixtureOptions{BlockSizeBytes: 1 << 20})
	f.putKeys(rand.New(rand.NewPCG(1, 0)), 0, 30, 100)
	f.addRunningLoads(2)
	ctx, cancel := context.WithCancel(t.Context())
	var canceledReads []func() (*pb.RangeResponse, error)
	for index := range 3 {
		canceledReads = append(canceledReads, f.startRead(f.newTenantStream(ctx, fairqueue.Tenant{Name: "canceled"}), f.newPageRequest(10*index, 10*index+10), false))
		f.waitForQueuedLoads(t, index+1)
	}
	waitForLiveRead, cache := f.startRead(f.newStream(), f.newPageRequest(10, 20), false), f.scanner.cache
	waitUntil(t, func() bool {
		cache.mutex.Lock()
		defer cache.mutex.Unlock()
		return len(cache.slots[1].load.requesters) == 2
	})
	cancel()
	for _, waitForResult := range canceledReads {
		_, err := waitForResult()
		require.ErrorIs(t, err, context.Canceled)
	}
	f.addRunningLoads(-2)
	_, err := waitForLiveRead()
	require.NoError(t, err)
	f.waitForQueuedLoads(t, 0)
	cache.loads.Wait()
	require.EqualValues(t, 1, testutil.ToFloat64(f.scanner.metrics.blockLoads))
}

// contextClient is a simulatedClient whose calls have ctx.
type contextClient struct {
	*simulatedClient
	ctx context.Context
}

func (c contextClient) Context() context.Context { return c.ctx }

func TestShortListWaitsForNoBacklogOfLaterPages(t *testing.T) {
	t.Parallel()
	const pageCount, pageKeyCount, shortKeyCount = loadsPerPriority + 400, 4, 32
	synctest.Test(t, func(t *testing.T) {
		s := newSimulation(t, simulatedStorm{diskBytesPerSecond: 20e6})
		member := s.members[0]
		ctx, cancel := context.WithCancel(t.Context())
		sendRange := func(id int, tenant fairqueue.Tenant, request *pb.RangeRequest) {
			client := contextClient{&simulatedClient{id: budget.ClientID(id), cpu: s.clientCPU, memberCPU: member.cpu}, fairqueue.AttachTenant(ctx, tenant)}
			if err := member.scanner.SendRange(client, request, func(mvcc.Revision) *pb.ResponseHeader { return &pb.ResponseHeader{} }); ctx.Err() == nil {
				assert.NoError(t, err)
			}
		}
		var pages sync.WaitGroup
		defer pages.Wait()
		defer cancel()
		for index := range pageCount {
			pages.Go(func() {
				sendRange(index, fairqueue.Tenant{}, &pb.RangeRequest{Key: encodeKey(index * pageKeyCount), RangeEnd: encodeKey(member.keyCount - 1000), Limit: pageKeyCount, Revision: 2})
			})
		}
		time.Sleep(maxLoadDelay + time.Second)
		for index, tenant := range slices.Backward([]fairqueue.Tenant{{}, {Name: "other"}, {Name: "high", Priority: fairqueue.High}}) {
			first, startTime := member.keyCount-(index+1)*shortKeyCount, time.Now()
			sendRange(pageCount, tenant, &pb.RangeRequest{Key: encodeKey(first), RangeEnd: encodeKey(first + shortKeyCount)})
			assert.Less(t, time.Since(startTime), 2*time.Second, "tenant %q", tenant.Name)
		}
		cache := member.scanner.cache
		cache.mutex.Lock()
		defer cache.mutex.Unlock()
		assert.Greater(t, cache.queuedLoadCount, pageCount/4, "the pages have no backlog")
	})
}
