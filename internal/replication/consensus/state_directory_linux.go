package consensus

import (
	"errors"
	"fmt"

	"golang.org/x/sys/unix"
)

// isVolatileDirectory reports whether path is memory-backed, or on the root file system of a container whose main process is processID.
func isVolatileDirectory(path string, processID int) (bool, error) {
	var fileSystem unix.Statfs_t
	var directory, root unix.Stat_t
	if err := errors.Join(unix.Statfs(path, &fileSystem), unix.Stat(path, &directory), unix.Stat("/", &root)); err != nil {
		return false, fmt.Errorf("read the file system of %q: %w", path, err)
	}
	magic := uint32(fileSystem.Type)
	return magic == unix.TMPFS_MAGIC || magic == unix.RAMFS_MAGIC || (processID == 1 && directory.Dev == root.Dev), nil
}
