package follow

import (
	"context"
	"errors"
	"fmt"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc"
	"google.golang.org/protobuf/proto"

	"levee.example/levee/internal/transfer/snapshot/etcdfile"
)

const (
	// compareLastWrites reads up to sampleKeyCount keys that the last sampleRevisionCount revisions have written.
	sampleKeyCount      = 16
	sampleRevisionCount = 1000
)

// errWatchInterrupted ends a session, so that the next one compares the clusters, and copies no event that was spooled before that comparison.
var errWatchInterrupted = errors.New("a watch on etcd was interrupted, and etcd may have been restored meanwhile")

// compareLastWrites returns ErrHistoryDiverged if the source differs at the target's revision in the number of keys, or in the keys
// that were written last. It is for a Levee source, whose history ID changes with its history.
func (c *copier) compareLastWrites(ctx context.Context) error {
	revision := int64(c.status.Revision)
	latest, err := c.target.readLargeRange(ctx, &pb.RangeRequest{
		Key: lowestKey, RangeEnd: lowestKey, Revision: revision, MinModRevision: max(revision-sampleRevisionCount, 1),
		SortTarget: pb.RangeRequest_MOD, SortOrder: pb.RangeRequest_DESCEND, Limit: sampleKeyCount, KeysOnly: true,
	})
	if err != nil {
		return err
	}
	requests := []*pb.RangeRequest{{Key: lowestKey, RangeEnd: lowestKey, Revision: revision, CountOnly: true}}
	for _, keyValue := range latest.Kvs {
		requests = append(requests, &pb.RangeRequest{Key: keyValue.Key, Revision: revision})
	}
	for _, request := range requests {
		expected, err := c.source.readLargeRange(ctx, request)
		if err != nil {
			return err
		}
		actual, err := c.target.readLargeRange(ctx, request)
		if err != nil {
			return err
		}
		if sourceKey, targetKey := getElement(expected.Kvs, 0), getElement(actual.Kvs, 0); !proto.Equal(sourceKey, targetKey) {
			return newDivergenceError(revision, describeKey(sourceKey), describeKey(targetKey))
		} else if expected.Count != actual.Count {
			return newDivergenceError(revision, fmt.Sprint(expected.Count, " keys"), fmt.Sprint(actual.Count))
		}
	}
	return nil
}

// readLargeRange is readRange without callTimeout, which a scan of all keys can exceed.
func (c *connection) readLargeRange(ctx context.Context, request *pb.RangeRequest) (response *pb.RangeResponse, err error) {
	err = c.retryWithFailover(ctx, len(c.clients)-1, func(ctx context.Context, member *grpc.ClientConn) (err error) {
		response, err = pb.NewKVClient(member).Range(ctx, request)
		return err
	})
	return response, err
}

func newDivergenceError(revision int64, sourceContents, targetContents string) error {
	return fmt.Errorf("%w: %w at revision %d: the source has %s, and the target %s", ErrHistoryDiverged, ErrContentsDiffer, revision, sourceContents, targetContents)
}

// checkContinuity compares the clusters at the target's revision, before the events of a new watch are copied.
// It compares every key unless the source has the history ID that the target has recorded. etcd has none:
// it keeps its cluster ID in a restore, and can pass the target's revision again before it is asked.
func (c *copier) checkContinuity(ctx context.Context) error {
	if err := c.batcher.Flush(ctx); err != nil {
		return err
	}
	if c.source.isLevee && c.status.SourceHistoryID == c.source.historyID.Load() {
		// The watch itself fails if the source has compacted its first revision, and the reload then compares every key.
		if err := c.compareLastWrites(ctx); !errors.Is(err, rpctypes.ErrGRPCCompacted) {
			return err
		}
		return nil
	}
	c.reporter.reportStepf("checking that the source has the keys of the target's revision %d", c.status.Revision)
	err := c.compareContents(ctx, &pb.RangeRequest{Key: lowestKey, Revision: int64(c.status.Revision)})
	if errors.Is(err, ErrContentsDiffer) {
		return fmt.Errorf("%w: %w", ErrHistoryDiverged, err)
	} else if errors.Is(err, rpctypes.ErrGRPCCompacted) {
		return fmt.Errorf("%w: %w", ErrHistoryCompacted, err)
	}
	return err
}

// checkEtcdNotRestored returns ErrHistoryDiverged if a restore has bumped etcd's revision since the target's last snapshot. A comparison
// would take the keys that the restore has lost for deletions that the source has compacted. A bump compacts, so
// FirstCompleteRevision is at least that of each earlier bump.
func (c *copier) checkEtcdNotRestored(file *etcdfile.File) error {
	if c.source.isLevee {
		return nil
	}
	bumpedRevision, err := file.FindLastBump()
	if err == nil && bumpedRevision > c.status.FirstCompleteRevision {
		return fmt.Errorf("%w: it was restored with --bump-revision to revision %d, and the target has revision %d", ErrHistoryDiverged, bumpedRevision, c.lastRevision)
	}
	return err
}
