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

type fileExtent struct {
	name              string
	offset, sizeBytes int64
}

// extentRecorder records the reads of run files that were not prefetched.
type extentRecorder struct {
	vfs.FS
	mutex        sync.Mutex
	isPrefetched map[fileExtent]bool
	missCount    int
}

type recordedFile struct {
	vfs.File
	name     string
	recorder *extentRecorder
}

func (r *extentRecorder) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := r.FS.Open(name, options...)
	if err != nil || !strings.HasSuffix(name, ".run") {
		return file, err
	}
	return recordedFile{file, name, r}, nil
}

func (r *extentRecorder) getCounts() (prefetchCount, missCount int) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return len(r.isPrefetched), r.missCount
}

func (f recordedFile) Prefetch(offset, sizeBytes int64) error {
	f.recorder.mutex.Lock()
	defer f.recorder.mutex.Unlock()
	f.recorder.isPrefetched[fileExtent{f.name, offset, sizeBytes}] = true
	return nil
}

func (f recordedFile) ReadAt(buffer []byte, offset int64) (int, error) {
	f.recorder.mutex.Lock()
	defer f.recorder.mutex.Unlock()
	if !f.recorder.isPrefetched[fileExtent{f.name, offset, int64(len(buffer))}] {
		f.recorder.missCount++
	}
	return f.File.ReadAt(buffer, offset)
}

func TestPrefetchCoversTheReadsOfCopiedValues(t *testing.T) {
	recorder := &extentRecorder{FS: vfs.NewMem(), isPrefetched: map[fileExtent]bool{}}
	f := newSmallSegmentFixture(t, mvcc.Options{FS: recorder})
	var versions []mvcc.Version
	for keyIndex := range 100 {
		key := fmt.Appendf(nil, "key%03d", keyIndex)
		version, _, err := f.Store.GetVersion(key, mvcc.AtRevision(f.Apply(mvcctest.NewPut(key, generateRandomBytes(5000)))))
		require.NoError(t, err)
		if keyIndex%10 == 0 {
			versions = append(versions, version)
		}
	}
	require.NoError(t, f.Store.PrefetchValues(versions))
	prefetchCount, _ := recorder.getCounts()
	require.Zero(t, prefetchCount, "the log has every value")

	f.Flush()
	f.DeleteFreeSegments()
	require.NoError(t, f.Store.PrefetchValues(versions))
	prefetchCount, initialMissCount := recorder.getCounts()
	require.Len(t, versions, prefetchCount)
	for index := range versions {
		require.NoError(t, f.Store.ReadValues(versions[index:index+1], func(_ int, value []byte) { require.Len(t, value, 5000) }))
	}
	_, missCount := recorder.getCounts()
	require.Equal(t, initialMissCount, missCount)
}
