package localcluster

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"github.com/containerd/cgroups/v3/cgroup1"
	"github.com/opencontainers/runtime-spec/specs-go"

	"levee.example/levee/internal/base/cgroupstat"
)

// unlimitedSocketBytes turns socket accounting on, which version 1 does only for
// a cgroup that has a socket limit, and is too large to ever apply.
const unlimitedSocketBytes = int64(1) << 50

// cgroupV1 is a cgroup in the hierarchy of one controller.
type cgroupV1 struct {
	// name is the path relative to the cgroup of this process.
	name       string
	controller cgroup1.Name
	cgroup     cgroup1.Cgroup
}

func createCgroupV1(name string, controller cgroup1.Name, resources *specs.LinuxResources) (*cgroupV1, error) {
	cgroup, err := cgroup1.New(cgroup1.NestedPath(name), resources, cgroupstat.WithController(controller))
	if err != nil {
		return nil, err
	}
	if len(cgroup.Subsystems()) == 0 {
		return nil, fmt.Errorf("the %s controller is not mounted", controller)
	}
	return &cgroupV1{name: name, controller: controller, cgroup: cgroup}, nil
}

func openParentV1(name string) (cgroupParent, error) {
	parent, err := createCgroupV1(name, cgroup1.Memory, &specs.LinuxResources{})
	if err != nil {
		return nil, err
	}
	return parent, nil
}

func (c *cgroupV1) createChild(name string, memoryLimitBytes int64) (memoryCgroup, error) {
	child, err := createCgroupV1(filepath.Join(c.name, name), cgroup1.Memory, &specs.LinuxResources{Memory: &specs.LinuxMemory{
		Limit:      &memoryLimitBytes,
		KernelTCP:  new(unlimitedSocketBytes),
		Swappiness: new(uint64(0)),
	}})
	if err != nil {
		return nil, err
	}
	return child, nil
}

func (c *cgroupV1) addProcess(processID int) error { return c.cgroup.AddProc(uint64(processID)) }

func (c *cgroupV1) readMemoryUsage(usage *Usage) (err error) {
	usage.Memory, usage.OOMKillCount, err = cgroupstat.NewReaderV1(c.cgroup)()
	return err
}

// createInHierarchy creates the member's cgroup in the hierarchy of another controller.
func (c *cgroupV1) createInHierarchy(controller cgroup1.Name, resources *specs.LinuxResources) (*cgroupV1, error) {
	return createCgroupV1(filepath.Dir(c.name)+"-"+filepath.Base(c.name), controller, resources)
}

func (c *cgroupV1) openCPUCgroup(quotaMicroseconds int64) (processCgroup, error) {
	cpu, err := c.createInHierarchy(cgroup1.Cpu, &specs.LinuxResources{CPU: &specs.LinuxCPU{Quota: &quotaMicroseconds, Period: new(uint64(cpuPeriodMicroseconds))}})
	if err != nil {
		return nil, err
	}
	return cpu, nil
}

func (c *cgroupV1) openDiskCgroup() (diskCgroup, error) {
	disk, err := c.createInHierarchy(cgroup1.Blkio, &specs.LinuxResources{})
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
	newLimits := func(rate uint64) []specs.LinuxThrottleDevice {
		return []specs.LinuxThrottleDevice{{LinuxBlockIODevice: specs.LinuxBlockIODevice{Major: major, Minor: minor}, Rate: rate}}
	}
	return c.cgroup.Update(&specs.LinuxResources{BlockIO: &specs.LinuxBlockIO{
		ThrottleReadBpsDevice: newLimits(limit.ReadBytesPerSecond), ThrottleWriteBpsDevice: newLimits(limit.WriteBytesPerSecond),
		ThrottleReadIOPSDevice: newLimits(limit.OperationsPerSecond), ThrottleWriteIOPSDevice: newLimits(limit.OperationsPerSecond),
	}})
}

func (c *cgroupV1) remove() error {
	if err := c.cgroup.Delete(); err != nil && !errors.Is(err, cgroup1.ErrCgroupDeleted) && !errors.Is(err, os.ErrNotExist) {
		return fmt.Errorf("remove %s cgroup %q: %w", c.controller, c.name, err)
	}
	return nil
}
