package space

import (
	"log/slog"
	"syscall"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"levee.example/levee/internal/base/diskio"
	"levee.example/levee/internal/replication/capacity"
	"levee.example/levee/internal/replication/consensus"
	"levee.example/levee/internal/storage/mvcc"
	"levee.example/levee/internal/storage/raftlog"
)

// runForEachLimit runs test for a full disk and for an exceeded user quota.
func runForEachLimit(t *testing.T, sizes mvcc.DeletionSizes, test func(*testing.T, *Disk, *allocatingFS)) {
	for _, limitError := range []syscall.Errno{syscall.ENOSPC, syscall.EDQUOT} {
		t.Run(limitError.Error(), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				disk, fs := openAllocatingDisk(t, limitError, sizes)
				disk.hasStarted.Store(true)
				test(t, disk, fs)
			})
		})
	}
}

// flushUntilFull writes a table until that fails, and returns its size.
func flushUntilFull(t *testing.T, disk *Disk, fs *allocatingFS) int64 {
	table, err := disk.WrapFS(fs).Create("/table", "pebble-memtable-flush")
	for block := make([]byte, 1<<20); err == nil; {
		_, err = table.WriteAt(block, 0)
	}
	require.ErrorIs(t, err, fs.limitError)
	return fs.sizes["/table"]
}

func TestDeletionsFitAfterAnotherProgramHasFilledTheDisk(t *testing.T) {
	sizes := mvcc.DeletionSizes{LeasedBytes: 250 << 20, UnleasedBytes: 2400 << 20}
	runForEachLimit(t, sizes, func(t *testing.T, disk *Disk, fs *allocatingFS) {
		fs.fillDisk()
		require.NoError(t, diskio.ReplaceFile(disk.WrapDirectoryFS(fs), "/identity", []byte("content")))
		for range 100 {
			fs.fillDisk()
			require.Equal(t, consensus.DiskSpaceLow, disk.measureUsage().space)
		}
		credit := disk.measureCredit()
		require.Greater(t, credit[capacity.UnleasedDeletion], sizes.UnleasedBytes/10)
		require.Greater(t, credit[capacity.LeasedDeletion], sizes.LeasedBytes+credit[capacity.UnleasedDeletion])
		require.Greater(t, flushUntilFull(t, disk, fs), credit[capacity.LeasedDeletion])
		require.Equal(t, consensus.DiskSpaceExhausted, disk.measureUsage().space)
		fs.limitBytes += 2 << 30
		require.Equal(t, consensus.DiskSpaceAvailable, disk.measureUsage().space)
	})
}

func TestTombstonesOfLeasedKeysAreAllocatedBeforeAnyMeasurement(t *testing.T) {
	runForEachLimit(t, mvcc.DeletionSizes{}, func(t *testing.T, disk *Disk, fs *allocatingFS) {
		for range 1000 {
			disk.ReserveTombstones(1 << 20)
		}
		fs.fillDisk()
		require.Greater(t, flushUntilFull(t, disk, fs), 1000<<20+disk.limits.resumeBytes)
	})
}

func TestRestartKeepsTheReserve(t *testing.T) {
	runForEachLimit(t, mvcc.DeletionSizes{LeasedBytes: 500 << 20}, func(t *testing.T, disk *Disk, fs *allocatingFS) {
		restarted, err := OpenDisk(fs, "/", slog.New(slog.DiscardHandler))
		require.NoError(t, err)
		require.Equal(t, disk.reserve.GetSizeBytes()+disk.limits.startBytes, fs.getAllocatedBytes())

		restarted.setDeletionSizes(mvcc.DeletionSizes{})
		restarted.measureUsage()
		require.Equal(t, disk.limits.baseReserveBytes+disk.limits.reserveFileBytes+disk.limits.startBytes, fs.getAllocatedBytes())
	})
}

func TestCopiedReserveIsAllocatedAgain(t *testing.T) {
	runForEachLimit(t, mvcc.DeletionSizes{}, func(t *testing.T, disk *Disk, fs *allocatingFS) {
		clear(fs.sizes)
		_, err := OpenDisk(fs, "/", slog.New(slog.DiscardHandler))
		require.NoError(t, err)
		require.Equal(t, disk.limits.baseReserveBytes+disk.limits.startBytes, fs.getAllocatedBytes())
	})
}

func TestVoteFollowsAnEntryThatFindsNoSpace(t *testing.T) {
	runForEachLimit(t, mvcc.DeletionSizes{LeasedBytes: 100 << 20}, func(t *testing.T, disk *Disk, fs *allocatingFS) {
		log, err := raftlog.Open(raftlog.Options{FS: disk.WrapLogFS(fs), Directory: "/log"})
		require.NoError(t, err)
		flushUntilFull(t, disk, fs)
		fs.fillDisk()

		entry := &raftpb.Entry{Index: new(uint64(1)), Term: new(uint64(1)), Data: make([]byte, 4<<20)}
		require.NoError(t, log.Append([]*raftpb.Entry{entry}, raftlog.State{Term: 1}))
		fs.fillDisk()
		require.NoError(t, log.Append(nil, raftlog.State{Term: 2, Vote: 3}))
		require.NoError(t, log.Close())
	})
}

// Pebble panics if a write of its manifest fails.
func TestWriteThatWaitsAtTheStopTakesTheRestOfTheReserve(t *testing.T) {
	runForEachLimit(t, mvcc.DeletionSizes{}, func(t *testing.T, disk *Disk, fs *allocatingFS) {
		flushUntilFull(t, disk, fs)
		fs.fillDisk()
		require.NoError(t, diskio.ReplaceFile(disk.WrapFS(fs), "/manifest", []byte("content")))
		require.True(t, disk.IsStopping())
	})
}

func TestMemberStartsWithOnlyTheLogsPartOfTheReserve(t *testing.T) {
	runForEachLimit(t, mvcc.DeletionSizes{}, func(t *testing.T, disk *Disk, fs *allocatingFS) {
		flushUntilFull(t, disk, fs)
		for range 4 {
			fs.fillDisk()
			restarted, err := OpenDisk(fs, "/", slog.New(slog.DiscardHandler))
			require.NoError(t, err)
			require.NoError(t, diskio.ReplaceFile(restarted.WrapDirectoryFS(fs), "/identity", []byte("content")))
		}
	})
}
