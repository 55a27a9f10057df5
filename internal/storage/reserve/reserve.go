// Package reserve holds preallocated disk space that only the member's own writes can use. journal/disk-credit.md explains why.
package reserve

import (
	"errors"
	"sync"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"

	"levee.example/levee/internal/base/diskio"
)

// DirectoryName is the subdirectory of the data directory that holds the reserve.
const DirectoryName = "reserve.deletions"

// obsoleteNames are the other reserves of releases up to 0.3.0.
var obsoleteNames = []string{"reserve", "reserve.log", "reserve.probe"}

// Options configures a Reserve. All fields are required.
type Options struct {
	FS vfs.FS
	// DataDirectory is locked by the caller.
	DataDirectory string
	// FileBytes is the unit of allocation and release.
	FileBytes int64
	// StartBytes are held for ReleaseForStart, beside the size of the Reserve.
	StartBytes int64
	// MinUnallocatedBytes is the free space that an allocation leaves, so that most writes succeed at their first attempt.
	MinUnallocatedBytes int64
}

// Reserve shrinks below its target only in ReleaseForWrite and ReleaseForStart, so another program that fills the disk does not get its space.
// It is safe for concurrent use.
type Reserve struct {
	options Options

	// mutex protects the fields below.
	mutex             sync.Mutex
	files, startFiles allocatedFiles
	// isQuotaExceeded means that a user or group quota limits the free space, which statfs does not report.
	isQuotaExceeded bool
}

// Open takes over the reserve of the previous process.
func Open(options Options) (*Reserve, error) {
	fs := options.FS
	r := &Reserve{options: options, files: allocatedFiles{fs: fs, directory: fs.PathJoin(options.DataDirectory, DirectoryName), fileBytes: options.FileBytes}}
	r.startFiles = allocatedFiles{fs: fs, directory: fs.PathJoin(r.files.directory, startDirectoryName), fileBytes: startFileBytes}
	err := errors.Join(r.files.loadFiles(), r.startFiles.loadFiles())
	for _, name := range obsoleteNames {
		err = errors.Join(err, fs.RemoveAll(fs.PathJoin(options.DataDirectory, name)))
	}
	return r, err
}

// Resize allocates targetBytes, or as much of them as fits, and returns the sum of the reserve and the unallocated space.
// Under an exceeded quota only an allocation can measure that sum, so it allocates up to ampleBytes, which exceeds targetBytes.
// usableBytes is valid even after an error.
func (r *Reserve) Resize(targetBytes, ampleBytes int64) (usableBytes int64, err error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	files, roundingBytes := &r.files, r.options.FileBytes-1
	err = errors.Join(files.reloadIfDeleted(), r.startFiles.reloadIfDeleted(), r.refillStartFilesLocked())
	if r.isQuotaExceeded && diskio.IsDiskFull(files.allocateFiles(ampleBytes+roundingBytes)) {
		return files.getSizeBytes(), err
	}
	r.isQuotaExceeded = false
	unallocatedBytes, measurementError := diskio.GetFreeBytes(r.options.FS, r.options.DataDirectory)
	usableBytes = unallocatedBytes + files.getSizeBytes()
	allocationError := files.allocateFiles(min(targetBytes+roundingBytes, usableBytes-r.options.MinUnallocatedBytes))
	if errors.Is(allocationError, syscall.EDQUOT) {
		r.isQuotaExceeded, usableBytes = true, files.getSizeBytes()
	}
	// One excess file stays, so that a targetBytes near a multiple of FileBytes causes no repeated allocation.
	return usableBytes, errors.Join(err, measurementError, allocationError, files.releaseFiles(targetBytes+roundingBytes+r.options.FileBytes))
}

// ReleaseForWrite releases one file for a write that has failed with cause, unless less than keptBytes would remain.
// Another program can take only the part of that file which the repeated write does not use.
func (r *Reserve) ReleaseForWrite(cause error, keptBytes int64) (isReleased bool) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.releaseFileLocked(&r.files, cause, keptBytes)
}

func (r *Reserve) releaseFileLocked(files *allocatedFiles, cause error, keptBytes int64) (isReleased bool) {
	r.isQuotaExceeded = r.isQuotaExceeded || errors.Is(cause, syscall.EDQUOT)
	remainingBytes := files.getSizeBytes() - files.fileBytes
	return remainingBytes >= keptBytes && files.releaseFiles(remainingBytes) == nil
}

// GetSizeBytes returns the allocated space.
func (r *Reserve) GetSizeBytes() int64 {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.files.getSizeBytes()
}
