package watch

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"levee.example/levee/internal/storage/mvcc"
	"levee.example/levee/internal/storage/mvcc/mvcctest"
)

// resumeWatch returns the first response after the creation of a watch of key. Its key is written meanwhile.
func (f *fixture) resumeWatch(kind ClientKind, key, rangeEnd string, startRevision mvcc.Revision) *pb.WatchResponse {
	s := f.openStreamOf(Client{Kind: kind})
	s.createWatch(&pb.WatchCreateRequest{Key: []byte(key), RangeEnd: []byte(rangeEnd), StartRevision: int64(startRevision)})
	f.Put(key, "newest")
	return s.requireResponse()
}

func TestCompactedWatchOfClientV3ResumesOnlyIfItsKeyIsUnchanged(t *testing.T) {
	t.Parallel()
	f := newFixture(t, Options{})
	for _, key := range []string{"unchanged", "deleted later", "changed", "deleted", "recreated", "range", "other client"} {
		f.Put(key, "old")
	}
	startRevision := f.Put("first", "")
	f.Put("changed", "new")
	f.Delete("deleted")
	f.Delete("recreated")
	f.Put("recreated", "old")
	f.Put("missing", "")
	f.Delete("missing")
	f.CompactPhysically(f.Put("filler", ""))
	deletionRevision := f.Delete("deleted later")

	require.Equal(t, "newest", string(f.resumeWatch(ClientV3, "unchanged", "", startRevision).Events[0].Kv.Value))
	require.EqualValues(t, deletionRevision, f.resumeWatch(ClientV3, "deleted later", "", startRevision).Events[0].Kv.ModRevision)
	for _, key := range []string{"first", "changed", "deleted", "recreated", "missing"} {
		require.NotZero(t, f.resumeWatch(ClientV3, key, "", startRevision).CompactRevision, key)
	}
	require.NotZero(t, f.resumeWatch(ClientV3, "range", "s", startRevision).CompactRevision)
	require.NotZero(t, f.resumeWatch(NonGRPCClient, "other client", "", startRevision).CompactRevision)
}

// writeInitialKeys returns a revision at which each key exists, and has no event.
func writeInitialKeys(store *mvcctest.Fixture) mvcc.Revision {
	for _, key := range []string{"unchanged", "deleted later", "changed", "deleted", "recreated", "range", "other client"} {
		store.Put(key, "old")
	}
	return store.Put("filler", "")
}

// changeKeys writes the history that a test compacts at the revision before deletionRevision.
func changeKeys(store *mvcctest.Fixture) (deletionRevision mvcc.Revision) {
	store.Put("changed", "new")
	store.Delete("deleted")
	store.Delete("recreated")
	store.Put("recreated", "old")
	for _, key := range []string{"missing", "range/key"} {
		store.Put(key, "")
		store.Delete(key)
	}
	store.Put("filler", "")
	return store.Delete("deleted later")
}

// requireOnlyUnchangedKeysResume watches the keys of writeInitialKeys from startRevision, and then calls removeHistory.
func (f *fixture) requireOnlyUnchangedKeysResume(startRevision, deletionRevision mvcc.Revision, removeHistory func()) {
	shared, other := f.openStreamOf(Client{Kind: ClientV3}), f.openStreamWithUserAgent(pythonUserAgent)
	keys := map[int64]string{}
	for _, key := range []string{"changed", "unchanged", "deleted", "deleted later", "recreated", "missing", "range"} {
		request := &pb.WatchCreateRequest{Key: []byte(key), StartRevision: int64(startRevision), PrevKv: true}
		if key == "range" {
			request.RangeEnd = []byte("rangf")
		}
		keys[shared.createWatch(request).WatchId] = key
	}
	other.createWatch(&pb.WatchCreateRequest{Key: []byte("other client"), StartRevision: int64(startRevision)})
	removeHistory()
	putRevision := f.Put("unchanged", "newest")

	// Each watch has one response, and a cancellation has no event.
	eventRevisions := map[string]mvcc.Revision{}
	for range keys {
		response := shared.requireResponse()
		key := keys[response.WatchId]
		require.Equal(f.t, response.CompactRevision == 0, len(response.Events) == 1, "response %v", response)
		for _, event := range response.Events {
			require.Equal(f.t, "old", string(event.PrevKv.Value), key)
			eventRevisions[key] = mvcc.Revision(event.Kv.ModRevision)
		}
	}
	require.Equal(f.t, map[string]mvcc.Revision{"unchanged": putRevision, "deleted later": deletionRevision}, eventRevisions)
	require.NotZero(f.t, other.requireResponse().CompactRevision)
}

