//go:build !linux

package localcluster

import (
	"fmt"
	"runtime"
	"syscall"
)

func newProcessAttributes() *syscall.SysProcAttr { return &syscall.SysProcAttr{Setpgid: true} }

func openCgroupParent(string) (cgroupParent, error) {
	return nil, fmt.Errorf("%s has no cgroups", runtime.GOOS)
}
