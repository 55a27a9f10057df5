package diskio

import (
	"errors"
	"os"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// IsDiskFull reports whether err is ENOSPC, or EDQUOT from a file system's quota.
func IsDiskFull(err error) bool {
	return errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT)
}

// WriteCategoryOptional marks a file whose writer handles ENOSPC: it deletes the file, and tries again later.
const WriteCategoryOptional vfs.DiskWriteCategory = "optional"

func isOptionalCategory(category vfs.DiskWriteCategory) bool {
	return category == WriteCategoryOptional || category == "pebble-compaction" || category == "pebble-memtable-flush"
}

// SpaceWaiter is called after an operation has failed on a full disk. It may block, and reports whether to repeat
// the operation. isOptional is true for WriteCategoryOptional, Pebble's tables, directories and hard links.
type SpaceWaiter func(cause error, isOptional bool) (shouldRetry bool)

// WithSpaceWaiter returns fs with operations that call waitForSpace on a full disk, which then acts like a slow one.
// A sync is never repeated, because a second one can succeed without having written the data.
func WithSpaceWaiter(fs vfs.FS, waitForSpace SpaceWaiter) vfs.FS { return waitingFS{fs, waitForSpace} }

func (w SpaceWaiter) retryOperation(isOptional bool, operation func() error) error {
	for {
		if err := operation(); err == nil || !IsDiskFull(err) || !w(err, isOptional) {
			return err
		}
	}
}

type waitingFS struct {
	vfs.FS
	waiter SpaceWaiter
}

func (f waitingFS) openFile(category vfs.DiskWriteCategory, open func() (vfs.File, error)) (vfs.File, error) {
	file := waitingFile{waiter: f.waiter, isOptional: isOptionalCategory(category)}
	err := f.waiter.retryOperation(file.isOptional, func() (err error) {
		file.File, err = open()
		return err
	})
	if err != nil {
		return nil, err
	}
	return file, nil
}

func (f waitingFS) Create(path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return f.openFile(category, func() (vfs.File, error) { return f.FS.Create(path, category) })
}

func (f waitingFS) OpenReadWrite(path string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	return f.openFile(category, func() (vfs.File, error) { return f.FS.OpenReadWrite(path, category, options...) })
}

func (f waitingFS) Rename(oldPath, newPath string) error {
	return f.waiter.retryOperation(false, func() error { return f.FS.Rename(oldPath, newPath) })
}

func (f waitingFS) Link(oldPath, newPath string) error {
	return f.waiter.retryOperation(true, func() error { return f.FS.Link(oldPath, newPath) })
}

func (f waitingFS) MkdirAll(directory string, mode os.FileMode) error {
	return f.waiter.retryOperation(true, func() error { return f.FS.MkdirAll(directory, mode) })
}

func (f waitingFS) Unwrap() vfs.FS { return f.FS }

type waitingFile struct {
	vfs.File
	waiter     SpaceWaiter
	isOptional bool
}

func (f waitingFile) Write(data []byte) (int, error) {
	return f.writeAll(func(start int) (int, error) { return f.File.Write(data[start:]) })
}

func (f waitingFile) WriteAt(data []byte, offset int64) (int, error) {
	return f.writeAll(func(start int) (int, error) { return f.File.WriteAt(data[start:], offset+int64(start)) })
}

// writeAll continues after the bytes that a failed call of writeFrom has written.
func (f waitingFile) writeAll(writeFrom func(start int) (int, error)) (totalCount int, err error) {
	err = f.waiter.retryOperation(f.isOptional, func() error {
		count, err := writeFrom(totalCount)
		totalCount += count
		return err
	})
	return totalCount, err
}
