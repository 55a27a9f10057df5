package watch

import (
	"context"
	"fmt"
	"math/rand/v2"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"levee.example/levee/internal/resource/budget"
	"levee.example/levee/internal/storage/datadir"
	"levee.example/levee/internal/storage/mvcc/mvcctest"
)

func openDataDirectory(t *testing.T) *datadir.Directory {
	directory, err := datadir.Open(vfs.Default, t.TempDir())
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, directory.Close()) })
	return directory
}

// The unsent parts of the messages are together larger than the send pool.
func TestCompactionInsideStalledMessagesEndsNoIdleWatch(t *testing.T) {
	t.Parallel()
	const streamCount, valueBytes = 12, 400 << 10
	f := newFixture(t, Options{
		Cache: budget.NewFixedCache(1 << 20), SendPool: budget.NewPool("send", 2<<20), MonitorInterval: 10 * time.Millisecond, CreateSpillFile: openDataDirectory(t).CreateUnlinkedFile,
	})
	random := rand.New(rand.NewPCG(1, 0))
	clients := make([]*historyChecker, streamCount)
	for index := range clients {
		prefix := fmt.Sprintf("busy/%02d/", index)
		clients[index] = f.startWatch(newPrefixRequest("idle/", 0))
		clients[index].createWatch(newPrefixRequest(prefix, 0))
		f.Apply(newPut(prefix+"000000", drawValue(random, valueBytes)))
		f.putKeys(prefix, 1, 10)
	}
	f.waitForSpills(streamCount)
	f.putKeys("filler/", 300, 10<<10) // These events displace the others from the cache and from the log's newest segment.
	require.NoError(t, f.startWatch(newPrefixRequest("filler/", f.getRevision()-299)).receiveAll())
	f.Flush()
	f.CompactPhysically(f.Put("other", "1"))

	f.putKeys("idle/", 1, 10)
	for _, c := range clients {
		require.NoError(t, c.receiveAll())
		require.Len(t, c.compacted, 1)
		require.Contains(t, c.watches, int64(0))
	}
	waitUntil(t, func() bool { return f.hub.spillFiles.getSizeBytes() == 0 })
}

func TestImminentSnapshotSpillsABegunRevisionAtOnce(t *testing.T) {
	t.Parallel()
	const monitorInterval = time.Second
	f := newFixture(t, Options{MonitorInterval: monitorInterval})
	c := f.startWatch(newPrefixRequest("key/", 0))
	random := rand.New(rand.NewPCG(1, 0))
	var operations []mvcctest.Operation
	for index := range 100 {
		operations = append(operations, newPut(fmt.Sprint("key/", index), drawValue(random, 8<<10)))
	}
	startTime := time.Now()
	f.Apply(operations...)
	waitUntil(t, c.stream.isSenderBlocked)
	require.Zero(t, f.getCounter("levee_watch_spilled_revisions_total"))
	defer f.Store.DrainPins(t.Context())()
	require.Less(t, time.Since(startTime), spillDelayIntervalCount*monitorInterval)
	f.waitForSpills(1)
	require.NoError(t, c.receiveAll())
}

func TestSpillFaultLosesNoEvent(t *testing.T) {
	t.Parallel()
	for name, failingKind := range map[string]errorfs.OpKind{
		"create": errorfs.OpCreate, "write": errorfs.OpFileWrite, "read": errorfs.OpFileReadAt, "no spare space": errorfs.OpGetDiskUsage,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			var faultCount atomic.Int64
			fileSystem := errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
				if operation.Kind == failingKind && faultCount.Add(1) == 1 {
					return syscall.ENOSPC
				}
				return nil
			}))
			options := Options{MonitorInterval: time.Millisecond, CreateSpillFile: func() (vfs.File, error) { return fileSystem.Create("spill", "") }}
			if failingKind == errorfs.OpGetDiskUsage {
				options.GetSpareDiskBytes = func() int64 { return faultCount.Add(1) }
			}
			f := newFixture(t, options)
			c := f.startWatch(newPrefixRequest("key/", 0))
			value := drawValue(rand.New(rand.NewPCG(1, 0)), 900<<10)
			f.Apply(newPut("key/1", value), newPut("key/2", value), newPut("key/3", value))
			if failingKind == errorfs.OpFileReadAt {
				f.waitForSpills(1)
				require.ErrorIs(t, c.receiveAll(), ErrAborted)
				require.NoError(t, c.resume())
			}
			waitUntil(t, func() bool { return faultCount.Load() > 0 })
			require.NoError(t, c.receiveAll())
			require.Empty(t, c.compacted)
		})
	}
}

