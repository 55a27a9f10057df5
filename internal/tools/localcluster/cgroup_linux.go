package localcluster

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"syscall"
	"time"

	"levee.example/levee/internal/base/cgroupstat"
)

const (
	// A cgroup stays busy until the kernel has released the last thread of its exited processes.
	cgroupRemovalTimeout  = 2 * time.Second
	cgroupRemovalInterval = 10 * time.Millisecond
)

func openCgroupParent(name string) (cgroupParent, error) {
	own, err := cgroupstat.FindOwn("memory")
	if err != nil {
		return nil, err
	}
	if own.IsUnified {
		return openParentV2(cgroupDirectory{own}, name)
	}
	return openParentV1(cgroupDirectory{own}, name)
}

// cgroupDirectory has the operations that are the same in both cgroup versions.
type cgroupDirectory struct{ cgroupstat.Cgroup }

func (d cgroupDirectory) createSubdirectory(name string) (cgroupDirectory, error) {
	child := cgroupDirectory{d.GetChild(name)}
	return child, os.MkdirAll(child.Directory, 0o755)
}

func (d cgroupDirectory) writeFile(name, format string, arguments ...any) error {
	return os.WriteFile(filepath.Join(d.Directory, name), fmt.Appendf(nil, format, arguments...), 0)
}

func (d cgroupDirectory) addProcess(processID int) error {
	return d.writeFile("cgroup.procs", "%d", processID)
}

func (d cgroupDirectory) readMemoryUsage(usage *Usage) (err error) {
	if usage.Memory, err = d.ReadMemory(); err != nil {
		return err
	}
	usage.OOMKillCount, err = d.ReadOOMKillCount()
	return err
}

func (d cgroupDirectory) remove() error {
	for deadline := time.Now().Add(cgroupRemovalTimeout); ; time.Sleep(cgroupRemovalInterval) {
		err := os.Remove(d.Directory)
		if errors.Is(err, os.ErrNotExist) {
			return nil
		}
		if !errors.Is(err, syscall.EBUSY) || time.Now().After(deadline) {
			return err
		}
	}
}
