// Package diskio has the file operations that Pebble's vfs lacks: durable
// directory changes and control of the page cache.
package diskio

import (
	"errors"
	"math"
	"os"
	"path/filepath"

	"github.com/cockroachdb/pebble/v2/vfs"
)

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
	if _, err := fs.Stat(directory); !errors.Is(err, os.ErrNotExist) {
		return err
	}
	parent := fs.PathDir(filepath.Clean(directory))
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

// GetFreeBytes returns the space that this process can use on the file system
// of path, or math.MaxInt64 if that file system has no fixed size.
func GetFreeBytes(fs vfs.FS, path string) (int64, error) {
	usage, err := fs.GetDiskUsage(path)
	if errors.Is(err, vfs.ErrUnsupported) {
		return math.MaxInt64, nil
	}
	return int64(min(usage.AvailBytes, math.MaxInt64)), err
}

// CloseReadOnlyFile closes a file that has no unsynced writes of value, so an error loses nothing.
func CloseReadOnlyFile(file vfs.File) { _ = file.Close() }
