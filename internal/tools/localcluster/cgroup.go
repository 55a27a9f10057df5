package localcluster

// cpuPeriodMicroseconds is the period of a CPU limit, as in Kubernetes.
const cpuPeriodMicroseconds = 100_000

// DiskLimit limits a member's use of the device that holds its data. A zero field is unlimited.
type DiskLimit struct {
	ReadBytesPerSecond, WriteBytesPerSecond uint64
	// OperationsPerSecond applies to the reads, and separately to the writes.
	OperationsPerSecond uint64
}

// processCgroup is a cgroup of one member.
type processCgroup interface {
	addProcess(processID int) error
	// remove is idempotent.
	remove() error
}

// cgroupParent creates cgroups below the cgroup of this process.
type cgroupParent interface {
	createChild(name string, memoryLimitBytes int64) (memoryCgroup, error)
	// remove requires that all children were removed. It is idempotent.
	remove() error
}

// memoryCgroup limits one member's memory, with no swap.
type memoryCgroup interface {
	processCgroup
	// readMemoryUsage overwrites the memory fields and OOMKillCount.
	readMemoryUsage(*Usage) error
	setMemoryLimit(limitBytes int64) error
	openDiskCgroup() (diskCgroup, error)
	openCPUCgroup() (cpuCgroup, error)
}

// cpuCgroup limits one member's CPU time.
type cpuCgroup interface {
	processCgroup
	// setCPUQuota allows quotaMicroseconds of CPU time in each cpuPeriodMicroseconds. Zero is unlimited.
	setCPUQuota(quotaMicroseconds int64) error
}

// diskCgroup limits one member's disk bandwidth.
type diskCgroup interface {
	processCgroup
	// setDiskLimit limits the device that holds path.
	setDiskLimit(path string, limit DiskLimit) error
}
