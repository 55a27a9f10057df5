package mvcc_test

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"levee.example/levee/internal/storage/mvcc"
	"levee.example/levee/internal/storage/mvcc/mvcctest"
	"levee.example/levee/internal/storage/raftlog"
)

// crashImage is a file system after a crash, and what had been acknowledged before the crash.
type crashImage struct {
	fs                  vfs.FS
	step                string
	revision, compacted mvcc.Revision
}

// crashRecorder keeps a uniform sample of the crashes before each kind of write operation. Recovery
// is checked after the workload, so that the checks do not change the timing of background work.
type crashRecorder struct {
	memory               *vfs.MemFS
	maxImageCountPerStep int

	mutex               sync.Mutex
	random              *rand.Rand
	revision, compacted mvcc.Revision
	operationCounts     map[string]int
	images              map[string][]crashImage
}

func newCrashRecorder(seed uint64, maxImageCountPerStep int) *crashRecorder {
	return &crashRecorder{
		memory: vfs.NewCrashableMem(), maxImageCountPerStep: maxImageCountPerStep, random: rand.New(rand.NewPCG(seed, 9)),
		compacted: -1, operationCounts: map[string]int{}, images: map[string][]crashImage{},
	}
}

func classifyStep(operation errorfs.Op) string {
	isRemoval := operation.Kind == errorfs.OpRemove
	switch path := operation.Path; {
	case strings.HasPrefix(path, mvcctest.LogDirectory) && isRemoval:
		return "segment deletion"
	case strings.HasPrefix(path, mvcctest.LogDirectory):
		return "append"
	case strings.HasSuffix(path, ".run") && isRemoval:
		return "value merge"
	case strings.HasSuffix(path, ".run"):
		return "value copy"
	case strings.Contains(path, "/values"):
		return "value manifest"
	case strings.HasSuffix(path, ".sst") && isRemoval:
		return "index compaction"
	case strings.HasSuffix(path, ".sst"):
		return "index flush"
	default:
		return "index manifest"
	}
}

func (r *crashRecorder) getFS() vfs.FS {
	return errorfs.Wrap(r.memory, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind.ReadOrWrite() == errorfs.OpIsWrite {
			r.recordCrash(classifyStep(operation))
		}
		return nil
	}))
}

func (r *crashRecorder) recordCrash(step string) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.operationCounts[step]++
	index := len(r.images[step])
	if index < r.maxImageCountPerStep {
		r.images[step] = append(r.images[step], crashImage{})
	} else if index = r.random.IntN(r.operationCounts[step]); index >= r.maxImageCountPerStep {
		return
	}
	crashed := r.memory.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 50 * r.random.IntN(3), RNG: r.random})
	r.images[step][index] = crashImage{fs: crashed, step: step, revision: r.revision, compacted: r.compacted}
}

func (r *crashRecorder) acknowledgeWrites(store *mvcc.Store) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.revision, r.compacted = store.GetRevisions()
}

func (r *crashRecorder) discardImages() {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	clear(r.images)
	clear(r.operationCounts)
}

// visitImages recovers each image and replays its log, in a subtest of its own.
func (r *crashRecorder) visitImages(t *testing.T, visit func(*testing.T, *mvcctest.Fixture, crashImage)) {
	for step, images := range r.images {
		for index, image := range images {
			t.Run(fmt.Sprintf("%s/%d", step, index), func(t *testing.T) {
				t.Parallel()
				visit(t, mvcctest.New(t, mvcctest.Options{Store: mvcc.Options{FS: image.fs}}), image)
			})
		}
	}
}

// checkImages compares each recovered image with model.
func (r *crashRecorder) checkImages(t *testing.T, model *mvcctest.Model, check func(*testing.T, *mvcctest.Fixture, crashImage)) {
	r.visitImages(t, func(t *testing.T, recovered *mvcctest.Fixture, image crashImage) {
		current, compacted := recovered.Store.GetRevisions()
		require.GreaterOrEqual(t, current, image.revision)
		require.GreaterOrEqual(t, compacted, image.compacted)
		requireEqualToModel(t, recovered.Store, model)
		// Background work must be able to continue from the recovered state.
		require.NoError(t, recovered.Store.CollectGarbage(t.Context()))
		recovered.DeleteFreeSegments()
		requireEqualToModel(t, recovered.Store, model)
		check(t, recovered, image)
	})
}

