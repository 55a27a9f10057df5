package follow

import (
	"context"
	"fmt"
	"math"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"

	"levee.example/levee/internal/storage/mvcc"
	"levee.example/levee/internal/write/changes"
)

// This file maintains changes.Status.SourceHistoryID. A source that went back and then compacted has the same snapshot as one that
// has overwritten or deleted the target's keys, so only this record tells them apart. It is zero while nothing is known.

const (
	// divergedHistoryID is recorded once a command has returned ErrHistoryDiverged. It exceeds the value of every source.
	divergedHistoryID = math.MaxUint64
	// discardedHistoryIDBias plus the reload's base revision is recorded by DiscardReload, whose revisions the source never had. It is a divergence too.
	discardedHistoryIDBias = 1 << 63
	// etcdIndexOffsetBias keeps the value of an etcd above zero.
	etcdIndexOffsetBias = 1 << 62
)

// historyBounds encloses the source's value for changes.Status.SourceHistoryID. That of Levee is its history ID. That of etcd is its Raft index
// minus its revision, plus etcdIndexOffsetBias. An entry adds at most one revision, so it never falls within one history, and a restore resets the index.
type historyBounds struct{ lower, upper uint64 }

func (s *source) readHistoryBounds(ctx context.Context) (historyBounds, error) {
	if s.isLevee {
		historyID := s.historyID.Load()
		return historyBounds{lower: historyID, upper: historyID}, nil
	}
	return callUnary(ctx, s.connection, func(ctx context.Context, member *grpc.ClientConn) (historyBounds, error) {
		client := pb.NewMaintenanceClient(member)
		before, err := client.Status(ctx, &pb.StatusRequest{})
		if err != nil {
			return historyBounds{}, err
		}
		revision, err := s.readMemberRevision(ctx, member)
		if err != nil {
			return historyBounds{}, err
		}
		after, err := client.Status(ctx, &pb.StatusRequest{})
		offset := etcdIndexOffsetBias - uint64(revision)
		return historyBounds{lower: offset + before.RaftAppliedIndex, upper: offset + after.GetRaftIndex()}, err
	})
}

// needsHistoryCheck is false without a feed, because a kept snapshot was checked before its load began, and in a first load, which has no complete revision to keep.
func (c *copier) needsHistoryCheck() bool {
	return c.feed != nil && (c.status.Phase != changes.Loading || c.status.ReloadBaseRevision > 0)
}

// findRollbackEvidence returns why the source may lack writes that the target has, or "".
func (c *copier) findRollbackEvidence() string {
	switch recorded := c.status.SourceHistoryID; {
	case recorded == 0 || !c.needsHistoryCheck():
		return ""
	case recorded == divergedHistoryID:
		return "an earlier command has found that it went back"
	case recorded >= discardedHistoryIDBias:
		return "the target has discarded a reload"
	case c.source.isLevee && recorded != c.sourceHistory.lower:
		return "it may have started from an old copy of its disk"
	case !c.source.isLevee && recorded > c.sourceHistory.upper:
		return "its Raft index has gone back relative to its revision, as after a restore"
	default:
		return ""
	}
}

// recordHistoryID requires a target that is known to continue the history of c.sourceHistory. One below format version 5 records nothing.
func (c *copier) recordHistoryID(ctx context.Context) error {
	if c.sourceHistory.lower == c.status.SourceHistoryID || c.batcher.RequestLimitBytes == 0 {
		return nil
	}
	if err := c.batcher.AddChange(ctx, changes.Change{Kind: changes.SetSourceHistory, Version: int64(c.sourceHistory.lower)}); err != nil {
		return err
	}
	return c.batcher.Flush(ctx)
}

// advanceHistoryID never lowers the record, because the source may have gone back since the session's comparison.
func (c *copier) advanceHistoryID(ctx context.Context) error {
	current, err := c.source.readHistoryBounds(ctx)
	if err != nil || current.lower <= c.sourceHistory.lower {
		return err
	}
	c.sourceHistory = current
	return c.recordHistoryID(ctx)
}

// getSourceRevision returns the revision at which the source had the keys of a target with status.
func getSourceRevision(status changes.Status) mvcc.Revision {
	if id := status.SourceHistoryID; id >= discardedHistoryIDBias && id != divergedHistoryID {
		return mvcc.Revision(id - discardedHistoryIDBias)
	}
	return status.Revision
}

// recordDivergence makes later sessions replace the target's keys only after a comparison at the target's revision.
func (s session) recordDivergence(ctx context.Context) error {
	ctx, cancel := context.WithTimeoutCause(context.WithoutCancel(ctx), resolutionTimeout, errResolutionTimeout)
	defer cancel()
	limitBytes, err := s.target.readRequestLimit(ctx)
	if err == nil && limitBytes == 0 {
		return nil // The target is below format version 5.
	}
	var status changes.Status
	if err == nil {
		status, err = s.executeAction(ctx, changes.GetStatus)
	}
	// A canceled batch of the session can still take the index.
	for err == nil && status.SourceHistoryID < discardedHistoryIDBias && status.Phase != changes.Stopping {
		historyID := uint64(divergedHistoryID)
		batch := changes.Batch(nil).Append(changes.Change{Kind: changes.SetSourceHistory, Version: int64(historyID)})
		status, err = s.executeRequest(ctx, changes.Request{Header: changes.Header{Action: changes.AppendBatch, BatchIndex: status.BatchCount}, Batch: batch})
	}
	if err != nil {
		return fmt.Errorf("record the divergence in the target: %w", err)
	}
	return nil
}
