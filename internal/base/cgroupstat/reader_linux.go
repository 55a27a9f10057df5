package cgroupstat

import (
	"errors"
	"os"
	"slices"

	"github.com/containerd/cgroups/v3"
	"github.com/containerd/cgroups/v3/cgroup1"
	"github.com/containerd/cgroups/v3/cgroup2"
)

// OpenOwn returns the reader of this process's cgroup.
func OpenOwn() (Reader, error) {
	if cgroups.Mode() != cgroups.Unified {
		cgroup, err := cgroup1.Load(cgroup1.NestedPath(""), WithController(cgroup1.Memory))
		if errors.Is(err, cgroup1.ErrCgroupDeleted) {
			// A container without a cgroup namespace sees the host's path, but has only its own cgroup mounted.
			cgroup, err = cgroup1.Load(cgroup1.RootPath, WithController(cgroup1.Memory))
		}
		return NewReaderV1(cgroup), err
	}
	path, err := cgroup2.PidGroupPath(os.Getpid())
	if err != nil {
		return nil, err
	}
	manager, err := cgroup2.Load(path)
	return NewReaderV2(manager), err
}

// WithController restricts a version 1 cgroup to the hierarchy of one controller.
func WithController(controller cgroup1.Name) cgroup1.InitOpts {
	return cgroup1.WithHierarchy(func() ([]cgroup1.Subsystem, error) {
		subsystems, err := cgroup1.Default()
		return slices.DeleteFunc(subsystems, func(subsystem cgroup1.Subsystem) bool { return subsystem.Name() != controller }), err
	})
}

// NewReaderV1 requires a cgroup with the memory controller.
func NewReaderV1(cgroup cgroup1.Cgroup) Reader {
	return func() (Memory, int64, error) {
		metrics, err := cgroup.Stat()
		memory := metrics.GetMemory()
		return Memory{
			AnonymousBytes: int64(memory.GetRSS()),
			KernelBytes:    int64(memory.GetKernel().GetUsage()),
			SocketBytes:    int64(memory.GetKernelTCP().GetUsage()),
			DirtyBytes:     int64(memory.GetDirty() + memory.GetWriteback()),
			// The library does not parse the shmem row. Shared memory is the part of the
			// anonymous LRU lists that is not in rss.
			SharedMemoryBytes: max(0, int64(memory.GetActiveAnon()+memory.GetInactiveAnon())-int64(memory.GetRSS())),
		}, int64(metrics.GetMemoryOomControl().GetOomKill()), err
	}
}

// NewReaderV2 requires a cgroup with the memory controller.
func NewReaderV2(manager *cgroup2.Manager) Reader {
	return func() (Memory, int64, error) {
		metrics, err := manager.StatFiltered(cgroup2.StatMemory | cgroup2.StatMemoryEvents)
		memory := metrics.GetMemory()
		return Memory{
			AnonymousBytes: int64(memory.GetAnon()),
			// The remainder includes page tables, which the library does not parse.
			KernelBytes: max(int64(memory.GetKernelStack()+memory.GetSlabUnreclaimable()),
				int64(memory.GetUsage())-int64(memory.GetAnon()+memory.GetFile()+memory.GetSock()+memory.GetSlabReclaimable())),
			SocketBytes:       int64(memory.GetSock()),
			DirtyBytes:        int64(memory.GetFileDirty() + memory.GetFileWriteback()),
			SharedMemoryBytes: int64(memory.GetShmem()),
		}, int64(metrics.GetMemoryEvents().GetOomKill()), err
	}
}
