package valuestore

import (
	"bytes"
	"encoding/binary"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"levee.example/levee/internal/resource/budget"
)

// smallDataLimit allows blocks of 21 KiB.
const smallDataLimit = 256 << 10

// readLimitFS fails the test at a read of far more than a piece of an oversized block.
type readLimitFS struct {
	vfs.FS
	t *testing.T
}

func (fs readLimitFS) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := fs.FS.Open(name, options...)
	return readLimitFile{file, fs.t}, err
}

type readLimitFile struct {
	vfs.File
	t *testing.T
}

func (f readLimitFile) ReadAt(buffer []byte, offset int64) (int, error) {
	require.Less(f.t, len(buffer), 2*oversizedPieceBytes)
	return f.File.ReadAt(buffer, offset)
}

func TestBlocksAboveTheDataLimitAreNotLoaded(t *testing.T) {
	fileSystem := vfs.NewMem()
	s := openTestStore(t, fileSystem)
	s.appendRun(10, 100<<10, nil)
	s.appendRun(10, 100<<10, nil)
	s.appendRun(4, 2<<20, bytes.Repeat([]byte("k"), 2*targetBlockSizeBytes))
	s.appendRun(500, 100, nil)
	s.Close()
	s.openFiles(readLimitFS{fileSystem, t})
	s.options.DataLimit = smallDataLimit
	largest := slices.MaxFunc(s.records, func(a, b record) int { return len(a.value) - len(b.value) })
	require.ErrorIs(t, new(Reader).Read(s.Store, []RecordKey{largest.RecordKey}, false, func(int, []byte) {}), budget.ErrDataTooLarge)
	absent := RecordKey{Key: append(slices.Clone(largest.Key), 0), ID: largest.ID}
	require.NoError(t, new(Reader).Read(s.Store, []RecordKey{absent}, false, func(int, []byte) { t.Error("an absent key was found") }))
	require.Greater(t, len(largest.value), 2*oversizedPieceBytes)
	require.NoError(t, s.MergeAllRuns(s.prepareMerge(isAlwaysLive)))
	require.Len(t, s.getRuns(), 1)

	s.Close()
	s.openFiles(fileSystem)
	requireRecords(t, s.Store, s.records, isAlwaysLive)
	s.options.DataLimit = smallDataLimit
	require.NoError(t, s.MergeAllRuns(s.prepareMerge(isEvenVersion)))
	s.reopenFiles()
	requireRecords(t, s.Store, s.records, isEvenVersion)
}

func TestEstimateFindsGarbageAboveTheDataLimit(t *testing.T) {
	s := openTestStore(t, vfs.NewMem())
	s.appendRun(1, 2<<20, nil)
	require.Greater(t, s.measureDirectoryBytes(), int64(smallDataLimit))
	s.options.DataLimit, s.conditions.IsDiskNearlyFull = smallDataLimit, true
	require.NoError(t, s.MergeDueRuns(s.prepareMerge(isEvenVersion)))
	require.Less(t, s.measureDirectoryBytes(), int64(targetBlockSizeBytes))
}

func TestDamagedBlockSizeAboveTheDataLimitIsCorruption(t *testing.T) {
	s := openTestStore(t, vfs.NewMem())
	s.setPartitioning(false)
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
	s := openTestStore(t, vfs.NewMem())
	s.appendRun(10, 100<<10, nil)
	s.appendRun(10, 100, nil)
	mergeOptions := s.prepareMerge(func(key *RecordKey) bool { return getVersionNumber(key) > 10 })
	s.options.DataLimit = smallDataLimit
	require.NoError(t, s.MergeAllRuns(mergeOptions))
}
