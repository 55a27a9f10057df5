package mvcc_test

import (
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"levee.example/levee/internal/storage/mvcc"
	"levee.example/levee/internal/storage/mvcc/mvcctest"
	"levee.example/levee/internal/storage/raftlog"
)

func listUnsaltedFiles(t *testing.T, directory string) []string {
	paths, err := filepath.Glob(filepath.Join(directory, "values", "*.run"))
	require.NoError(t, err)
	return slices.DeleteFunc(paths, func(path string) bool { return strings.Contains(filepath.Base(path), "-") })
}

func TestValueFilesOfAnEarlierFormatAreRewrittenAfterTheUpgrade(t *testing.T) {
	t.Parallel()
	directory, disk := t.TempDir(), &testDisk{maxStepBytes: 256 << 10}
	f := mvcctest.New(t, mvcctest.Options{
		Store: mvcc.Options{FS: vfs.Default, Directory: directory, Disk: disk, CopyDelay: 40 * time.Millisecond}, Log: raftlog.Options{Directory: t.TempDir()},
	})
	// The first run is oversized, and the second is small.
	putLargeValues(f)
	require.NoError(t, f.Store.Defragment(t.Context()))
	f.Put("last", "value")
	f.Flush()
	require.NotEmpty(t, listUnsaltedFiles(t, directory))

	// This postpones the rewrite until after a restart.
	disk.isNearlyFull.Store(true)
	f.UpgradeFormat()
	f.Flush()
	f.Restart()
	disk.isNearlyFull.Store(false)
	require.EventuallyWithT(t, func(collect *assert.CollectT) {
		assert.Empty(collect, listUnsaltedFiles(t, directory))
	}, time.Minute, 10*time.Millisecond)
	f.Restart()
	requireEqualToModel(t, f.Store, f.Model)
}
