package space

import (
	"context"
	"log/slog"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"levee.example/levee/internal/base/diskio"
	"levee.example/levee/internal/replication/capacity"
	"levee.example/levee/internal/replication/consensus"
	"levee.example/levee/internal/storage/mvcc"
)

const testMemberID consensus.NodeID = 7

// fixedUsageFS allocates nothing. Its Disk has a base reserve of 256 MiB and a margin of 64 MiB.
type fixedUsageFS struct {
	vfs.FS
	freeMebibytes uint64
}

func (f *fixedUsageFS) GetDiskUsage(string) (vfs.DiskUsage, error) {
	return vfs.DiskUsage{AvailBytes: f.freeMebibytes << 20, TotalBytes: 1 << 30}, nil
}

func openTestDisk(t *testing.T) (*Disk, *fixedUsageFS) {
	fs := &fixedUsageFS{FS: vfs.NewMem(), freeMebibytes: 1000}
	disk, err := OpenDisk(fs, "/", slog.New(slog.DiscardHandler))
	require.NoError(t, err)
	return disk, fs
}

func TestStateFollowsUsableSpace(t *testing.T) {
	const available, low, exhausted = consensus.DiskSpaceAvailable, consensus.DiskSpaceLow, consensus.DiskSpaceExhausted
	disk, fs := openTestDisk(t)
	for _, step := range []struct {
		freeMebibytes uint64
		expected      consensus.DiskSpace
	}{{320, available}, {319, low}, {335, low}, {336, available}, {24, low}, {23, exhausted}, {31, exhausted}, {32, low}} {
		fs.freeMebibytes = step.freeMebibytes
		require.Equal(t, step.expected, disk.measureUsage().space, "freeMebibytes=%d", step.freeMebibytes)
	}
}

func TestRequiredWriteWaitsForSpaceUntilTheMemberStops(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		disk, memory := openTestDisk(t)
		var hasSpace atomic.Bool
		fs := disk.WrapFS(errorfs.Wrap(memory, errorfs.InjectorFunc(func(operation errorfs.Op) error {
			if operation.Kind == errorfs.OpFileWriteAt && !hasSpace.Load() {
				return syscall.ENOSPC
			}
			return nil
		})))
		optional, err := fs.Create("/optional", diskio.WriteCategoryOptional)
		require.NoError(t, err)
		_, err = optional.WriteAt([]byte("content"), 0)
		require.ErrorIs(t, err, syscall.ENOSPC)

		time.AfterFunc(time.Minute, func() { hasSpace.Store(true) })
		require.NoError(t, diskio.ReplaceFile(fs, "/required", []byte("content")))
		hasSpace.Store(false)
		time.AfterFunc(time.Minute, disk.StopWaiting)
		require.ErrorIs(t, diskio.ReplaceFile(fs, "/required", []byte("content")), syscall.ENOSPC)
	})
}

// laggingNode is also its Store. It has appliedBytes of data until WaitLinearizable, and committedBytes afterwards.
type laggingNode struct {
	appliedBytes, committedBytes int64
	sizes                        mvcc.DeletionSizes
	compacted                    mvcc.Revision
}

func (n *laggingNode) GetHeader() (uint64, consensus.NodeID, uint64) { return 1, testMemberID, 1 }
func (n *laggingNode) ReportDiskSpace(consensus.DiskSpace, capacity.Credit, int64) consensus.NodeID {
	return 0
}
func (n *laggingNode) DeleteUnneededSegments() error                    { return nil }
func (n *laggingNode) ConfirmLeadership(context.Context, uint64) error  { return nil }
func (n *laggingNode) GetNeededSnapshotBytes() int64                    { return 0 }
func (n *laggingNode) Defragment(context.Context) error                 { return nil }
func (n *laggingNode) GetExpandedIndex() uint64                         { return 0 }
func (n *laggingNode) GetRevisions() (current, compacted mvcc.Revision) { return 100, n.compacted }
func (n *laggingNode) MeasureDeletionSizes(context.Context) (mvcc.DeletionSizes, error) {
	return n.sizes, nil
}

func (n *laggingNode) MeasureDataSizeBytes(context.Context) (int64, error) {
	return n.appliedBytes, nil
}

func (n *laggingNode) WaitLinearizable(context.Context) error {
	n.appliedBytes = n.committedBytes
	return nil
}

func TestOnlyCurrentDataRaisesTheQuotaAlarm(t *testing.T) {
	for committedBytes, expected := range map[int64]consensus.NodeID{200: 0, 201: testMemberID} {
		synctest.Test(t, func(t *testing.T) {
			disk, _ := openTestDisk(t)
			node := &laggingNode{appliedBytes: 300, committedBytes: committedBytes}
			monitor := NewMonitor(Options{Node: node, Disk: disk, GetStoredBytes: getNoStoredBytes, QuotaBytes: 200, Store: node})
			ctx, cancel := context.WithTimeout(t.Context(), time.Second)
			defer cancel()
			var actual consensus.NodeID
			monitor.Run(ctx, func(_ context.Context, fullMember consensus.NodeID) { actual = fullMember })
			require.Equal(t, expected, actual)

			fullMember, err := monitor.ReserveBytes(t.Context(), 1)
			require.NoError(t, err)
			require.Equal(t, testMemberID, fullMember)
		})
	}
}

func getNoStoredBytes() int64 { return 0 }
