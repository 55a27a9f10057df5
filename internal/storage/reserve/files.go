package reserve

import (
	"errors"
	"fmt"
	"os"
	"strconv"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// statBlockBytes is the unit of syscall.Stat_t.Blocks.
const statBlockBytes = 512

// allocatedFiles is a directory of empty files, numbered from zero, that each have fileBytes allocated beyond their end.
// One such file could not release a part of its space, and a file with a size would make copies of the directory large.
type allocatedFiles struct {
	fs                   vfs.FS
	directory            string
	fileBytes, fileCount int64
	// isUnsupported means that the file system allocates nothing before a write.
	isUnsupported bool
}

func (f *allocatedFiles) getSizeBytes() int64 { return f.fileCount * f.fileBytes }

func (f *allocatedFiles) getPath(fileIndex int64) string {
	return f.fs.PathJoin(f.directory, strconv.FormatInt(fileIndex, 10))
}

func (f *allocatedFiles) hasBlocks(info vfs.FileInfo) bool {
	status, hasBlockCount := info.Sys().(*syscall.Stat_t)
	return hasBlockCount && status.Blocks*statBlockBytes >= f.fileBytes
}

func (f *allocatedFiles) isAllocated(fileIndex int64) bool {
	info, err := f.fs.Stat(f.getPath(fileIndex))
	return err == nil && f.hasBlocks(info)
}

// loadFiles sets fileCount to the number of consecutive allocated files, and deletes all others, such as those of a copied directory.
func (f *allocatedFiles) loadFiles() error {
	for f.fileCount = 0; f.isAllocated(f.fileCount); {
		f.fileCount++
	}
	names, err := f.fs.List(f.directory)
	if errors.Is(err, os.ErrNotExist) {
		return nil
	}
	for _, name := range names {
		if fileIndex, parseError := strconv.ParseInt(name, 10, 64); parseError != nil && name != startDirectoryName || parseError == nil && fileIndex >= f.fileCount {
			err = errors.Join(err, f.fs.RemoveAll(f.fs.PathJoin(f.directory, name)))
		}
	}
	return err
}

// reloadIfDeleted corrects fileCount after an operator has deleted the files.
func (f *allocatedFiles) reloadIfDeleted() error {
	if f.fileCount == 0 || f.isAllocated(f.fileCount-1) {
		return nil
	}
	return f.loadFiles()
}

// allocateFiles adds files for as long as the total is at most maxBytes.
func (f *allocatedFiles) allocateFiles(maxBytes int64) error {
	for ; !f.isUnsupported && f.getSizeBytes()+f.fileBytes <= maxBytes; f.fileCount++ {
		if err := f.fs.MkdirAll(f.directory, 0o700); err != nil {
			return err
		}
		if isAllocated, err := f.createFile(f.getPath(f.fileCount)); !isAllocated {
			f.isUnsupported = err == nil
			return err
		}
	}
	return nil
}

// releaseFiles deletes files until the total is at most maxBytes, or none is left.
func (f *allocatedFiles) releaseFiles(maxBytes int64) error {
	for ; f.getSizeBytes() > max(maxBytes, 0); f.fileCount-- {
		if err := f.fs.RemoveAll(f.getPath(f.fileCount - 1)); err != nil {
			return err
		}
	}
	return nil
}

// createFile leaves no file after an error.
func (f *allocatedFiles) createFile(path string) (isAllocated bool, _ error) {
	file, err := f.fs.Create(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return false, err
	}
	if err = file.Preallocate(0, f.fileBytes); errors.Is(err, errors.ErrUnsupported) {
		return false, file.Close()
	}
	info, statError := file.Stat()
	if err := errors.Join(err, statError, file.Close()); err != nil {
		return false, errors.Join(fmt.Errorf("allocate %d bytes for %s: %w", f.fileBytes, path, err), f.fs.Remove(path))
	}
	return f.hasBlocks(info), nil
}
