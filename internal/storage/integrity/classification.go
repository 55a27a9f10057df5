// Package integrity decides whether the data on a disk is damaged.
package integrity

import (
	"errors"
	"io/fs"
	"slices"
	"syscall"

	"levee.example/levee/internal/storage/datadir"
	"levee.example/levee/internal/storage/mvcc"
	"levee.example/levee/internal/storage/raftlog"
)

func isAnyOf(err error, targets ...error) bool {
	return slices.ContainsFunc(targets, func(target error) bool { return errors.Is(err, target) })
}

// IsCorruption reports whether err proves that stored data is missing, altered or permanently unreadable.
// An unknown format version and a single I/O error do not.
func IsCorruption(err error) bool {
	return isAnyOf(err, raftlog.ErrCorrupt, mvcc.ErrCorrupt, datadir.ErrCorrupt, ErrUnreadable)
}

// IsMediaError reports whether err is how the kernel reports a bad sector, a failed checksum of the
// file system, or a device that is temporarily unavailable.
func IsMediaError(err error) bool {
	pathError, hasPath := errors.AsType[*fs.PathError](err)
	return hasPath && isAnyOf(pathError, syscall.EIO, syscall.EBADMSG, syscall.ENODATA, syscall.EILSEQ, errStructureNeedsCleaning)
}

// errStructureNeedsCleaning is Linux's EUCLEAN, which package syscall lacks on other systems.
const errStructureNeedsCleaning = syscall.Errno(117)
