package mvcc_test

import (
	"bytes"
	"os"
	"path/filepath"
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

// listUnprotectedFiles returns the value files without a salt and the tables without a mask.
func listUnprotectedFiles(t *testing.T, directory string) (unprotected []string) {
	const tableMagic = "\xf0\x9f\xaa\xb3\xf0\x9f\xaa\xb3"
	paths, err := filepath.Glob(filepath.Join(directory, "*", "*"))
	require.NoError(t, err)
	for _, path := range paths {
		contents, _ := os.ReadFile(path) // Background work can have deleted the file.
		if filepath.Ext(path) == ".run" && !strings.Contains(filepath.Base(path), "-") || filepath.Ext(path) == ".sst" && bytes.HasSuffix(contents, []byte(tableMagic)) {
			unprotected = append(unprotected, path)
		}
	}
	return unprotected
}

func TestFilesOfAnEarlierFormatAreRewrittenAfterTheUpgrade(t *testing.T) {
	t.Parallel()
	directory, disk := t.TempDir(), &testDisk{maxStepBytes: 256 << 10}
	f := mvcctest.New(t, mvcctest.Options{
		Store: mvcc.Options{FS: vfs.Default, Directory: directory, Disk: disk, CopyDelay: 40 * time.Millisecond}, Log: raftlog.Options{Directory: t.TempDir()},
	})
	// The tables reach the last level, and the run is oversized. A small run and tables of level 0 follow.
	putLargeValues(f)
	require.NoError(t, f.Store.Defragment(t.Context()))
	f.Put("last", "value")
	f.Flush()
	require.NotEmpty(t, listUnprotectedFiles(t, directory))

	// This postpones the rewrite until after a restart.
	disk.isNearlyFull.Store(true)
	f.UpgradeFormat()
	f.Flush()
	f.Restart()
	disk.isNearlyFull.Store(false)
	require.EventuallyWithT(t, func(collect *assert.CollectT) {
		assert.Empty(collect, listUnprotectedFiles(t, directory))
	}, time.Minute, 10*time.Millisecond)
	f.Restart()
	requireEqualToModel(t, f.Store, f.Model)
}
