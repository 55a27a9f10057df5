package cgroupstat

import (
	"errors"
)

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

// ReadMemory includes the descendants of c. It fails if c lacks the memory controller.
func (c Cgroup) ReadMemory() (Memory, error) {
	stat, err := c.readCounters("memory.stat")
	if err != nil {
		return Memory{}, err
	}
	if c.IsUnified {
		usageBytes, err := c.readInteger("memory.current", 0)
		return Memory{
			AnonymousBytes: stat["anon"],
			// The rows for kernel memory vary with the kernel's release, so it is the remainder of usageBytes.
			KernelBytes:       max(stat["kernel_stack"]+stat["slab_unreclaimable"], usageBytes-stat["anon"]-stat["file"]-stat["sock"]-stat["slab_reclaimable"]),
			SocketBytes:       stat["sock"],
			DirtyBytes:        stat["file_dirty"] + stat["file_writeback"],
			SharedMemoryBytes: stat["shmem"],
		}, err
	}
	kernelBytes, kernelErr := c.readInteger("memory.kmem.usage_in_bytes", 0)
	socketBytes, socketErr := c.readInteger("memory.kmem.tcp.usage_in_bytes", 0)
	return Memory{
		AnonymousBytes:    stat["total_rss"],
		KernelBytes:       kernelBytes,
		SocketBytes:       socketBytes,
		DirtyBytes:        stat["total_dirty"] + stat["total_writeback"],
		SharedMemoryBytes: stat["total_shmem"],
	}, errors.Join(kernelErr, socketErr)
}

// ReadOOMKillCount returns how many processes of c the OOM killer has ended.
func (c Cgroup) ReadOOMKillCount() (int64, error) {
	fileName := "memory.oom_control"
	if c.IsUnified {
		fileName = "memory.events"
	}
	counters, err := c.readCounters(fileName)
	return counters["oom_kill"], err
}
