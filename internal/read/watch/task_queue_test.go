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

// Every stream begins one large revision and waits: for memory, or for its spill. The test counts goroutines, so it is not parallel.
func TestWaitingStreamsHaveBoundedGoroutines(t *testing.T) {
	const streamCount, maxAddedGoroutineCount, valueBytes = 1000, 600, 20_000
	for _, awaited := range []string{"memory", "spill"} {
		t.Run(awaited, func(t *testing.T) {
			f := newFixture(t, Options{BatchSizeBytes: 8 << 10, SendPool: budget.NewPool("send", 256<<20)})
			clients := make([]*testStream, streamCount)
			for index := range clients {
				clients[index] = newTestStream(t, f.hub)
				clients[index].clientID = budget.ClientID(1 + index%4)
				clients[index].startServing(f.hub).createWatch(&pb.WatchCreateRequest{Key: []byte("key")})
			}
			initialCount, value := runtime.NumGoroutine(), strings.Repeat("v", valueBytes)
			var endWait func()
			if pool := f.hub.options.SendPool; awaited == "memory" {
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
			require.LessOrEqual(t, addedCount, maxAddedGoroutineCount)
		})
	}
}

// The workers of a client can all wait for streams that it does not read.
func TestQueuedMemoryWaitEndsWhileWorkersAreBlocked(t *testing.T) {
	t.Parallel()
	f := newFixture(t, Options{MonitorInterval: 10 * time.Millisecond})
	client, blockedClient := f.openStream(), newTestStream(t, f.hub)
	blockedClient.clientID = client.clientID
	blockedClient.startServing(f.hub)
	for range maxTaskWorkerCount {
		f.hub.memoryWaits.addTask(blockedClient.server, func() { <-blockedClient.ctx.Done() })
	}
	client.createWatch(&pb.WatchCreateRequest{Key: []byte("key")})
	pool := f.hub.options.SendPool
	reservation, isReserved := pool.TryReserve(client.clientID, pool.GetAvailableBytes())
	require.True(t, isReserved)
	f.Apply(newPut("key", strings.Repeat("v", 4000)))
	waitUntil(t, client.server.isAwaitingMemory.Load)
	reservation.Release()
	require.Len(t, client.requireResponse().Events, 1)
}
