package backup_test

import (
	"context"
	"errors"
	"io"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"levee.example/levee/internal/server/member/membertest"
	"levee.example/levee/internal/storage/mvcc"
	"levee.example/levee/internal/transfer/backup"
	"levee.example/levee/internal/transfer/backup/objectstore"
	"levee.example/levee/internal/transfer/snapshot"
)

func flipMiddleByte(t *testing.T, path string) {
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	content[len(content)/2] ^= 1
	require.NoError(t, os.WriteFile(path, content, 0o600))
}

func TestEveryMissingOrDamagedObjectIsNamed(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	stopRecording := f.startRecording()
	early := f.putKey("key", "early")
	f.waitUntilArchived()
	f.putKey("key", "late")
	f.waitUntilArchived()
	stopRecording()
	segments := f.listObjects("changes")
	lastSegment := segments[len(segments)-1]
	foreignContent, err := os.ReadFile(filepath.Join(f.path, segments[1]))
	require.NoError(t, err)
	for _, name := range []string{"head", f.listObjects("snapshots")[0], segments[0], lastSegment} {
		path := filepath.Join(f.path, name)
		original, err := os.ReadFile(path)
		require.NoError(t, err)
		damagedContents := [][]byte{nil, {}, original[:len(original)-1], append([]byte{original[0] ^ 1}, original[1:]...)}
		if strings.HasPrefix(name, "changes") {
			damagedContents = append(damagedContents, foreignContent)
		}
		for _, content := range damagedContents {
			if require.NoError(t, os.Remove(path)); content != nil {
				require.NoError(t, os.WriteFile(path, content, 0o600))
			}
			f.requireExtractError(backup.Point{}, name)
			_, err := f.verifyArchive()
			require.ErrorContains(t, err, name)
			require.NoError(t, os.WriteFile(path, original, 0o600))
		}
	}

	// The revisions before a damaged segment remain, and the next session replaces its chain.
	flipMiddleByte(t, filepath.Join(f.path, lastSegment))
	require.Equal(t, early, f.extractRevision(backup.Point{Revision: early}))
	last := f.putKey("key", "last")
	f.startRecording()
	require.Equal(t, last, f.extractRevision(backup.Point{}))
}

func TestCompactionAndRestoreStartNewChains(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	stopRecording := f.startRecording()
	archived := f.putKey("key", "archived")
	f.waitUntilArchived()
	stopRecording()
	missed := f.putKey("key", "missed")
	compacted := f.putKey("key", "compacted")
	_, err := f.client.Compact(t.Context(), int64(compacted))
	require.NoError(t, err)
	stopRecording = f.startRecording()
	last := f.putKey("key", "last")
	f.waitUntilArchived()
	stopRecording()
	f.requireExtractError(backup.Point{Revision: missed}, "has missed revisions, and changes/")

	restored := restorePoint(t, f.options.Store, backup.Point{Revision: archived})
	f.useMember(membertest.StartCluster(t, 1)[0])
	f.options.WorkDirectory = t.TempDir()
	require.ErrorIs(t, backup.Record(t.Context(), f.options), backup.ErrOtherCluster)
	f.useMember(restored)
	stopRecording = f.startRecording()
	afterRestore := f.putKey("new", "value")
	f.waitUntilArchived()
	stopRecording()

	intervals, err := f.verifyArchive()
	require.NoError(t, err)
	var bounds []mvcc.Revision
	for _, interval := range intervals {
		bounds = append(bounds, interval.FirstRevision, interval.LastRevision)
	}
	require.Equal(t, []mvcc.Revision{1, archived, compacted, last, afterRestore - 1, afterRestore}, bounds)
	require.Equal(t, last, f.extractRevision(backup.Point{Revision: last}))
	require.Equal(t, readKeys(t, f.client, 0), readKeys(t, restorePoint(t, f.options.Store, backup.Point{}).NewClient(), 0))
}

