package cgroupstat

import (
	"errors"
	"path/filepath"

	"golang.org/x/sys/unix"
)

// IsMemoryBacked reports whether files under path, which need not exist, are memory that the kernel cannot reclaim.
func IsMemoryBacked(path string) bool {
	var fileSystem unix.Statfs_t
	for errors.Is(unix.Statfs(path, &fileSystem), unix.ENOENT) && path != filepath.Dir(path) {
		path = filepath.Dir(path)
	}
	return uint32(fileSystem.Type) == unix.TMPFS_MAGIC || uint32(fileSystem.Type) == unix.RAMFS_MAGIC
}
