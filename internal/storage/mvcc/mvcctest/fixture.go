// Package mvcctest runs a real Store and its log on a memory file system, beside a reference model.
package mvcctest

import (
	"cmp"
	"context"
	"math"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"levee.example/levee/internal/resource/admission"
	"levee.example/levee/internal/storage/mvcc"
	"levee.example/levee/internal/storage/raftlog"
)

// The directories of a Fixture in its file system, unless Options names others.
const (
	LogDirectory   = "/log"
	StoreDirectory = "/store"
)

const entryTerm, workerCount = 1, 2

// Options overrides the defaults of a Fixture. The zero value is valid.
type Options struct {
	// Store.FS is the file system of the log too. Store.Log is ignored.
	Store mvcc.Options
	Log   raftlog.Options
}

// Fixture writes as apply does: it appends an entry to the log, then executes it. Its methods fail
// the test on an error, and are safe for concurrent use, except Restart.
type Fixture struct {
	Store *mvcc.Store
	Log   *raftlog.Log
	// Model receives each write before Store does, so it has every published revision.
	Model *Model

	t       testing.TB
	options Options
	// mutex serializes writes.
	mutex sync.Mutex
}

// New opens a Fixture, replays its log if it has one, and closes it when the test ends. Model starts empty.
func New(t testing.TB, options Options) *Fixture {
	t.Helper()
	if options.Store.FS == nil {
		options.Store.FS = vfs.NewMem()
	}
	if options.Store.OnFatalError == nil {
		options.Store.OnFatalError = func(err error) { t.Errorf("fatal store error: %v", err) }
	}
	options.Store.Directory = cmp.Or(options.Store.Directory, StoreDirectory)
	options.Store.IndexBytes = cmp.Or(options.Store.IndexBytes, 16<<20)
	options.Store.Scheduler = cmp.Or(options.Store.Scheduler, admission.NewScheduler(workerCount))
	options.Log.FS = options.Store.FS
	options.Log.Directory = cmp.Or(options.Log.Directory, LogDirectory)
	options.Log.SegmentSizeBytes = cmp.Or(options.Log.SegmentSizeBytes, 1<<20)
	f := &Fixture{Model: NewModel(), t: t, options: options}
	f.open()
	t.Cleanup(f.Close)
	return f
}

func (f *Fixture) open() {
	f.t.Helper()
	log, err := raftlog.Open(f.options.Log)
	require.NoError(f.t, err)
	f.Log, f.options.Store.Log = log, log
	store, err := mvcc.Open(f.options.Store)
	require.NoError(f.t, err)
	f.Store = store
	f.replayLog()
}

// Close closes the store and the log. It can be called more than once.
func (f *Fixture) Close() {
	f.t.Helper()
	require.NoError(f.t, f.Store.Close())
	require.NoError(f.t, f.Log.Close())
}

// Restart closes the store and the log, and replaces them with newly opened ones.
func (f *Fixture) Restart() {
	f.t.Helper()
	f.Close()
	f.open()
}

func (f *Fixture) replayLog() {
	f.t.Helper()
	for index := f.Store.GetAppliedState().Index + 1; index <= f.Log.GetLastIndex(); index++ {
		entries, err := f.Log.ReadEntries(index, index+1, math.MaxUint64)
		require.NoError(f.t, err)
		writer := f.Store.BeginWrite()
		if err = ApplyEntry(writer, entries[0]); err == nil {
			err = writer.Commit(mvcc.AppliedState{Index: index, Term: entryTerm})
		} else {
			writer.Abort()
		}
		require.NoError(f.t, err)
	}
}

// AppendEntry durably logs transactions as one entry and applies them to Model, but not to Store.
// The next write or Restart does that, unless the caller uses ApplyEntry and commits.
func (f *Fixture) AppendEntry(transactions ...[]Operation) {
	f.t.Helper()
	data, err := encodeEntry(transactions)
	require.NoError(f.t, err)
	index := f.Log.GetLastIndex() + 1
	entry := &raftpb.Entry{Index: new(index), Term: new(uint64(entryTerm)), Data: data}
	for _, operations := range transactions {
		f.Model.Apply(operations...)
	}
	require.NoError(f.t, f.Log.Append([]*raftpb.Entry{entry}, raftlog.State{Term: entryTerm, Commit: index}))
	require.NoError(f.t, f.Log.Sync())
}

