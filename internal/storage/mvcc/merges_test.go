package mvcc_test

import (
	"fmt"
	"path"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"levee.example/levee/internal/storage/mvcc"
	"levee.example/levee/internal/storage/mvcc/mvcctest"
)

func putLargeValues(f *mvcctest.Fixture) {
	for number := range 100 {
		f.Apply(mvcctest.NewPut(fmt.Appendf(nil, "%02d", number), generateRandomBytes(20_000)))
	}
	f.Flush()
}

func TestValuesArePartitionedOnlyAfterTheFormatUpgrade(t *testing.T) {
	fs := vfs.NewMem()
	f := newSmallSegmentFixture(t, mvcc.Options{FS: fs, Disk: &testDisk{maxStepBytes: 256 << 10}})
	for _, expectedVersion := range []byte{1, 3} {
		putLargeValues(f)
		require.NoError(t, f.Store.Defragment(t.Context()))
		manifest, err := fs.Open(path.Join(mvcctest.StoreDirectory, "values/MANIFEST"))
		require.NoError(t, err)
		header := make([]byte, 5)
		_, err = manifest.ReadAt(header, 0)
		require.NoError(t, err)
		require.Equal(t, append([]byte("LVVM"), expectedVersion), header)
		f.UpgradeFormat()
	}
	requireEqualToModel(t, f.Store, f.Model)
}

func TestNearlyFullDiskIsFreedWithoutARequest(t *testing.T) {
	disk := &testDisk{maxStepBytes: 256 << 10}
	f := newSmallSegmentFixture(t, mvcc.Options{Disk: disk})
	f.UpgradeFormat()
	putLargeValues(f)
	sizeBytes := f.Store.GetSizeBytes()
	disk.isNearlyFull.Store(true)
	revision := f.Apply(mvcctest.NewDeleteRange(mvcc.KeyRange{Start: []byte("90")}))
	f.Compact(revision)
	require.Eventually(t, func() bool { return f.Store.GetSizeBytes() < sizeBytes*92/100 }, time.Minute, 10*time.Millisecond)
	require.NoError(t, compareRange(f.Store, f.Model, mvcc.KeyRange{}, mvcc.AtRevision(revision)))
}

func TestRunsWhoseMergeDoesNotFitDelayNoWrite(t *testing.T) {
	disk := &testDisk{maxStepBytes: 16 << 10}
	disk.isNearlyFull.Store(true)
	f := newSmallSegmentFixture(t, mvcc.Options{Disk: disk})
	putLargeValues(f)
	require.Equal(t, 100, mvcc.GetRunCount(f.Store))
	require.NoError(t, f.Store.WaitForWriteCapacity(t.Context()))
}
