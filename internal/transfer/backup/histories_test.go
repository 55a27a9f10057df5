package backup_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"levee.example/levee/internal/server/member/membertest"
	"levee.example/levee/internal/transfer/backup"
	"levee.example/levee/internal/transfer/snapshot"
)

func TestRevisionFromBeforeTheSnapshotOfANewHistoryIsRefused(t *testing.T) {
	t.Parallel()
	// The new history ends below the old one, or has passed it.
	for _, newWriteCount := range []int{2, 5} {
		t.Run(fmt.Sprint(newWriteCount), func(t *testing.T) {
			t.Parallel()
			f := newFixture(t)
			rollBack := f.copyMember()
			stopRecording := f.startRecording()
			revision, expected := f.putKey("key", "old"), readKeys(t, f.client, 0)
			f.putKey("key", "old")
			f.putKey("key", "old")
			oldTime := time.Now()
			f.waitUntilArchived()
			stopRecording()
			rollBack()
			for range newWriteCount {
				f.putKey("key", "new")
			}
			unobservedTime := time.Now()
			stopRecording = f.startRecording()
			newTime := time.Now()
			f.waitUntilArchived()
			stopRecording()

			f.requireExtractError(backup.Point{Revision: revision}, "two histories")
			f.requireExtractError(backup.Point{Revision: revision, Time: newTime}, "only from revision")
			f.requireExtractError(backup.Point{Revision: revision, Time: unobservedTime}, "which history")
			f.requireExtractError(backup.Point{Revision: revision, Time: time.Now()}, "which history")
			path, _, err := extractPoint(t, f.options.Store, backup.Point{Revision: revision, Time: oldTime})
			require.NoError(t, err)
			require.Equal(t, expected, readFileKeys(t, path))
		})
	}
}

func TestRebootWithoutLostWritesLeavesRevisionsUnambiguous(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	stopRecording := f.startRecording()
	revision := f.putKey("key", "first")
	f.putKey("key", "second")
	f.waitUntilArchived()
	stopRecording()
	f.copyMember()()
	f.startRecording()
	require.Positive(t, f.getMetric(gapMetricName))
	require.Equal(t, revision, f.extractRevision(backup.Point{Revision: revision}))
}

func TestRestoreAfterARollbackLeavesTwoHistories(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	rollBack := f.copyMember()
	stopRecording := f.startRecording()
	revision := f.putKey("key", "old")
	f.putKey("key", "old")
	f.waitUntilArchived()
	stopRecording()
	rollBack()
	f.putKey("key", "new")
	f.startRecording()()
	path, _, err := extractPoint(t, f.options.Store, backup.Point{})
	require.NoError(t, err)
	options := snapshot.RestoreOptions{SnapshotPath: path}
	options.Member.KeepsRevisions = true
	f.useMember(membertest.StartRestoredCluster(t, 1, options)[0])
	f.startRecording()
	f.requireExtractError(backup.Point{Revision: revision}, "two histories")
}