func TestCrashAtEachKindOfStepLosesNoAcknowledgedWrite(t *testing.T) {
	t.Parallel()
	for _, name := range []string{"tiny", "full windows only"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			recorder, options := newCrashRecorder(1, 6), getTuningOptions()[name]
			options.Store.FS = recorder.getFS()
			f, w := mvcctest.New(t, options), newWorkload(1)
			for batchIndex := range 150 {
				f.ApplyBatch(w.generateBatch()...)
				w.compactRandomly(f)
				recorder.acknowledgeWrites(f.Store)
				f.DeleteFreeSegments()
				if batchIndex%50 == 49 {
					f.CompactPhysically(f.Put("marker", "value"))
					f.UpgradeFormat()
				}
			}
			f.Close()
			for _, step := range []string{"append", "index flush", "index manifest", "index compaction", "value copy", "value manifest", "value merge", "segment deletion"} {
				require.NotEmpty(t, recorder.images[step], "the workload never reached the step %q", step)
			}
			recorder.checkImages(t, f.Model, func(*testing.T, *mvcctest.Fixture, crashImage) {})
		})
	}
}

// The revision must not decrease when compaction has removed the newest tombstones (etcd issue 17780).
func TestCrashDuringCompactionKeepsRevision(t *testing.T) {
	recorder := newCrashRecorder(2, 8)
	f := mvcctest.New(t, mvcctest.Options{Store: mvcc.Options{FS: recorder.getFS()}, Log: raftlog.Options{SegmentSizeBytes: 4 << 10}})
	keys := []string{"a", "b", "c"}
	for _, key := range keys {
		f.Apply(mvcctest.NewPut([]byte(key), generateRandomBytes(5000)))
	}
	f.Flush()
	var lastRevision mvcc.Revision
	for _, key := range keys {
		lastRevision = f.Delete(key)
	}
	f.Compact(lastRevision)
	recorder.acknowledgeWrites(f.Store)
	recorder.discardImages()
	require.NoError(t, f.Store.CollectGarbage(t.Context()))
	f.DeleteFreeSegments()
	f.Close()
	recorder.recordCrash("end")

	recorder.checkImages(t, f.Model, func(t *testing.T, recovered *mvcctest.Fixture, _ crashImage) {
		current, compacted := recovered.Store.GetRevisions()
		require.Equal(t, []mvcc.Revision{lastRevision, lastRevision}, []mvcc.Revision{current, compacted})
		require.Equal(t, lastRevision+1, recovered.Put("d", "value"))
	})
}

func TestCrashDuringDefragmentKeepsStateOfCompactionRevision(t *testing.T) {
	t.Parallel()
	recorder, options := newCrashRecorder(3, 8), getTuningOptions()["tiny"]
	options.Store.FS = recorder.getFS()
	f, w := mvcctest.New(t, options), newWorkload(3)
	f.UpgradeFormat()
	for range 30 {
		f.ApplyBatch(w.generateBatch()...)
	}
	// Otherwise the hold for the overwritten value below could keep the previous values readable in the log.
	require.NoError(t, f.Store.Flush(t.Context()))
	compacted := f.Apply(mvcctest.NewDeleteRange(mvcc.KeyRange{Start: []byte{0}}), mvcctest.NewPut([]byte("kept"), generateRandomBytes(5000)))
	f.Put("kept", "overwritten")
	f.Compact(compacted)
	recorder.discardImages()
	require.NoError(t, f.Store.Defragment(t.Context()))
	f.DeleteFreeSegments()
	f.Close()
	recorder.recordCrash("end")

	recorder.visitImages(t, func(t *testing.T, recovered *mvcctest.Fixture, _ crashImage) {
		for range 2 {
			require.NoError(t, compareRange(recovered.Store, f.Model, mvcc.KeyRange{}, mvcc.AtRevision(compacted)))
			require.NoError(t, compareEvents(recovered.Store, f.Model, compacted+1, compacted+1))
			// The previous values are either intact or reported as compacted.
			if err := compareEvents(recovered.Store, f.Model, compacted, compacted); err != nil {
				require.ErrorIs(t, err, mvcc.ErrCompacted)
			}
			require.NoError(t, recovered.Store.Defragment(t.Context()))
			recovered.DeleteFreeSegments()
		}
		require.ErrorIs(t, compareEvents(recovered.Store, f.Model, compacted, compacted), mvcc.ErrCompacted)
	})
}

