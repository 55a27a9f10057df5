package watch

import (
	"fmt"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"levee.example/levee/internal/resource/budget"
	"levee.example/levee/internal/storage/datadir"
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

// newStoringFixture has a Hub that stores its summary in a data directory.
func newStoringFixture(t *testing.T, monitorInterval time.Duration) (*fixture, *datadir.Directory) {
	directory, err := datadir.Open(vfs.NewMem(), "data")
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, directory.Close()) })
	return newFixture(t, Options{SummaryStorage: directory, MonitorInterval: monitorInterval}), directory
}

// restartHub calls whileStopped without a Hub.
func (f *fixture) restartHub(whileStopped func()) {
	options := f.hub.options
	options.Cache, options.Registerer = budget.NewFixedCache(8<<20), nil
	f.hub.Close()
	whileStopped()
	var err error
	f.hub, err = NewHub(options)
	require.NoError(f.t, err)
}

func TestIdleRangeWatchResumesOnARestartedMember(t *testing.T) {
	t.Parallel()
	// With this interval, only the stop records the compaction.
	f, _ := newStoringFixture(t, time.Hour)
	startRevision := f.Put("first", "")
	f.Put("changed/key", "")
	compacted := f.Put("second", "")
	f.Compact(compacted)
	f.restartHub(func() { require.NoError(t, f.Store.WaitForReclamation(t.Context(), compacted)) })
	require.True(t, f.isPrefixResumed("idle", startRevision), "the watch resumed as compacted")
	require.False(t, f.isPrefixResumed("changed", startRevision))
}

func TestIdleRangeWatchResumesAfterACrashInTheFirstCompaction(t *testing.T) {
	t.Parallel()
	f, directory := newStoringFixture(t, time.Hour)
	startRevision := f.Put("first", "")
	f.Put("changed/key", "")
	// A crash does not release the pin of the Hub, and leaves the summary from before the compaction.
	pin, err := f.Store.AcquirePin(startRevision)
	require.NoError(t, err)
	defer pin.Release()
	summary, err := directory.ReadChangedKeys()
	require.NoError(t, err)
	f.Compact(f.Put("second", ""))
	f.restartHub(func() { require.NoError(t, directory.WriteChangedKeys(summary)) })
	require.True(t, f.isPrefixResumed("idle", startRevision), "the watch resumed as compacted")
	require.False(t, f.isPrefixResumed("changed", startRevision))
}

func TestSummaryIsStoredBeforeItsEventsAreReclaimed(t *testing.T) {
	t.Parallel()
	f, directory := newStoringFixture(t, 20*time.Millisecond)
	f.Put("first", "")
	compacted := f.Put("second", "")
	f.CompactPhysically(compacted)
	summary, err := directory.ReadChangedKeys()
	require.NoError(t, err)
	require.Contains(t, string(summary), fmt.Sprintf(`"next_revision":%d,`, compacted+1))
}

func TestStoredSummaryHidesNoChange(t *testing.T) {
	t.Parallel()
	for name, replaceSummary := range map[string]string{
		"outdated":        "",
		"malformed":       "{",
		"unknown version": `{"version": 2, "first_revision": 2, "next_revision": 100}`,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f, directory := newStoringFixture(t, 20*time.Millisecond)
			startRevision := f.Put("first", "")
			f.CompactPhysically(f.Put("second", ""))
			// An earlier release compacts without a summary.
			f.restartHub(func() {
				f.Put("changed/key", "")
				f.Delete("changed/key")
				f.CompactPhysically(f.Put("third", ""))
				if replaceSummary != "" {
					require.NoError(t, directory.WriteChangedKeys([]byte(replaceSummary)))
				}
			})
			require.False(t, f.isPrefixResumed("changed", startRevision))
		})
	}
}

func TestSummaryAheadOfItsStoreSkipsNoRevision(t *testing.T) {
	t.Parallel()
	f, directory := newStoringFixture(t, 20*time.Millisecond)
	startRevision := f.Put("first", "")
	f.CompactPhysically(f.Put("second", ""))
	f.restartHub(func() {
		require.NoError(t, directory.WriteChangedKeys([]byte(`{"version": 1, "first_revision": 2, "next_revision": 100}`)))
	})
	expectedRevision := f.Put("idle/key", "")
	require.EqualValues(t, expectedRevision, f.resumeWatch(ClientV3, "idle/", "idle0", startRevision).Events[0].Kv.ModRevision)
}

// A snapshot has neither the compacted events nor its sender's summary.
func TestIdleRangeWatchResumesAfterASnapshot(t *testing.T) {
	t.Parallel()
	expectedfailure.Run(t, "the watch resumed as compacted", func(t *testing.T) {
		f, leader := newFixture(t, Options{}), mvcctest.New(t, mvcctest.Options{})
		startRevision := leader.Put("first", "")
		leader.CompactPhysically(leader.Put("second", ""))
		f.InstallSnapshot(leader)
		require.True(t, f.isPrefixResumed("idle", startRevision), "the watch resumed as compacted")
	})
}
