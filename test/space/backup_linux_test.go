package space

import (
	"io"
	"path/filepath"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"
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

func TestSlowBackupBlocksNoDeletionOnAFullDisk(t *testing.T) {
	const stepCount = 16
	w := fillDisksWithKeys(t, 1, workloadShape{isCompacted: true})
	member := w.getLeader()
	backup, err := w.openClient(member).SnapshotWithVersion(w.newContext())
	require.NoError(t, err)
	defer func() { _ = backup.Snapshot.Close() }()
	for step := range stepCount - 1 {
		first, end := formatKey(step*len(w.valueSeeds)/stepCount), formatKey((step+1)*len(w.valueSeeds)/stepCount)
		response, err := w.writer.Delete(w.newContext(), first, clientv3.WithRange(end))
		if err != nil {
			require.ErrorContains(t, err, "database space exceeded")
			break
		}
		_, err = w.writer.Compact(w.newContext(), response.Header.Revision)
		require.NoError(t, err)
	}
	_, err = w.writer.Get(w.newContext(), "probe")
	require.NoError(t, err)
	directories, err := filepath.Glob(filepath.Join(member.DataDirectory, "temporary-*"))
	require.NoError(t, err)
	if len(directories) == 0 {
		_, err = io.Copy(io.Discard, backup.Snapshot)
		require.ErrorContains(t, err, "this member needs its disk space", "the calls have waited for the end of the backup")
	}
}
