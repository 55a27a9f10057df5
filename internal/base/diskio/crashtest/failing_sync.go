package crashtest

import (
	"errors"
	"maps"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// FailingSyncFS models a failed fdatasync on Linux: the bytes of the preceding WriteAt calls stay readable,
// but reach the disk only if they are written again. It is not safe for concurrent use.
type FailingSyncFS struct {
	vfs.FS
	failsNextSync bool
	files         map[string]*writebackState
}

// writebackState has the offsets of the bytes of one file that are not on the disk.
type writebackState struct{ dirtyOffsets, lostOffsets map[int64]bool }

// NewFailingSyncFS returns an empty file system in memory.
func NewFailingSyncFS() *FailingSyncFS {
	return &FailingSyncFS{FS: vfs.NewMem(), files: map[string]*writebackState{}}
}

// FailNextSync makes the next SyncData return EIO.
func (f *FailingSyncFS) FailNextSync() { f.failsNextSync = true }

// DropPageCache replaces the bytes that a failed sync has lost with zeros.
func (f *FailingSyncFS) DropPageCache() error {
	for path, state := range f.files {
		file, err := f.FS.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
		if err != nil {
			return err
		}
		for offset := range state.lostOffsets {
			_, writeErr := file.WriteAt([]byte{0}, offset)
			err = errors.Join(err, writeErr)
		}
		if err := errors.Join(err, file.Close()); err != nil {
			return err
		}
	}
	return nil
}

// Create implements vfs.FS.
func (f *FailingSyncFS) Create(path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	f.files[path] = &writebackState{dirtyOffsets: map[int64]bool{}, lostOffsets: map[int64]bool{}}
	file, err := f.FS.Create(path, category)
	return failingSyncFile{File: file, fs: f, state: f.files[path]}, err
}

// OpenReadWrite implements vfs.FS for an existing file.
func (f *FailingSyncFS) OpenReadWrite(path string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := f.FS.OpenReadWrite(path, category, options...)
	return failingSyncFile{File: file, fs: f, state: f.files[path]}, err
}

// Rename implements vfs.FS.
func (f *FailingSyncFS) Rename(oldPath, newPath string) error {
	f.files[newPath] = f.files[oldPath]
	delete(f.files, oldPath)
	return f.FS.Rename(oldPath, newPath)
}

type failingSyncFile struct {
	vfs.File
	fs    *FailingSyncFS
	state *writebackState
}

func (f failingSyncFile) WriteAt(data []byte, offset int64) (int, error) {
	for index := range int64(len(data)) {
		f.state.dirtyOffsets[offset+index] = true
		delete(f.state.lostOffsets, offset+index)
	}
	return f.File.WriteAt(data, offset)
}

func (f failingSyncFile) SyncData() error {
	defer clear(f.state.dirtyOffsets)
	if !f.fs.failsNextSync {
		return f.File.SyncData()
	}
	f.fs.failsNextSync = false
	maps.Copy(f.state.lostOffsets, f.state.dirtyOffsets)
	return syscall.EIO
}
