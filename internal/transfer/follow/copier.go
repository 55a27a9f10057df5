package follow

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"levee.example/levee/internal/storage/mvcc"
	"levee.example/levee/internal/write/changes"
)

const (
	// refreshInterval is the least time between two reads of the source's state that has no events.
	refreshInterval = time.Second
	// refreshTimeDivisor limits those reads to this fraction of the time.
	refreshTimeDivisor = 10
	// sourceProbeTimeout leaves time to try another member after one that does not answer.
	sourceProbeTimeout = callTimeout + time.Second
	// pollInterval is the longest wait before the condition of copyUntil is checked again.
	pollInterval = 20 * time.Millisecond
	// maxEtcdBacklogRevisionCount is the lag above which a snapshot replaces a watch, because etcd reads a watch's whole backlog into memory.
	maxEtcdBacklogRevisionCount = 200_000
)

// copier sends the source's changes to the target during one session. It belongs to one goroutine.
type copier struct {
	*migration
	// authCheck has a status whose users and roles the target has, or nil if that is unknown.
	authCheck authCheck
	// backgroundAuthChecks has the results of checkAuthUntilCanceled, which has its own goroutine.
	backgroundAuthChecks authCheckQueue

	session   session
	fence     fence
	batcher   changes.Batcher
	leases    *leaseCopier
	directory string
	// start sets feed, sourceHistory and etcdProcesses.
	feed          *feed
	sourceHistory historyBounds
	etcdProcesses []string
	// status is the target's answer to the last batch.
	status changes.Status
	// copiedRevision is status.Revision for the goroutine of renewUntilReplaced.
	copiedRevision highestRevision
	// lastRevision is the highest that batcher has received, and isRevisionOpen means that it may have further events.
	lastRevision   mvcc.Revision
	isRevisionOpen bool
	// The target got the revisions up to snapshotRevision without the feed.
	snapshotRevision mvcc.Revision
	// compactedRevision is at most the target's compaction revision, or 1.
	compactedRevision mvcc.Revision
	// maxReloadCompaction is zero, or the revision up to which a reload compacts the target after each batch, to free its space.
	maxReloadCompaction mvcc.Revision
	nextRefreshTime     time.Time
	listingTimes        listingTimeFilter
	// sourceUsersRevision is the source's changes.Status.UsersRevision after the last download, if the source is a standby.
	sourceUsersRevision mvcc.Revision
	// copiedTenants is the value of the session's last changes.SetTenants.
	copiedTenants []byte
	// snapshotTenants is nil, or the source's tenants, which its snapshot lacks.
	snapshotTenants []byte
}

func newCopier(m *migration, status changes.Status) *copier {
	c := &copier{migration: m, session: session{target: m.target, number: status.Session}, status: status, lastRevision: status.Revision, compactedRevision: 1}
	c.fence = m.newFence(status.Session)
	c.copiedRevision.raiseRevision(status.Revision)
	c.batcher.SendBatch = c.sendBatch
	c.leases = &leaseCopier{source: m.source, target: m.target, batcher: &c.batcher, leases: map[mvcc.LeaseID]copiedLease{}, spooled: &spooledLeases{}}
	return c
}

func (c *copier) sendBatch(ctx context.Context, batch changes.Batch) error {
	if revision := min(c.maxReloadCompaction, c.status.Revision); revision > c.compactedRevision {
		// The batch is admitted as a whole, so the compaction needs its own.
		c.compactedRevision = revision
		if err := c.sendBatch(ctx, changes.Batch(nil).Append(changes.Change{Kind: changes.Compact, Revision: revision})); err != nil {
			return err
		}
	}
	status, err := c.appendBatch(ctx, batch)
	if errors.Is(err, rpctypes.ErrGRPCRequestTooLarge) {
		// A target with a small --max-request-bytes accepts the message, and refuses to propose it.
		if first, second := batch.SplitBetweenRevisions(); len(second) > 0 {
			if err := c.sendBatch(ctx, first); err != nil {
				return err
			}
			return c.sendBatch(ctx, second)
		}
	}
	if err != nil {
		return fmt.Errorf("copy %d bytes of changes after revision %d: %w", len(batch), c.status.Revision, err)
	} else if status.BatchCount != c.status.BatchCount+1 {
		return fmt.Errorf("%w: it has applied %d batches, expected %d", errSessionReplaced, status.BatchCount, c.status.BatchCount+1)
	}
	c.status = status
	c.copiedRevision.raiseRevision(status.Revision)
	return nil
}

