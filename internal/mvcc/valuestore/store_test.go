package valuestore

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"levee.example/levee/internal/diskio/crashtest"
)

func runStepDirectly(step func() error) error { return step() }

func getUnlimitedSpace() int64 { return 1 << 60 }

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

func TestRecordsSurviveMergesAndReopening(t *testing.T) {
	// A long common prefix leaves few entries in a node, and so makes a tall tree.
	for _, prefixSizeBytes := range []int{0, 1500} {
		t.Run(fmt.Sprint(prefixSizeBytes), func(t *testing.T) {
			random, fileSystem, directory := rand.New(rand.NewPCG(1, 1)), vfs.NewMem(), "/values"
			store, err := Open(fileSystem, directory, 256<<10, getUnlimitedSpace)
			require.NoError(t, err)
			var records []record
			for range maxMergeWidth + 3 {
				var batch Batch
				for range 200 {
					key := fmt.Appendf(make([]byte, prefixSizeBytes), "%d", random.IntN(500))
					added := record{RecordKey{key, newVersionID(len(records) + 1)}, bytes.Repeat(fmt.Append(nil, len(records)), 1<<random.IntN(12))}
					batch.Add(added.RecordKey, added.value)
					records = append(records, added)
				}
				require.NoError(t, store.Append(&batch, newVersionID(len(records)), []byte("progress"), runStepDirectly))
			}
			isAlwaysLive := livenessFunc(func(*RecordKey) bool { return true })
			requireRecords(t, store, records, isAlwaysLive)
			slices.SortFunc(records, func(a, b record) int { return a.compareKey(&b.RecordKey) })
			requireRecords(t, store, records, isAlwaysLive)

			require.NoError(t, store.MergeAllRuns(isAlwaysLive, runStepDirectly))
			isEven := livenessFunc(func(key *RecordKey) bool { return key.ID[7]%2 == 0 })
			require.NoError(t, store.EstimateGarbage(isEven, runStepDirectly))
			usage := store.GetUsage()
			require.Len(t, usage, 1)
			require.InDelta(t, 0.5, float64(usage[0].GarbageBytes)/float64(usage[0].SizeBytes), 0.12)
			require.NoError(t, store.MergeDueRuns(func() bool { return false }, isEven, runStepDirectly))
			store.Close()

			store, err = Open(fileSystem, directory, 256<<10, getUnlimitedSpace)
			require.NoError(t, err)
			defer store.Close()
			require.Equal(t, "progress", string(store.GetProgress()))
			requireRecords(t, store, records, isEven)
			require.NoError(t, store.MergeAllRuns(livenessFunc(func(*RecordKey) bool { return false }), runStepDirectly))
			names, err := fileSystem.List(directory)
			require.NoError(t, err)
			require.Equal(t, []string{manifestFileName}, names)
		})
	}
}

func TestMergeChecksOnlyRunsWithMuchGarbage(t *testing.T) {
	const valueSizeBytes = 1 << 10
	const recordsPerRun = minSampledRunBytes / valueSizeBytes
	store, err := Open(vfs.NewMem(), "/values", 1<<20, getUnlimitedSpace)
	require.NoError(t, err)
	defer store.Close()
	var records []record
	value := bytes.Repeat([]byte{1}, valueSizeBytes)
	for range minMergeWidth {
		var batch Batch
		for index := range recordsPerRun {
			records = append(records, record{RecordKey{fmt.Appendf(nil, "%05d", index), newVersionID(len(records) + 1)}, value})
			batch.Add(records[len(records)-1].RecordKey, value)
		}
		require.NoError(t, store.Append(&batch, records[len(records)-1].ID, nil, runStepDirectly))
	}
	// Half of the first run is garbage, and 1% of the others.
	getNumber := func(key *RecordKey) int { return int(binary.BigEndian.Uint64(key.ID[:])) }
	isKept := livenessFunc(func(key *RecordKey) bool { return getNumber(key) > recordsPerRun || getNumber(key)%2 == 0 })
	checkCount := 0
	isLive := livenessFunc(func(key *RecordKey) bool {
		checkCount++
		return isKept(key) && getNumber(key)%100 != 1
	})
	require.NoError(t, store.MergeDueRuns(func() bool { return false }, isLive, runStepDirectly))
	require.Less(t, checkCount, 2*recordsPerRun)
	require.Len(t, store.GetUsage(), 1)
	require.Positive(t, store.GetUsage()[0].GarbageBytes)
	requireRecords(t, store, records, isKept)

	require.NoError(t, store.MergeAllRuns(isLive, runStepDirectly))
	requireRecords(t, store, records, isLive)
}

