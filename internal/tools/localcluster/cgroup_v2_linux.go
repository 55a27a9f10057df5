package localcluster

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"github.com/containerd/cgroups/v3/cgroup2"

	"levee.example/levee/internal/base/cgroupstat"
)

const (
	unifiedMountPoint = "/sys/fs/cgroup"
	delegationHint    = "run the command under `systemd-run --user --scope -p Delegate=yes`"
)

// parentV2 is the cgroup in which this process started. The library's NewChild
// and ToggleControllers also write to all its ancestors, so they are not used.
type parentV2 struct {
	// path is relative to unifiedMountPoint.
	path string
	// namePrefix distinguishes this cluster's children.
	namePrefix string
	// leaf holds this process while the cluster exists, because a cgroup other
	// than the root cannot have both processes and controlled children. It is nil
	// if this process did not have to move.
	leaf *cgroupV2
}

func openParentV2(name string) (cgroupParent, error) {
	path, err := cgroup2.PidGroupPath(os.Getpid())
	if err != nil {
		return nil, err
	}
	parent := &parentV2{path: path, namePrefix: name + "-"}
	if err := parent.enableMemoryController(); err != nil {
		return nil, errors.Join(fmt.Errorf("enable the memory controller in cgroup %q (%s): %w", path, delegationHint, err), parent.remove())
	}
	return parent, nil
}

func (p *parentV2) enableMemoryController() error {
	controllers, err := os.ReadFile(filepath.Join(unifiedMountPoint, p.path, "cgroup.subtree_control"))
	if err != nil {
		return err
	}
	if p.leaf, err = p.createCgroup("clients"); err != nil {
		return err
	}
	if slices.Contains(strings.Fields(string(controllers)), "memory") {
		// Creating the leaf proved the permission, and this process can stay.
		err, p.leaf = p.leaf.remove(), nil
		return err
	}
	if err := p.leaf.addProcess(os.Getpid()); err != nil {
		return err
	}
	return p.writeFile("cgroup.subtree_control", "+memory")
}

func (p *parentV2) writeFile(name, content string) error {
	return os.WriteFile(filepath.Join(unifiedMountPoint, p.path, name), []byte(content), 0)
}

func (p *parentV2) createCgroup(name string) (*cgroupV2, error) {
	path := filepath.Join(p.path, p.namePrefix+name)
	if err := os.Mkdir(filepath.Join(unifiedMountPoint, path), 0o755); err != nil {
		return nil, err
	}
	manager, err := cgroup2.Load(path)
	if err != nil {
		return nil, err
	}
	return &cgroupV2{parent: p, manager: manager}, nil
}

func (p *parentV2) createChild(name string, memoryLimitBytes int64) (memoryCgroup, error) {
	child, err := p.createCgroup(name)
	if err != nil {
		return nil, err
	}
	if err := child.manager.Update(&cgroup2.Resources{Memory: &cgroup2.Memory{Max: &memoryLimitBytes}}); err != nil {
		return nil, errors.Join(err, child.remove())
	}
	// This fails on a kernel without swap accounting, which has no such limit to set.
	_ = child.manager.Update(&cgroup2.Resources{Memory: &cgroup2.Memory{Swap: new(int64(0))}})
	return child, nil
}

func (p *parentV2) remove() error {
	if p.leaf == nil {
		return nil
	}
	leaf := p.leaf
	p.leaf = nil
	return errors.Join(
		p.writeFile("cgroup.subtree_control", "-memory -io -cpu"),
		p.writeFile("cgroup.procs", strconv.Itoa(os.Getpid())),
		leaf.remove())
}

type cgroupV2 struct {
	parent  *parentV2
	manager *cgroup2.Manager
}

func (c *cgroupV2) addProcess(processID int) error { return c.manager.AddProc(uint64(processID)) }

func (c *cgroupV2) readMemoryUsage(usage *Usage) (err error) {
	usage.Memory, usage.OOMKillCount, err = cgroupstat.NewReaderV2(c.manager)()
	return err
}

// openDiskCgroup returns c itself: version 2 has one hierarchy for all controllers.
func (c *cgroupV2) openDiskCgroup() (diskCgroup, error) {
	if err := c.parent.writeFile("cgroup.subtree_control", "+io"); err != nil {
		return nil, err
	}
	return c, nil
}

func (c *cgroupV2) setDiskLimit(path string, limit DiskLimit) error {
	major, minor, err := getDiskDevice(path)
	if err != nil {
		return err
	}
	return c.manager.Update(&cgroup2.Resources{IO: &cgroup2.IO{Max: []cgroup2.Entry{
		{Type: cgroup2.ReadBPS, Major: major, Minor: minor, Rate: cmp.Or(limit.ReadBytesPerSecond, math.MaxUint64)},
		{Type: cgroup2.WriteBPS, Major: major, Minor: minor, Rate: cmp.Or(limit.WriteBytesPerSecond, math.MaxUint64)},
		{Type: cgroup2.ReadIOPS, Major: major, Minor: minor, Rate: cmp.Or(limit.OperationsPerSecond, math.MaxUint32)},
		{Type: cgroup2.WriteIOPS, Major: major, Minor: minor, Rate: cmp.Or(limit.OperationsPerSecond, math.MaxUint32)},
	}}})
}

// openCPUCgroup returns c itself, as openDiskCgroup does.
func (c *cgroupV2) openCPUCgroup(quotaMicroseconds int64) (processCgroup, error) {
	if err := c.parent.writeFile("cgroup.subtree_control", "+cpu"); err != nil {
		return nil, err
	}
	return c, c.manager.Update(&cgroup2.Resources{CPU: &cgroup2.CPU{Max: cgroup2.NewCPUMax(&quotaMicroseconds, new(uint64(cpuPeriodMicroseconds)))}})
}

func (c *cgroupV2) remove() error {
	if err := c.manager.Delete(); err != nil && !errors.Is(err, os.ErrNotExist) {
		return err
	}
	return nil
}
