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

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"

	"levee.example/levee/internal/server/member/membertest"
	"levee.example/levee/internal/transfer/backup"
	"levee.example/levee/internal/transfer/backup/objectstore"
	"levee.example/levee/internal/transfer/follow"
	"levee.example/levee/internal/transfer/snapshot"
)

func TestSecondCommandLeavesTheWorkDirectoryOfTheFirst(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	store, workDirectory := f.options.Store, t.TempDir()
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	f.options.WorkDirectory = workDirectory
	second, hasRun := f.options, false
	f.options.Store = faultyStore{Store: store, fault: func(name string) error {
		if strings.HasPrefix(name, "snapshots") {
			defer cancel()
			canceled, cancelSecond := context.WithCancel(ctx)
			cancelSecond()
			hasRun = errors.Is(backup.Record(canceled, second), backup.ErrOtherWriter)
			_, err := os.Stat(filepath.Join(workDirectory, "snapshot"))
			hasRun = hasRun && err == nil
		}
		return nil
	}}
	require.NoError(t, backup.Record(ctx, f.options))
	require.True(t, hasRun, "the second command must fail, and keep the snapshot")
	require.NoDirExists(t, workDirectory)
}

func TestCommandOfAnotherClusterLeavesAnArchiveInUse(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	f.options.Interval = 2 * time.Second
	f.startRecording()
	second := f.options
	second.WorkDirectory, second.Interval = t.TempDir(), 20*time.Millisecond
	second.Cluster = follow.Cluster{Endpoints: []string{restorePoint(t, f.options.Store, backup.Point{}).ClientURL}}
	ctx, cancel := context.WithTimeout(t.Context(), waitTimeout)
	defer cancel()
	require.ErrorIs(t, backup.Record(ctx, second), backup.ErrOtherWriter)
	revision := f.putKey("key", "value")
	f.waitUntilArchived()
	require.Equal(t, revision, f.extractRevision(backup.Point{}))
}

// repeatingStore creates each object twice, as an S3 client does whose first response is lost.
type repeatingStore struct{ objectstore.Store }

func (s repeatingStore) CreateObject(ctx context.Context, name string, content *io.SectionReader) error {
	return errors.Join(s.Store.CreateObject(ctx, name, io.NewSectionReader(content, 0, content.Size())), s.Store.CreateObject(ctx, name, content))
}

func TestLostResponseIsNoOtherWriter(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	f.options.Store = repeatingStore{f.options.Store}
	f.startRecording()
	require.Zero(t, f.getMetric("levee_backup_errors_total"))
}

func TestStartDeletesOnlyItsOwnIncompleteObjects(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	require.NoError(t, os.Mkdir(filepath.Join(f.path, "incomplete"), 0o700))
	for _, name := range []string{"head-1", "000000000001-2", "report.csv"} {
		require.NoError(t, os.WriteFile(filepath.Join(f.path, "incomplete", name), nil, 0o600))
	}
	f.startRecording()()
	require.Equal(t, []string{"incomplete/report.csv"}, f.listObjects("incomplete"))
}

// copyMember returns a function that starts the member again from its present data directory, as after a reboot.
func (f *fixture) copyMember() (rollBack func()) {
	copyDirectory := f.t.TempDir()
	restartMember := func(modify func()) {
		f.member.Stop()
		modify()
		f.member.Start()
		f.member.WaitUntilReady()
		f.useMember(f.member)
	}
	restartMember(func() { require.NoError(f.t, os.CopyFS(copyDirectory, os.DirFS(f.member.DataDirectory))) })
	return func() {
		restartMember(func() {
			// The witness lies outside the data directory, and would reveal the rollback.
			f.member.Arguments = append(f.member.Arguments, "--witness-directory="+f.t.TempDir(), "--state-directory="+f.t.TempDir())
			require.NoError(f.t, errors.Join(os.RemoveAll(f.member.DataDirectory), os.CopyFS(f.member.DataDirectory, os.DirFS(copyDirectory))))
		})
	}
}

func TestRolledBackMemberStartsAChain(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	rollBack := f.copyMember()
	stopRecording := f.startRecording()
	f.putKey("old", "")
	f.waitUntilArchived()
	stopRecording()
	rollBack()
	f.putKey("new/1", "")
	f.putKey("new/2", "")
	f.startRecording()
	require.Positive(t, f.getMetric("levee_backup_gap_timestamp_seconds"))
	path, _, err := extractPoint(t, f.options.Store, backup.Point{})
	require.NoError(t, err)
	require.Equal(t, readKeys(t, f.client, 0), readFileKeys(t, path))
}

