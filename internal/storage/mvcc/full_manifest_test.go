package mvcc_test

import (
	"os"
	"os/exec"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"levee.example/levee/internal/storage/mvcc"
	"levee.example/levee/internal/storage/mvcc/mvcctest"
)

func TestManifestWriteOnAFullDiskExitsWithoutAPanic(t *testing.T) {
	t.Parallel()
	const childVariable = "LEVEE_TEST_FILLS_MANIFEST"
	if os.Getenv(childVariable) == "" {
		child := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^"+t.Name()+"$")
		child.Env = append(os.Environ(), childVariable+"=1")
		output, _ := child.CombinedOutput()
		require.Equal(t, 1, child.ProcessState.ExitCode(), "%s", output)
		require.Contains(t, string(output), "is full; add space and start again")
		return
	}
	var isDiskFull atomic.Bool
	fs := errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpFileWrite && strings.Contains(operation.Path, "MANIFEST") && isDiskFull.Load() {
			return syscall.ENOSPC
		}
		return nil
	}))
	f := mvcctest.New(t, mvcctest.Options{Store: mvcc.Options{FS: fs, OnFatalError: func(error) {}}})
	f.Put("key", "value")
	isDiskFull.Store(true)
	require.NoError(t, f.Store.Close())
}
