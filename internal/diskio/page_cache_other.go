//go:build !linux

package diskio

import "github.com/cockroachdb/pebble/v2/vfs"

// DropPageCache does nothing: only Linux charges the page cache to a cgroup.
func DropPageCache(vfs.File, int64, int64) {}
