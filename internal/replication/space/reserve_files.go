package space

import (
	"errors"
	"fmt"
	"strconv"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// statBlockBytes is the unit of syscall.Stat_t.Blocks.
const statBlockBytes = 512

// reserveFiles holds allocated space in a directory of equal files, so that it can release a part of it.
type reserveFiles struct {
	fs                   vfs.FS
	directory            string
	fileBytes, fileCount int64
	// isUnsupported means that the file system allocates nothing before a write.
	isUnsupported bool
}

func (r *reserveFiles) getSizeBytes() int64 { return r.fileCount * r.fileBytes }

func (r *reserveFiles) getPath(fileIndex int64) string {
	return r.fs.PathJoin(r.directory, strconv.FormatInt(fileIndex, 10))
}

// allocateFiles adds files for as long as the total is at most maxBytes.
func (r *reserveFiles) allocateFiles(maxBytes int64) error {
	for ; !r.isUnsupported && r.getSizeBytes()+r.fileBytes <= maxBytes; r.fileCount++ {
		if err := r.fs.MkdirAll(r.directory, 0o700); err != nil {
			return err
		}
		isAllocated, err := createAllocatedFile(r.fs, r.getPath(r.fileCount), r.fileBytes)
		if !isAllocated {
			r.isUnsupported = err == nil
			return err
		}
	}
	return nil
}

// releaseFiles deletes files until the total is at most maxBytes, or none is left.
func (r *reserveFiles) releaseFiles(maxBytes int64) error {
	for ; r.getSizeBytes() > max(maxBytes, 0); r.fileCount-- {
		if err := r.fs.RemoveAll(r.getPath(r.fileCount - 1)); err != nil {
			return err
		}
	}
	return nil
}

// createAllocatedFile creates an empty file with sizeBytes allocated beyond its end, if the file system supports that.
// An error leaves no file.
func createAllocatedFile(fs vfs.FS, path string, sizeBytes int64) (isAllocated bool, _ error) {
	file, err := fs.Create(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return false, err
	}
	if err = file.Preallocate(0, sizeBytes); errors.Is(err, errors.ErrUnsupported) {
		return false, file.Close()
	}
	info, statError := file.Stat()
	if err := errors.Join(err, statError, file.Close()); err != nil {
		return false, errors.Join(fmt.Errorf("allocate %d bytes for %s: %w", sizeBytes, path, err), fs.Remove(path))
	}
	status, hasBlockCount := info.Sys().(*syscall.Stat_t)
	return hasBlockCount && status.Blocks*statBlockBytes >= sizeBytes, nil
}
