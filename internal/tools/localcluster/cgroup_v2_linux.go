package localcluster

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
)

const (
	subtreeControlFile = "cgroup.subtree_control"
	delegationHint     = "run the command under `systemd-run --user --scope -p Delegate=yes`"
)

// parentV2 is the cgroup in which this process started.
type parentV2 struct {
	own cgroupDirectory
	// namePrefix distinguishes this cluster's children.
	namePrefix string
	// leaf holds this process while the cluster exists, because a cgroup other
	// than the root cannot have both processes and controlled children. It is nil
	// if this process did not have to move.
	leaf *cgroupV2
}

func openParentV2(own cgroupDirectory, name string) (cgroupParent, error) {
	parent := &parentV2{own: own, namePrefix: name + "-"}
	if err := parent.enableMemoryController(); err != nil {
		return nil, errors.Join(fmt.Errorf("enable the memory controller in cgroup %q (%s): %w", own.Directory, delegationHint, err), parent.remove())
	}
	return parent, nil
}

func (p *parentV2) enableMemoryController() error {
	controllers, err := os.ReadFile(filepath.Join(p.own.Directory, subtreeControlFile))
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
	return p.own.writeFile(subtreeControlFile, "+memory")
}

func (p *parentV2) createCgroup(name string) (*cgroupV2, error) {
	directory, err := p.own.createSubdirectory(p.namePrefix + name)
	if err != nil {
		return nil, err
	}
	return &cgroupV2{cgroupDirectory: directory, parent: p.own}, nil
}

func (p *parentV2) createChild(name string, memoryLimitBytes int64) (memoryCgroup, error) {
	child, err := p.createCgroup(name)
	if err != nil {
		return nil, err
	}
	if err := child.setMemoryLimit(memoryLimitBytes); err != nil {
		return nil, errors.Join(err, child.remove())
	}
	// This fails on a kernel without swap accounting, which has no such limit to set.
	_ = child.writeFile("memory.swap.max", "0")
	return child, nil
}

func (p *parentV2) remove() error {
	if p.leaf == nil {
		return nil
	}
	leaf := p.leaf
	p.leaf = nil
	return errors.Join(p.own.writeFile(subtreeControlFile, "-memory -io -cpu"), p.own.addProcess(os.Getpid()), leaf.remove())
}

type cgroupV2 struct {
	cgroupDirectory
	parent cgroupDirectory
}

func (c *cgroupV2) setMemoryLimit(limitBytes int64) error {
	return c.writeFile("memory.max", "%d", limitBytes)
}

// openDiskCgroup returns c itself: version 2 has one hierarchy for all controllers.
func (c *cgroupV2) openDiskCgroup() (diskCgroup, error) {
	if err := c.parent.writeFile(subtreeControlFile, "+io"); err != nil {
		return nil, err
	}
	return c, nil
}

func (c *cgroupV2) setDiskLimit(path string, limit DiskLimit) error {
	major, minor, err := getDiskDevice(path)
	if err != nil {
		return err
	}
	return c.writeFile("io.max", "%d:%d rbps=%s wbps=%s riops=%[5]s wiops=%[5]s", major, minor,
		formatLimit(limit.ReadBytesPerSecond), formatLimit(limit.WriteBytesPerSecond), formatLimit(limit.OperationsPerSecond))
}

// openCPUCgroup returns c itself, as openDiskCgroup does.
func (c *cgroupV2) openCPUCgroup() (cpuCgroup, error) {
	if err := c.parent.writeFile(subtreeControlFile, "+cpu"); err != nil {
		return nil, err
	}
	return c, nil
}

func (c *cgroupV2) setCPUQuota(quotaMicroseconds int64) error {
	return c.writeFile("cpu.max", "%s %d", formatLimit(uint64(quotaMicroseconds)), cpuPeriodMicroseconds)
}

// formatLimit takes zero for no limit.
func formatLimit(limit uint64) string {
	if limit == 0 {
		return "max"
	}
	return strconv.FormatUint(limit, 10)
}
