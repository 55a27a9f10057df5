package etcdfile

import "golang.org/x/sys/unix"

// enableReadahead replaces the MADV_RANDOM that bbolt sets on its mapping, with
// which a scan waits for the disk at every 4 KiB page.
func enableReadahead(address uintptr, sizeBytes int64) {
	_, _, _ = unix.Syscall(unix.SYS_MADVISE, address, uintptr(sizeBytes), unix.MADV_NORMAL) // Only advice.
}
