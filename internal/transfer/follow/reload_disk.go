package follow

import (
	"cmp"
	"context"
	"fmt"
	"os"
	"slices"

	"github.com/dustin/go-humanize"
	"go.etcd.io/etcd/api/v3/mvccpb"

	"levee.example/levee/internal/storage/mvcc"
	"levee.example/levee/internal/transfer/snapshot/etcdfile"
	"levee.example/levee/internal/write/changes"
)

const (
	// stagedValueCopyCount is the copies of a staged value besides that in the log: its record, its inline row, and the output of a compaction of the index.
	stagedValueCopyCount = 3
	// maxDiskBytesPerFileByte bounds the ratio of a diskEstimate to the size of a snapshot file.
	maxDiskBytesPerFileByte = 8
)

// estimateDiskBytes returns what an event takes in the log, the index and the reserve, if no key compresses. See docs/internals/space.md.
func estimateDiskBytes(key []byte, lease mvcc.LeaseID, encodedValueBytes int) int64 {
	// The index rows of a version are about as large as those of its tombstone.
	indexBytes := mvcc.GetDeletionSizeBytes(key, lease)
	reserveBytes := indexBytes
	if lease == mvcc.NoLease {
		reserveBytes /= 8
	}
	return int64(len(key)+encodedValueBytes+quotaOverheadBytes) + indexBytes + reserveBytes
}

// diskEstimate sums the disk space of the events that a step will send. The space of the replaced versions does not count,
// because a member frees it in the background, and can raise NOSPACE before.
type diskEstimate struct {
	neededBytes int64
	// batcher stages the same Puts as that of the copier, and sends nothing.
	batcher changes.Batcher
	encoded []byte
}

func (c *copier) newDiskEstimate() *diskEstimate {
	e := &diskEstimate{}
	e.batcher = changes.Batcher{RequestLimitBytes: c.batcher.RequestLimitBytes, SendBatch: e.addStagedPuts}
	return e
}

func (e *diskEstimate) measureValue(value []byte) (encodedBytes int) {
	e.encoded = mvcc.EncodeValue(e.encoded[:0], value)
	return len(e.encoded)
}

func (e *diskEstimate) addEvent(ctx context.Context, keyValue *mvccpb.KeyValue, isDelete bool) error {
	e.neededBytes += estimateDiskBytes(keyValue.Key, mvcc.LeaseID(keyValue.Lease), e.measureValue(keyValue.Value))
	return cmp.Or(e.batcher.AddEvent(ctx, keyValue, isDelete), context.Cause(ctx))
}

func (e *diskEstimate) addStagedPuts(_ context.Context, batch changes.Batch) error {
	return batch.Visit(func(change changes.Change, _ int) error {
		if change.Kind == changes.StagePut {
			e.neededBytes += int64(len(change.Key) + stagedValueCopyCount*e.measureValue(change.Value))
		}
		return nil
	})
}

// checkFit returns an error that names step and remedy, unless the events fit on each of members.
func (e *diskEstimate) checkFit(ctx context.Context, members []memberSpace, step, remedy string) error {
	smallest := findSmallestDisk(members)
	if err := e.batcher.Flush(ctx); err != nil || e.neededBytes <= smallest.availableBytes {
		return err
	}
	return fmt.Errorf("database space exceeded: %s needs up to %s of disk space, and the member at %s has %s available; %s",
		step, humanize.IBytes(uint64(e.neededBytes)), smallest.endpoint, humanize.IBytes(uint64(smallest.availableBytes)), remedy)
}

func findSmallestDisk(members []memberSpace) memberSpace {
	return slices.MinFunc(members, func(a, b memberSpace) int { return cmp.Compare(a.availableBytes, b.availableBytes) })
}

// checkReloadDisk returns an error unless deletionBytes and the events of file that the target lacks fit beside the target's data.
func (c *copier) checkReloadDisk(ctx context.Context, file snapshotFile, deletionBytes int64, members []memberSpace) error {
	if c.status.Phase == changes.Loading {
		return nil // The target has no complete revision that a refusal would keep.
	}
	if info, err := os.Stat(file.path); err != nil || deletionBytes+maxDiskBytesPerFileByte*info.Size() <= findSmallestDisk(members).availableBytes {
		return err
	}
	estimate := c.newDiskEstimate()
	estimate.neededBytes = deletionBytes
	err := file.VisitEvents(func(event etcdfile.Event) error {
		if event.Sequence.Revision <= c.lastRevision {
			return context.Cause(ctx)
		}
		event.KeyValue.ModRevision = int64(event.Sequence.Revision)
		return estimate.addEvent(ctx, event.KeyValue, event.IsDelete)
	})
	if err != nil {
		return err
	}
	return estimate.checkFit(ctx, members, "the reload", fmt.Sprintf("the target stays at revision %d: add disk space, or start again with a new target", c.lastRevision))
}
