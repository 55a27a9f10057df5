package valuestore

import (
	"encoding/binary"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"levee.example/levee/internal/resource/budget"
	"levee.example/levee/internal/tools/expectedfailure"
)

// smallDataLimit allows blocks of 21 KiB.
const smallDataLimit = 256 << 10

func TestBlocksAboveTheDataLimitAreNotLoaded(t *testing.T) {
	s := openTestStore(t, vfs.NewMem())
	s.appendRun(10, 100<<10, nil)
	s.appendRun(10, 100<<10, nil)
	mergeOptions := s.prepareMerge(isEvenVersion)
	s.reopenFiles()
	s.options.DataLimit = smallDataLimit
	require.ErrorIs(t, s.EstimateGarbage(newVersionID(len(s.records)), livenessFunc(isAlwaysLive), runStepDirectly), budget.ErrDataTooLarge)
	require.ErrorIs(t, s.MergeAllRuns(mergeOptions), budget.ErrDataTooLarge)
	largest := slices.MaxFunc(s.records, func(a, b record) int { return len(a.value) - len(b.value) })
	require.ErrorIs(t, new(Reader).Read(s.Store, []RecordKey{largest.RecordKey}, false, func(int, []byte) {}), budget.ErrDataTooLarge)

	s.reopenFiles()
	requireRecords(t, s.Store, s.records, isAlwaysLive)
}

func TestDamagedBlockSizeAboveTheDataLimitIsCorruption(t *testing.T) {
	s := openTestStore(t, vfs.NewMem())
	s.mayPartition = false
	s.appendRun(1000, 100, nil)
	names, err := s.options.FS.List(testDirectory)
	require.NoError(t, err)
	s.appendRun(1000, 100, nil)
	mergeOptions := s.prepareMerge(isEvenVersion)

	name := names[slices.IndexFunc(names, func(name string) bool { return strings.HasSuffix(name, runFileSuffix) })]
	file, err := s.options.FS.OpenReadWrite(s.getPath(name), vfs.WriteCategoryUnspecified)
	require.NoError(t, err)
	// The size of the first block follows its checksum.
	_, err = file.WriteAt(binary.LittleEndian.AppendUint32(nil, 32<<10), fileHeaderSizeBytes+4)
	require.NoError(t, err)
	require.NoError(t, file.Close())
	s.options.DataLimit = smallDataLimit
	require.ErrorIs(t, s.MergeAllRuns(mergeOptions), ErrCorrupt)
}

func TestMergeDropsGarbageAboveTheDataLimit(t *testing.T) {
	expectedfailure.Run(t, budget.ErrDataTooLarge.Error(), func(t *testing.T) {
		s := openTestStore(t, vfs.NewMem())
		s.appendRun(10, 100<<10, nil)
		s.appendRun(10, 100, nil)
		mergeOptions := s.prepareMerge(func(key *RecordKey) bool { return getVersionNumber(key) > 10 })
		s.options.DataLimit = smallDataLimit
		require.NoError(t, s.MergeAllRuns(mergeOptions))
	})
}