// start starts the feed, and loads a snapshot unless the source's history continues the target's.
func (c *copier) start(ctx context.Context) error {
	if err := c.fence.removeAbandoned(ctx); err != nil {
		return err
	}
	c.source.knownRevision.raiseRevision(c.lastRevision)
	sourceRevision, err := c.source.readRevision(ctx)
	if err != nil {
		return err
	}
	if c.sourceHistory, err = c.source.readHistoryBounds(ctx); err != nil {
		return err
	}
	c.etcdProcesses = c.source.readEtcdProcesses(ctx)
	// A reload copies the users and roles of whatever history the source has.
	if err := c.compareAuth(ctx); c.lastRevision > 1 && err != nil && !errors.Is(err, ErrContentsDiffer) {
		return err
	}
	compacted, err := c.source.readCompactedRevision(ctx, c.lastRevision)
	if err != nil {
		return err
	}
	if err := c.leases.loadTargetLeases(ctx, c.target); err != nil {
		return err
	}
	c.leases.spooled = newSpooledLeases(c.plan.TotalBytes)
	if compacted > 0 && c.status.Phase == changes.Streaming {
		c.reporter.reportStepf("the source has compacted up to revision %d, and the target has only %d: starting again with a snapshot", compacted, c.lastRevision)
	}
	if compacted > 0 || c.needsSnapshot || c.status.Phase == changes.Loading || !c.source.isLevee && sourceRevision-c.lastRevision > maxEtcdBacklogRevisionCount {
		c.feed = startFeed(ctx, c.source, sourceRevision+1, c.directory, c.plan.TotalBytes, c.leases.spooled)
		if c.snapshotTenants, err = c.source.readTenants(ctx); err != nil {
			return err
		}
		if err := c.readSnapshot(ctx, c.loadSnapshot); err != nil {
			return err
		}
	} else {
		c.feed = startFeed(ctx, c.source, c.lastRevision+1, c.directory, c.plan.TotalBytes, c.leases.spooled)
		if err := c.checkContinuity(ctx); err != nil {
			return err
		}
	}
	if err := cmp.Or(c.recordEtcdProcesses(), c.recordHistoryID(ctx)); err != nil {
		return err
	}
	if err := cmp.Or(c.leases.confirmLeases(ctx, 0), c.leases.readTargetLimit(ctx)); err != nil {
		return err
	}
	c.snapshotRevision, c.leases.startRevision = c.lastRevision, c.lastRevision
	c.reporter.reportStepf("following the source from revision %d", c.lastRevision)
	return nil
}

func (c *copier) stop() {
	if c.feed != nil {
		c.feed.stop()
	}
	if err := os.RemoveAll(c.directory); err != nil {
		c.reporter.reportStepf("cannot delete temporary files: %v", err)
	}
}

// skipThrough ends the open revision, and records that the source has no events after it up to revision.
func (c *copier) skipThrough(ctx context.Context, revision mvcc.Revision) error {
	c.isRevisionOpen = false
	if err := c.batcher.EndRevision(ctx); err != nil || revision <= c.lastRevision {
		return err
	}
	c.lastRevision = revision
	return c.batcher.AddChange(ctx, changes.Change{Kind: changes.SkipRevisions, Revision: revision})
}

func (c *copier) addEvent(ctx context.Context, keyValue *mvccpb.KeyValue, isDelete bool) error {
	c.lastRevision, c.isRevisionOpen = mvcc.Revision(keyValue.ModRevision), true
	return c.batcher.AddEvent(ctx, keyValue, isDelete)
}

// endWatchedRevisions is skipThrough for the feed, in which every revision of etcd has an event.
func (c *copier) endWatchedRevisions(ctx context.Context, revision mvcc.Revision) error {
	if revision > c.lastRevision && !c.source.isLevee {
		return fmt.Errorf("the source's watch has omitted revisions %d to %d", c.lastRevision+1, revision)
	}
	if err := c.copySpooledListing(ctx, revision); err != nil {
		return err
	}
	return c.skipThrough(ctx, revision)
}

func (c *copier) addResponse(ctx context.Context, response *pb.WatchResponse) error {
	if response.Created {
		return cmp.Or(c.batcher.Flush(ctx), errWatchInterrupted)
	}
	for _, event := range response.Events {
		revision := mvcc.Revision(event.Kv.ModRevision)
		if revision <= c.snapshotRevision {
			continue
		}
		if revision != c.lastRevision {
			if err := c.endWatchedRevisions(ctx, revision-1); err != nil {
				return err
			}
			if err := c.copyAuthBefore(ctx, revision); err != nil {
				return err
			}
		}
		if err := c.leases.addKey(ctx, event.Kv); err != nil {
			return err
		}
		if err := c.addEvent(ctx, event.Kv, event.Type == mvccpb.Event_DELETE); err != nil {
			return err
		}
	}
	if response.Fragment {
		return nil
	}
	return c.endWatchedRevisions(ctx, mvcc.Revision(response.Header.Revision))
}

// copyUntil sends the feed's events to the target until isDone.
func (c *copier) copyUntil(ctx context.Context, isDone func() bool) error {
	ticker := time.NewTicker(pollInterval)
	defer ticker.Stop()
	for !isDone() {
		response, err := c.feed.readResponse()
		if err == nil && response != nil {
			err = c.addResponse(ctx, response)
		} else if err == nil {
			err = c.flushAndWait(ctx, ticker.C)
		}
		if err != nil {
			return err
		}
	}
	return c.batcher.Flush(ctx)
}

