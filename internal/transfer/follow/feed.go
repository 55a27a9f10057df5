package follow

import (
	"context"
	"math"
	"sync"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"levee.example/levee/internal/base/wait"
	"levee.example/levee/internal/storage/mvcc"
)

const (
	// etcdCatchUpRevisionCount is what etcd sends to a lagging watcher every 100 ms at most. It reads the
	// whole backlog each time, once for all watchers. One watcher therefore cannot catch up with a busy etcd.
	etcdCatchUpRevisionCount = 1000
	// watchBudgetBytes is the part of the memory budget for one watch: its window, a response in two forms, and a decoded fragment.
	watchBudgetBytes = 8 << 20
	maxWatchCount    = 128
	lagCheckInterval = 200 * time.Millisecond
	// noLastRevision is the last revision of the interval that follows the source's writes.
	noLastRevision mvcc.Revision = math.MaxInt64
)

// feed delivers the source's events in order. It receives them into spools at the source's pace, so
// a slow or stopped reader leaves no backlog in the source. Only one goroutine may read.
type feed struct {
	source         *source
	directory      string
	maxWatchCount  int
	responseBudget *responseBudget
	leases         *spooledLeases
	// changed is notified when readResponse may have a new result.
	changed    wait.Signal
	ctx        context.Context
	fail       context.CancelCauseFunc
	goroutines sync.WaitGroup

	mutex sync.Mutex
	// intervals is consecutive and never empty. The last one is not ended.
	intervals []*intervalWatch
}

// startFeed returns the feed of the revisions from first on. The caller must call stop.
func startFeed(ctx context.Context, source *source, first mvcc.Revision, directory string, budgetBytes int64, leases *spooledLeases) *feed {
	f := &feed{source: source, directory: directory, maxWatchCount: int(min(budgetBytes/2/watchBudgetBytes, maxWatchCount)), leases: leases, changed: wait.NewSignal()}
	f.responseBudget = newResponseBudget(budgetBytes)
	f.ctx, f.fail = context.WithCancelCause(ctx)
	f.addIntervalLocked(first, noLastRevision)
	f.goroutines.Go(func() { leases.readUntilCanceled(f.ctx, source) })
	f.goroutines.Go(func() { leases.listUntilCanceled(f.ctx, source) })
	if !source.isLevee {
		f.goroutines.Go(func() { f.fail(f.monitorLag()) })
	}
	return f
}

func (f *feed) stop() {
	f.fail(nil)
	f.goroutines.Wait()
	for _, interval := range f.intervals {
		interval.spool.close()
	}
}

func (f *feed) addIntervalLocked(first, last mvcc.Revision) {
	interval := &intervalWatch{source: f.source, spool: &spool{directory: f.directory, changed: f.changed}, responseBudget: f.responseBudget, next: first, last: last}
	interval.writeResponse = func(response *pb.WatchResponse) error {
		f.leases.addResponse(response)
		return interval.spool.writeResponse(response)
	}
	f.intervals = append(f.intervals, interval)
	f.goroutines.Go(func() {
		if err := f.source.retry(f.ctx, interval.receiveEvents); err != nil {
			f.fail(err)
			f.changed.Notify()
		} else {
			interval.spool.endWriting()
		}
	})
}

func (f *feed) monitorLag() error {
	for wait.SleepFor(f.ctx, lagCheckInterval) == nil {
		revision, err := f.source.readRevision(f.ctx)
		if err != nil {
			return err
		}
		f.splitBacklog(revision)
	}
	return nil
}

// splitBacklog divides the revisions up to sourceRevision that the last interval lacks among concurrent watches.
func (f *feed) splitBacklog(sourceRevision mvcc.Revision) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	freeCount := f.maxWatchCount
	for _, interval := range f.intervals {
		if !interval.isComplete() {
			freeCount--
		}
	}
	if freeCount < f.maxWatchCount/2 {
		return
	}
	last, isLimited := f.intervals[len(f.intervals)-1].limitBacklog(sourceRevision)
	if !isLimited {
		return
	}
	revisionCount := max(etcdCatchUpRevisionCount, (sourceRevision-last)/mvcc.Revision(freeCount-1)+1)
	for ; last < sourceRevision; last = min(last+revisionCount, sourceRevision) {
		f.addIntervalLocked(last+1, min(last+revisionCount, sourceRevision))
	}
	f.addIntervalLocked(sourceRevision+1, noLastRevision)
}

// readResponse returns the next response, or nil if none has arrived. After one that is no fragment,
// all revisions up to that of its header have been delivered. One with only Created marks the resumption of a watch on etcd.
func (f *feed) readResponse() (*pb.WatchResponse, error) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	for {
		file, isEnded := f.intervals[0].spool.takeResponse()
		if file != nil {
			return file.readResponse()
		} else if !isEnded {
			return nil, context.Cause(f.ctx)
		}
		f.intervals[0].spool.close()
		f.intervals[0], f.intervals = nil, f.intervals[1:]
	}
}
