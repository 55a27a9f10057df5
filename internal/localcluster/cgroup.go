package localcluster

// cgroupParent creates cgroups below the cgroup of this process.
type cgroupParent interface {
	createChild(name string, memoryLimitBytes int64) (memoryCgroup, error)
	// remove requires that all children were removed. It is idempotent.
	remove() error
}

// memoryCgroup limits one member's memory, with no swap.
type memoryCgroup interface {
	addProcess(processID int) error
	// readMemoryUsage overwrites the memory fields and OOMKillCount.
	readMemoryUsage(*Usage) error
	openDiskCgroup() (diskCgroup, error)
	remove() error
}

// diskCgroup limits one member's disk bandwidth.
type diskCgroup interface {
	addProcess(processID int) error
	// setBandwidth limits the device that holds path. Zero removes the limit.
	setBandwidth(path string, bytesPerSecond uint64) error
	remove() error
}
