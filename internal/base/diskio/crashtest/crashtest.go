// Package crashtest simulates a crash before every operation that changes a file system.
package crashtest

import (
	"fmt"
	"math/rand/v2"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
)

// FS is a file system in memory that passes crashed copies of itself to a check.
type FS struct {
	vfs.FS
	memory *vfs.MemFS

	// mutex guards random and serializes the calls of check.
	mutex  sync.Mutex
	random *rand.Rand
	check  func(crashed vfs.FS, operation string)
}

// NewFS returns an empty FS that calls Crash before each write operation.
func NewFS(random *rand.Rand, check func(crashed vfs.FS, operation string)) *FS {
	fs := &FS{memory: vfs.NewCrashableMem(), random: random, check: check}
	fs.FS = errorfs.Wrap(fs.memory, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind.ReadOrWrite() == errorfs.OpIsWrite {
			fs.Crash(fmt.Sprintf("before operation %d on %s", operation.Kind, operation.Path))
		}
		return nil
	}))
	return fs
}

// Crash checks three copies, which keep none, a random half, and all of the
// unsynced blocks and directory entries.
func (f *FS) Crash(operation string) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	for _, percent := range []int{0, 50, 100} {
		crashed := f.memory.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: percent, RNG: f.random})
		f.check(crashed, fmt.Sprintf("crash %s, keeping %d%% of unsynced data", operation, percent))
	}
}
