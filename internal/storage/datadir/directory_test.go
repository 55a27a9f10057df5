package datadir

import (
	"errors"
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"levee.example/levee/internal/base/diskio"
	"levee.example/levee/internal/base/diskio/crashtest"
)

func openDirectory(t *testing.T, fs vfs.FS, path string) *Directory {
	t.Helper()
	directory, err := Open(fs, path)
	require.NoError(t, err)
	return directory
}

func TestSecondOpenIsRefusedUntilClose(t *testing.T) {
	for _, fs := range []vfs.FS{vfs.NewMem(), vfs.Default} {
		path := filepath.Join(t.TempDir(), "parent", "data") + "/"
		directory := openDirectory(t, fs, path)
		_, err := Open(fs, path)
		require.ErrorIs(t, err, ErrLocked)
		require.NoError(t, directory.Close())
		require.NoError(t, openDirectory(t, fs, path).Close())
	}
}

func TestForeignDirectoryIsRefusedAndUnchanged(t *testing.T) {
	for name, expectedMessage := range map[string]string{"member": "levee snapshot restore", "levee-format-2": "format version 2"} {
		path := t.TempDir()
		require.NoError(t, os.Mkdir(filepath.Join(path, name), 0o700))
		_, err := Open(vfs.Default, path)
		require.ErrorIs(t, err, ErrUnsupportedFormat)
		require.ErrorContains(t, err, expectedMessage)
		names, err := vfs.Default.List(path)
		require.NoError(t, err)
		require.Equal(t, []string{name}, names)
	}
}

func TestOpenRemovesTheCatchUpSegments(t *testing.T) {
	fs := vfs.NewMem()
	directory := openDirectory(t, fs, "data")
	path := directory.GetSegmentPath()
	require.NoError(t, errors.Join(fs.MkdirAll(path, 0o700), diskio.ReplaceFile(fs, fs.PathJoin(path, "1.segment"), nil), directory.Close()))
	openDirectory(t, fs, "data")
	_, err := fs.Stat(path)
	require.ErrorIs(t, err, os.ErrNotExist)
}

func TestDamagedIdentityIsDetected(t *testing.T) {
	fs := vfs.NewMem()
	directory := openDirectory(t, fs, "data")
	identity, err := directory.ReadIdentity()
	require.NoError(t, err)
	require.Nil(t, identity)
	for _, contents := range []string{"", "\x00\x00\x00\x00", "garbage"} {
		require.NoError(t, diskio.ReplaceFile(fs, "data/identity", []byte(contents)))
		_, err = directory.ReadIdentity()
		require.ErrorIs(t, err, ErrCorrupt, "contents=%q", contents)
	}
}

// getLabel returns the name of the only file in the active generation.
func getLabel(t *testing.T, directory *Directory) string {
	names, err := directory.GetFS().List(directory.GetGeneration().Path)
	require.NoError(t, err)
	require.LessOrEqual(t, len(names), 1)
	return append(names, "empty")[0]
}

func TestCrashLeavesOldOrNewState(t *testing.T) {
	type state struct{ label, identity string }
	allowed := []state{{"empty", ""}}
	fs := crashtest.NewFS(rand.New(rand.NewPCG(1, 0)), func(crashed vfs.FS, operation string) {
		directory := openDirectory(t, crashed, "a/data")
		identity, err := directory.ReadIdentity()
		require.NoError(t, err)
		require.Contains(t, allowed, state{getLabel(t, directory), string(identity)}, operation)
		names, err := crashed.List("a/data")
		require.NoError(t, err)
		require.Len(t, parseNumbers(names, generationPrefix), 1)
		require.Empty(t, parseNumbers(names, temporaryPrefix))
	})
	directory := openDirectory(t, fs, "a/data")
	change := func(next state, apply func() error) {
		allowed = append(allowed, next)
		require.NoError(t, apply())
		allowed = []state{next}
		fs.Crash("after the change")
	}
	activate := func(label string) func() error {
		staged, err := directory.CreateStagingGeneration()
		require.NoError(t, err)
		require.NoError(t, diskio.ReplaceFile(fs, fs.PathJoin(staged.Path, label), nil))
		return func() error {
			_, err := directory.Activate(staged)
			return err
		}
	}
	change(state{"empty", "one"}, func() error { return directory.WriteIdentity([]byte("one")) })
	change(state{"first", "one"}, activate("first"))
	change(state{"first", "two"}, func() error { return directory.WriteIdentity([]byte("two")) })
	change(state{"second", "two"}, activate("second"))
	change(state{"empty", "two"}, directory.Quarantine)
	change(state{"third", "two"}, activate("third"))
	require.NoError(t, directory.MarkQuarantinesRecovered())
	change(state{"empty", "two"}, directory.Quarantine)

	names, err := fs.List("a/data")
	require.NoError(t, err)
	require.ElementsMatch(t, []string{"lock", "levee-format-1", "identity", "corrupt-5", "generation-6"}, names)
}
