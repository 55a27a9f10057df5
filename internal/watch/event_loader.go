package watch

import (
	"context"
	"errors"
	"fmt"
	"runtime"
	"slices"
	"time"

	"levee.example/levee/internal/budget"
	"levee.example/levee/internal/mvcc"
)

const (
	// One load in oldestRequestPeriod serves the oldest request, so that none starves.
	oldestRequestPeriod = 8
	// The loader waits, for at most readerTimeout, while more than
	// maxUnreadStreamCount of the streams that it woke have not read.
	maxUnreadStreamCount = 64
	readerTimeout        = 250 * time.Millisecond
	readerPollInterval   = time.Millisecond
	// The loader wakes the streams once 1/unreadCacheDivisor of the cache is new.
	unreadCacheDivisor = 4
)

type loadRequest struct {
	sequence mvcc.Sequence
	// isLive is the result of watcher.isLiveAt.
	isLive bool
	// ordinal orders the requests by age, and is never 0.
	ordinal uint64
}

// isPreferredTo reports whether the load after loadCount others serves r rather than other, which may be zero.
func (r loadRequest) isPreferredTo(other loadRequest, loadCount int) bool {
	switch {
	case other.ordinal == 0:
		return true
	case loadCount%oldestRequestPeriod == oldestRequestPeriod-1:
		return r.ordinal < other.ordinal
	}
	return r.precedes(other)
}

func (r loadRequest) precedes(other loadRequest) bool {
	if r.isLive != other.isLive {
		return r.isLive
	}
	return r.sequence.Compare(other.sequence) < 0
}

// wokenStream is a stream whose request was answered, with its readCount at that time.
type wokenStream struct {
	stream    *stream
	readCount uint64
}

// requestLoad wakes s once the request's sequence was loaded or is known to be
// reclaimed. It replaces the previous request of s, and sets the ordinal.
func (c *eventCache) requestLoad(s *stream, request loadRequest) {
	c.requestMutex.Lock()
	defer c.requestMutex.Unlock()
	if request.ordinal = c.requests[s].ordinal; request.ordinal == 0 {
		c.requestCount++
		request.ordinal = c.requestCount
	}
	c.requests[s] = request
	c.loaderWakeup.Notify()
}

// requestReadAhead lets an otherwise idle loader read the events at sequence, which
// a watcher will need next. It replaces the previous such request.
func (c *eventCache) requestReadAhead(sequence mvcc.Sequence) {
	c.requestMutex.Lock()
	defer c.requestMutex.Unlock()
	c.requestCount++
	c.readAhead = loadRequest{sequence: sequence, ordinal: c.requestCount}
	c.loaderWakeup.Notify()
}

func (c *eventCache) cancelRequest(s *stream) {
	c.requestMutex.Lock()
	defer c.requestMutex.Unlock()
	delete(c.requests, s)
}

// runLoader serves load requests until ctx ends. It prefers the lowest
// sequence: while it is the bottleneck, watchers that are ahead wait, those
// behind reach them, and from then on one scan serves them all.
func (c *eventCache) runLoader(ctx context.Context) {
	for loadCount := 0; ctx.Err() == nil; {
		c.answerRequests()
		c.waitForReaders()
		block, end := c.beginLoad(loadCount)
		if block == nil {
			select {
			case <-c.loaderWakeup:
			case <-ctx.Done():
			}
			continue
		}
		loadCount++
		for blockCount := 1; block != nil && c.loadBlock(ctx, block, end) && blockCount < maxBlocksPerVisit; blockCount++ {
			block, end = c.continueLoad(block.end)
		}
	}
}

// loadBlock reports whether block is now cached.
func (c *eventCache) loadBlock(ctx context.Context, block *eventBlock, end mvcc.Sequence) bool {
	err := c.pacer.Run(ctx, budget.WorkWatchCatchUp, func() (err error) {
		block.blockContents, err = block.readEvents(c.store, end)
		return err
	})
	if ctx.Err() == nil {
		c.finishLoad(block, err)
	}
	return err == nil
}

