//go:build !linux

package valuestore

import "github.com/cockroachdb/pebble/v2/vfs"

// setDirectIO reports that this operating system has no O_DIRECT.
func setDirectIO(vfs.File, bool) bool { return false }
