package mvcc_test

import (
	"fmt"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"levee.example/levee/internal/storage/mvcc"
	"levee.example/levee/internal/storage/mvcc/mvcctest"
	"levee.example/levee/internal/storage/raftlog"
)

// syncSkippingFS leaves the state of a process that was killed before it synced the paths that start with pathPrefix.
type syncSkippingFS struct {
	vfs.FS
	pathPrefix string
	isSkipping atomic.Bool
}

func (f *syncSkippingFS) Create(path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := f.FS.Create(path, category)
	if err != nil || !strings.Contains(path, "MANIFEST-") {
		return file, err
	}
	return syncSkippingFile{File: file, fs: f, path: path}, nil
}

func (f *syncSkippingFS) OpenDir(path string) (vfs.File, error) {
	file, err := f.FS.OpenDir(path)
	return syncSkippingFile{File: file, fs: f, path: path}, err
}

type syncSkippingFile struct {
	vfs.File
	fs   *syncSkippingFS
	path string
}

func (f syncSkippingFile) Sync() error {
	if f.fs.isSkipping.Load() && strings.HasPrefix(f.path, f.fs.pathPrefix) {
		return nil
	}
	return f.File.Sync()
}

func (f syncSkippingFile) SyncData() error { return f.Sync() }

// The index relies on pebble.Open writing a new MANIFEST.
func TestPowerLossAfterRestartKeepsWhatTheRestartRecovered(t *testing.T) {
	// Empty values are not copied, so the index alone decides which segments are free.
	for directory, value := range map[string]string{"values": "value", "index": ""} {
		t.Run(directory, func(t *testing.T) {
			memory := vfs.NewCrashableMem()
			fs := &syncSkippingFS{FS: memory, pathPrefix: mvcctest.StoreDirectory + "/" + directory}
			options := mvcctest.Options{Store: mvcc.Options{FS: fs, CopyDelay: time.Hour}, Log: raftlog.Options{SegmentSizeBytes: 100}}
			f := mvcctest.New(t, options)
			for index := range 5 {
				f.Put(fmt.Sprint("key", index), value)
			}
			fs.isSkipping.Store(true)
			require.NoError(t, f.Store.Flush(t.Context()))
			f.Close()
			fs.isSkipping.Store(false)
			f.Restart()
			f.DeleteFreeSegments()
			require.Greater(t, f.Log.GetFirstIndex(), uint64(1))

			options.Store.FS = memory.CrashClone(vfs.CrashCloneCfg{})
			requireEqualToModel(t, mvcctest.New(t, options).Store, f.Model)
		})
	}
}
