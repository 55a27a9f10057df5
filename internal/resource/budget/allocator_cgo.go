//go:build cgo

package budget

/*
#include <stdlib.h>
#ifdef __GLIBC__
#include <malloc.h>
#endif

// glibc keeps freed memory in one arena per thread, which doubles the resident
// size of Pebble's cache. A fixed mmap threshold returns memtables to the kernel.
// The constructor runs before the Go runtime starts its threads.
__attribute__((constructor)) static void configure_allocator(void) {
#ifdef __GLIBC__
	mallopt(M_ARENA_MAX, 1);
	mallopt(M_MMAP_THRESHOLD, 256 << 10);
#endif
}

static void trim_allocator(void) {
#ifdef __GLIBC__
	malloc_trim(0);
#endif
}
*/
import "C"

// isPebbleOnGoHeap reports whether the Go memory limit covers Pebble's caches and memtables.
const isPebbleOnGoHeap = false

// trimAllocator returns the C allocator's free pages to the kernel.
func trimAllocator() { C.trim_allocator() }
