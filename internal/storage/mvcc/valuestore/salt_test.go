package valuestore

import (
	"bytes"
	"errors"
	"io"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"levee.example/levee/internal/base/diskio"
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

// removeSalts replaces each file with one as release 0.2.0 wrote it. reopenFiles must follow.
func (s *testStore) removeSalts() {
	for _, file := range listFiles(s.getRuns()...) {
		var unsalted bytes.Buffer
		require.NoError(s.t, copyBlocks(&unsalted, 0, bytes.NewReader(s.readContents(file)), file.getSalt(), file.getSizeBytes()))
		file.Number = file.getSerialNumber()
		require.NoError(s.t, diskio.ReplaceFile(s.options.FS, s.getPath(file.getFileName()), unsalted.Bytes()))
	}
	require.NoError(s.t, writeManifest(s.options.FS, testDirectory, manifest{runs: s.getRuns(), progress: s.GetProgress()}))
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
	for _, usesSalts := range []bool{false, true, true} {
		s.appendRun(4, 1<<20, nil)
		s.appendRun(500, 100, nil)
		if !usesSalts {
			s.removeSalts()
		}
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

func TestIntactUnsaltedFileInPlaceOfAnotherIsCorruption(t *testing.T) {
	s := openTestStore(t, vfs.NewMem())
	s.appendUniformRun(1)
	s.appendUniformRun(3)
	s.removeSalts()
	s.reopenFiles()
	files := listFiles(s.getRuns()...)
	require.NoError(t, diskio.ReplaceFile(s.options.FS, files[1].path, s.readContents(files[0])))
	_, err := Open(s.options)
	require.ErrorIs(t, err, ErrCorrupt)
	require.ErrorContains(t, err, "of another run")
}
