package follow

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"levee.example/levee/internal/storage/mvcc"
	"levee.example/levee/internal/write/changes"
)

// DiscardReload is ForcePromotion that first returns a cluster in an unfinished reload to the keys that it had before.
func DiscardReload(ctx context.Context, cluster Cluster, output io.Writer, confirm func() error) (lastRevision mvcc.Revision, err error) {
	m := &migration{reporter: &reporter{output: output}, ownerID: rand.Uint64()}
	if m.target, err = openConnection(targetRole, cluster, m.reporter); err != nil {
		return 0, err
	}
	defer m.target.close()
	status, err := m.target.identifyTarget(ctx)
	if err != nil {
		return 0, err
	} else if status.ReloadBaseRevision == 0 {
		return ForcePromotion(ctx, cluster, output, confirm)
	}
	if confirm != nil {
		if err := confirm(); err != nil {
			return 0, err
		}
	}
	baseRevision := status.ReloadBaseRevision
	if _, err := m.target.readRange(ctx, &pb.RangeRequest{Key: lowestKey, CountOnly: true, Revision: int64(baseRevision)}); errors.Is(err, rpctypes.ErrGRPCCompacted) {
		return 0, fmt.Errorf("the reload has compacted revision %d to make room, so only `levee migrate` can finish it, from the same --work-dir or from the source", baseRevision)
	} else if err != nil {
		return 0, err
	}
	// The session stores no file in its directory.
	if m.workDirectory, err = os.MkdirTemp("", "levee-promote-"); err != nil {
		return 0, err
	}
	defer func() { err = errors.Join(err, os.RemoveAll(m.workDirectory)) }()
	if status, err = m.replaceSession(ctx, status, status.SourceClusterID); err != nil {
		return 0, err
	} else if status.ReloadBaseRevision != baseRevision {
		return 0, errors.New("the reload has ended meanwhile: run the command again")
	}
	err = m.runCopier(ctx, status, func(ctx context.Context, c *copier) error { return c.restoreReloadBase(ctx) })
	if err == nil {
		_, err = session{target: m.target, number: status.Session}.executeAction(ctx, changes.Promote)
	}
	if err == nil {
		m.reporter.reportStepf("any write that the source has acknowledged after revision %d is lost", baseRevision)
	}
	return baseRevision, err
}

// restoreReloadBase sends the events of visitRestoringEvents, and compacts. After its first batch the reload cannot be finished, so it starts only if they all fit.
func (c *copier) restoreReloadBase(ctx context.Context) error {
	members, err := c.target.readMemberSpaces(ctx, true)
	if err != nil {
		return err
	}
	estimate := c.newDiskEstimate()
	if _, err := c.visitRestoringEvents(ctx, estimate.addEvent); err != nil {
		return err
	}
	if err := estimate.checkFit(ctx, members, "--discard-reload", "it has changed no key: add disk space, or finish the reload with `levee migrate`"); err != nil {
		return err
	}
	c.reporter.reportStepf("returning to the keys of revision %d", c.status.ReloadBaseRevision)
	if err := c.leases.loadTargetLeases(ctx, c.target); err != nil {
		return err
	}
	// The possible revokes of the base revision must outlast the changes.SetLease of addKey.
	if err := c.leases.confirmLeases(ctx, 0); err != nil {
		return err
	}
	revision, err := c.visitRestoringEvents(ctx, func(ctx context.Context, keyValue *mvccpb.KeyValue, isDelete bool) error {
		if !isDelete {
			if err := c.leases.addKey(ctx, keyValue); err != nil {
				return err
			}
		}
		return c.addEvent(ctx, keyValue, isDelete)
	})
	if err == nil {
		err = c.batcher.EndRevision(ctx)
	}
	if err == nil {
		historyID := discardedHistoryIDBias + uint64(c.status.ReloadBaseRevision)
		err = c.batcher.AddChange(ctx, changes.Change{Kind: changes.SetSourceHistory, Version: int64(historyID)})
	}
	for _, kind := range []changes.Kind{changes.BeginSnapshot, changes.EndSnapshot} {
		if err == nil {
			// Only a compaction at a later revision frees the quota of tombstones.
			err = c.batcher.AddChange(ctx, changes.Change{Kind: kind, Revision: revision + 1})
		}
	}
	if err == nil {
		err = c.batcher.Flush(ctx)
	}
	if err == nil {
		// The reload may have raised the alarm. A target that still lacks space raises it again.
		_, err = callUnary(ctx, c.target, disarmSpaceAlarms)
	}
	return err
}

// visitRestoringEvents visits a deletion of each key that the reload has written, and then a Put of each that it has replaced or deleted.
// The revisions of these events are above any of the source, so no client's comparison of a mod_revision succeeds by chance.
func (c *copier) visitRestoringEvents(ctx context.Context, visit func(ctx context.Context, keyValue *mvccpb.KeyValue, isDelete bool) error) (lastRevision mvcc.Revision, _ error) {
	baseRevision, loadedRevision := int64(c.status.ReloadBaseRevision), int64(c.status.Revision)
	revision := max(time.Now().UnixMicro(), loadedRevision+1, int64(c.status.FirstCompleteRevision))
	err := c.visitTargetPages(ctx, &pb.RangeRequest{Key: lowestKey, Revision: loadedRevision, KeysOnly: true}, func(p page) error {
		for _, keyValue := range p.keyValues {
			if keyValue.ModRevision > baseRevision {
				keyValue.ModRevision = revision
				if err := visit(ctx, keyValue, true); err != nil {
					return err
				}
			}
		}
		return nil
	})
	if err != nil {
		return 0, err
	}
	err = c.visitTargetPages(ctx, &pb.RangeRequest{Key: lowestKey, Revision: baseRevision}, func(p page) error {
		response, err := c.target.readLargeRange(ctx, &pb.RangeRequest{Key: p.start, RangeEnd: p.end, Revision: loadedRevision, MaxModRevision: baseRevision, KeysOnly: true})
		if err != nil {
			return err
		}
		unchanged := response.Kvs
		for _, keyValue := range p.keyValues {
			if len(unchanged) > 0 && bytes.Equal(unchanged[0].Key, keyValue.Key) {
				unchanged = unchanged[1:]
				continue
			}
			revision++
			keyValue.ModRevision = revision
			if err := visit(ctx, keyValue, false); err != nil {
				return err
			}
		}
		return nil
	})
	return mvcc.Revision(revision), err
}