func TestRunningCommandFollowsARestoreAtTheSameAddress(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	f.startRecording()
	f.putKey("key", "restored")
	path := f.member.SaveBackup()
	replaced := f.putKey("key", "replaced")
	f.waitUntilArchived()
	f.member.Stop()
	f.member.DataDirectory = t.TempDir()
	f.member.Arguments = append(f.member.Arguments, "--data-dir", f.member.DataDirectory)
	f.member.RestoreBackup([]*membertest.Member{f.member}, snapshot.RestoreOptions{SnapshotPath: path})
	f.member.Start()
	f.member.WaitUntilReady()
	f.useMember(f.member)
	f.putKey("new", "value")
	f.waitUntilArchived()
	path, _, err := extractPoint(t, f.options.Store, backup.Point{})
	require.NoError(t, err)
	require.Equal(t, readKeys(t, f.client, 0), readFileKeys(t, path))
	require.Equal(t, replaced, f.extractRevision(backup.Point{Revision: replaced}))
}

// faultyStore calls fault before each write, and fails the write with its error.
type faultyStore struct {
	objectstore.Store
	fault func(name string) error
}

func (s faultyStore) CreateObject(ctx context.Context, name string, content *io.SectionReader) error {
	if err := s.fault(name); err != nil {
		return err
	}
	return s.Store.CreateObject(ctx, name, content)
}

func (s faultyStore) ReplaceObject(ctx context.Context, name string, content *io.SectionReader) error {
	if err := s.fault(name); err != nil {
		return err
	}
	return s.Store.ReplaceObject(ctx, name, content)
}

func TestAgeRisesWhileTheStoreFailsAndNothingIsLost(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	var failingPrefix atomic.Value
	failingPrefix.Store("none")
	f.options.Store = faultyStore{Store: f.options.Store, fault: func(name string) error {
		if strings.HasPrefix(name, failingPrefix.Load().(string)) {
			return errors.New("injected failure")
		}
		return nil
	}}
	f.startRecording()
	failingPrefix.Store("changes")
	revision := f.putKey("key", "during the failure")
	writeTime := time.Now()
	f.waitUntil(func() bool { return f.getMetric("levee_backup_errors_total") > 0 })
	require.Less(t, time.Since(writeTime).Seconds(), f.getMetric("levee_backup_age_seconds"))
	failingPrefix.Store("head")
	f.waitUntil(func() bool { return f.getMetric("levee_backup_errors_total") > 1 })
	failingPrefix.Store("none")
	f.putKey("other", "value")
	f.waitUntilArchived()
	require.Equal(t, readKeys(t, f.client, revision), readKeys(t, restorePoint(t, f.options.Store, backup.Point{Revision: revision}).NewClient(), 0))
	require.Len(t, f.listObjects("snapshots"), 1)
}

func TestSecondWriterReplacesNoSegment(t *testing.T) {
	t.Parallel()
	runSecondWriter(t, newFixture(t))
}

func runSecondWriter(t *testing.T, f *fixture) {
	store := f.options.Store
	var conflictingName string
	f.options.WorkDirectory, f.options.Store = t.TempDir(), faultyStore{Store: store, fault: func(name string) error {
		if name == "head" {
			return nil
		}
		conflictingName = name
		return store.CreateObject(t.Context(), name, io.NewSectionReader(strings.NewReader("other"), 0, 5))
	}}
	require.ErrorIs(t, backup.Record(t.Context(), f.options), backup.ErrOtherWriter)
	content, err := store.OpenObject(t.Context(), conflictingName)
	require.NoError(t, err)
	actual, err := io.ReadAll(content)
	require.NoError(t, errors.Join(err, content.Close()))
	require.Equal(t, "other", string(actual))
}

func TestRetentionKeepsASnapshotFromBeforeIt(t *testing.T) {
	t.Parallel()
	runRetention(t, newFixture(t))
}

func runRetention(t *testing.T, f *fixture) {
	f.options.SnapshotInterval, f.options.Retention = 100*time.Millisecond, 500*time.Millisecond
	stopRecording := f.startRecording()
	expired := f.putKey("key", "expired")
	f.waitUntilArchived()
	f.putKey("key", "retained")
	f.waitUntilArchived()
	segments := f.listObjects("changes")
	last := f.putKey("key", "last")
	f.waitUntil(func() bool { return f.listObjects("changes")[0] > segments[len(segments)-1] })
	f.waitUntilArchived()
	stopRecording()
	intervals, err := f.verifyArchive()
	require.NoError(t, err)
	require.Len(t, intervals, 1)
	require.GreaterOrEqual(t, time.Since(intervals[0].FirstTime), f.options.Retention)
	f.requireExtractError(backup.Point{Revision: expired}, "it starts with revision")
	require.Equal(t, last, f.extractRevision(backup.Point{}))
}
