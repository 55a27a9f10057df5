package follow

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"os"
	"slices"

	"github.com/dustin/go-humanize"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"levee.example/levee/internal/storage/mvcc"
	"levee.example/levee/internal/transfer/changes"
	"levee.example/levee/internal/transfer/snapshot/etcdfile"
)

const (
	// diskMarginBytes is the free space that a member needs to accept Puts. It is smaller on a small file system. See docs/space.md.
	diskMarginBytes = 320 << 20
	// maxDiskBytesPerFileByte bounds the ratio of the sum of estimateDiskBytes to the size of a snapshot file.
	maxDiskBytesPerFileByte = 8
)

// estimateDiskBytes returns what an event takes in the log, the index and the reserve, if no key compresses. See docs/space.md.
func estimateDiskBytes(key []byte, lease mvcc.LeaseID, encodedValueBytes int) int64 {
	// The index rows of a version are about as large as those of its tombstone.
	indexBytes := mvcc.GetDeletionSizeBytes(key, lease)
	reserveBytes := indexBytes
	if lease == mvcc.NoLease {
		reserveBytes /= 8
	}
	return int64(len(key)+encodedValueBytes+quotaOverheadBytes) + indexBytes + reserveBytes
}

// checkReloadDisk returns an error unless deletionBytes and the events of file that the target lacks fit beside the target's data.
// The space of the replaced versions does not count, because a member frees it in the background, and can raise NOSPACE before.
func (c *copier) checkReloadDisk(ctx context.Context, file snapshotFile, deletionBytes int64, members []memberSpace) error {
	if c.status.Phase == changes.Loading {
		return nil // The target has no complete revision that a refusal would keep.
	}
	smallest := slices.MinFunc(members, func(a, b memberSpace) int { return cmp.Compare(a.availableBytes, b.availableBytes) })
	if info, err := os.Stat(file.path); err != nil || deletionBytes+maxDiskBytesPerFileByte*info.Size() <= smallest.availableBytes {
		return err
	}
	var encoded []byte
	neededBytes := deletionBytes
	err := file.VisitEvents(func(event etcdfile.Event) error {
		if event.Sequence.Revision > c.lastRevision {
			encoded = mvcc.EncodeValue(encoded[:0], event.KeyValue.Value)
			neededBytes += estimateDiskBytes(event.KeyValue.Key, mvcc.LeaseID(event.KeyValue.Lease), len(encoded))
		}
		return context.Cause(ctx)
	})
	if err == nil && neededBytes > smallest.availableBytes {
		err = fmt.Errorf("database space exceeded: the reload needs up to %s of disk space, and the member at %s has %s available; the target stays at revision %d: add disk space, or start again with a new target",
			humanize.IBytes(uint64(neededBytes)), smallest.endpoint, humanize.IBytes(uint64(smallest.availableBytes)), c.lastRevision)
	}
	return err
}

// estimateAvailableBytes replaces changes.ReadDiskSpace for a member of release 0.4.0.
func estimateAvailableBytes(usage *pb.StatusResponse) int64 {
	// A member with a quota reports one size, and nothing about its disk.
	if usage.GetDbSize() == usage.GetDbSizeInUse() {
		return math.MaxInt64
	}
	return max(usage.DbSizeQuota-usage.DbSize-min(diskMarginBytes, usage.DbSizeQuota/4), 0)
}
