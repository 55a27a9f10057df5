//go:build !cgo

package budget

// isPebbleOnGoHeap reports whether the Go memory limit covers Pebble's caches and memtables.
const isPebbleOnGoHeap = true

// trimAllocator has nothing to trim in a build without a C allocator.
func trimAllocator() {}
