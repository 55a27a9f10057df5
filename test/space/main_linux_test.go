package space

import (
	"fmt"
	"os"
	"os/exec"
	"syscall"
	"testing"

	"levee.example/levee/internal/bench/verify/verifytest"
)

// namespaceVariable is set in a process whose mounts no other process sees.
const namespaceVariable = "LEVEE_TEST_MOUNT_NAMESPACE"

func TestMain(m *testing.M) {
	if os.Getenv(namespaceVariable) == "" {
		child := exec.Command(os.Args[0], os.Args[1:]...)
		child.Stdout, child.Stderr, child.Env = os.Stdout, os.Stderr, append(os.Environ(), namespaceVariable+"=1")
		child.SysProcAttr = &syscall.SysProcAttr{
			Cloneflags: syscall.CLONE_NEWUSER | syscall.CLONE_NEWNS, Pdeathsig: syscall.SIGKILL,
			UidMappings: []syscall.SysProcIDMap{{HostID: os.Getuid(), Size: 1}}, GidMappings: []syscall.SysProcIDMap{{HostID: os.Getgid(), Size: 1}},
		}
		err := child.Run()
		if child.ProcessState != nil {
			os.Exit(child.ProcessState.ExitCode())
		}
		fmt.Fprintln(os.Stderr, "create a user namespace:", err)
	}
	os.Exit(verifytest.RunTests(m))
}
