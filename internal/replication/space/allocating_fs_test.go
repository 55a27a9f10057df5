package space

import (
	"context"
	"log/slog"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"levee.example/levee/internal/replication/consensus"
	"levee.example/levee/internal/storage/mvcc"
)

const allocatingFSBytes = 10 << 30

// allocatingFS counts the allocated bytes of each file, and stores no content. An allocation beyond limitBytes
// fails with limitError. GetDiskUsage does not show the limit if that is EDQUOT.
type allocatingFS struct {
	vfs.FS
	limitBytes int64
	limitError syscall.Errno
	sizes      map[string]int64
}

type allocatingFile struct {
	vfs.File
	fs   *allocatingFS
	path string
}

type allocatedFileInfo struct {
	vfs.FileInfo
	allocatedBytes int64
}

func (i allocatedFileInfo) Sys() any { return &syscall.Stat_t{Blocks: i.allocatedBytes / 512} }

func (f *allocatingFS) getAllocatedBytes() (totalBytes int64) {
	for _, sizeBytes := range f.sizes {
		totalBytes += sizeBytes
	}
	return totalBytes
}

// fillDisk takes all unallocated space, as another program would.
func (f *allocatingFS) fillDisk() { f.limitBytes = f.getAllocatedBytes() }

func (f *allocatingFS) GetDiskUsage(string) (vfs.DiskUsage, error) {
	if f.limitError == syscall.EDQUOT {
		return vfs.DiskUsage{AvailBytes: uint64(allocatingFSBytes - f.getAllocatedBytes()), TotalBytes: allocatingFSBytes}, nil
	}
	return vfs.DiskUsage{AvailBytes: uint64(f.limitBytes - f.getAllocatedBytes()), TotalBytes: allocatingFSBytes}, nil
}

func (f *allocatingFS) Create(path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := f.FS.Create(path, category)
	return allocatingFile{File: file, fs: f, path: path}, err
}

func (f *allocatingFS) Stat(path string) (vfs.FileInfo, error) {
	info, err := f.FS.Stat(path)
	return allocatedFileInfo{info, f.sizes[path]}, err
}

func (f *allocatingFS) RemoveAll(path string) error {
	delete(f.sizes, path)
	return f.FS.RemoveAll(path)
}

func (f allocatingFile) Stat() (vfs.FileInfo, error) {
	info, err := f.File.Stat()
	return allocatedFileInfo{info, f.fs.sizes[f.path]}, err
}

func (f allocatingFile) Preallocate(_, sizeBytes int64) error {
	if f.fs.getAllocatedBytes()+sizeBytes > f.fs.limitBytes {
		return f.fs.limitError
	}
	f.fs.sizes[f.path] += sizeBytes
	return nil
}

func (f allocatingFile) WriteAt(data []byte, _ int64) (int, error) {
	if err := f.Preallocate(0, int64(len(data))); err != nil {
		return 0, err
	}
	return len(data), nil
}

func (d *Disk) setDeletionSizes(sizes mvcc.DeletionSizes) {
	d.measureDeletionSizes(context.Background(), &laggingNode{sizes: sizes})
}

// openAllocatingDisk returns a Disk whose writes fail once they have waited for a minute.
func openAllocatingDisk(t *testing.T, limitError syscall.Errno, sizes mvcc.DeletionSizes) (*Disk, *allocatingFS) {
	fs := &allocatingFS{FS: vfs.NewMem(), limitBytes: 2 << 30, limitError: limitError, sizes: map[string]int64{}}
	disk, err := OpenDisk(fs, "/", slog.New(slog.DiscardHandler))
	require.NoError(t, err)
	disk.setDeletionSizes(sizes)
	require.Equal(t, consensus.DiskSpaceAvailable, disk.measureUsage().space)
	time.AfterFunc(time.Minute, disk.StopWaiting)
	return disk, fs
}
