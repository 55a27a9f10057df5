package regression

import (
	"context"
	"crypto/rand"
	"errors"
	"io"
	"net"
	"os"
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
	"time"
	"unsafe"

	"github.com/prometheus/procfs"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"levee.example/levee/internal/bench/verify/verifytest"
	"levee.example/levee/internal/tools/localcluster"
)

// interceptCommand makes the test binary act as a launcher of a member.
const interceptCommand = "intercept-disk-calls"

// diskInterceptor suspends each sync, rename and unlink of the members until a
// hook returns. It uses seccomp notifications: unlike a block I/O limit they
// need no privilege, and cannot stall the file system's journal for others.
type diskInterceptor struct {
	// command starts a member under the interceptor.
	command []string
	hook    atomic.Pointer[func(processID int)]
}

// executeIntercepted installs the filter, sends its listener to socketPath and
// executes the command. It returns only an error.
func executeIntercepted(socketPath string, command []string) error {
	runtime.LockOSThread() // The filter belongs to this thread, which survives the exec.
	connection, err := net.Dial("unix", socketPath)
	if err != nil {
		return err
	}
	filter := []unix.SockFilter{{Code: unix.BPF_LD | unix.BPF_W | unix.BPF_ABS}} // Loads the call's number.
	for _, number := range []uint32{unix.SYS_FSYNC, unix.SYS_FDATASYNC, unix.SYS_RENAMEAT, unix.SYS_RENAMEAT2, unix.SYS_UNLINKAT} {
		filter = append(filter,
			unix.SockFilter{Code: unix.BPF_JMP | unix.BPF_JEQ | unix.BPF_K, K: number, Jf: 1},
			unix.SockFilter{Code: unix.BPF_RET | unix.BPF_K, K: unix.SECCOMP_RET_USER_NOTIF})
	}
	filter = append(filter, unix.SockFilter{Code: unix.BPF_RET | unix.BPF_K, K: unix.SECCOMP_RET_ALLOW})
	if err := unix.Prctl(unix.PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0); err != nil {
		return err
	}
	program := unix.SockFprog{Len: uint16(len(filter)), Filter: &filter[0]}
	listener, _, errno := unix.Syscall(unix.SYS_SECCOMP, unix.SECCOMP_SET_MODE_FILTER, unix.SECCOMP_FILTER_FLAG_NEW_LISTENER, uintptr(unsafe.Pointer(&program)))
	if errno != 0 {
		return errno
	}
	if _, _, err := connection.(*net.UnixConn).WriteMsgUnix([]byte{0}, unix.UnixRights(int(listener)), nil); err != nil {
		return err
	}
	return unix.Exec(command[0], command, os.Environ())
}

func startDiskInterceptor(t *testing.T) *diskInterceptor {
	t.Helper()
	executable, err := os.Executable()
	require.NoError(t, err)
	socketPath := "@levee-test-" + rand.Text()
	listener, err := net.ListenUnix("unix", &net.UnixAddr{Name: socketPath})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, listener.Close()) })
	d := &diskInterceptor{command: append([]string{executable, interceptCommand, socketPath}, verifytest.GetServerCommand(t)...)}
	d.setHook(nil)
	go func() {
		for connection, err := listener.AcceptUnix(); err == nil; connection, err = listener.AcceptUnix() {
			go func() {
				if err := d.serveProcess(connection); err != nil && t.Context().Err() == nil {
					t.Errorf("intercept disk calls: %v", err)
				}
			}()
		}
	}()
	return d
}

// setHook sets the function that runs, concurrently, before each call. It may be nil.
func (d *diskInterceptor) setHook(hook func(processID int)) { d.hook.Store(&hook) }

