package watch

import (
	"testing"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"levee.example/levee/internal/storage/mvcc"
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
	f.CompactPhysically(f.Put("filler", ""))
	deletionRevision := f.Delete("deleted later")

	require.Equal(t, "newest", string(f.resumeWatch(ClientV3, "unchanged", "", startRevision).Events[0].Kv.Value))
	require.EqualValues(t, deletionRevision, f.resumeWatch(ClientV3, "deleted later", "", startRevision).Events[0].Kv.ModRevision)
	for _, key := range []string{"first", "changed", "deleted", "recreated", "missing"} {
		require.NotZero(t, f.resumeWatch(ClientV3, key, "", startRevision).CompactRevision, key)
	}
	require.NotZero(t, f.resumeWatch(ClientV3, "range", "s", startRevision).CompactRevision)
	require.NotZero(t, f.resumeWatch(GRPCClient, "other client", "", startRevision).CompactRevision)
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