func TestWatchOfAnUnchangedKeyOutlivesACompactionDuringItsCatchUp(t *testing.T) {
	t.Parallel()
	f := newFixture(t, Options{MonitorInterval: time.Millisecond})
	startRevision, deletionRevision := writeInitialKeys(f.Fixture), changeKeys(f.Fixture)
	waitUntil(t, func() bool { return f.hub.recentRevision.Load() > int64(deletionRevision) })
	releaseWorker := f.occupyCatchUpWorker()
	f.requireOnlyUnchangedKeysResume(startRevision, deletionRevision, func() {
		f.CompactPhysically(deletionRevision - 1)
		releaseWorker()
	})
}

func TestWatchOfAnUnchangedKeyOutlivesACompactedSnapshot(t *testing.T) {
	t.Parallel()
	f, leader := newFixture(t, Options{}), mvcctest.New(t, mvcctest.Options{})
	writeInitialKeys(f.Fixture)
	writeInitialKeys(leader)
	deletionRevision := changeKeys(leader)
	leader.CompactPhysically(deletionRevision - 1)
	f.requireOnlyUnchangedKeysResume(0, deletionRevision, func() { f.InstallSnapshot(leader) })
}

func TestWatchDoesNotResumeAcrossARecovery(t *testing.T) {
	t.Parallel()
	for name, skipRevisions := range map[string]func(*mvcc.Writer) error{
		"compacting": func(writer *mvcc.Writer) error { return writer.SetRevisions(minForeignRevision, minForeignRevision) },
		"with a gap": func(writer *mvcc.Writer) error {
			require.NoError(t, writer.AddRevisionGap(100))
			return writer.SetRevisions(100, 100)
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := newFixture(t, Options{})
			// The client has seen a change of the key at the next revision, which the recovery has lost.
			startRevision := f.Put("key", "old") + 2
			writer := f.Store.BeginWrite()
			require.NoError(t, skipRevisions(writer))
			require.NoError(t, writer.Commit(mvcc.AppliedState{Index: 2, Term: 1}))
			s := f.openStreamOf(Client{Kind: ClientV3})
			s.createWatch(&pb.WatchCreateRequest{Key: []byte("key"), StartRevision: int64(startRevision)})
			require.NotZero(t, s.requireResponse().CompactRevision)
		})
	}
}

// After a compaction error, a candidate of npm's etcd3 waits indefinitely in Watcher.cancel, and blocks its election.
func TestCompactedWatchOfNodeResumesOnlyIfItsKeyIsUnchanged(t *testing.T) {
	t.Parallel()
	f := newFixture(t, Options{})
	f.Put("unchanged", "old")
	startRevision := f.Put("changed", "old")
	f.CompactPhysically(f.Put("filler", ""))
	for key, isCompacted := range map[string]bool{"unchanged": false, "changed": true} {
		s := f.openStreamWithUserAgent(nodeUserAgent)
		s.createWatch(&pb.WatchCreateRequest{Key: []byte(key), StartRevision: int64(startRevision)})
		revision := f.Put(key, "new")
		response := s.requireResponse()
		require.Equal(t, isCompacted, response.CompactRevision != 0, "key %s", key)
		if !isCompacted {
			require.EqualValues(t, revision, response.Events[0].Kv.ModRevision)
		}
	}
}
