package localcluster

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"runtime"
	"sync/atomic"
	"syscall"
)

// launchScript executes its arguments after it has read a line. The parent moves
// the shell into the cgroups before it writes that line, so the server is
// charged from its first instruction and finds its own limit at start-up.
const launchScript = `read -r line && exec "$@"`

// process is one run of a server. It leads its own process group.
type process struct {
	id              int
	isExitRequested atomic.Bool
	// exited is closed after state is set.
	exited chan struct{}
	state  *os.ProcessState
}

// startProcess calls prepare with the new process's ID before the process
// executes arguments[0].
func startProcess(arguments, environment []string, logPath string, prepare func(processID int) error) (*process, error) {
	logFile, err := os.OpenFile(logPath, os.O_CREATE|os.O_WRONLY|os.O_APPEND, 0o600)
	if err != nil {
		return nil, err
	}
	defer func() { _ = logFile.Close() }()
	command := exec.Command("/bin/sh", append([]string{"-c", launchScript, "sh"}, arguments...)...)
	command.Env, command.Stdout, command.Stderr = environment, logFile, logFile
	command.SysProcAttr = newProcessAttributes()
	standardInput, err := command.StdinPipe()
	if err != nil {
		return nil, err
	}

	started := &process{exited: make(chan struct{})}
	startResult := make(chan error)
	go func() {
		// The parent-death signal is sent when the creating thread exits, so
		// that thread must live as long as the process.
		runtime.LockOSThread()
		defer runtime.UnlockOSThread()
		err := command.Start()
		startResult <- err
		if err == nil {
			_ = command.Wait() // ProcessState holds the result.
			started.state = command.ProcessState
			close(started.exited)
		}
	}()
	if err := <-startResult; err != nil {
		return nil, err
	}
	started.id = command.Process.Pid
	if err = prepare(started.id); err == nil {
		_, err = io.WriteString(standardInput, "\n")
	}
	if err != nil {
		return nil, errors.Join(err, started.terminate(context.Background(), syscall.SIGKILL))
	}
	return started, nil
}

func (p *process) hasExited() bool {
	select {
	case <-p.exited:
		return true
	default:
		return false
	}
}

// sendSignal signals the whole group, which includes the children of a wrapper script.
func (p *process) sendSignal(signal syscall.Signal) error {
	if p.hasExited() {
		return nil
	}
	// For a group whose processes have all exited, Linux returns ESRCH and macOS EPERM.
	if err := syscall.Kill(-p.id, signal); err != nil && !errors.Is(err, syscall.ESRCH) && !errors.Is(err, syscall.EPERM) {
		return fmt.Errorf("send signal %q to process group %d: %w", signal, p.id, err)
	}
	return nil
}

// terminate sends signal, also to a paused process, and waits for the exit.
func (p *process) terminate(ctx context.Context, signal syscall.Signal) error {
	if p.hasExited() {
		return nil
	}
	p.isExitRequested.Store(true)
	if err := errors.Join(p.sendSignal(signal), p.sendSignal(syscall.SIGCONT)); err != nil {
		return err
	}
	select {
	case <-p.exited:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}
