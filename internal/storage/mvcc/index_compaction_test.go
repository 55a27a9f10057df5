package mvcc_test

import (
	"fmt"
	"strings"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"levee.example/levee/internal/storage/mvcc"
	"levee.example/levee/internal/storage/mvcc/mvcctest"
)

// compactionCountingFS counts the tables that compactions write between two syncs of the index's manifest.
type compactionCountingFS struct {
	vfs.FS
	mutex                     sync.Mutex
	tableCount, maxTableCount int
}

type manifestFile struct {
	vfs.File
	fs *compactionCountingFS
}

func (f *compactionCountingFS) Create(path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if category == "pebble-compaction" {
		f.tableCount++
		f.maxTableCount = max(f.maxTableCount, f.tableCount)
	}
	file, err := f.FS.Create(path, category)
	if strings.Contains(path, "index/MANIFEST") {
		file = manifestFile{File: file, fs: f}
	}
	return file, err
}

func (f manifestFile) Sync() error {
	f.fs.mutex.Lock()
	defer f.fs.mutex.Unlock()
	f.fs.tableCount = 0
	return f.File.Sync()
}

func (f *compactionCountingFS) takeMaxTableCount() (tableCount int) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	tableCount, f.maxTableCount = f.maxTableCount, 0
	return tableCount
}

func TestIndexIsCompactedWithinTheWorkingSpace(t *testing.T) {
	t.Parallel()
	const keyCount, keySizeBytes, indexMemoryBytes = 8000, 500, 1 << 20
	const workingSpaceBytes, tableSizeBytes = keyCount * keySizeBytes / 2, indexMemoryBytes / 20
	fs, disk := &compactionCountingFS{FS: vfs.NewMem()}, &testDisk{maxStepBytes: workingSpaceBytes}
	f := mvcctest.New(t, mvcctest.Options{Store: mvcc.Options{FS: fs, Disk: disk, IndexBytes: indexMemoryBytes}})
	suffixes := generateIncompressibleBytes(1, keyCount*keySizeBytes)
	putKeys := func(interval int) {
		var puts []mvcctest.Operation
		for index := 0; index < keyCount; index += interval {
			puts = append(puts, mvcctest.NewPut(fmt.Appendf(nil, "%04d%s", index, suffixes[index*keySizeBytes:][:keySizeBytes]), nil))
		}
		f.Apply(puts...)
	}
	putKeys(1)
	require.NoError(t, f.Store.Defragment(t.Context()))
	fs.takeMaxTableCount()

	// Scattered updates make the compaction rewrite every table of key rows.
	disk.isNearlyFull.Store(true)
	putKeys(50)
	require.NoError(t, f.Store.Defragment(t.Context()))
	require.Less(t, fs.takeMaxTableCount()*tableSizeBytes, workingSpaceBytes)

	revision := f.Apply(mvcctest.NewDeleteRange(mvcc.KeyRange{Start: []byte("0"), End: []byte("1")}))
	sizeBytes := f.Store.GetSizeBytes()
	f.Compact(revision)
	require.NoError(t, f.Store.WaitForReclamation(t.Context(), revision))
	mvcc.SampleIndex(f.Store)
	require.Less(t, f.Store.GetSizeBytes(), sizeBytes*6/10)
}
