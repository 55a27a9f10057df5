// Package cgroupstat reads the memory figures of a cgroup, in version 1 or 2.
package cgroupstat

// Memory is the memory of a cgroup that the kernel cannot free at once.
type Memory struct {
	AnonymousBytes int64
	// KernelBytes excludes reclaimable slabs under cgroup v2. Version 1 does not
	// report them separately, so there it is an upper bound.
	KernelBytes int64
	// SocketBytes is zero under version 1 unless the cgroup has a socket limit.
	SocketBytes int64
	// DirtyBytes includes the pages under writeback.
	DirtyBytes        int64
	SharedMemoryBytes int64
}

// GetNonReclaimableBytes returns the sum of all fields.
func (m Memory) GetNonReclaimableBytes() int64 {
	return m.AnonymousBytes + m.KernelBytes + m.SocketBytes + m.DirtyBytes + m.SharedMemoryBytes
}

// Reader returns a cgroup's current memory, and how many of its processes the OOM killer has ended.
type Reader func() (memory Memory, oomKillCount int64, err error)