// continueLoad is beginLoad for the block at sequence, if so many streams wait
// that waking them for each block would cost more than reading it. It stops long
// before the requested block would be evicted, which would repeat the load without end.
func (c *eventCache) continueLoad(sequence mvcc.Sequence) (*eventBlock, mvcc.Sequence) {
	c.requestMutex.Lock()
	defer c.requestMutex.Unlock()
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if len(c.requests) <= maxUnreadStreamCount || c.insertedBytes > c.limitBytes/unreadCacheDivisor || !c.needsLoadLocked(loadRequest{sequence: sequence}) {
		return nil, mvcc.Sequence{}
	}
	return c.newBlockLocked(sequence), c.getBlockFromLocked(sequence).first
}

func (c *eventCache) needsLoadLocked(request loadRequest) bool {
	return request.sequence.Revision > c.reclaimedRevision && !c.isCachedLocked(request.sequence)
}

// answerRequests wakes the streams whose requests need no more loading.
func (c *eventCache) answerRequests() {
	c.requestMutex.Lock()
	c.mutex.RLock()
	for s, request := range c.requests {
		if !c.needsLoadLocked(request) {
			delete(c.requests, s)
			c.wokenStreams = append(c.wokenStreams, wokenStream{s, s.readCount.Load()})
		}
	}
	c.mutex.RUnlock()
	c.requestMutex.Unlock()
	for _, woken := range c.wokenStreams {
		woken.stream.wakeSender()
	}
}

// waitForReaders lets a large group of streams read a block and request the next.
// The loader would otherwise serve others meanwhile, and evict the block unread.
func (c *eventCache) waitForReaders() {
	// On one processor, the loader and the stream that it woke last would otherwise run alone until that stream is current.
	runtime.Gosched()
	for deadline := time.Now().Add(readerTimeout); len(c.wokenStreams) > maxUnreadStreamCount && time.Now().Before(deadline); {
		time.Sleep(readerPollInterval)
		c.wokenStreams = slices.DeleteFunc(c.wokenStreams, func(woken wokenStream) bool {
			s := woken.stream
			return s.readCount.Load() != woken.readCount || s.isBlocked.Load() || s.ctx.Err() != nil
		})
	}
	clear(c.wokenStreams)
	c.wokenStreams = c.wokenStreams[:0]
}

// selectRequest returns a request that needs a load, or the zero value.
func (c *eventCache) selectRequest(loadCount int) (chosen loadRequest) {
	c.requestMutex.Lock()
	defer c.requestMutex.Unlock()
	c.mutex.RLock()
	defer c.mutex.RUnlock()
	for _, request := range c.requests {
		// One that needs no load arrived after answerRequests, and left a wakeup for the next call.
		if c.needsLoadLocked(request) && request.isPreferredTo(chosen, loadCount) {
			chosen = request
		}
	}
	if chosen.ordinal == 0 {
		if c.readAhead.ordinal != 0 && c.needsLoadLocked(c.readAhead) {
			chosen = c.readAhead
		}
		c.readAhead = loadRequest{}
	}
	return chosen
}

// beginLoad returns an empty block for a request, if there is one, and the
// sequence at which the next cached block starts.
func (c *eventCache) beginLoad(loadCount int) (*eventBlock, mvcc.Sequence) {
	chosen := c.selectRequest(loadCount)
	if chosen.ordinal == 0 {
		return nil, mvcc.Sequence{}
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.insertedBytes = 0
	return c.newBlockLocked(chosen.sequence), c.getBlockFromLocked(chosen.sequence).first
}

func (c *eventCache) finishLoad(block *eventBlock, err error) {
	c.requestMutex.Lock()
	defer c.requestMutex.Unlock()
	c.mutex.Lock()
	defer c.mutex.Unlock()
	switch {
	case err == nil:
		block.isHistorical = true
		c.insertLocked(block)
		c.metrics.loadedEvents.Add(float64(len(block.events)))
	case errors.Is(err, mvcc.ErrCompacted):
		c.reclaimedRevision = max(c.reclaimedRevision, block.first.Revision)
	default:
		for s, request := range c.requests {
			if request.sequence == block.first {
				delete(c.requests, s)
				s.cancel(fmt.Errorf("read events from %s: %w", block.first, err))
			}
		}
	}
}
