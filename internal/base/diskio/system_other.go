//go:build !linux

package diskio

import "github.com/cockroachdb/pebble/v2/vfs"

// DropPageCache does nothing: only Linux charges the page cache to a cgroup.
func DropPageCache(vfs.File, int64, int64) {}

// ReleaseSpaceAfter does nothing, which its callers must accept.
func ReleaseSpaceAfter(vfs.File, int64) {}

// setDirectIO reports that this operating system has no O_DIRECT.
func setDirectIO(vfs.File, bool) bool { return false }

func tryReadCached(vfs.File, []byte, int64) (isRead, isLoading bool) { return false, false }
