package backup_test

import (
	"fmt"
	"regexp"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"

	"levee.example/levee/internal/server/member/membertest"
	"levee.example/levee/internal/storage/mvcc"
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

// The archive's last write does not show these rollbacks, so they look like a reboot.
func TestRevisionBeforeAnUnverifiableRollbackNeedsATime(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		oldLastWrite, newLastWrite clientv3.Op
		isCompacted                bool
	}{
		"compacted last write": {clientv3.OpPut("last", "old"), clientv3.OpPut("last", "new"), true},
		"equal last write":     {clientv3.OpPut("last", "equal"), clientv3.OpPut("last", "equal"), false},
		"equal last deletion":  {clientv3.OpDelete("key"), clientv3.OpDelete("key"), false},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := newFixture(t)
			rollBack := f.copyMember()
			stopRecording := f.startRecording()
			revision, expected := f.putKey("key", "old"), readKeys(t, f.client, 0)
			_, err := f.client.Do(t.Context(), test.oldLastWrite)
			require.NoError(t, err)
			f.waitUntilArchived()
			stopRecording()
			rollBack()
			require.Equal(t, revision, f.putKey("key", "new"))
			_, err = f.client.Do(t.Context(), test.newLastWrite)
			require.NoError(t, err)
			later := f.putKey("later", "new")
			if test.isCompacted {
				_, err = f.client.Compact(t.Context(), int64(later))
				require.NoError(t, err)
			}
			f.startRecording()
			require.Equal(t, expected, f.extractWithSuggestedTime(revision))
			require.Equal(t, later, f.extractRevision(backup.Point{Revision: later}))
		})
	}
}

// extractWithSuggestedTime requires that revision alone is refused, and returns its keys with the --time of that error.
func (f *fixture) extractWithSuggestedTime(revision mvcc.Revision) []string {
	_, _, err := extractPoint(f.t, f.options.Store, backup.Point{Revision: revision})
	require.ErrorContains(f.t, err, "two histories")
	suggestedTime, err := time.Parse(time.RFC3339Nano, regexp.MustCompile(`--time (\S+)`).FindStringSubmatch(err.Error())[1])
	require.NoError(f.t, err)
	path, _, err := extractPoint(f.t, f.options.Store, backup.Point{Revision: revision, Time: suggestedTime})
	require.NoError(f.t, err)
	return readFileKeys(f.t, path)
}

func TestRevisionsBeforeARebootRemainRestorable(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	stopRecording := f.startRecording()
	first := f.putKey("key", "first")
	last := f.putKey("key", "second")
	f.waitUntilArchived()
	stopRecording()
	f.copyMember()()
	f.startRecording()
	require.Positive(t, f.getMetric(gapMetricName))
	for _, revision := range []mvcc.Revision{first, last} {
		require.Equal(t, readKeys(t, f.client, revision), f.extractWithSuggestedTime(revision))
	}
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