// corruptingFile changes the last byte of each read.
type corruptingFile struct{ vfs.File }

func (f corruptingFile) ReadAt(data []byte, offsetBytes int64) (int, error) {
	readBytes, err := f.File.ReadAt(data, offsetBytes)
	data[len(data)-1] ^= 1
	return readBytes, err
}

func TestCorruptSpillAbortsItsStream(t *testing.T) {
	t.Parallel()
	f := newFixture(t, Options{MonitorInterval: time.Millisecond, CreateSpillFile: func() (vfs.File, error) {
		file, err := vfs.NewMem().Create("spill", "")
		return corruptingFile{file}, err
	}})
	c := f.startWatch(newPrefixRequest("key/", 0))
	f.Apply(newPut("key/1", drawValue(rand.New(rand.NewPCG(1, 0)), 900<<10)))
	f.waitForSpills(1)
	require.ErrorIs(t, c.receiveAll(), errSpillChecksum)
	require.NoError(t, c.resume())
	require.NoError(t, c.receiveAll())
}

func TestCompactionAfterAFailedSpillEndsNoIdleWatch(t *testing.T) {
	t.Parallel()
	const monitorInterval = 5 * time.Millisecond
	var failureCount atomic.Int64
	f := newFixture(t, Options{Cache: budget.NewFixedCache(1 << 20), SendPool: budget.NewPool("send", smallSendPoolBytes), MonitorInterval: monitorInterval, CreateSpillFile: func() (vfs.File, error) {
		failureCount.Add(1)
		return nil, syscall.ENOSPC
	}})
	c := f.startWatch(newPrefixRequest("idle/", 0))
	c.createWatch(newPrefixRequest("busy/", 0))
	f.Apply(newPut("busy/000000", drawValue(rand.New(rand.NewPCG(1, 0)), 900<<10)))
	f.putKeys("busy/", 1, 10)
	waitUntil(t, func() bool { return failureCount.Load() > 0 })
	f.putKeys("filler/", 300, 10<<10) // These events displace the others from the cache and from the log's newest segment.
	require.NoError(t, f.startWatch(newPrefixRequest("filler/", f.getRevision()-299)).receiveAll())
	f.Flush()
	revision := f.Put("other", "1")
	f.Compact(revision)
	// The client stays paused for three pin timeouts, unless reclamation completes earlier.
	ctx, cancel := context.WithTimeout(t.Context(), 3*pinTimeoutIntervalCount*monitorInterval)
	defer cancel()
	_ = f.Store.WaitForReclamation(ctx, revision)
	f.Flush()

	f.putKeys("idle/", 1, 10)
	require.NoError(t, c.receiveAll())
	require.Contains(t, c.watches, int64(0))
	require.NoError(t, f.Store.WaitForReclamation(t.Context(), revision))
}

// The transport withholds memory from a stream without credit, which then has nothing queued.
func TestRevisionIsSpilledWhileItsStreamWaitsForMemory(t *testing.T) {
	t.Parallel()
	f := newFixture(t, Options{MonitorInterval: 20 * time.Millisecond})
	s, pool := f.startWatch(newPrefixRequest("key/", 0)).stream, f.hub.options.SendPool
	f.Apply(newPut("key/1", drawValue(rand.New(rand.NewPCG(1, 0)), 900<<10)))
	waitUntil(t, s.isSenderBlocked)
	share, isReserved := pool.TryReserve(s.clientID, pool.GetLimitBytes()*3/4)
	require.True(t, isReserved)
	defer share.Release()
	for s.getQueuedPieceCount() > 0 {
		taken, err := s.takePiece()
		require.NoError(t, err)
		taken.release()
	}
	f.waitForSpills(1)
}
