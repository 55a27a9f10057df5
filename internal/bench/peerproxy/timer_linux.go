package peerproxy

import (
	"os"
	"time"

	"golang.org/x/sys/unix"
)

// preciseTimer is a timerfd. The runtime's timers fire up to a millisecond late in an idle process.
type preciseTimer struct {
	*os.File
	descriptor int
}

func newPreciseTimer() (preciseTimer, error) {
	descriptor, err := unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_NONBLOCK|unix.TFD_CLOEXEC)
	if err != nil {
		return preciseTimer{}, os.NewSyscallError("timerfd_create", err)
	}
	return preciseTimer{File: os.NewFile(uintptr(descriptor), "timerfd"), descriptor: descriptor}, nil
}

// sleepUntil must not run concurrently with Close.
func (t preciseTimer) sleepUntil(wakeTime time.Time) error {
	duration := time.Until(wakeTime)
	if duration <= 0 {
		return nil
	}
	if err := unix.TimerfdSettime(t.descriptor, 0, &unix.ItimerSpec{Value: unix.NsecToTimespec(duration.Nanoseconds())}, nil); err != nil {
		return os.NewSyscallError("timerfd_settime", err)
	}
	var expirationCount [8]byte
	_, err := t.Read(expirationCount[:])
	return err
}