func TestRecoveryUndoesUnpublishedEvents(t *testing.T) {
	t.Parallel()
	memory := vfs.NewCrashableMem()
	f := mvcctest.New(t, mvcctest.Options{Store: mvcc.Options{FS: memory, IndexBytes: 1 << 20}})
	var puts []mvcctest.Operation
	for number := range 3000 {
		puts = append(puts, mvcctest.Operation{Key: fmt.Appendf(nil, "key%05d", number), Value: []byte("old"), Lease: mvcc.LeaseID(-(number % 3))})
	}
	published := f.Apply(puts...)

	f.AppendEntry(
		[]mvcctest.Operation{{Key: []byte("key00001"), Value: []byte("new"), Lease: -3}, {Kind: mvcctest.KindPutKeepingValue, Key: []byte("key00002")}},
		[]mvcctest.Operation{{Key: []byte("created"), Lease: -1}, mvcctest.NewDeleteRange(mvcc.KeyRange{Start: []byte("key00002")})},
	)
	entryIndex := f.Log.GetLastIndex()
	entries, err := f.Log.ReadEntries(entryIndex, entryIndex+1, 1)
	require.NoError(t, err)
	writer := f.Store.BeginWrite()
	defer writer.Abort()
	writer.SetRecord(mvcc.TableLeases, []byte("record"), []byte("value"))
	require.NoError(t, mvcctest.ApplyEntry(writer, entries[0]))
	require.NoError(t, f.Store.Flush(t.Context()))
	require.NoError(t, compareRange(f.Store, f.Model, mvcc.KeyRange{}, mvcc.AtRevision(published)))

	store := openWithoutReplay(t, memory.CrashClone(vfs.CrashCloneCfg{}))
	current, _ := store.GetRevisions()
	require.Equal(t, published, current)
	requireEqualToModel(t, store, f.Model)
	_, exists, err := store.GetRecord(mvcc.TableLeases, []byte("record"))
	require.NoError(t, err)
	require.False(t, exists)

	// Rows that were not undone would reappear once the revision passes them.
	bumper := store.BeginWrite()
	require.NoError(t, bumper.SetRevisions(published+10, -1))
	require.NoError(t, bumper.Commit(mvcc.AppliedState{Index: entryIndex}))
	actual, err := readRange(store, mvcc.KeyRange{}, mvcc.AtRevision(published+10))
	require.NoError(t, err)
	require.Equal(t, f.Model.GetRange(mvcc.KeyRange{}, mvcc.AtRevision(published)), actual)
	events, err := readEvents(store, published+1, published+10)
	require.NoError(t, err)
	require.Empty(t, events)

	replayed := mvcctest.New(t, mvcctest.Options{Store: mvcc.Options{FS: memory.CrashClone(vfs.CrashCloneCfg{})}})
	current, _ = replayed.Store.GetRevisions()
	require.Equal(t, published+2, current)
	requireEqualToModel(t, replayed.Store, f.Model)
}

func TestUnflushedCompactionFreesNothing(t *testing.T) {
	memory := vfs.NewCrashableMem()
	f := newSmallSegmentFixture(t, mvcc.Options{FS: memory, CopyDelay: time.Hour})
	// The first version ends up only in the value store, and the next four only in the log.
	f.Apply(mvcctest.NewPut([]byte("hot"), generateRandomBytes(5000)))
	f.Put("other", "in the next segment")
	f.Flush()
	for range 5 {
		f.Apply(mvcctest.NewPut([]byte("hot"), generateRandomBytes(5000)))
	}
	revision := f.Put("other", "value")
	f.Flush()
	f.Compact(revision)
	mvcc.ReclaimAndMerge(t, f.Store)
	f.DeleteFreeSegments()
	require.ErrorIs(t, compareEvents(f.Store, f.Model, 2, revision), mvcc.ErrCompacted)

	// Until the log is replayed, the crash has undone the compaction.
	store := openWithoutReplay(t, memory.CrashClone(vfs.CrashCloneCfg{}))
	require.NoError(t, compareEvents(store, f.Model, 2, revision))

	require.NoError(t, f.Store.WaitForReclamation(t.Context(), revision))
	require.Equal(t, f.Log.GetSegmentID(f.Log.GetLastIndex()), f.Store.GetFirstNeededSegment())
}

func openWithoutReplay(t *testing.T, fs vfs.FS) *mvcc.Store {
	log, err := raftlog.Open(raftlog.Options{FS: fs, Directory: mvcctest.LogDirectory})
	require.NoError(t, err)
	store, err := mvcc.Open(mvcc.Options{FS: fs, Directory: mvcctest.StoreDirectory, Log: log, IndexBytes: 1 << 20})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, errors.Join(store.Close(), log.Close())) })
	return store
}

func TestCopierRetriesAfterDiskFull(t *testing.T) {
	var isFull atomic.Bool
	fs := errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if isFull.Load() && operation.Kind == errorfs.OpFileWrite && strings.Contains(operation.Path, "/values/") {
			return syscall.ENOSPC
		}
		return nil
	}))
	f := mvcctest.New(t, mvcctest.Options{Store: mvcc.Options{FS: fs}, Log: raftlog.Options{SegmentSizeBytes: 4 << 10}})
	for number := range 5 {
		f.Apply(mvcctest.NewPut([]byte{byte(number)}, generateRandomBytes(5000)))
	}
	isFull.Store(true)
	require.ErrorIs(t, f.Store.Flush(t.Context()), syscall.ENOSPC)
	require.EqualValues(t, 1, f.Store.GetFirstNeededSegment())
	isFull.Store(false)
	f.Flush()
	require.Greater(t, f.Store.GetFirstNeededSegment(), raftlog.SegmentID(1))
	requireEqualToModel(t, f.Store, f.Model)
}
