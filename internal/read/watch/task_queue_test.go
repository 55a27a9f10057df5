package watch

import (
	"context"
	"runtime"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"levee.example/levee/internal/resource/budget"
)

func TestSpillingStreamsHaveBoundedGoroutines(t *testing.T) { requireBoundedGoroutines(t, false) }

func TestStreamsThatWaitForMemoryHaveBoundedGoroutines(t *testing.T) {
	requireBoundedGoroutines(t, true)
}

// Every stream begins one large revision and waits: for memory, or for its spill. It counts goroutines, so its test must not be parallel.
func requireBoundedGoroutines(t *testing.T, awaitsMemory bool) {
	const streamCount, maxAddedGoroutineCount, valueBytes = 1000, 600, 20_000
	f := newFixture(t, Options{BatchSizeBytes: 8 << 10, SendPool: budget.NewPool("send", 256<<20)})
	clients := make([]*testStream, streamCount)
	for index := range clients {
		clients[index] = newTestStream(t, f.hub)
		clients[index].clientID = budget.ClientID(1 + index%4)
		clients[index].startServing(f.hub).createWatch(&pb.WatchCreateRequest{Key: []byte("key")})
	}
	initialCount, value := runtime.NumGoroutine(), strings.Repeat("v", valueBytes)
	var endWait func()
	if pool := f.hub.options.SendPool; awaitsMemory {
		reservation, isReserved := pool.TryReserve(5, pool.GetAvailableBytes())
		require.True(t, isReserved)
		endWait = reservation.Release
		f.Apply(newPut("key", value))
		for _, client := range clients {
			waitUntil(t, client.server.isAwaitingMemory.Load)
		}
	} else {
		require.NoError(t, f.hub.spillWriter.Acquire(t.Context(), 1))
		endWait, value = func() { f.hub.spillWriter.Release(1) }, value+value+value
		f.Apply(newPut("key", value))
		for _, client := range clients {
			waitUntil(t, client.isSenderBlocked)
		}
		// An imminent snapshot installation makes every blocked stream spill.
		ctx, cancel := context.WithCancel(t.Context())
		cancel()
		defer f.Store.DrainPins(ctx)()
		waitUntil(t, f.hub.isDraining.Load)
		waitUntil(t, func() bool { return runtime.NumGoroutine() > initialCount+200 })
		time.Sleep(2 * f.hub.options.MonitorInterval)
	}
	addedCount := runtime.NumGoroutine() - initialCount

	// A stream ends although the tasks before its own are blocked.
	for _, client := range clients[streamCount/2:] {
		client.close()
	}
	endWait()
	for _, client := range clients[:streamCount/2] {
		require.Equal(t, value, string(client.requireResponse().Events[0].Kv.Value))
	}
	require.LessOrEqual(t, addedCount, maxAddedGoroutineCount, "too many goroutines")
}
