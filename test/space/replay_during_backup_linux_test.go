package space

import (
	"context"
	"io"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// The backup keeps the space that the compactions between the deletions would free.
func TestMemberReplaysARecoveryWithinItsDiskDuringABackup(t *testing.T) {
	const stepCount = 10
	w := fillDisksWithKeys(t, 3, workloadShape{isCompacted: true})
	w.requireData()
	paused, keyCount := w.getFollower(1), len(w.valueSeeds)
	w.writer = w.openClient(w.GetMembers()[(paused.Index+1)%3])
	reader := w.openClient(paused)
	backup, err := reader.SnapshotWithVersion(t.Context())
	require.NoError(t, err)
	defer func() { _ = backup.Snapshot.Close() }()
	require.NoError(t, paused.Pause())
	for step := range stepCount - 1 {
		w.waitUntil("both members have freed the previous deletion", func() bool {
			return w.deleteKeys(step*keyCount/stepCount, (step+1)*keyCount/stepCount) == nil
		})
		w.writer.compactPhysically()
	}
	require.NoError(t, paused.Resume())
	w.waitUntil("the member has applied the deletions", func() bool {
		require.False(t, strings.Contains(paused.ReadLogTail(), "accepts no entries"), "the replay has filled the disk")
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		return reader.hasKeyCount(ctx, keyCount-(stepCount-1)*keyCount/stepCount)
	})
	if _, err = io.Copy(io.Discard, backup.Snapshot); err != nil {
		require.ErrorContains(t, err, "this member needs its disk space")
	}
}
