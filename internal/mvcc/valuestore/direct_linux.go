package valuestore

import (
	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"
)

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
