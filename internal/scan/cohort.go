package scan

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"levee.example/levee/internal/mvcc"
)

const (
	// gatherQuietPeriod without a new list closes a cohort, and so does maxGatherDuration.
	gatherQuietPeriod = 500 * time.Millisecond
	maxGatherDuration = 10 * time.Second
)

// cohorts groups lists by revision. New lists wait for each other and get one
// revision. Each revision has its own cache, whose blocks hold exactly the bytes
// of the response, so its lists send whole chunks and never select versions.
type cohorts struct {
	scanner                       *Scanner
	fullLimitBytes                int64
	blockSizeBytes, pageSizeBytes int
	quietPeriod                   time.Duration

	// mutex protects the fields below. It precedes the mutex of any cache.
	mutex      sync.Mutex
	limitBytes int64
	gathering  *gathering
	caches     map[mvcc.Sequence]*cache
}

// A gathering is a cohort that has no revision yet.
type gathering struct {
	startTime time.Time
	timer     *time.Timer
	// revision is set when done is closed.
	done     chan struct{}
	revision mvcc.Revision
}

// joinCohort returns the revision of the next cohort. That revision is current at some time during the call.
func (c *cohorts) joinCohort(ctx context.Context) (mvcc.Revision, error) {
	c.mutex.Lock()
	joined := c.gathering
	if joined == nil {
		joined = &gathering{startTime: time.Now(), done: make(chan struct{})}
		joined.timer = time.AfterFunc(c.quietPeriod, func() {
			c.mutex.Lock()
			defer c.mutex.Unlock()
			c.gathering = nil
			joined.revision, _ = c.scanner.store.GetRevisions()
			close(joined.done)
		})
		c.gathering = joined
	} else if time.Since(joined.startTime) < maxGatherDuration && joined.timer.Stop() {
		joined.timer.Reset(c.quietPeriod)
	}
	c.mutex.Unlock()
	select {
	case <-joined.done:
		return joined.revision, nil
	case <-ctx.Done():
		return 0, ctx.Err()
	}
}

// openCursor opens a cursor in the cache of the selection's revision. It removes
// the caches that no list uses, and divides the memory among the others.
func (c *cohorts) openCursor(ctx context.Context, selected *selection) *cursor {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.caches[selected.point] == nil {
		c.caches[selected.point] = newCache(c.scanner, c.fullLimitBytes, c.blockSizeBytes, c.pageSizeBytes)
	}
	opened := c.caches[selected.point].openCursor(ctx, selected)
	c.divideMemoryLocked()
	return opened
}

// divideMemoryLocked gives each cache a share in proportion to its lists.
func (c *cohorts) divideMemoryLocked() {
	listCounts, totalCount := map[mvcc.Sequence]int64{}, int64(0)
	for point, cohort := range c.caches {
		cohort.mutex.Lock()
		listCounts[point] = int64(max(cohort.openCursorCount, len(cohort.getPositionsLocked()), cohort.runningLoadCount+cohort.queuedLoadCount))
		cohort.mutex.Unlock()
		totalCount += listCounts[point]
	}
	for point, cohort := range c.caches {
		cohort.setLimit(c.limitBytes * listCounts[point] / max(totalCount, 1))
		if listCounts[point] == 0 {
			delete(c.caches, point)
		}
	}
}

func (c *cohorts) shrinkCaches(sizeBytes int64) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.limitBytes = max(c.fullLimitBytes-sizeBytes, c.fullLimitBytes/4)
	c.divideMemoryLocked()
}

func (c *cohorts) getCaches() []*cache {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return slices.Collect(maps.Values(c.caches))
}

// getCachedBlock returns a block that contains key and serves point, or nil.
func (c *cohorts) getCachedBlock(key []byte, point mvcc.Sequence) *block {
	c.mutex.Lock()
	cohort := c.caches[point]
	c.mutex.Unlock()
	if cohort == nil {
		return nil
	}
	return cohort.getCachedBlock(key, point)
}

func (c *cache) setLimit(limitBytes int64) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.limitBytes = limitBytes; c.usedBytes > c.limitBytes {
		c.evictLocked()
	}
}

// waitToSend waits until the pacer's send rate allows sizeBytes of source.
func (c *cohorts) waitToSend(ctx context.Context, source pieceSource, sizeBytes int) error {
	if reader, isCursor := source.(*cursor); isCursor {
		return reader.cache.waitToSend(ctx, sizeBytes)
	}
	return c.scanner.pacer.WaitToSend(ctx, sizeBytes)
}
