package watch

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"levee.example/levee/internal/resource/budget"
	"levee.example/levee/internal/storage/mvcc"
	"levee.example/levee/internal/storage/mvcc/mvcctest"
	"levee.example/levee/internal/tools/expectedfailure"
)

// isPrefixResumed reports whether clientv3's watch of name+"/" from startRevision gets a later event, and not a cancellation.
func (f *fixture) isPrefixResumed(name string, startRevision mvcc.Revision) bool {
	return f.resumeWatch(ClientV3, name+"/", name+"0", startRevision).CompactRevision == 0
}

func TestCompactedRangeWatchOfClientV3ResumesOnlyIfItsRangeIsUnchanged(t *testing.T) {
	t.Parallel()
	f := newFixture(t, Options{MonitorInterval: 20 * time.Millisecond})
	for _, name := range []string{"unchanged", "changed", "deleted", "changed later"} {
		f.Put(name+"/key", "old")
	}
	startRevision := f.Put("first/key", "")
	f.Put("changed/key", "new")
	f.Put("transient/key", "")
	f.Delete("transient/key")
	// This revision takes two steps of the scan.
	var operations []mvcctest.Operation
	for index := range summaryStepEventCount {
		operations = append(operations, newPut(fmt.Sprint("filler/", index), ""))
	}
	f.CompactPhysically(f.Apply(append(operations, newDelete("deleted/key"))...))
	f.Put("other", "")
	compacted := f.Put("last/key", "")
	laterRevision := f.Put("changed later/key", "new")
	f.CompactPhysically(compacted)

	require.EqualValues(t, laterRevision, f.resumeWatch(ClientV3, "changed later/", "changed later0", startRevision).Events[0].Kv.ModRevision)
	for _, name := range []string{"unchanged", "empty"} {
		require.True(t, f.isPrefixResumed(name, startRevision), name)
	}
	for _, name := range []string{"first", "changed", "deleted", "transient", "last"} {
		require.False(t, f.isPrefixResumed(name, startRevision), name)
	}
	require.False(t, f.isPrefixResumed("probe", 1), "a watch from revision 1 must report the compaction revision")
	require.NotZero(t, f.resumeWatch(NonGRPCClient, "other client/", "other client0", startRevision).CompactRevision)
}

func TestRangeWatchDoesNotResumeAcrossUnknownHistory(t *testing.T) {
	t.Parallel()
	const startRevision, importedRevision = 4, 5
	skipRevisions := func(f *fixture) {
		writer := f.Store.BeginWrite()
		require.NoError(f.t, writer.SetRevisions(100, 0))
		require.NoError(f.t, writer.Commit(mvcc.AppliedState{Index: 100, Term: 1}))
	}
	for name, writeHistory := range map[string]func(*fixture){
		"skipped revisions": skipRevisions,
		"skipped revisions before an event": func(f *fixture) {
			skipRevisions(f)
			writer := f.Store.BeginWrite()
			require.NoError(f.t, writer.Import(mvcc.Version{Key: []byte("other/000000"), Sequence: mvcc.Sequence{Revision: 101}}, mvcc.ValueReference{}, true))
			require.NoError(f.t, writer.Commit(mvcc.AppliedState{Index: 101, Term: 1}))
		},
		"snapshot": func(f *fixture) {
			leader := mvcctest.New(f.t, mvcctest.Options{})
			putKeys(leader, "other/", 5, 1)
			leader.Put("idle/key", "")
			leader.Delete("idle/key")
			leader.CompactPhysically(leader.Put("filler", ""))
			f.InstallSnapshot(leader)
		},
		"import": func(*fixture) {},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			var options Options
			if name == "import" {
				options.GetImportedRevision = func() mvcc.Revision { return importedRevision }
			}
			f := newFixture(t, options)
			f.putKeys("other/", 5, 1)
			writeHistory(f)
			writer := f.Store.BeginWrite()
			current, _ := writer.GetRevisions()
			require.NoError(t, writer.SetRevisions(current, current))
			require.NoError(t, writer.Commit(mvcc.AppliedState{Index: 102, Term: 1}))
			s := f.openStreamOf(Client{Kind: ClientV3})
			s.createWatch(newPrefixRequest("idle/", startRevision))
			require.NotZero(t, s.requireResponse().CompactRevision)
		})
	}
}

// A new Hub knows nothing of the revisions that were compacted before it started.
func TestIdleRangeWatchResumesOnARestartedMember(t *testing.T) {
	t.Parallel()
	expectedfailure.Run(t, "the watch resumed as compacted", func(t *testing.T) {
		f := newFixture(t, Options{})
		startRevision := f.Put("first", "")
		f.CompactPhysically(f.Put("second", ""))
		options := f.hub.options
		options.Cache, options.Registerer = budget.NewFixedCache(8<<20), nil
		f.hub.Close()
		var err error
		f.hub, err = NewHub(options)
		require.NoError(t, err)
		require.True(t, f.isPrefixResumed("idle", startRevision), "the watch resumed as compacted")
	})
}