// ApplyBatch executes transactions in one log entry and one Commit, and returns the revision after them.
func (f *Fixture) ApplyBatch(transactions ...[]Operation) mvcc.Revision {
	f.t.Helper()
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.AppendEntry(transactions...)
	f.replayLog()
	current, _ := f.Store.GetRevisions()
	return current
}

// Apply executes operations as one transaction, and returns the revision after it.
func (f *Fixture) Apply(operations ...Operation) mvcc.Revision {
	f.t.Helper()
	return f.ApplyBatch(operations)
}

// Put writes one key, and returns the new revision.
func (f *Fixture) Put(key, value string) mvcc.Revision {
	f.t.Helper()
	return f.Apply(NewPut([]byte(key), []byte(value)))
}

// Delete deletes one key, and returns the revision after it.
func (f *Fixture) Delete(key string) mvcc.Revision {
	f.t.Helper()
	return f.Apply(NewDelete([]byte(key)))
}

// Compact raises the logical compaction revision. Physical compaction follows in the background.
func (f *Fixture) Compact(revision mvcc.Revision) {
	f.t.Helper()
	f.Apply(Operation{Kind: KindCompact, Revision: revision})
}

// UpgradeFormat raises the format version, which starts at version.Format1, to version.MaxFormat.
func (f *Fixture) UpgradeFormat() {
	f.t.Helper()
	f.Apply(Operation{Kind: KindUpgradeFormat})
}

// CompactPhysically is Compact, followed by the removal of every compacted row, value and log
// segment. It waits for pins.
func (f *Fixture) CompactPhysically(revision mvcc.Revision) {
	f.t.Helper()
	f.Compact(revision)
	require.NoError(f.t, f.Store.CollectGarbage(context.Background()))
	f.DeleteFreeSegments()
}

// Flush copies the values to the value store, and deletes the log segments that this frees.
func (f *Fixture) Flush() {
	f.t.Helper()
	require.NoError(f.t, f.Store.Flush(context.Background()))
	f.DeleteFreeSegments()
}

// PauseMaintenance blocks the paced background work of a store with the default scheduler until the test ends.
func (f *Fixture) PauseMaintenance() {
	started := make(chan struct{})
	for range workerCount {
		go func() {
			// The step runs before the test can end, and has no error.
			_ = f.options.Store.Scheduler.RunStep(f.t.Context(), admission.Maintenance, admission.NoClient, func() error {
				started <- struct{}{}
				<-f.t.Context().Done()
				return nil
			})
		}()
		<-started
	}
}

// DeleteFreeSegments deletes the log segments that the store does not need.
func (f *Fixture) DeleteFreeSegments() {
	f.t.Helper()
	require.NoError(f.t, f.Log.DeleteSegmentsBefore(f.Store.GetFirstNeededSegment()))
}

// InstallSnapshot replaces the store and the log with copies of those of source, as a snapshot
// installation does. source must have applied the writes of f first. Model becomes that of source.
func (f *Fixture) InstallSnapshot(source *Fixture) {
	f.t.Helper()
	f.mutex.Lock()
	defer f.mutex.Unlock()
	source.mutex.Lock()
	defer source.mutex.Unlock()
	sourceFS, targetFS := source.options.Store.FS, f.options.Store.FS
	exportPath := source.options.Store.Directory + ".export"
	checkpoint, err := source.Store.CreateCheckpoint(f.t.Context(), sourceFS.PathJoin(exportPath, "store"))
	require.NoError(f.t, err)
	_, err = source.Log.Export(sourceFS.PathJoin(exportPath, "log"), checkpoint.FirstNeededSegment, checkpoint.AppliedState.Index)
	require.NoError(f.t, err)
	require.NoError(f.t, checkpoint.Close())

	importPath := f.options.Store.Directory + ".next"
	_, err = vfs.Clone(sourceFS, targetFS, exportPath, importPath)
	require.NoError(f.t, err)
	require.NoError(f.t, sourceFS.RemoveAll(exportPath))
	f.options.Store.Directory, f.options.Log.Directory = targetFS.PathJoin(importPath, "store"), targetFS.PathJoin(importPath, "log")
	f.Model.copyFrom(source.Model)
	require.NoError(f.t, f.Store.Replace(func() (string, error) {
		return f.options.Store.Directory, f.Log.Reopen(f.options.Log.Directory)
	}))
}
