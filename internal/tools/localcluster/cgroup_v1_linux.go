package localcluster

import (
	"cmp"
	"errors"
	"path/filepath"

	"levee.example/levee/internal/base/cgroupstat"
)

// unlimitedSocketBytes turns socket accounting on, which version 1 does only for
// a cgroup that has a socket limit, and is too large to ever apply.
const unlimitedSocketBytes = int64(1) << 50

// parentV1 is a cluster's cgroup in the memory hierarchy.
type parentV1 struct{ cgroupDirectory }

func openParentV1(own cgroupDirectory, name string) (cgroupParent, error) {
	directory, err := own.createSubdirectory(name)
	if err != nil {
		return nil, err
	}
	return parentV1{directory}, nil
}

func (p parentV1) createChild(name string, memoryLimitBytes int64) (memoryCgroup, error) {
	directory, err := p.createSubdirectory(name)
	if err != nil {
		return nil, err
	}
	child := &cgroupV1{cgroupDirectory: directory, qualifiedName: filepath.Base(p.Directory) + "-" + name}
	if err := errors.Join(
		child.setMemoryLimit(memoryLimitBytes),
		child.writeFile("memory.kmem.tcp.limit_in_bytes", "%d", unlimitedSocketBytes),
		child.writeFile("memory.swappiness", "0"),
	); err != nil {
		return nil, errors.Join(err, child.remove())
	}
	return child, nil
}

// cgroupV1 is a member's cgroup in the hierarchy of one controller.
type cgroupV1 struct {
	cgroupDirectory
	// qualifiedName names the member's cgroups in the hierarchies that have no parentV1.
	qualifiedName string
}

func (c *cgroupV1) setMemoryLimit(limitBytes int64) error {
	return c.writeFile("memory.limit_in_bytes", "%d", limitBytes)
}

// createInHierarchy creates the member's cgroup in the hierarchy of another controller.
func (c *cgroupV1) createInHierarchy(controller string) (*cgroupV1, error) {
	own, err := cgroupstat.FindOwn(controller)
	if err != nil {
		return nil, err
	}
	directory, err := cgroupDirectory{own}.createSubdirectory(c.qualifiedName)
	return &cgroupV1{cgroupDirectory: directory, qualifiedName: c.qualifiedName}, err
}

func (c *cgroupV1) openCPUCgroup() (cpuCgroup, error) {
	cpu, err := c.createInHierarchy("cpu")
	if err != nil {
		return nil, err
	}
	return cpu, nil
}

func (c *cgroupV1) setCPUQuota(quotaMicroseconds int64) error {
	const unlimitedQuota = -1
	return errors.Join(c.writeFile("cpu.cfs_period_us", "%d", cpuPeriodMicroseconds), c.writeFile("cpu.cfs_quota_us", "%d", cmp.Or(quotaMicroseconds, unlimitedQuota)))
}

func (c *cgroupV1) openDiskCgroup() (diskCgroup, error) {
	disk, err := c.createInHierarchy("blkio")
	if err != nil {
		return nil, err
	}
	return disk, nil
}

func (c *cgroupV1) setDiskLimit(path string, limit DiskLimit) error {
	major, minor, err := getDiskDevice(path)
	if err != nil {
		return err
	}
	setRate := func(name string, rate uint64) error {
		return c.writeFile("blkio.throttle."+name+"_device", "%d:%d %d", major, minor, rate)
	}
	return errors.Join(
		setRate("read_bps", limit.ReadBytesPerSecond), setRate("write_bps", limit.WriteBytesPerSecond),
		setRate("read_iops", limit.OperationsPerSecond), setRate("write_iops", limit.OperationsPerSecond))
}
