package mvcc_test

import (
	"fmt"
	"path"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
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

func TestRunningMergeDropsVersionsThatAreCompactedMeanwhile(t *testing.T) {
	var shouldPause atomic.Bool
	paused, resumed := make(chan struct{}), make(chan struct{})
	fs := errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpCreate && path.Ext(operation.Path) == ".run" && shouldPause.Swap(false) {
			close(paused)
			<-resumed
		}
		return nil
	}))
	f := newSmallSegmentFixture(t, mvcc.Options{FS: fs, Disk: &testDisk{maxStepBytes: 64 << 10}, CopyDelay: time.Hour})
	f.UpgradeFormat()
	resumeMerges := mvcc.PauseMerges(t, f.Store)
	for range 10 {
		for key := range byte(20) {
			f.Apply(mvcctest.NewPut([]byte{key}, generateRandomBytes(5000)))
		}
		f.Flush()
	}
	revision := f.Put("last", "")
	f.Flush()
	copiedBytes := mvcc.GetWrittenValueBytes(f.Store)
	shouldPause.Store(true)
	resumeMerges()
	<-paused
	f.Compact(revision)
	require.NoError(t, f.Store.WaitForReclamation(t.Context(), revision))
	close(resumed)
	mvcc.CompleteMaintenance(t, f.Store)
	require.Less(t, mvcc.GetWrittenValueBytes(f.Store)-copiedBytes, copiedBytes/2)
}

func TestRunsWhoseMergeDoesNotFitDelayNoWrite(t *testing.T) {
	disk := &testDisk{maxStepBytes: 16 << 10}
	disk.isNearlyFull.Store(true)
	f := newSmallSegmentFixture(t, mvcc.Options{Disk: disk})
	putLargeValues(f)
	require.Equal(t, 100, mvcc.GetRunCount(f.Store))
	require.NoError(t, f.Store.WaitForWriteCapacity(t.Context()))
}
