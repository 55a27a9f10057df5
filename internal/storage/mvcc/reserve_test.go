package mvcc_test

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"levee.example/levee/internal/base/wait"
	"levee.example/levee/internal/storage/mvcc/mvcctest"
)

// reserveDisk is a testDisk that always uses its reserve.
type reserveDisk struct{ testDisk }

func (*reserveDisk) IsUsingReserve() bool { return true }

func TestStoreEqualsModelWhileItUsesTheReserve(t *testing.T) {
	t.Parallel()
	options, disk := getTuningOptions()["small"], &reserveDisk{testDisk{maxStepBytes: 128 << 10}}
	disk.isNearlyFull.Store(true)
	options.Store.Disk = disk
	f, w := mvcctest.New(t, options), newWorkload(5)
	f.UpgradeFormat()

	// The copier waits for the deletion of segments, which a member does in the background.
	ctx, cancel := context.WithCancel(t.Context())
	var deleter errgroup.Group
	deleter.Go(func() (err error) {
		for err == nil && wait.SleepFor(ctx, time.Millisecond) == nil {
			err = f.Log.DeleteSegmentsBefore(f.Store.GetFirstNeededSegment())
		}
		return err
	})
	for round := range 4 {
		for range 30 {
			f.ApplyBatch(w.generateBatch()...)
		}
		requireEqualToModel(t, f.Store, f.Model)
		// A new key has no previous value for the purge to remove.
		revision := f.Put(fmt.Sprint("marker", round), "value")
		if f.Compact(revision); round%2 == 1 {
			require.NoError(t, f.Store.WaitForReclamation(ctx, revision))
		}
	}
	cancel()
	require.NoError(t, deleter.Wait())
	f.Restart()
	requireEqualToModel(t, f.Store, f.Model)
}
