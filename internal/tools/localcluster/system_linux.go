package localcluster

import (
	"fmt"
	"os"
	"syscall"

	"golang.org/x/sys/unix"
)

// newProcessAttributes makes the kernel kill a member if this process dies without calling Close.
func newProcessAttributes() *syscall.SysProcAttr {
	return &syscall.SysProcAttr{Setpgid: true, Pdeathsig: syscall.SIGKILL}
}

// getDiskDevice returns the numbers of the whole disk that holds path, because
// the kernel does not throttle partitions.
func getDiskDevice(path string) (major, minor int64, err error) {
	var stat unix.Stat_t
	if err := unix.Stat(path, &stat); err != nil {
		return 0, 0, fmt.Errorf("stat %q: %w", path, err)
	}
	devicePath := fmt.Sprintf("/sys/dev/block/%d:%d", unix.Major(stat.Dev), unix.Minor(stat.Dev))
	if _, err := os.Stat(devicePath + "/partition"); err == nil {
		devicePath += "/.."
	}
	numbers, err := os.ReadFile(devicePath + "/dev")
	if err != nil {
		return 0, 0, fmt.Errorf("%q is not on a block device: %w", path, err)
	}
	_, err = fmt.Sscanf(string(numbers), "%d:%d", &major, &minor)
	return major, minor, err
}