func TestCloneWithTheSameIDsAndOtherWritesStartsAChain(t *testing.T) {
	t.Parallel()
	original, clone := newFixture(t), newFixture(t)
	stopRecording := original.startRecording()
	original.putKey("key", "original")
	original.waitUntilArchived()
	stopRecording()
	clone.startRecording()()
	clone.putKey("key", "clone")
	clone.putKey("later", "clone")
	for _, name := range original.listObjects("changes") {
		require.NoError(t, backup.CopyIDs(filepath.Join(original.path, name), filepath.Join(clone.path, clone.listObjects("changes")[0])))
	}
	clone.options.Store = original.options.Store
	clone.startRecording()
	clone.requireExtractError(backup.Point{Revision: 2}, "two histories")
	path, _, err := extractPoint(t, clone.options.Store, backup.Point{})
	require.NoError(t, err)
	require.Equal(t, readKeys(t, clone.client, 0), readFileKeys(t, path))
}

func TestSegmentWithoutAHistoryIDIsNotContinuedByALaterHistory(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	rollBack := f.copyMember()
	recordWithoutHistoryID := func() {
		f.putKey("old", "")
		f.startRecording()()
		for _, name := range f.listObjects("changes") {
			require.NoError(t, backup.RemoveHistoryID(filepath.Join(f.path, name)))
		}
	}
	recordWithoutHistoryID()
	recordWithoutHistoryID()
	require.Zero(t, f.getMetric(gapMetricName))
	rollBack()
	for _, key := range []string{"new/1", "new/2", "new/3"} {
		f.putKey(key, "")
	}
	f.startRecording()
	path, _, err := extractPoint(t, f.options.Store, backup.Point{})
	require.NoError(t, err)
	require.Equal(t, readKeys(t, f.client, 0), readFileKeys(t, path))
}

func TestTimeSelectsOneOfTwoHistories(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	rollBack, store := f.copyMember(), f.options.Store
	f.putKey("old/1", "")
	stopRecording := f.startRecording()
	revision, expected := f.putKey("old/2", ""), readKeys(t, f.client, 0)
	f.waitUntilArchived()
	time.Sleep(time.Second)
	idleTime := time.Now()
	f.waitUntilArchived()
	stopRecording()
	rollBack()

	// The first command of the new history ends before its snapshot.
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	interrupted := f.options
	interrupted.WorkDirectory, interrupted.Store = t.TempDir(), faultyStore{Store: store, fault: func(name string) error {
		if strings.HasPrefix(name, "snapshots") {
			cancel()
		}
		return nil
	}}
	require.NoError(t, backup.Record(ctx, interrupted))
	f.startRecording()
	f.putKey("new/1", "")
	f.putKey("new/2", "")
	newTime := time.Now()
	f.waitUntilArchived()
	f.requireExtractError(backup.Point{Revision: revision}, "two histories")
	for _, point := range []backup.Point{{Time: idleTime}, {Time: idleTime, Revision: revision}} {
		path, _, err := extractPoint(t, store, point)
		require.NoError(t, err)
		require.Equal(t, expected, readFileKeys(t, path))
	}
	path, _, err := extractPoint(t, store, backup.Point{Time: newTime, Revision: revision})
	require.NoError(t, err)
	require.Equal(t, readKeys(t, f.client, revision), readFileKeys(t, path))
}

func TestCommandOfAnotherHistoryLeavesAnArchiveInUse(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	rollBack := f.copyMember()
	f.options.Interval = time.Second
	f.startRecording()()
	rollBack()
	// Each read of the head finds a later one, as beside a running command.
	headPath := filepath.Join(f.path, "head")
	earlierHead, err := os.ReadFile(headPath)
	require.NoError(t, err)
	other := newFixture(t)
	other.startRecording()()
	laterHead, err := os.ReadFile(filepath.Join(other.path, "head"))
	require.NoError(t, err)
	heads := [][]byte{earlierHead, laterHead}
	f.options.WorkDirectory, f.options.Store = t.TempDir(), observedStore{f.options.Store, func(name string) {
		if name == "head" && len(heads) > 0 {
			require.NoError(t, os.WriteFile(headPath, heads[0], 0o600))
			heads = heads[1:]
		}
	}}
	ctx, cancel := context.WithTimeout(t.Context(), waitTimeout)
	defer cancel()
	require.ErrorIs(t, backup.Record(ctx, f.options), backup.ErrOtherWriter)
}

// A clone of several members has the cluster ID and the history ID of its original.
func TestSecondCommandOfOneHistoryLeavesAnArchiveInUse(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	// The retention of the second command would delete the first snapshot.
	f.options.SnapshotInterval = time.Millisecond
	stopRecording := f.startRecording()
	f.waitUntil(func() bool { return len(f.listObjects("snapshots")) >= 2 })
	stopRecording()
	f.options.Interval, f.options.SnapshotInterval = 2*time.Second, time.Hour
	f.startRecordingWithoutWaiting()
	snapshots := f.listObjects("snapshots")
	ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
	defer cancel()
	second := f.options
	second.Retention = time.Millisecond
	second.WorkDirectory, second.Store = t.TempDir(), faultyStore{Store: f.options.Store, fault: func(name string) error {
		t.Errorf("the second command writes %s", name)
		cancel()
		return context.Canceled
	}}
	require.ErrorIs(t, backup.Record(ctx, second), backup.ErrOtherWriter)
	require.Equal(t, snapshots, f.listObjects("snapshots"))
}

