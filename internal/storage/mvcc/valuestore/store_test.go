package valuestore

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"math"
	"math/rand/v2"
	"runtime"
	"slices"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"levee.example/levee/internal/base/diskio/crashtest"
)

func runStepDirectly(step func() error) error { return step() }

type livenessFunc func(*RecordKey) bool

func (f livenessFunc) IsLive(key *RecordKey) (bool, error) { return f(key), nil }
func (livenessFunc) Reset() error                          { return nil }

func newVersionID(number int) (id VersionID) {
	binary.BigEndian.PutUint64(id[:], uint64(number))
	return id
}

func requireRecords(t *testing.T, store *Store, records []record, isLive livenessFunc) {
	t.Helper()
	keys := make([]RecordKey, len(records))
	for index := range records {
		keys[index] = records[index].RecordKey
	}
	values := make([][]byte, len(records))
	var reader Reader
	require.NoError(t, reader.Read(store, keys, true, func(index int, value []byte) { values[index] = bytes.Clone(value) }))
	for index := range records {
		var expected []byte
		if isLive(&keys[index]) {
			expected = records[index].value
		}
		require.True(t, bytes.Equal(expected, values[index]), "record %d", index)
	}
}

func getVersionNumber(key *RecordKey) int { return int(binary.BigEndian.Uint64(key.ID[:])) }
func isAlwaysLive(*RecordKey) bool        { return true }
func isEvenVersion(key *RecordKey) bool   { return getVersionNumber(key)%2 == 0 }

const (
	testDirectory     = "/values"
	testFileSizeBytes = 32 << 10
	// dueRunCount runs of about equal size are due for a merge.
	dueRunCount = runGrowthFactor + 2
)

// testStore remembers the records that it appends. The progress of each Append is their number.
type testStore struct {
	*Store
	t             *testing.T
	random        *rand.Rand
	records       []record
	fileSizeBytes int64
	conditions    Conditions
	runStep       StepRunner
}

func openTestStore(t *testing.T, fileSystem vfs.FS) *testStore {
	s := &testStore{t: t, random: rand.New(rand.NewPCG(1, 1)), fileSizeBytes: testFileSizeBytes, conditions: Conditions{WorkingSpaceBytes: math.MaxInt64}, runStep: runStepDirectly}
	s.openFiles(fileSystem)
	return s
}

func (s *testStore) openFiles(fileSystem vfs.FS) {
	var err error
	s.Store, err = Open(Options{
		FS: fileSystem, Directory: testDirectory, MemoryBytes: 256 << 10, MaxOpenFileCount: 4,
		FileSizeBytes: s.fileSizeBytes,
	})
	require.NoError(s.t, err)
}

func (s *testStore) reopenFiles() {
	s.Close()
	s.openFiles(s.options.FS)
}

// setPartitioning with false makes each new run one file, as release 0.1.0 wrote it.
func (s *testStore) setPartitioning(isEnabled bool) {
	if s.fileSizeBytes = math.MaxInt64; isEnabled {
		s.fileSizeBytes = testFileSizeBytes
	}
	s.options.FileSizeBytes = s.fileSizeBytes
}

// appendRun uses 500 keys that start with keyPrefix.
func (s *testStore) appendRun(recordCount, maxValueBytes int, keyPrefix []byte) {
	var batch Batch
	for range recordCount {
		key := RecordKey{fmt.Append(slices.Clip(keyPrefix), s.random.IntN(500)), newVersionID(len(s.records) + 1)}
		value := fmt.Append(make([]byte, s.random.IntN(maxValueBytes)), len(s.records))
		batch.Add(key, value)
		s.records = append(s.records, record{key, value})
	}
	require.NoError(s.t, s.Append(&batch, newVersionID(len(s.records)), binary.AppendUvarint(nil, uint64(len(s.records))), runStepDirectly))
}

// prepareMerge estimates the garbage.
func (s *testStore) prepareMerge(isLive livenessFunc) MergeOptions {
	// With these conditions the estimate merges nothing.
	options := MergeOptions{Checker: isLive, RunStep: runStepDirectly, GetConditions: func() Conditions { return Conditions{IsDiskNearlyFull: true} }}
	require.NoError(s.t, s.EstimateGarbage(newVersionID(len(s.records)), options))
	options.RunStep, options.GetConditions = s.runStep, func() Conditions { return s.conditions }
	return options
}

