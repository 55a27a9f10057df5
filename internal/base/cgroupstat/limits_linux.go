package cgroupstat

import (
	"errors"
	"math"
	"os"
	"path/filepath"
	"strconv"
	"strings"

	"github.com/containerd/cgroups/v3/cgroup2"
	"golang.org/x/sys/unix"
)

// ReadThrottlingLimitBytes returns the lowest memory.high of this process's version 2 cgroup and
// its ancestors, or math.MaxInt64 if there is none. The cgroup libraries do not read that file.
func ReadThrottlingLimitBytes() int64 {
	limitBytes := int64(math.MaxInt64)
	path, err := cgroup2.NestedGroupPath("")
	for isDone := err != nil; !isDone; path, isDone = filepath.Dir(path), path == filepath.Dir(path) {
		// A cgroup without the limit has no such file, or the content "max".
		content, _ := os.ReadFile(filepath.Join("/sys/fs/cgroup", path, "memory.high"))
		if highBytes, err := strconv.ParseInt(strings.TrimSpace(string(content)), 10, 64); err == nil {
			limitBytes = min(limitBytes, highBytes)
		}
	}
	return limitBytes
}

// IsMemoryBacked reports whether files under path, which need not exist, are memory that the kernel cannot reclaim.
func IsMemoryBacked(path string) bool {
	var fileSystem unix.Statfs_t
	for errors.Is(unix.Statfs(path, &fileSystem), unix.ENOENT) && path != filepath.Dir(path) {
		path = filepath.Dir(path)
	}
	return uint32(fileSystem.Type) == unix.TMPFS_MAGIC || uint32(fileSystem.Type) == unix.RAMFS_MAGIC
}
