package space

import (
	"log/slog"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"levee.example/levee/internal/replication/consensus"
	"levee.example/levee/internal/storage/mvcc"
	"levee.example/levee/internal/storage/raftlog"
)

// allocatingFS is a userQuotaFS whose files report their allocated blocks.
type allocatingFS struct{ *userQuotaFS }

type allocatingFile struct{ userQuotaFile }

type allocatedFileInfo struct {
	vfs.FileInfo
	allocatedBytes int64
}

func (f allocatingFS) Create(path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := f.FS.Create(path, category)
	return allocatingFile{userQuotaFile{File: file, fs: f.userQuotaFS, path: path}}, err
}

func (f allocatingFS) RemoveAll(path string) error {
	delete(f.sizes, path)
	return f.FS.RemoveAll(path)
}

func (f allocatingFile) Stat() (vfs.FileInfo, error) {
	info, err := f.File.Stat()
	return allocatedFileInfo{info, f.fs.sizes[f.path]}, err
}

func (i allocatedFileInfo) Sys() any {
	return &syscall.Stat_t{Blocks: i.allocatedBytes / statBlockBytes}
}

// fillQuota takes all that remains of the quota, as another program of the same user would.
func (f allocatingFS) fillQuota() {
	f.quotaBytes = 0
	for _, sizeBytes := range f.sizes {
		f.quotaBytes += sizeBytes
	}
}

// openDiskWithUserQuota returns a Disk whose writes fail once they have waited for a minute.
func openDiskWithUserQuota(t *testing.T, sizes mvcc.DeletionSizes) (*Disk, allocatingFS) {
	fs := allocatingFS{&userQuotaFS{fixedUsageFS: fixedUsageFS{FS: vfs.NewMem(), freeMebibytes: 10_000}, quotaBytes: 1 << 30, sizes: map[string]int64{}}}
	disk, err := OpenDisk(fs, "/", slog.New(slog.DiscardHandler))
	require.NoError(t, err)
	disk.enableSecondaryReserves()
	disk.setDeletionSizes(sizes)
	space, _ := disk.measureSpace()
	require.Equal(t, consensus.DiskSpaceAvailable, space)
	time.AfterFunc(time.Minute, disk.StopWaiting)
	return disk, fs
}

func TestDeletionsFitAfterTheFirstWriteThatExceedsAUserQuota(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		sizes := mvcc.DeletionSizes{LeasedBytes: 250 << 20, UnleasedBytes: 2400 << 20}
		disk, fs := openDiskWithUserQuota(t, sizes)
		fs.fillQuota()
		table, err := disk.WrapFS(fs).Create("/table", "pebble-memtable-flush")
		require.NoError(t, err)
		block := make([]byte, 1<<20)
		_, err = table.WriteAt(block, 0)
		require.NoError(t, err)

		capacity := disk.getDeletionCapacity()
		require.Equal(t, sizes.LeasedBytes, capacity.LeasedBytes)
		require.Greater(t, capacity.SharedBytes, sizes.UnleasedBytes/10)
		for range (capacity.LeasedBytes + capacity.SharedBytes) / int64(len(block)) {
			_, err = table.WriteAt(block, 0)
			require.NoError(t, err)
		}
	})
}

func TestVoteFollowsAnEntryThatFindsNoSpace(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		disk, fs := openDiskWithUserQuota(t, mvcc.DeletionSizes{LeasedBytes: 100 << 20})
		log, err := raftlog.Open(raftlog.Options{FS: disk.WrapLogFS(fs), Directory: "/log"})
		require.NoError(t, err)
		disk.quota.recordFailure(syscall.EDQUOT)
		for space := consensus.DiskSpaceAvailable; space != consensus.DiskSpaceExhausted; space, _ = disk.measureSpace() {
			fs.fillQuota()
			time.Sleep(quotaProbeInterval)
		}
		fs.fillQuota()

		entry := &raftpb.Entry{Index: new(uint64(1)), Term: new(uint64(1)), Data: make([]byte, 4<<20)}
		require.NoError(t, log.Append([]*raftpb.Entry{entry}, raftlog.State{Term: 1}))
		fs.fillQuota()
		require.NoError(t, log.Append(nil, raftlog.State{Term: 2, Vote: 3}))
		require.NoError(t, log.Close())
	})
}