// requireLiveRecords ignores the garbage, which may or may not remain.
func requireLiveRecords(t *testing.T, store *Store, records []record, isLive livenessFunc) {
	t.Helper()
	requireRecords(t, store, slices.DeleteFunc(slices.Clone(records), func(r record) bool { return !isLive(&r.RecordKey) }), isLive)
}

func (s *testStore) measureDirectoryBytes() (sizeBytes int64) {
	names, err := s.options.FS.List(testDirectory)
	require.NoError(s.t, err)
	for _, name := range names {
		info, err := s.options.FS.Stat(s.getPath(name))
		require.NoError(s.t, err)
		sizeBytes += info.Size()
	}
	return sizeBytes
}

// limitWorkingSpace fails the test if a later merge takes more than sizeBytes.
func (s *testStore) limitWorkingSpace(sizeBytes int64) {
	limitBytes := s.measureDirectoryBytes() + sizeBytes
	s.conditions.WorkingSpaceBytes = sizeBytes
	s.runStep = func(step func() error) error {
		err := step()
		require.LessOrEqual(s.t, s.measureDirectoryBytes(), limitBytes)
		return err
	}
}

func TestRecordsSurviveMergesAndReopening(t *testing.T) {
	t.Parallel()
	// A long common prefix leaves few entries in a node, and so makes a tall tree in a large file.
	for _, prefixSizeBytes := range []int{0, 1500} {
		for _, mayPartition := range []bool{false, true} {
			s := openTestStore(t, vfs.NewMem())
			s.setPartitioning(mayPartition)
			for runIndex := range maxMergeWidth + 3 {
				s.appendRun(200, 1<<runIndex, make([]byte, prefixSizeBytes))
			}
			requireRecords(t, s.Store, s.records, isAlwaysLive)
			slices.SortFunc(s.records, func(a, b record) int { return a.compareKey(&b.RecordKey) })
			requireRecords(t, s.Store, s.records, isAlwaysLive)

			require.NoError(t, s.MergeAllRuns(s.prepareMerge(isAlwaysLive)))
			options := s.prepareMerge(isEvenVersion)
			require.Equal(t, 1, s.GetUsage().RunCount)
			require.InDelta(t, 0.5, s.GetUsage().getGarbageFraction(), 0.12)
			require.NoError(t, s.MergeAllRuns(options))
			s.reopenFiles()
			requireRecords(t, s.Store, s.records, isEvenVersion)
			require.LessOrEqual(t, s.files.GetOpenFileCount(), s.options.MaxOpenFileCount)

			require.NoError(t, s.MergeDueRuns(s.prepareMerge(func(*RecordKey) bool { return false })))
			names, err := s.options.FS.List(testDirectory)
			require.NoError(t, err)
			require.Equal(t, []string{ManifestFileName}, names)
		}
	}
}

func TestCrashAtEveryOperationKeepsLiveRecords(t *testing.T) {
	t.Parallel()
	s, appendedCount, incompleteCount := &testStore{}, 0, 0
	fileSystem := crashtest.NewFS(rand.New(rand.NewPCG(1, 2)), func(crashed vfs.FS, operation string) {
		recovered := openTestStore(t, crashed)
		recoveredCount, _ := binary.Uvarint(recovered.GetProgress())
		require.GreaterOrEqual(t, int(recoveredCount), appendedCount, operation)
		requireLiveRecords(t, recovered.Store, s.records[:recoveredCount], isEvenVersion)
		if slices.ContainsFunc(recovered.getRuns(), (*run).isMerging) {
			incompleteCount++
			require.NoError(t, recovered.MergeAllRuns(recovered.prepareMerge(isEvenVersion)))
			requireRecords(t, recovered.Store, s.records[:recoveredCount], isEvenVersion)
		}
	})
	s = openTestStore(t, fileSystem)
	s.conditions.IsBulkLoading = true
	for runIndex := range 2 * dueRunCount {
		// The first merge writes a run as release 0.1.0 does, and the later ones partition it.
		s.setPartitioning(runIndex >= dueRunCount)
		s.appendRun(12, 6000, nil)
		appendedCount = len(s.records)
		require.NoError(t, s.MergeDueRuns(s.prepareMerge(func(key *RecordKey) bool {
			return isEvenVersion(key) || getVersionNumber(key) > 24*(runIndex-dueRunCount)
		})))
	}
	fileSystem.Crash("at the end")
	require.Positive(t, incompleteCount)
}

