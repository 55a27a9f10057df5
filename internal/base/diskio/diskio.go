// Package diskio has the file operations that Pebble's vfs lacks: durable
// directory changes and control of the page cache.
package diskio

import (
	"errors"
	"math"
	"os"
	"path/filepath"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const rewriteBufferSizeBytes = 64 << 10

// SyncDirectory makes the creations, renames and removals in directory durable.
func SyncDirectory(fs vfs.FS, directory string) error {
	file, err := fs.OpenDir(directory)
	if err != nil {
		return err
	}
	return errors.Join(file.Sync(), file.Close())
}

// CreateDirectory creates directory and its missing parents, durably, with access for the owner only.
func CreateDirectory(fs vfs.FS, directory string) error {
	parent := fs.PathDir(filepath.Clean(directory))
	if _, err := fs.Stat(directory); err == nil {
		// An earlier process may have stopped between the creation and the sync. It cannot
		// have created anything in a parent that is inaccessible or read-only.
		err := SyncDirectory(fs, parent)
		if errors.Is(err, os.ErrPermission) || errors.Is(err, syscall.EROFS) || errors.Is(err, syscall.EINVAL) {
			return nil
		}
		return err
	} else if !errors.Is(err, os.ErrNotExist) {
		return err
	}
	if parent != directory {
		if err := CreateDirectory(fs, parent); err != nil {
			return err
		}
	}
	if err := fs.MkdirAll(directory, 0o700); err != nil {
		return err
	}
	return SyncDirectory(fs, parent)
}

// ReplaceFile durably sets the contents of path. A crash leaves the old contents or the new ones.
func ReplaceFile(fs vfs.FS, path string, contents []byte) error {
	temporaryPath := path + ".tmp"
	file, err := fs.Create(temporaryPath, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	if _, err = file.WriteAt(contents, 0); err == nil {
		err = file.Sync()
	}
	if err := errors.Join(err, file.Close()); err != nil {
		return err
	}
	if err := fs.Rename(temporaryPath, path); err != nil {
		return err
	}
	return SyncDirectory(fs, fs.PathDir(path))
}

// RewriteRange makes the bytes [start, end) of file durable, which an earlier process wrote. A sync alone
// does not: after a failed fsync, Linux keeps the unwritten pages readable and marks them as clean.
func RewriteRange(file vfs.File, start, end int64) error {
	buffer := make([]byte, rewriteBufferSizeBytes)
	for offset := start; offset < end; offset += rewriteBufferSizeBytes {
		chunk := buffer[:min(end-offset, rewriteBufferSizeBytes)]
		if _, err := file.ReadAt(chunk, offset); err != nil {
			return err
		}
		if _, err := file.WriteAt(chunk, offset); err != nil {
			return err
		}
	}
	return file.SyncData()
}

// GetFreeBytes returns the space that this process can use on the file system
// of path, or math.MaxInt64 if that file system has no fixed size.
func GetFreeBytes(fs vfs.FS, path string) (int64, error) {
	usage, err := fs.GetDiskUsage(path)
	if errors.Is(err, vfs.ErrUnsupported) {
		return math.MaxInt64, nil
	}
	return int64(min(usage.AvailBytes, math.MaxInt64)), err
}

// MayHaveOtherLinks reports whether the link count of path is above 1, or Stat fails.
func MayHaveOtherLinks(fs vfs.FS, path string) bool {
	info, err := fs.Stat(path)
	if err != nil {
		return true
	}
	status, hasLinkCount := info.Sys().(*syscall.Stat_t)
	return hasLinkCount && status.Nlink > 1
}

// CloseReadOnlyFile closes a file that has no unsynced writes of value, so an error loses nothing.
func CloseReadOnlyFile(file vfs.File) { _ = file.Close() }