// serveProcess answers one process's notifications until the process exits.
func (d *diskInterceptor) serveProcess(connection *net.UnixConn) error {
	defer func() { _ = connection.Close() }()
	control := make([]byte, unix.CmsgSpace(4))
	if _, _, _, _, err := connection.ReadMsgUnix(make([]byte, 1), control); errors.Is(err, io.EOF) {
		return nil // The launcher was killed.
	} else if err != nil {
		return err
	}
	messages, err := unix.ParseSocketControlMessage(control)
	if err != nil {
		return err
	}
	descriptors, err := unix.ParseUnixRights(&messages[0])
	if err != nil {
		return err
	}
	listener := descriptors[0]
	defer func() { _ = unix.Close(listener) }()
	var calls sync.WaitGroup
	defer calls.Wait()
	for {
		polled := []unix.PollFd{{Fd: int32(listener), Events: unix.POLLIN}}
		if _, err := unix.Poll(polled, -1); err != nil && !errors.Is(err, unix.EINTR) || polled[0].Revents&unix.POLLHUP != 0 {
			return err
		}
		// These are struct seccomp_notif and struct seccomp_notif_resp. Both ioctls
		// fail only if the call was interrupted or its process has exited.
		var notification struct {
			id              uint64
			threadID, flags uint32
			data            [64]byte
		}
		if polled[0].Revents&unix.POLLIN == 0 {
			continue
		}
		if _, _, errno := unix.Syscall(unix.SYS_IOCTL, uintptr(listener), unix.SECCOMP_IOCTL_NOTIF_RECV, uintptr(unsafe.Pointer(&notification))); errno != 0 {
			continue
		}
		calls.Go(func() {
			d.runHook(int(notification.threadID))
			response := struct {
				id, value    uint64
				errno, flags uint32
			}{id: notification.id, flags: unix.SECCOMP_USER_NOTIF_FLAG_CONTINUE}
			_, _, _ = unix.Syscall(unix.SYS_IOCTL, uintptr(listener), unix.SECCOMP_IOCTL_NOTIF_SEND, uintptr(unsafe.Pointer(&response)))
		})
	}
}

func (d *diskInterceptor) runHook(threadID int) {
	if hook := *d.hook.Load(); hook != nil {
		if thread, err := procfs.NewProc(threadID); err == nil {
			if status, err := thread.NewStatus(); err == nil {
				hook(status.TGID)
			}
		}
	}
}

// limitBandwidth delays each member's calls until a disk of bytesPerSecond would
// have written all that the member has written. It returns a function that ends the limit.
func (d *diskInterceptor) limitBandwidth(t *testing.T, bytesPerSecond int64, members ...*localcluster.Member) (removeLimit func()) {
	t.Helper()
	ctx, cancel := context.WithCancel(t.Context())
	startTime, initialBytes := time.Now(), map[int]int64{}
	getWrittenBytes := func(processID int) (writtenBytes int64) {
		if process, err := procfs.NewProc(processID); err == nil {
			counters, _ := process.IO() // Zero if the process has exited.
			writtenBytes = int64(counters.WriteBytes)
		}
		return writtenBytes
	}
	for _, member := range members {
		initialBytes[member.GetProcessID()] = getWrittenBytes(member.GetProcessID())
	}
	d.setHook(func(processID int) {
		if initial, isLimited := initialBytes[processID]; isLimited {
			writeDuration := time.Duration(getWrittenBytes(processID)-initial) * time.Second / time.Duration(bytesPerSecond)
			select {
			case <-time.After(time.Until(startTime.Add(writeDuration))):
			case <-ctx.Done():
			}
		}
	})
	return cancel
}

// stallDisks suspends the calls of the members' current processes until resume is called.
func (d *diskInterceptor) stallDisks(t *testing.T, members ...*localcluster.Member) (resume func()) {
	ctx, cancel := context.WithCancel(t.Context())
	isStalled := map[int]bool{}
	for _, member := range members {
		isStalled[member.GetProcessID()] = true
	}
	d.setHook(func(processID int) {
		if isStalled[processID] {
			<-ctx.Done()
		}
	})
	return cancel
}