func TestRecordsAreReadableAndNewRunsAreMergedDuringALargeMerge(t *testing.T) {
	t.Parallel()
	for _, mergeRuns := range []func(*Store, MergeOptions) error{(*Store).MergeDueRuns, (*Store).MergeAllRuns} {
		s, stepCount := openTestStore(t, vfs.NewMem()), 0
		for range dueRunCount {
			s.appendRun(100, 4000, nil)
		}
		s.runStep = func(step func() error) error {
			if stepCount++; stepCount < 5*dueRunCount {
				s.appendRun(2, 10, nil)
			}
			require.Less(t, s.GetUsage().RunCount, 3*dueRunCount)
			requireRecords(t, s.Store, s.records, isAlwaysLive)
			return step()
		}
		require.NoError(t, mergeRuns(s.Store, s.prepareMerge(isAlwaysLive)))
		require.Greater(t, stepCount, 5*dueRunCount)
	}
}

func TestMergeNeedsSpaceForOneFileOfEachInput(t *testing.T) {
	s := openTestStore(t, vfs.NewMem())
	for range 4 {
		s.appendRun(1000, 2000, nil)
	}
	s.limitWorkingSpace(6 * testFileSizeBytes)
	require.NoError(t, s.MergeAllRuns(s.prepareMerge(isAlwaysLive)))
	require.Equal(t, 1, s.GetUsage().RunCount)
	requireRecords(t, s.Store, s.records, isAlwaysLive)
}

func TestMergeHoldsFewLargeRecords(t *testing.T) {
	const maxValueBytes = 1 << 20
	s := openTestStore(t, vfs.NewMem())
	s.setPartitioning(false)
	for range maxMergeWidth {
		s.appendRun(4, maxValueBytes, nil)
	}
	measureHeapBytes := func() uint64 {
		var statistics runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&statistics)
		return statistics.HeapAlloc
	}
	// Without live records the file system, which is on the heap too, does not grow.
	options, limitBytes := s.prepareMerge(func(*RecordKey) bool { return false }), measureHeapBytes()+4*maxValueBytes
	options.RunStep = func(step func() error) error {
		require.Less(t, measureHeapBytes(), limitBytes)
		return step()
	}
	require.NoError(t, s.MergeAllRuns(options))

	s.records = nil
	s.setPartitioning(true)
	for range 4 {
		s.appendRun(8, maxValueBytes/4, nil)
	}
	s.options.FileSizeBytes = maxValueBytes
	require.NoError(t, s.MergeAllRuns(s.prepareMerge(isEvenVersion)))
	requireRecords(t, s.Store, s.records, isEvenVersion)
}

func TestFullDiskCollectsATenthWithSpaceForOneFile(t *testing.T) {
	s := openTestStore(t, vfs.NewMem())
	s.appendRun(4000, 2000, nil)
	isLive, sizeBytes := func(key *RecordKey) bool { return getVersionNumber(key)%10 != 0 }, s.GetUsage().SizeBytes
	require.NoError(t, s.MergeDueRuns(s.prepareMerge(isLive)))
	require.Equal(t, sizeBytes, s.GetUsage().SizeBytes, "a tenth is not worth a rewrite while the disk has room")

	s.limitWorkingSpace(testFileSizeBytes * 5 / 4)
	s.conditions.IsDiskNearlyFull = true
	require.NoError(t, s.CreateCheckpoint("/checkpoint", func() error { return nil }))
	require.NoError(t, s.MergeDueRuns(s.prepareMerge(isLive)))
	require.Equal(t, sizeBytes, s.GetUsage().SizeBytes, "rewriting a linked file frees nothing")
	require.ErrorIs(t, s.MergeAllRuns(s.prepareMerge(isLive)), syscall.ENOSPC, "Defragment must report the full disk")
	require.NoError(t, s.options.FS.RemoveAll("/checkpoint"))
	require.NoError(t, s.MergeDueRuns(s.prepareMerge(isLive)))
	require.Less(t, s.GetUsage().SizeBytes, sizeBytes*92/100)
	requireLiveRecords(t, s.Store, s.records, isLive)
}

