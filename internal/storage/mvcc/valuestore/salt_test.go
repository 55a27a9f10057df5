package valuestore

import (
	"bytes"
	"errors"
	"io"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

func (s *testStore) readContents(file *runFile) []byte {
	opened, err := s.options.FS.Open(file.path)
	require.NoError(s.t, err)
	contents, err := io.ReadAll(opened)
	require.NoError(s.t, errors.Join(err, opened.Close()))
	return contents
}

func (s *testStore) verifyContents(file *runFile) error {
	return VerifyFile(file.path, bytes.NewReader(s.readContents(file)), file.getSizeBytes())
}

// appendUniformRun adds a file of two record blocks. All such files have the same layout.
func (s *testStore) appendUniformRun(firstVersion int) (*runFile, []RecordKey) {
	var batch Batch
	keys := []RecordKey{{[]byte("a"), newVersionID(firstVersion)}, {[]byte("b"), newVersionID(firstVersion + 1)}}
	for _, key := range keys {
		batch.Add(key, make([]byte, targetBlockSizeBytes))
	}
	require.NoError(s.t, s.Append(&batch, keys[1].ID, nil, runStepDirectly))
	runs := s.getRuns()
	return runs[len(runs)-1].files[0], keys
}

func TestIntactBlockOfAnotherLocationIsCorruption(t *testing.T) {
	for _, origin := range []string{"another file", "another offset"} {
		t.Run(origin, func(t *testing.T) {
			s := openTestStore(t, vfs.NewMem())
			s.usesSalts = true
			earlier, _ := s.appendUniformRun(1)
			damaged, keys := s.appendUniformRun(3)
			require.NoError(t, s.verifyContents(damaged))
			mergeOptions := s.prepareMerge(isAlwaysLive)

			stale := s.readContents(earlier)[fileHeaderSizeBytes:]
			blockSizeBytes := getBlockSize(stale)
			if origin == "another offset" {
				stale = s.readContents(damaged)[fileHeaderSizeBytes+blockSizeBytes:]
			}
			file, err := s.options.FS.OpenReadWrite(damaged.path, vfs.WriteCategoryUnspecified)
			require.NoError(t, err)
			_, err = file.WriteAt(stale[:blockSizeBytes], fileHeaderSizeBytes)
			require.NoError(t, errors.Join(err, file.Close()))

			require.ErrorIs(t, s.verifyContents(damaged), ErrCorrupt)
			require.ErrorIs(t, new(Reader).Read(s.Store, keys, false, func(int, []byte) {}), ErrCorrupt)
			require.ErrorIs(t, damaged.streamBlock(blockHandle{Offset: fileHeaderSizeBytes, SizeBytes: blockSizeBytes}, func([]byte) {}), ErrCorrupt)
			require.ErrorIs(t, s.MergeAllRuns(mergeOptions), ErrCorrupt)
		})
	}
}

func TestMergeCombinesFilesWithAndWithoutSalts(t *testing.T) {
	s := openTestStore(t, vfs.NewMem())
	for _, s.usesSalts = range []bool{false, true, true} {
		s.appendRun(4, 1<<20, nil)
		s.appendRun(500, 100, nil)
		s.reopenFiles()
	}
	// The merge copies the oversized blocks without computing their checksums.
	s.options.DataLimit = smallDataLimit
	require.NoError(t, s.MergeAllRuns(s.prepareMerge(isAlwaysLive)))
	s.reopenFiles()
	requireRecords(t, s.Store, s.records, isAlwaysLive)
	for _, file := range listFiles(s.getRuns()...) {
		require.NotZero(t, file.getSalt())
		require.NoError(t, s.verifyContents(file))
	}
}

// After a crash, the index can have masked tables and an earlier durable format, so that MayMaskIndex is false.
func TestManifestStaysMarkedAsMasked(t *testing.T) {
	s := openTestStore(t, vfs.NewMem())
	s.appendRun(10, 100, nil)
	require.NoError(t, s.MarkIndexMasked())
	for range 2 {
		s.reopenFiles()
		require.True(t, s.IsIndexMasked())
		requireRecords(t, s.Store, s.records, isAlwaysLive)
		s.appendRun(10, 100, nil)
	}
}

func TestUnsaltedFilesAreRewrittenOnlyWithSpareSpace(t *testing.T) {
	fileSystem := vfs.NewMem()
	s := openTestStore(t, fileSystem)
	s.appendRun(2000, 200, nil)
	fileCount := s.GetUsage().FileCount
	mergeAndCountUnsaltedFiles := func() int {
		require.NoError(t, s.MergeDueRuns(s.prepareMerge(isAlwaysLive)))
		return len(slices.DeleteFunc(listFiles(s.getRuns()...), func(file *runFile) bool { return file.getSalt() != 0 }))
	}
	require.Equal(t, fileCount, mergeAndCountUnsaltedFiles(), "before the upgrade")
	s.usesSalts, s.conditions.IsDiskNearlyFull = true, true
	require.Equal(t, fileCount, mergeAndCountUnsaltedFiles(), "on a nearly full disk")
	s.conditions = Conditions{WorkingSpaceBytes: 1}
	require.Equal(t, fileCount, mergeAndCountUnsaltedFiles(), "without working space")

	s.limitWorkingSpace(2 * testFileSizeBytes)
	require.NoError(t, s.CreateCheckpoint("/checkpoint", func() error { return nil }))
	require.Equal(t, fileCount, mergeAndCountUnsaltedFiles(), "with a checkpoint")
	require.NoError(t, fileSystem.RemoveAll("/checkpoint"))
	require.Zero(t, mergeAndCountUnsaltedFiles())
	s.reopenFiles()
	requireRecords(t, s.Store, s.records, isAlwaysLive)
}
