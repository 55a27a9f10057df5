package space

import (
	"path/filepath"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestBackupThatWaitsForSpaceDoesNotBlockTheStop(t *testing.T) {
	c := startCluster(t, 1, 128<<20, "--value-copy-delay=1h")
	member := c.getLeader()
	// The flush of these keys needs more than the few blocks that a full tmpfs can have left.
	writer := c.openClient(member)
	for seed := range uint64(20) {
		_, err := writer.Put(c.newContext(), generateBytes(seed, 4000), "")
		require.NoError(t, err)
	}
	c.fillDiskAndReserve(member, 0)

	var backup sync.WaitGroup
	t.Cleanup(backup.Wait)
	ctx := c.newContext()
	backup.Go(func() { _, _ = writer.SnapshotWithVersion(ctx) })
	c.waitUntil("the backup has started", func() bool {
		directories, err := filepath.Glob(filepath.Join(member.DataDirectory, "temporary-*"))
		require.NoError(t, err)
		return len(directories) > 0
	})
	require.NoError(t, member.Stop(c.newContext()))
	require.NotContains(t, member.ReadLogTail(), "abandoning")
}