func TestNewRunsAreMergedDuringAnEstimateAndDuringRewrites(t *testing.T) {
	t.Parallel()
	const garbageCount = 6000
	s, appendedCount := openTestStore(t, vfs.NewMem()), 0
	s.appendRun(garbageCount, 2000, nil)
	fileCount := s.GetUsage().FileCount
	require.Greater(t, fileCount, 2*maxLazyRunCount)
	// These small runs exist before the estimate, and are merged before it reaches them.
	for range maxLazyRunCount {
		s.appendRun(2, 10, nil)
	}
	isLive := livenessFunc(func(key *RecordKey) bool { return getVersionNumber(key) > garbageCount })
	options := MergeOptions{Checker: isLive, GetConditions: func() Conditions { return s.conditions }, RunStep: func(step func() error) error {
		if appendedCount++; appendedCount < 3*fileCount {
			s.appendRun(2, 10, nil)
		}
		require.LessOrEqual(t, s.GetUsage().RunCount, maxLazyRunCount+maxMergeWidth/2)
		return step()
	}}
	require.NoError(t, s.EstimateGarbage(newVersionID(len(s.records)), options))
	require.NoError(t, s.MergeDueRuns(options))
	require.Less(t, s.GetUsage().SizeBytes, int64(2*testFileSizeBytes))
	requireLiveRecords(t, s.Store, s.records, isLive)
}

func TestOnlyTheKeyRangeWithGarbageIsRewritten(t *testing.T) {
	s := openTestStore(t, vfs.NewMem())
	s.appendRun(4000, 2000, nil)
	isLive, sizeBytes := func(key *RecordKey) bool { return key.Key[0] != '2' }, s.GetWrittenBytes()
	require.NoError(t, s.MergeDueRuns(s.prepareMerge(isLive)))
	require.Less(t, s.GetUsage().SizeBytes, sizeBytes*85/100)
	require.LessOrEqual(t, s.GetWrittenBytes()-sizeBytes, int64(2*testFileSizeBytes))
	requireLiveRecords(t, s.Store, s.records, isLive)
}

func TestMergeKeepsAndCountsLittleGarbageWithoutCheckingIt(t *testing.T) {
	s := openTestStore(t, vfs.NewMem())
	for range dueRunCount {
		s.appendRun(1000, 20, nil)
	}
	options := s.prepareMerge(func(key *RecordKey) bool { return getVersionNumber(key)%100 != 0 })
	options.Checker = livenessFunc(func(*RecordKey) bool { return false })
	require.NoError(t, s.MergeDueRuns(options))
	require.Equal(t, 1, s.GetUsage().RunCount)
	require.Positive(t, s.GetUsage().GarbageBytes)
	requireRecords(t, s.Store, s.records, isAlwaysLive)
}

func TestSingleFileRunIsPartitionedBeforeTheDiskFills(t *testing.T) {
	s := openTestStore(t, vfs.NewMem())
	s.setPartitioning(false)
	s.appendRun(1000, 2000, nil)
	s.setPartitioning(true)
	s.reopenFiles()
	for _, step := range []struct {
		spaceFactor       int64
		expectsPartitions bool
	}{{10, false}, {0, false}, {2, true}} {
		s.conditions.WorkingSpaceBytes = step.spaceFactor * s.GetUsage().SizeBytes
		require.NoError(t, s.MergeDueRuns(s.prepareMerge(isAlwaysLive)))
		require.Equal(t, step.expectsPartitions, s.GetUsage().FileCount > 1, "%+v", step)
		require.Equal(t, 1, s.GetUsage().RunCount)
		s.reopenFiles()
		requireRecords(t, s.Store, s.records, isAlwaysLive)
	}
}

func TestMergePolicyBoundsRunCountAndRewrites(t *testing.T) {
	const appendCount, appendBytes = 20_000, 4096
	newRun := func(sizeBytes int64) *run {
		return &run{files: []*runFile{{fileDescriptor: fileDescriptor{Root: blockHandle{Offset: sizeBytes}}}}}
	}
	var runs []*run
	var rewrittenBytes int64
	for range appendCount {
		runs = append(runs, newRun(appendBytes))
		if next, isDue := chooseTask(runs, Conditions{WorkingSpaceBytes: math.MaxInt64}); isDue {
			sizeBytes := measureRuns(runs[next.start:next.end]...).SizeBytes
			runs, rewrittenBytes = slices.Replace(runs, next.start, next.end, newRun(sizeBytes)), rewrittenBytes+sizeBytes
		}
		require.LessOrEqual(t, len(runs), maxLazyRunCount)
	}
	require.Less(t, rewrittenBytes, int64(8*appendCount*appendBytes))
}
