package watch

import (
	"fmt"
	"runtime"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"levee.example/levee/internal/resource/budget"
)

func measureLiveHeapBytes() int64 {
	// The second collection empties every sync.Pool.
	runtime.GC()
	runtime.GC()
	var statistics runtime.MemStats
	runtime.ReadMemStats(&statistics)
	return int64(statistics.HeapAlloc)
}

// Each watcher waits for a load, which is when it is largest.
func TestReservationsCoverWatcherMemory(t *testing.T) {
	const watcherCount = 10_000
	for _, isRange := range []bool{false, true} {
		t.Run(fmt.Sprint("isRange=", isRange), func(t *testing.T) {
			f := newFixture(t, Options{MonitorInterval: time.Hour})
			f.putKeys("key/", 1, 1)
			f.ageHistory()
			f.occupyCatchUpWorker()
			s := f.openStream()
			initialBytes := measureLiveHeapBytes()
			for i := range watcherCount {
				request := &pb.WatchCreateRequest{Key: fmt.Appendf(nil, "/registry/configmaps/namespace-%06d/name", i), StartRevision: 1}
				if isRange {
					request = newPrefixRequest(string(request.Key), 1)
				}
				s.createWatch(request)
			}
			heapBytes, reservedBytes := measureLiveHeapBytes()-initialBytes, f.hub.options.WatcherPool.GetUsedBytes()
			t.Logf("per watcher: %d bytes of heap, %d reserved", heapBytes/watcherCount, reservedBytes/watcherCount)
			require.LessOrEqual(t, heapBytes, reservedBytes)
			require.Greater(t, heapBytes, reservedBytes*8/10)
		})
	}
}

// The fixed charge of a stream in package rpc includes this much.
func TestIdleStreamIsSmallAndHasNoGoroutine(t *testing.T) {
	const streamCount, maxStreamBytes = 2000, 1 << 10
	f := newFixture(t, Options{})
	clients := make([]*testStream, streamCount)
	for i := range clients {
		clients[i] = newTestStream(t, f.hub)
		clients[i].requests = make(chan *pb.WatchRequest, 1)
	}
	initialBytes, initialCount := measureLiveHeapBytes(), runtime.NumGoroutine()
	streams := make([]*Stream, streamCount)
	for i, client := range clients {
		var err error
		streams[i], err = f.hub.OpenStream(client, Client{}, getTestIdentity)
		require.NoError(t, err)
		client.sendCreate(&pb.WatchCreateRequest{Key: fmt.Append(nil, i)})
		require.NoError(t, streams[i].HandleRequest())
		require.True(t, client.requireResponse().Created)
	}
	streamBytes := (measureLiveHeapBytes() - initialBytes - f.hub.options.WatcherPool.GetUsedBytes()) / streamCount
	t.Logf("per stream: %d bytes of heap beyond the reservation of its watcher", streamBytes)
	assert.LessOrEqual(t, streamBytes, int64(maxStreamBytes))
	assert.LessOrEqual(t, runtime.NumGoroutine(), initialCount+streamCount/100)
	for _, s := range streams {
		require.ErrorIs(t, s.Finish(errConnectionClosed), errConnectionClosed)
	}
}

// The client stalls in the middle of one message that is far larger than the Hub's memory.
func TestLargeRevisionTakesBoundedMemory(t *testing.T) {
	t.Run("pool smaller than the revision", func(t *testing.T) {
		requireBoundedRevisionMemory(t, Options{SendPool: budget.NewPool("send", 12<<20)})
	})
	t.Run("pauses shorter than the interval", func(t *testing.T) { requireBoundedRevisionMemory(t, Options{MonitorInterval: time.Hour}) })
}

func requireBoundedRevisionMemory(t *testing.T, options Options) {
	const keyCount, valueBytes = 8000, 2000
	options.Cache, options.CreateSpillFile = budget.NewFixedCache(256<<10), openDataDirectory(t).CreateUnlinkedFile
	f := newFixture(t, options)
	f.putKeys("key/", keyCount, valueBytes)
	request := newPrefixRequest("key/", 0)
	request.PrevKv = true
	s := f.openStream()
	s.createWatch(request)
	f.Apply(newDeleteRange("key/", "key0"))
	f.Flush()

	initialBytes := measureLiveHeapBytes()
	for receivedBytes := 0; receivedBytes < keyCount*valueBytes/2; {
		piece, err := s.takePiece()
		require.NoError(t, err)
		if receivedBytes == 0 {
			require.Greater(t, piece.messageBytes, keyCount*valueBytes)
		}
		receivedBytes += len(piece.data)
		piece.release()
		require.Less(t, f.hub.options.SendPool.GetUsedBytes(), int64(512<<10))
	}
	require.Less(t, measureLiveHeapBytes()-initialBytes, int64(2<<20))
}

// The transport resets stalled streams if the send pool has no memory for others.
func TestStalledStreamsDoNotExhaustTheSendPool(t *testing.T) {
	t.Parallel()
	const streamCount = 200
	f := newFixture(t, Options{SendPool: budget.NewPool("send", streamCount*24<<10)})
	clients := make([]*historyChecker, streamCount)
	for index := range clients {
		clients[index] = f.startWatch(newPrefixRequest("key/", 0))
	}
	f.putKeys("key/", 4, 20_000)
	for _, c := range clients {
		sender := c.stream.server
		waitUntil(t, func() bool {
			return sender.isAwaitingClient.Load() || sender.isAwaitingRelease.Load() || sender.isAwaitingMemory.Load()
		})
		require.False(t, sender.isAwaitingMemory.Load())
	}
	for _, c := range clients {
		require.NoError(t, c.receiveAll())
	}
}