func (c *copier) flushAndWait(ctx context.Context, timeout <-chan time.Time) error {
	if !c.isRevisionOpen {
		if err := c.copySpooledListing(ctx, c.lastRevision); err != nil {
			return err
		}
	}
	if err := c.batcher.Flush(ctx); err != nil {
		return err
	}
	select {
	case <-c.feed.changed:
	case <-timeout:
	}
	return context.Cause(ctx)
}

func (c *copier) hasRevision(revision mvcc.Revision) bool {
	return c.lastRevision > revision || c.lastRevision == revision && !c.isRevisionOpen
}

// copyAndRefreshUntil is copyUntil with a periodic refresh.
func (c *copier) copyAndRefreshUntil(ctx context.Context, isDone func() bool) error {
	for {
		if err := c.copyUntil(ctx, func() bool { return isDone() || time.Now().After(c.nextRefreshTime) }); err != nil || isDone() {
			return err
		}
		err := c.refreshUnlessSilent(ctx)
		if errors.Is(err, errSourceSilent) && ctx.Err() == nil {
			c.nextRefreshTime = time.Now().Add(sourceProbeTimeout)
			err = c.leases.copySpooledTTLs(ctx)
		}
		if err != nil {
			return err
		}
	}
}

// refreshUnlessSilent returns errSourceSilent instead of waiting for the source, which would keep the spooled events from a forced promotion.
func (c *copier) refreshUnlessSilent(ctx context.Context) error {
	ctx = limitSourceCalls(ctx)
	if _, err := c.source.readRevision(ctx); err != nil {
		return err
	}
	return c.refresh(ctx)
}

// adoptTargetFormat starts the records that need format version 5, once the target has been upgraded during the session.
func (c *copier) adoptTargetFormat(ctx context.Context) (err error) {
	if c.batcher.RequestLimitBytes > 0 {
		return nil
	}
	if c.batcher.RequestLimitBytes, err = c.target.readRequestLimit(ctx); err != nil {
		return err
	}
	if err := cmp.Or(c.leases.confirmLeases(ctx, 0), c.leases.readTargetLimit(ctx)); err != nil {
		return err
	}
	return c.recordHistoryID(ctx)
}

// refresh copies the state that has no events, and reports the lag.
func (c *copier) refresh(ctx context.Context) error {
	if err := c.adoptTargetFormat(ctx); err != nil {
		return err
	}
	if err := c.copyAuthUnlessBehind(ctx); err != nil {
		return err
	}
	if err := c.copyTenantsIfChanged(ctx); err != nil {
		return err
	}
	if err := c.fence.removeAbandoned(ctx); err != nil {
		return err
	}
	if err := c.copyCompaction(ctx); err != nil {
		return err
	}
	if err := c.advanceHistoryID(ctx); err != nil {
		return err
	}
	isFenced, err := c.source.isFenced(ctx)
	if err != nil {
		return err
	}
	startTime := time.Now()
	sourceRevision, err := c.leases.copyLeases(ctx, c.status.Revision)
	if err != nil {
		return err
	}
	c.nextRefreshTime = time.Now().Add(getRefreshDelay(c.listingTimes.estimateWorkTime(time.Since(startTime))))
	if isFenced {
		c.reporter.reportProgressf("at revision %d, lag unknown: the source has a CORRUPT alarm, so another cluster may accept the writes in its place; if so, start a new standby of that cluster", c.status.Revision)
	} else {
		c.reporter.reportProgressf("at revision %d, lag %d revisions, %d leases", c.status.Revision, sourceRevision-c.status.Revision, len(c.leases.leases))
	}
	return c.batcher.Flush(ctx)
}

// listingTimeFilter tells the work of a listing of leases from its wait during an outage of the source.
type listingTimeFilter struct{ previousTime time.Duration }

// estimateWorkTime takes the duration of each listing. Only work makes two consecutive ones slow.
func (f *listingTimeFilter) estimateWorkTime(listingTime time.Duration) time.Duration {
	workTime := min(listingTime, f.previousTime)
	f.previousTime = listingTime
	return workTime
}

// getRefreshDelay returns the time from the end of a listing of leases that took listingTime until the next.
func getRefreshDelay(listingTime time.Duration) time.Duration {
	return min(max(refreshInterval, refreshTimeDivisor*listingTime), provisionalTTLSeconds*time.Second/2)
}

func (c *copier) copyCompaction(ctx context.Context) error {
	compacted, err := c.source.readCompactedRevision(ctx, c.compactedRevision)
	if compacted = min(compacted, c.status.Revision); err != nil || compacted <= c.compactedRevision {
		return err
	}
	c.compactedRevision = compacted
	return c.batcher.AddChange(ctx, changes.Change{Kind: changes.Compact, Revision: compacted})
}
