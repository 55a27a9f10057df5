package scan

import (
	"context"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"levee.example/levee/internal/resource/admission"
	"levee.example/levee/internal/resource/budget"
	"levee.example/levee/internal/resource/fairqueue"
)

// starvingScheduler runs no bulk step of the low priority until resumed is closed.
type starvingScheduler struct {
	Scheduler
	resumed     chan struct{}
	waiterCount atomic.Int64
}

func (s *starvingScheduler) RunStep(ctx context.Context, class admission.Class, client budget.ClientID, step func() error) error {
	if class == admission.List && fairqueue.GetTenant(ctx).Priority == fairqueue.Low {
		s.waiterCount.Add(1)
		defer s.waiterCount.Add(-1)
		select {
		case <-s.resumed:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	return s.Scheduler.RunStep(ctx, class, client, step)
}

func (f *fixture) newTenantStream(ctx context.Context, tenant fairqueue.Tenant) *fakeStream {
	stream := f.newStream()
	stream.ctx = fairqueue.AttachTenant(ctx, tenant)
	return stream
}

func TestReadWaitsForNoTableOfALowerPriority(t *testing.T) {
	t.Parallel()
	const keyCount = 3 * shortReadRowCount
	newCount := func(endIndex int) *pb.RangeRequest {
		return &pb.RangeRequest{Key: formatKey(0), RangeEnd: formatKey(endIndex), CountOnly: true}
	}
	newDifference := func(startIndex int) *pb.RangeRequest {
		return &pb.RangeRequest{Key: formatKey(startIndex), RangeEnd: formatKey(startIndex + keyCount/2), MinModRevision: 3}
	}
	var distinctCounts []*pb.RangeRequest
	for index := range maxBuildCount {
		distinctCounts = append(distinctCounts, newCount(keyCount-1-index))
	}
	for name, test := range map[string]struct {
		firstRequest, highRequest *pb.RangeRequest
		lowRequests               []*pb.RangeRequest
	}{
		"a change table":          {firstRequest: newCount(keyCount), lowRequests: []*pb.RangeRequest{newDifference(0)}, highRequest: newDifference(keyCount / 2)},
		"the count of that range": {lowRequests: []*pb.RangeRequest{newCount(keyCount)}, highRequest: newCount(keyCount)},
		"counts in all slots":     {lowRequests: distinctCounts, highRequest: newCount(keyCount)},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			scheduler := &starvingScheduler{Scheduler: admission.NewScheduler(2), resumed: make(chan struct{})}
			f, random := newFixture(t, fixtureOptions{Scheduler: scheduler}), rand.New(rand.NewPCG(1, 0))
			f.putKeys(random, 0, keyCount, 1)
			f.putKeys(random, keyCount/2-1, keyCount/2+1, 1)
			if test.firstRequest != nil {
				_, err := f.readAndVerify(f.newStream(), test.firstRequest, true)
				require.NoError(t, err)
			}
			var lowReads []func() (*pb.RangeResponse, error)
			for _, request := range test.lowRequests {
				lowReads = append(lowReads, f.startRead(f.newTenantStream(t.Context(), fairqueue.Tenant{Priority: fairqueue.Low}), request, true))
			}
			waitUntil(t, func() bool { return scheduler.waiterCount.Load() == int64(len(lowReads)) })
			ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
			defer cancel()
			_, highErr := f.readAndVerify(f.newTenantStream(ctx, fairqueue.Tenant{Priority: fairqueue.High}), test.highRequest, true)
			close(scheduler.resumed)
			for _, waitForResult := range lowReads {
				_, err := waitForResult()
				require.NoError(t, err)
			}
			require.NoError(t, highErr)
		})
	}
}

// loadRecorder has one worker for loads, and records their tenants.
type loadRecorder struct {
	Scheduler
	mutex       sync.Mutex
	tenantNames []string
}

func (r *loadRecorder) GetWorkerCount() int { return 1 }

func (r *loadRecorder) RunStep(ctx context.Context, class admission.Class, client budget.ClientID, step func() error) error {
	if class == admission.List || class == admission.ShortList {
		r.mutex.Lock()
		r.tenantNames = append(r.tenantNames, fairqueue.GetTenant(ctx).Name)
		r.mutex.Unlock()
	}
	return r.Scheduler.RunStep(ctx, class, client, step)
}

func TestQueuedLoadsStartByPriorityAndThenByWeight(t *testing.T) {
	t.Parallel()
	const loadsPerTenant, rangeKeyCount = 4, 10
	tenants := []fairqueue.Tenant{{Name: "light", Weight: 1}, {Name: "heavy", Weight: 3}, {Name: "high", Priority: fairqueue.High}}
	recorder := &loadRecorder{Scheduler: admission.NewScheduler(2)}
	f := newFixture(t, fixtureOptions{BlockSizeBytes: 1 << 20, Scheduler: recorder})
	f.putKeys(rand.New(rand.NewPCG(1, 0)), 0, len(tenants)*loadsPerTenant*rangeKeyCount, 100)
	f.addRunningLoads(1)
	var reads []func() (*pb.RangeResponse, error)
	for index := range len(tenants) * loadsPerTenant {
		request := f.newPageRequest(index*rangeKeyCount, (index+1)*rangeKeyCount)
		reads = append(reads, f.startRead(f.newTenantStream(t.Context(), tenants[index/loadsPerTenant]), request, false))
		f.waitForQueuedLoads(t, len(reads))
	}
	f.addRunningLoads(-1)
	for _, waitForResult := range reads {
		_, err := waitForResult()
		require.NoError(t, err)
	}
	require.Equal(t, []string{"high", "high", "high", "high"}, recorder.tenantNames[:loadsPerTenant])
	require.ElementsMatch(t, []string{"light", "heavy", "heavy", "heavy"}, recorder.tenantNames[loadsPerTenant:2*loadsPerTenant])
}

func TestWeightsDelayNoLoadOfAnotherPriority(t *testing.T) {
	t.Parallel()
	const rangeKeyCount = 10
	light, heavy, high := fairqueue.Tenant{Name: "light"}, fairqueue.Tenant{Name: "heavy", Weight: 32}, fairqueue.Tenant{Name: "high", Priority: fairqueue.High}
	tenants := []fairqueue.Tenant{light, light, light, high, heavy, heavy, heavy, heavy}
	recorder := &loadRecorder{Scheduler: admission.NewScheduler(2)}
	f := newFixture(t, fixtureOptions{BlockSizeBytes: 1 << 20, Scheduler: recorder})
	f.putKeys(rand.New(rand.NewPCG(1, 0)), 0, len(tenants)*rangeKeyCount, 100)
	f.addRunningLoads(1)
	var reads []func() (*pb.RangeResponse, error)
	for index, tenant := range tenants {
		if tenant == high {
			// The deadline of this load then lies between those of the other two tenants.
			f.scanner.cache.mutex.Lock()
			f.scanner.cache.startedLoadCount += loadsPerPriority + 1
			f.scanner.cache.mutex.Unlock()
		}
		request := f.newPageRequest(index*rangeKeyCount, (index+1)*rangeKeyCount)
		reads = append(reads, f.startRead(f.newTenantStream(t.Context(), tenant), request, false))
		f.waitForQueuedLoads(t, len(reads))
	}
	f.addRunningLoads(-1)
	for _, waitForResult := range reads {
		_, err := waitForResult()
		require.NoError(t, err)
	}
	require.Equal(t, []string{"light", "heavy", "heavy", "high"}, recorder.tenantNames[:4])
}