func TestArchiveContinuesAfterARestoreThatKeepsItsRevisions(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	stopRecording := f.startRecording()
	correct, mistake := f.putKey("key", "correct"), f.putKey("key", "mistake")
	f.waitUntilArchived()
	stopRecording()
	path, _, err := extractPoint(t, f.options.Store, backup.Point{Revision: correct})
	require.NoError(t, err)
	options := snapshot.RestoreOptions{SnapshotPath: path}
	options.Member.KeepsRevisions = true
	f.useMember(membertest.StartRestoredCluster(t, 1, options)[0])
	f.startRecording()()
	f.useMember(membertest.StartRestoredCluster(t, 1, options)[0])
	f.startRecording()
	require.Equal(t, correct, f.extractRevision(backup.Point{}))
	last := f.putKey("key", "last")
	f.waitUntilArchived()
	require.Equal(t, last, f.extractRevision(backup.Point{}))
	require.Equal(t, mistake, f.extractRevision(backup.Point{Revision: mistake}))
}

func TestAgeIsTrueWhileTheClusterIsUnreachable(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	f.startRecording()()
	f.member.Stop()
	stopTime := time.Now()
	f.metrics = prometheus.NewRegistry()
	options := f.options
	options.WorkDirectory, options.Metrics = t.TempDir(), f.metrics
	ctx, cancel := context.WithTimeout(t.Context(), 100*time.Millisecond)
	defer cancel()
	require.NoError(t, backup.Record(ctx, options))
	require.Less(t, time.Since(stopTime).Seconds(), f.getMetric("levee_backup_age_seconds"))
	require.Less(t, f.getMetric("levee_backup_age_seconds"), time.Hour.Seconds())
}

func TestFullArchiveAppliesAShorterRetention(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	f.options.SnapshotInterval = 50 * time.Millisecond
	stopRecording := f.startRecording()
	f.waitUntil(func() bool { return len(f.listObjects("snapshots")) >= 3 })
	stopRecording()
	f.options.Retention, f.options.SnapshotInterval = time.Nanosecond, time.Hour
	f.options.Store = faultyStore{Store: f.options.Store, fault: func(string) error {
		if names, err := os.ReadDir(filepath.Join(f.path, "snapshots")); err != nil || len(names) >= 3 {
			return errors.Join(err, errors.New("no space left on device"))
		}
		return nil
	}}
	f.startRecording()
}

func TestLeaseThatEndsBetweenTwoCommandsIsNotRestored(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	var ids []clientv3.LeaseID
	grantLease := func() {
		granted, err := f.client.Grant(t.Context(), 1000)
		require.NoError(t, err)
		ids = append(ids, granted.ID)
		f.putKey("key", "", clientv3.WithLease(granted.ID))
	}
	// The first two are in the snapshot, and the last is in a segment.
	grantLease()
	grantLease()
	stopRecording := f.startRecording()
	grantLease()
	f.waitUntilArchived()
	stopRecording()
	for _, id := range ids[1:] {
		_, err := f.client.Revoke(t.Context(), id)
		require.NoError(t, err)
	}
	f.startRecording()
	f.waitUntil(func() bool {
		path, _, err := extractPoint(t, f.options.Store, backup.Point{})
		require.NoError(t, err)
		isExact := false
		require.NoError(t, snapshot.ReadContents(t.Context(), path, 0, nil, func(contents snapshot.Contents) error {
			ttlSeconds, err := contents.ReadLeaseTTLs()
			for id := range ttlSeconds {
				isExact = len(ttlSeconds) == 1 && int64(id) == int64(ids[0])
			}
			return err
		}))
		return isExact
	})
}

// observedStore calls beforeOpen with the name of each object that is read.
type observedStore struct {
	objectstore.Store
	beforeOpen func(name string)
}

func (s observedStore) OpenObject(ctx context.Context, name string) (io.ReadCloser, error) {
	s.beforeOpen(name)
	return s.Store.OpenObject(ctx, name)
}

func TestVerifyIgnoresObjectsThatExpireMeanwhile(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	f.options.SnapshotInterval = 50 * time.Millisecond
	stopRecording := f.startRecording()
	for range 3 {
		f.putKey("key", "")
		f.waitUntilArchived()
		snapshotCount := len(f.listObjects("snapshots"))
		f.waitUntil(func() bool { return len(f.listObjects("snapshots")) > snapshotCount+1 })
	}
	stopRecording()
	var hasExpired atomic.Bool
	f.options.Retention, f.options.SnapshotInterval = time.Nanosecond, time.Hour
	intervals, err := backup.Verify(t.Context(), observedStore{f.options.Store, func(name string) {
		if name != "head" && !hasExpired.Swap(true) {
			f.startRecording()()
		}
	}}, t.TempDir(), func(string, int64, int64) {})
	require.NoError(t, err)
	require.Len(t, intervals, 1)
	require.Len(t, f.listObjects("snapshots"), 1)
}
