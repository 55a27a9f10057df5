package diskio

import (
	"errors"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"
)

// DropPageCache asks the kernel to evict the clean pages of a range of file. A
// sizeBytes of zero extends to the end. It is only advice, so it cannot fail.
func DropPageCache(file vfs.File, offset, sizeBytes int64) {
	if descriptor := file.Fd(); descriptor != vfs.InvalidFd {
		_ = unix.Fadvise(int(descriptor), offset, sizeBytes, unix.FADV_DONTNEED)
	}
}

// ReleaseSpaceAfter truncates file to sizeBytes if the file system can. Callers
// must accept the longer file too, so it cannot fail.
func ReleaseSpaceAfter(file vfs.File, sizeBytes int64) {
	if descriptor := file.Fd(); descriptor != vfs.InvalidFd {
		_ = unix.Ftruncate(int(descriptor), sizeBytes)
	}
}

// setDirectIO switches O_DIRECT on or off for file, and reports whether the file system accepted that.
func setDirectIO(file vfs.File, isEnabled bool) bool {
	descriptor := file.Fd()
	if descriptor == vfs.InvalidFd {
		return false
	}
	flags, err := unix.FcntlInt(descriptor, unix.F_GETFL, 0)
	if err != nil {
		return false
	}
	flags &^= unix.O_DIRECT
	if isEnabled {
		flags |= unix.O_DIRECT
	}
	_, err = unix.FcntlInt(descriptor, unix.F_SETFL, flags)
	return err == nil
}

// tryReadCached fills buffer if the page cache has its bytes. Otherwise the kernel
// starts to load them, and isLoading is set. Both results are false if that is unsupported.
func tryReadCached(file vfs.File, buffer []byte, offset int64) (isRead, isLoading bool) {
	if file.Fd() == vfs.InvalidFd {
		return false, false
	}
	count, err := unix.Preadv2(int(file.Fd()), [][]byte{buffer}, offset, unix.RWF_NOWAIT)
	return err == nil && count == len(buffer), errors.Is(err, unix.EAGAIN) || err == nil && count < len(buffer)
}
