package clients

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"golang.org/x/sync/errgroup"

	"levee.example/levee/internal/bench/history"
	"levee.example/levee/internal/bench/workload"
)

// WriterResult completes the writer's updates to a history.
type WriterResult struct {
	FinalRevision      int64
	CompactionRevision int64
	Observations       []history.Observation
}

// compactPeriodically runs until ctx ends.
func (w *writer) compactPeriodically(ctx context.Context, startTime time.Duration) {
	if w.config.Traffic.CompactionInterval == 0 {
		return
	}
	const samplingInterval = 100 * time.Millisecond
	// revisions[i] was acknowledged at or after startTime + i*samplingInterval.
	var revisions []int64
	// A compaction runs beside the sampling, and at most one at a time.
	var compaction errgroup.Group
	compaction.SetLimit(1)
	defer func() { _ = compaction.Wait() }() // The task reports its own errors.
	nextCompactionTime := w.config.Traffic.CompactionInterval
	for elapsed := time.Duration(0); w.clock.SleepUntil(ctx, startTime+elapsed) == nil; elapsed += samplingInterval {
		revisions = append(revisions, w.journal.getLatestRevision())
		if elapsed < nextCompactionTime {
			continue
		}
		nextCompactionTime += w.config.Traffic.CompactionInterval
		revision := revisions[w.config.Traffic.GetCompactionTime(elapsed)/samplingInterval]
		compaction.TryGo(func() error {
			if err := w.compactHistory(ctx, revision); err != nil && ctx.Err() == nil {
				w.problems.AddError("compact", err)
			}
			return nil
		})
	}
}

func (w *writer) compactHistory(ctx context.Context, revision int64) error {
	if revision <= w.result.CompactionRevision {
		return nil
	}
	if err := w.observeUnacknowledgedRevisions(ctx, revision); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, WriteTimeout)
	defer cancel()
	w.result.CompactionRevision = revision
	if _, err := w.getNextClient().Compact(ctx, revision); err != nil {
		return err
	}
	w.compactionCount.Add(1)
	return nil
}

func (w *writer) finishHistory(ctx context.Context) (_ WriterResult, err error) {
	if w.result.FinalRevision, err = w.writeBarrier(ctx); err != nil {
		return WriterResult{}, err
	}
	if err := w.observeUnacknowledgedRevisions(ctx, w.result.FinalRevision); err != nil {
		return WriterResult{}, err
	}
	return w.result, nil
}

// observeUnacknowledgedRevisions reads the events of the revisions up to
// throughRevision that no acknowledged write accounts for. throughRevision must
// belong to an acknowledged write, so that a watch is certain to reach it. A run
// without failed writes sends no request here.
func (w *writer) observeUnacknowledgedRevisions(ctx context.Context, throughRevision int64) error {
	revisions := w.journal.findUnacknowledgedRevisions(w.resolvedRevision, throughRevision)
	for len(revisions) > 0 {
		err := w.retryRequest(ctx, "find the outcome of failed writes", func(ctx context.Context) error {
			remaining, err := w.observeRevisions(ctx, revisions)
			if len(remaining) < len(revisions) {
				revisions, w.resolvedRevision = remaining, revisions[len(revisions)-len(remaining)-1]
				return nil
			}
			return err
		})
		if err != nil {
			return fmt.Errorf("revision %d: %w", revisions[0], err)
		}
	}
	w.resolvedRevision = max(w.resolvedRevision, throughRevision)
	return nil
}

// observeRevisions watches from revisions[0] on, and returns the revisions that it has not passed.
func (w *writer) observeRevisions(ctx context.Context, revisions []int64) (remaining []int64, err error) {
	// Beyond this distance, a new watch is cheaper than the events in between.
	const maxSkippedRevisionCount = 100_000
	watcher := clientv3.NewWatcher(w.getNextClient())
	defer func() { _ = watcher.Close() }()
	for response := range watcher.Watch(clientv3.WithRequireLeader(ctx), w.keyspace.Root, clientv3.WithPrefix(), clientv3.WithRev(revisions[0])) {
		if err := response.Err(); err != nil {
			return revisions, err
		}
		var lastRevision int64
		for _, event := range response.Events {
			lastRevision = event.Kv.ModRevision
			if _, isFound := slices.BinarySearch(revisions, lastRevision); isFound {
				// A damaged value gives a write ID that Verify does not find, or a wrong digest.
				header, _ := workload.ParseValue(event.Kv.Value)
				w.result.Observations = append(w.result.Observations, history.Observation{
					Revision: lastRevision, Key: string(event.Kv.Key), IsDelete: event.Type == mvccpb.Event_DELETE, WriteID: header.WriteID,
				})
			}
		}
		passedCount, _ := slices.BinarySearch(revisions, lastRevision+1)
		revisions = revisions[passedCount:]
		if len(revisions) == 0 || passedCount > 0 && revisions[0]-lastRevision > maxSkippedRevisionCount {
			return revisions, nil
		}
	}
	return revisions, cmp.Or(ctx.Err(), errWatchClosed)
}