// The progress of each Append is the number of records that exist after it.
func TestCrashAtEveryOperationKeepsAppendedRecords(t *testing.T) {
	isAlwaysLive := livenessFunc(func(*RecordKey) bool { return true })
	var records []record
	appendedCount := 0
	fileSystem := crashtest.NewFS(rand.New(rand.NewPCG(1, 2)), func(crashed vfs.FS, operation string) {
		recovered, err := Open(crashed, "/values", 256<<10, getUnlimitedSpace)
		require.NoError(t, err, operation)
		defer recovered.Close()
		recoveredCount, _ := binary.Uvarint(recovered.GetProgress())
		require.GreaterOrEqual(t, int(recoveredCount), appendedCount, operation)
		requireRecords(t, recovered, records[:recoveredCount], isAlwaysLive)
	})
	store, err := Open(fileSystem, "/values", 256<<10, getUnlimitedSpace)
	require.NoError(t, err)
	defer store.Close()
	for range 20 {
		added := record{RecordKey{fmt.Append(nil, len(records)%7), newVersionID(len(records) + 1)}, bytes.Repeat(fmt.Append(nil, len(records)), 3000)}
		records = append(records, added)
		var batch Batch
		batch.Add(added.RecordKey, added.value)
		require.NoError(t, store.Append(&batch, added.ID, binary.AppendUvarint(nil, uint64(len(records))), runStepDirectly))
		appendedCount = len(records)
		require.NoError(t, store.MergeDueRuns(func() bool { return false }, isAlwaysLive, runStepDirectly))
	}
	fileSystem.Crash("at the end")
}

func TestMergePolicyBoundsRunCountAndRewrites(t *testing.T) {
	const appendCount = 10_000
	var runs []RunUsage
	var rewrittenBytes int64
	for range appendCount {
		runs = append(runs, RunUsage{SizeBytes: 1})
		for start, end := chooseMerge(runs, minMergeWidth, appendCount); start < end; start, end = chooseMerge(runs, minMergeWidth, appendCount) {
			var merged RunUsage
			for _, input := range runs[start:end] {
				merged.SizeBytes += input.SizeBytes
			}
			runs, rewrittenBytes = slices.Replace(runs, start, end, merged), rewrittenBytes+merged.SizeBytes
		}
		require.LessOrEqual(t, len(runs), 15)
	}
	require.Less(t, rewrittenBytes, int64(8*appendCount))
}

func TestMergePolicyRespectsFreeSpace(t *testing.T) {
	runs := []RunUsage{{SizeBytes: 100}, {SizeBytes: 90, GarbageBytes: 40}, {SizeBytes: 20}, {SizeBytes: 20}, {SizeBytes: 20}, {SizeBytes: 20}}
	for maxOutputBytes, expected := range map[int64][2]int{230: {0, 6}, 130: {1, 6}, 80: {2, 6}, 50: {1, 2}, 49: {0, 0}} {
		start, end := chooseMerge(runs, minMergeWidth, maxOutputBytes)
		require.Equal(t, expected, [2]int{start, end}, "maxOutputBytes=%d", maxOutputBytes)
	}
}

func TestNewRunsAreMergedDuringALargeMerge(t *testing.T) {
	fileSystem := vfs.NewMem()
	store, err := Open(fileSystem, "/values", 256<<10, getUnlimitedSpace)
	require.NoError(t, err)
	var records []record
	appendRun := func(recordCount int) {
		var batch Batch
		for range recordCount {
			added := record{RecordKey{fmt.Append(nil, len(records)%100), newVersionID(len(records) + 1)}, fmt.Append(nil, len(records))}
			batch.Add(added.RecordKey, added.value)
			records = append(records, added)
		}
		require.NoError(t, store.Append(&batch, newVersionID(len(records)), nil, runStepDirectly))
	}
	const largeStepCount = 40
	for range minMergeWidth {
		appendRun(largeStepCount * maxRecordsPerStep / minMergeWidth)
	}
	isAlwaysLive, stepCount := livenessFunc(func(*RecordKey) bool { return true }), 0
	require.NoError(t, store.MergeDueRuns(func() bool { return false }, isAlwaysLive, func(step func() error) error {
		if stepCount++; stepCount < largeStepCount {
			appendRun(10)
		}
		require.Less(t, len(store.GetUsage()), minMergeWidth+2*minBulkMergeWidth)
		return step()
	}))
	store.Close()
	store, err = Open(fileSystem, "/values", 256<<10, getUnlimitedSpace)
	require.NoError(t, err)
	defer store.Close()
	requireRecords(t, store, records, isAlwaysLive)
}
