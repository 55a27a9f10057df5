package diskio

import (
	"runtime"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// ReadYielding is file.ReadAt for a short read that other goroutines should not wait for.
//
// A read that blocks keeps its processor idle until the runtime's monitor notices, which
// takes about as long as the disk. So this one starts the load, lets the other
// goroutines run, and usually finds the bytes in the page cache afterwards.
func ReadYielding(file vfs.File, buffer []byte, offset int64) (int, error) {
	isRead, isLoading := tryReadCached(file, buffer, offset)
	if isRead {
		return len(buffer), nil
	}
	if isLoading {
		runtime.Gosched()
	}
	return file.ReadAt(buffer, offset)
}
