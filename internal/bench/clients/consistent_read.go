package clients

import (
	"context"
	"fmt"
	"sync"
	"time"

	"levee.example/levee/internal/base/wait"
	"levee.example/levee/internal/bench/history"
)

const (
	// ConsistentReadTimeout is kube-apiserver's limit on the wait for its watch cache, after which it lists the store.
	ConsistentReadTimeout = 3 * time.Second
	// consistentProgressInterval is kube-apiserver's least time between two progress requests of a watch cache.
	consistentProgressInterval = 100 * time.Millisecond
)

// consistentReadLog holds the consistent reads of one reader.
type consistentReadLog struct {
	mutex                   sync.Mutex
	reads                   []TimedRead
	nextProgressRequestTime time.Duration
}

// readConsistently starts a consistent read in each Traffic.ConsistentReadInterval in which the reader
// has a watch, or has had one. It returns when ctx has ended.
func (r *reader) readConsistently(ctx context.Context) {
	ticker := time.NewTicker(r.group.config.Traffic.ConsistentReadInterval)
	defer ticker.Stop()
	for hasWatched := false; ; {
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
		}
		if hasWatched = hasWatched || r.watchRevision.Load() != 0; hasWatched {
			r.group.tasks.Go(func() { r.recordConsistentRead(ctx) })
		}
	}
}

func (r *reader) recordConsistentRead(ctx context.Context) {
	// The record is that of a list of no keys, so the verification rejects a stale revision.
	read := TimedRead{Record: history.List{Client: r.name + ", consistent read", StartTime: r.group.clock.GetTime()}}
	readCtx, cancel := context.WithTimeout(ctx, ConsistentReadTimeout)
	defer cancel()
	response, err := r.connection.getClient().Get(readCtx, r.group.keyspace.Root)
	if err == nil {
		read.Record.Revision, read.Record.Summary.Count = response.Header.GetRevision(), max(response.Count, int64(len(response.Kvs)))
		err = r.waitForWatch(readCtx, read.Record.Revision)
	}
	if ctx.Err() != nil {
		return
	}
	if read.Duration, read.IsFailed = r.group.clock.GetTime()-read.Record.StartTime, err != nil; read.IsFailed {
		r.group.problems.AddError("consistent read", err)
	}
	r.consistentReads.mutex.Lock()
	defer r.consistentReads.mutex.Unlock()
	r.consistentReads.reads = append(r.consistentReads.reads, read)
}

// waitForWatch polls until the watch has reached revision. Its intervals add at most 1 ms or 5% to the wait.
func (r *reader) waitForWatch(ctx context.Context, revision int64) error {
	for startTime := time.Now(); ; {
		watchRevision := r.watchRevision.Load()
		if watchRevision >= revision {
			return nil
		}
		if watchRevision != 0 && r.consistentReads.claimProgressRequest(r.group.clock.GetTime()) {
			// The watch of a broken stream receives its error itself.
			_ = r.connection.getClient().RequestProgress(ctx)
		}
		if wait.SleepFor(ctx, max(time.Millisecond, time.Since(startTime)/20)) != nil {
			return fmt.Errorf("the watch is behind after %s", ConsistentReadTimeout)
		}
	}
}

// claimProgressRequest reports true at most once in consistentProgressInterval.
func (l *consistentReadLog) claimProgressRequest(now time.Duration) bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if now < l.nextProgressRequestTime {
		return false
	}
	l.nextProgressRequestTime = now + consistentProgressInterval
	return true
}
