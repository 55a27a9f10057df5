package mvcc_test

import (
	"errors"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"levee.example/levee/internal/resource/budget"
	"levee.example/levee/internal/storage/mvcc"
	"levee.example/levee/internal/storage/mvcc/mvcctest"
	"levee.example/levee/internal/storage/raftlog"
)

func openGeneration(t *testing.T) (*mvcctest.Fixture, string) {
	directory := t.TempDir()
	f := mvcctest.New(t, mvcctest.Options{
		Store: mvcc.Options{
			FS: vfs.Default, Directory: directory, CopyDelay: time.Hour, IndexBytes: 256 << 20, IndexCache: budget.NewFixedCache(1), OnFatalError: func(error) {},
		},
		Log: raftlog.Options{Directory: t.TempDir()},
	})
	return f, directory
}

// writeGeneration returns a store that has flushed puts, and its directory. The same sizes give files with the same layout.
func writeGeneration(t *testing.T, puts ...mvcctest.Operation) (*mvcctest.Fixture, string) {
	f, directory := openGeneration(t)
	f.UpgradeFormat()
	f.Put("first", "value")
	f.Flush()
	f.Apply(puts...)
	f.Flush()
	return f, directory
}

// copyExtents gives the files below directory that match pattern the bytes [start, end) of the corresponding files below earlierDirectory.
func copyExtents(t *testing.T, earlierDirectory, directory, pattern string, start, end int) {
	paths, err := filepath.Glob(filepath.Join(directory, pattern))
	require.NoError(t, err)
	earlierPaths, err := filepath.Glob(filepath.Join(earlierDirectory, pattern))
	require.NoError(t, err)
	for index, path := range paths {
		contents, err := os.ReadFile(path)
		require.NoError(t, err)
		if len(contents) >= end {
			earlier, err := os.ReadFile(earlierPaths[index])
			require.NoError(t, err)
			copy(contents[start:end], earlier[start:])
			require.NoError(t, os.WriteFile(path, contents, 0))
		}
	}
}

func TestTableExtentOfAnEarlierGenerationIsCorruption(t *testing.T) {
	t.Parallel()
	const keyCount, keySizeBytes = 100, 4000
	generatePuts := func(seed byte) (puts []mvcctest.Operation) {
		keyData := make([]byte, keyCount*keySizeBytes)
		_, _ = rand.NewChaCha8([32]byte{seed}).Read(keyData) // It never fails.
		for key := range slices.Chunk(keyData, keySizeBytes) {
			puts = append(puts, mvcctest.NewPut(key, nil))
		}
		return puts
	}
	puts := generatePuts(2)
	_, earlierDirectory := writeGeneration(t, generatePuts(1)...)
	f, directory := writeGeneration(t, puts...)
	f.Close()
	copyExtents(t, earlierDirectory, directory, "index/*.sst", 64<<10, 192<<10)
	f.Restart()
	corruptReadCount := 0
	for _, put := range puts {
		err := compareRange(f.Store, f.Model, mvcc.NewKeyRange(put.Key, nil), mvcc.AtRevision(f.Model.GetRevision()))
		if errors.Is(err, mvcc.ErrCorrupt) {
			corruptReadCount++
		} else if err != nil {
			t.Fatalf("wrong answer for the key that starts with %x: %.100s", put.Key[:8], err)
		}
	}
	require.Positive(t, corruptReadCount)
}

// A new cluster, or one that was restored with --keep-revisions, repeats the revisions of its predecessor.
func TestRunOfAnEarlierClusterIsCorruption(t *testing.T) {
	t.Parallel()
	_, earlierDirectory := writeGeneration(t, mvcctest.NewPut([]byte("key"), []byte("earlier")))
	f, directory := writeGeneration(t, mvcctest.NewPut([]byte("key"), []byte("current")))
	require.NoError(t, f.Store.Close())
	copyExtents(t, earlierDirectory, directory, "values/*.run", 0, 4096)
	_, err := mvcc.OpenReadOnly(vfs.Default, directory, f.Log, 256<<20)
	require.ErrorIs(t, err, mvcc.ErrCorrupt)
}

// The earlier manifest has the salts of its runs, so only the checksum in the index row tells the values apart.
func TestValueStoreOfAnEarlierClusterIsCorruption(t *testing.T) {
	t.Parallel()
	earlier, earlierDirectory := writeGeneration(t, mvcctest.NewPut([]byte("key"), []byte("earlier")))
	f, directory := writeGeneration(t, mvcctest.NewPut([]byte("key"), []byte("current")))
	earlier.Close()
	f.Close()
	require.NoError(t, os.RemoveAll(filepath.Join(directory, "values")))
	require.NoError(t, os.CopyFS(filepath.Join(directory, "values"), os.DirFS(filepath.Join(earlierDirectory, "values"))))
	f.Restart()
	err := compareRange(f.Store, f.Model, mvcc.KeyRange{}, mvcc.AtRevision(f.Model.GetRevision()))
	require.ErrorIs(t, err, mvcc.ErrCorrupt)
	require.ErrorContains(t, err, "its index row has")
}

// requireWholeStaleTableIsCorruption gives the first table of a store the bytes of an earlier store's. prepare can upgrade the format.
// The numbers of later tables depend on background work, so their names can differ by chance.
func requireWholeStaleTableIsCorruption(t *testing.T, prepare func(*mvcctest.Fixture)) {
	writeTable := func(key string) string {
		f, directory := openGeneration(t)
		prepare(f)
		f.Put(key, "value")
		f.Flush()
		f.Close()
		paths, err := filepath.Glob(filepath.Join(directory, "index/*.sst"))
		require.NoError(t, err)
		require.NotEmpty(t, paths)
		return paths[0]
	}
	contents, err := os.ReadFile(writeTable("old"))
	require.NoError(t, err)
	path := writeTable("new")
	require.NoError(t, mvcc.VerifyCheckpointFile(vfs.Default, path, nil, 0))
	require.NoError(t, os.WriteFile(path, contents, 0))
	require.ErrorIs(t, mvcc.VerifyCheckpointFile(vfs.Default, path, nil, 0), mvcc.ErrCorrupt, "the stale table was accepted")
}

// A whole table has its own salt, so only its name tells it from that of an earlier store.
func TestWholeTableOfAnEarlierClusterIsCorruption(t *testing.T) {
	t.Parallel()
	requireWholeStaleTableIsCorruption(t, (*mvcctest.Fixture).UpgradeFormat)
}

func TestWholeStaleTableOfAnEarlierFormatIsCorruption(t *testing.T) {
	t.Parallel()
	requireWholeStaleTableIsCorruption(t, func(*mvcctest.Fixture) {})
}

// Half of the last 8 bytes determine the salt, so damage there leaves Pebble's magic number intact.
func TestDamagedTableSaltIsCorruption(t *testing.T) {
	t.Parallel()
	f, directory := writeGeneration(t, mvcctest.NewPut([]byte("key"), nil))
	f.Close()
	paths, err := filepath.Glob(filepath.Join(directory, "index/*.sst"))
	require.NoError(t, err)
	require.NotEmpty(t, paths)
	contents, err := os.ReadFile(paths[0])
	require.NoError(t, err)
	for bitIndex := range 64 {
		damaged := slices.Clone(contents)
		damaged[len(damaged)-1-bitIndex/8] ^= 1 << (bitIndex % 8)
		require.NoError(t, os.WriteFile(paths[0], damaged, 0))
		require.ErrorIs(t, mvcc.VerifyCheckpointFile(vfs.Default, paths[0], nil, 0), mvcc.ErrCorrupt, "bitIndex=%d", bitIndex)
	}
}
