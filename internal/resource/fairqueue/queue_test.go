package fairqueue

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"levee.example/levee/internal/resource/budget"
)

// source always has requestCount requests in the queue.
type source struct {
	tenant       Tenant
	request      Request
	requestCount int
}

// measureShares returns the fraction of the served cost that each source gets.
func measureShares(queue *Queue[int], sources ...source) []float64 {
	for index, added := range sources {
		for range max(added.requestCount, 1) {
			queue.PushRequest(added.tenant, added.request, index)
		}
	}
	shares, totalCost := make([]float64, len(sources)), 0.0
	for range 20_000 {
		served := queue.PopEntry()
		shares[served.Value] += float64(served.Cost)
		totalCost += float64(served.Cost)
		queue.PushRequest(served.Tenant, served.Request, served.Value)
	}
	for index := range shares {
		shares[index] /= totalCost
	}
	return shares
}

func TestClientsShareByCostAndNotByRequestCount(t *testing.T) {
	shares := measureShares(NewQueue[int](),
		source{request: Request{Client: 1, Cost: 1}}, source{request: Request{Client: 2, Cost: 10}}, source{request: Request{Client: 3, Cost: 3}, requestCount: 100})
	require.InEpsilonSlice(t, []float64{1.0 / 3, 1.0 / 3, 1.0 / 3}, shares, 0.01)
}

func TestTenantsShareByWeightAndNotByClientCount(t *testing.T) {
	sources := []source{{tenant: Tenant{Name: "a", Weight: 3}, request: Request{Cost: 1}}}
	for client := range budget.ClientID(50) {
		sources = append(sources, source{tenant: Tenant{Name: "b"}, request: Request{Client: client, Cost: 1}})
	}
	require.InEpsilon(t, 0.75, measureShares(NewQueue[int](), sources...)[0], 0.01)
}

func TestPriorityOutranksWeightAndStarvesNoTenant(t *testing.T) {
	for _, queue := range []*Queue[int]{NewQueue[int](), NewKeyOrderedQueue[int]()} {
		shares := measureShares(queue,
			source{tenant: Tenant{Name: "low", Priority: Low, Weight: 1000}, request: Request{Cost: 1}},
			source{tenant: Tenant{Name: "normal", Weight: 1000}, request: Request{Cost: 1}, requestCount: 300},
			source{tenant: Tenant{Name: "high", Priority: High}, request: Request{Cost: 1}})
		require.InEpsilonSlice(t, []float64{1.0 / 1057, 32.0 / 1057, 1024.0 / 1057}, shares, 0.1)
	}
}

func TestResumedWorkPrecedesNewWorkWithoutStarvingIt(t *testing.T) {
	shares := measureShares(NewKeyOrderedQueue[int](), source{request: Request{Cost: 1}}, source{request: Request{Cost: 1, IsResumed: true}})
	require.InEpsilon(t, 1.0/resumedWeight, shares[0], 0.1)
}

func TestEveryEntryLeavesExactlyOnce(t *testing.T) {
	for _, queue := range []*Queue[int]{NewQueue[int](), NewKeyOrderedQueue[int]()} {
		random := rand.New(rand.NewPCG(1, 2))
		var queued []*Entry[int]
		for step := 0; step < 5000 || len(queued) > 0; step++ {
			if step < 5000 && (len(queued) == 0 || random.IntN(2) == 0) {
				tenant := Tenant{Name: "abc"[random.IntN(3):], Priority: Priority(random.IntN(3) - 1), Weight: uint16(random.IntN(4))}
				request := Request{Client: budget.ClientID(random.IntN(3)), Cost: 1 + random.Int64N(9), Key: []byte{byte(random.IntN(4))}, IsResumed: random.IntN(2) == 0}
				queued = append(queued, queue.PushRequest(tenant, request, step))
				continue
			}
			removed := queued[random.IntN(len(queued))]
			if random.IntN(2) == 0 {
				require.True(t, queue.CancelEntry(removed))
			} else {
				removed = queue.PeekEntry()
				require.Same(t, removed, queue.PopEntry())
			}
			require.False(t, queue.CancelEntry(removed))
			index := slices.Index(queued, removed)
			queued = slices.Delete(queued, index, index+1)
			require.Len(t, queued, queue.GetLength())
		}
		require.Nil(t, queue.PeekEntry())
	}
}

func TestQueueSweepsInCircularOrder(t *testing.T) {
	queue := NewKeyOrderedQueue[string]()
	pushRequests := func(names ...string) (last *Entry[string]) {
		for _, name := range names {
			last = queue.PushRequest(Tenant{}, Request{Cost: 1, Key: []byte(name[:1])}, name)
		}
		return last
	}
	cancelled := pushRequests("e", "c", "g1", "g2", "d")
	require.Equal(t, "c", queue.PopEntry().Value)
	require.True(t, queue.CancelEntry(cancelled))
	pushRequests("b", "f", "a", "g3")
	for _, expected := range []string{"e", "f", "g1", "g2", "g3", "a", "b"} {
		require.Equal(t, expected, queue.PopEntry().Value)
	}
	require.Zero(t, queue.GetLength())
}

func TestFloodAheadOfSweepDelaysAnotherClientBriefly(t *testing.T) {
	for floodCount, maxDelayCount := range map[int]int{10: 20, 1000: clientEntriesPerSweep} {
		queue := NewKeyOrderedQueue[bool]()
		floodRequest := Request{Client: 1, Cost: 1, Key: []byte("b")}
		for range floodCount {
			queue.PushRequest(Tenant{}, floodRequest, false)
		}
		queue.PopEntry()
		queue.PushRequest(Tenant{}, Request{Client: 2, Cost: 1, Key: []byte("a")}, true)
		for popCount := 0; !queue.PopEntry().Value; popCount++ {
			require.Less(t, popCount, maxDelayCount)
			queue.PushRequest(Tenant{}, floodRequest, false)
		}
	}
}
