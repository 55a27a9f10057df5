package snapshot_test

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"levee.example/levee/internal/storage/datadir"
	"levee.example/levee/internal/storage/integrity"
	"levee.example/levee/internal/storage/mvcc"
	"levee.example/levee/internal/transfer/snapshot"
)

// nearlyFullFS accepts every write, but reports less free space than a memtable has.
type nearlyFullFS struct{ vfs.FS }

func (nearlyFullFS) GetDiskUsage(string) (vfs.DiskUsage, error) {
	return vfs.DiskUsage{TotalBytes: 1 << 30, AvailBytes: 512 << 10}, nil
}

func TestRestoreIsDurableOnANearlyFullDisk(t *testing.T) {
	t.Parallel()
	options := newImportOptions(t, 10, 10)
	options.FS = nearlyFullFS{options.FS}
	options.MarkCompacted, options.RevisionBump = true, 1000
	result, err := snapshot.Restore(t.Context(), options)
	require.NoError(t, err)
	directory, err := datadir.Open(options.FS, options.DataDirectory)
	require.NoError(t, err)
	defer func() { require.NoError(t, directory.Close()) }()
	require.NoError(t, integrity.InspectGeneration(options.FS, directory.GetGeneration().Path, 0, func(store *mvcc.Store) error {
		revision, _ := store.GetRevisions()
		require.Equal(t, result.Revision, revision)
		require.NotEmpty(t, store.GetAppliedState().ClusterState)
		return nil
	}))
}
