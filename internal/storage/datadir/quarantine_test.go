package datadir

import (
	"errors"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"levee.example/levee/internal/base/diskio"
)

func requireUnrecovered(t *testing.T, directory *Directory, expectedPaths ...string) {
	t.Helper()
	paths, err := directory.ListUnrecoveredQuarantines()
	require.NoError(t, err)
	require.Equal(t, expectedPaths, paths)
}

func TestQuarantineKeepsEarlierOnesUntilTheyAreRecovered(t *testing.T) {
	fs := vfs.NewMem()
	directory := openDirectory(t, fs, "data")
	require.NoError(t, errors.Join(directory.Quarantine(), directory.Quarantine()))
	requireUnrecovered(t, directory, "data/corrupt-1", "data/corrupt-2")
	require.NoError(t, errors.Join(directory.MarkQuarantinesRecovered(), directory.Quarantine()))
	requireUnrecovered(t, directory, "data/corrupt-3")
	names, err := fs.List("data")
	require.NoError(t, err)
	require.Equal(t, []uint64{3}, parseNumbers(names, quarantinePrefix))
}

func TestOpenRemovesTheGenerationThatASnapshotOfAnEarlierReleaseHasReplaced(t *testing.T) {
	fs := vfs.NewMem()
	require.NoError(t, errors.Join(openDirectory(t, fs, "data").Close(), fs.MkdirAll("data/generation-2", 0o700), fs.MkdirAll("data/generation-3", 0o700)))
	require.NoError(t, diskio.ReplaceFile(fs, "data/generation-3/"+copyMarkerName, []byte("7")))
	requireUnrecovered(t, openDirectory(t, fs, "data"), "data/corrupt-1")
	names, err := fs.List("data")
	require.NoError(t, err)
	require.Equal(t, []uint64{3}, parseNumbers(names, generationPrefix))
}

func TestOpenKeepsALowerGenerationThatNoneHasReplaced(t *testing.T) {
	fs := vfs.NewMem()
	directory := openDirectory(t, fs, "data")
	require.NoError(t, errors.Join(diskio.ReplaceFile(fs, "data/generation-1/label", nil), directory.Quarantine()))
	staged, err := directory.CreateStagingGeneration()
	require.NoError(t, err)
	_, err = directory.Activate(staged)
	require.NoError(t, errors.Join(err, directory.RemoveOldGenerations(), directory.MarkQuarantinesRecovered(), directory.Close()))

	require.NoError(t, fs.Rename("data/corrupt-1", "data/generation-1"))
	directory = openDirectory(t, fs, "data")
	requireUnrecovered(t, directory, "data/corrupt-1")
	require.NoError(t, directory.Close())

	_, err = vfs.Clone(fs, fs, "data/corrupt-1", "data/generation-1")
	require.NoError(t, err)
	requireUnrecovered(t, openDirectory(t, fs, "data"), "data/corrupt-1", "data/corrupt-2")
	for _, path := range []string{"data/corrupt-1/label", "data/corrupt-2/label"} {
		_, err = fs.Stat(path)
		require.NoError(t, err)
	}
}
