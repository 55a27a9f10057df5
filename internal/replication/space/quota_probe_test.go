package space

import (
	"log/slog"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"levee.example/levee/internal/base/diskio"
	"levee.example/levee/internal/replication/consensus"
)

// userQuotaFS reports ample free space, and fails allocations beyond quotaBytes. It stores no content.
type userQuotaFS struct {
	fixedUsageFS
	quotaBytes int64
	sizes      map[string]int64
}

type userQuotaFile struct {
	vfs.File
	fs   *userQuotaFS
	path string
}

func (f *userQuotaFS) Create(path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := f.FS.Create(path, category)
	return userQuotaFile{File: file, fs: f, path: path}, err
}

func (f *userQuotaFS) Remove(path string) error {
	delete(f.sizes, path)
	return f.FS.Remove(path)
}

func (f userQuotaFile) Preallocate(_, sizeBytes int64) error {
	totalBytes := sizeBytes
	for _, fileBytes := range f.fs.sizes {
		totalBytes += fileBytes
	}
	if totalBytes > f.fs.quotaBytes {
		return syscall.EDQUOT
	}
	f.fs.sizes[f.path] += sizeBytes
	return nil
}

func (f userQuotaFile) WriteAt(data []byte, _ int64) (int, error) {
	if err := f.Preallocate(0, int64(len(data))); err != nil {
		return 0, err
	}
	return len(data), nil
}

func TestUserQuotaActsAsAFullDisk(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fs := &userQuotaFS{fixedUsageFS: fixedUsageFS{FS: vfs.NewMem(), freeMebibytes: 1000}, quotaBytes: maxReserveBytes, sizes: map[string]int64{}}
		disk, err := OpenDisk(fs, "/", slog.New(slog.DiscardHandler))
		require.NoError(t, err)
		requireSpace := func(expected consensus.DiskSpace) {
			t.Helper()
			time.Sleep(quotaProbeInterval)
			actual, _ := disk.measureSpace()
			require.Equal(t, expected, actual)
		}
		requireSpace(consensus.DiskSpaceAvailable)
		require.NoError(t, diskio.ReplaceFile(disk.WrapFS(fs), "/required", []byte("content")))
		requireSpace(consensus.DiskSpaceLow)

		disk, err = OpenDisk(fs, "/", slog.New(slog.DiscardHandler))
		require.NoError(t, err)
		requireSpace(consensus.DiskSpaceLow)
		fs.quotaBytes = 1 << 20
		requireSpace(consensus.DiskSpaceExhausted)
		fs.quotaBytes = 1 << 30
		requireSpace(consensus.DiskSpaceAvailable)
	})
}
