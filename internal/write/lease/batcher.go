package lease

import (
	"container/list"
	"context"
	"runtime"
	"sync"
	"time"

	"levee.example/levee/internal/base/wait"
	"levee.example/levee/internal/replication/consensus"
)

// MaxRenewalCount is the largest number of leases in one call of Manager.Renew.
const MaxRenewalCount = 256

// callTiming has the timeouts of a batcher's leader calls. With equal fields, one call runs at a time.
type callTiming struct {
	// A call delays the next one for at most overlapDelay, so at most timeout/overlapDelay calls run at a time.
	overlapDelay, timeout time.Duration
	// After each repeatInterval, unanswered queries also join a further call, because the first may be lost.
	repeatInterval time.Duration
}

// batcher merges the queries of concurrent callers into few leader calls.
type batcher struct {
	node          Node
	waitsForApply bool
	timing        callTiming
	hasSubmission wait.Signal

	// mutex protects the fields below, and each submission's queueElement.
	mutex sync.Mutex
	// queue holds each *submission that waits for a call. A caller that gives up removes its own, so the callers' charges cover the queue.
	queue     list.List
	isStopped bool
}

// submission may be in several calls. The first one that ends sets its result.
type submission struct {
	queries []query
	// queueElement is nil unless the submission is in batcher.queue.
	queueElement *list.Element
	// answers and err are set, in resultOnce, before done is closed.
	answers    []answer
	err        error
	resultOnce sync.Once
	done       chan struct{}
}

func (s *submission) setResult(answers []answer, err error) {
	s.resultOnce.Do(func() {
		s.answers, s.err = answers, err
		close(s.done)
	})
}

func newBatcher(node Node, waitsForApply bool, timing callTiming) *batcher {
	return &batcher{node: node, waitsForApply: waitsForApply, timing: timing, hasSubmission: wait.NewSignal()}
}

// submitQueries sends at most MaxRenewalCount queries, which have one permit, in calls that start after submitQueries does.
// It fails with consensus.ErrTimeout after timeout, and may retain queries after it returns.
func (b *batcher) submitQueries(ctx context.Context, timeout time.Duration, queries []query) ([]answer, error) {
	submitted := &submission{queries: queries, done: make(chan struct{})}
	// One timer serves the repetitions and the timeout. A context with a deadline would cost as much as the rest of a renewal.
	timer := time.NewTimer(min(timeout, b.timing.repeatInterval))
	defer timer.Stop()
	for b.enqueueSubmission(submitted); ; {
		select {
		case <-submitted.done:
			return submitted.answers, submitted.err
		case <-ctx.Done():
			b.removeSubmission(submitted)
			return nil, context.Cause(ctx)
		case <-timer.C:
		}
		if timeout -= b.timing.repeatInterval; timeout <= 0 {
			b.removeSubmission(submitted)
			return nil, consensus.ErrTimeout
		}
		timer.Reset(min(timeout, b.timing.repeatInterval))
		b.enqueueSubmission(submitted)
	}
}

// enqueueSubmission does nothing if submitted is still in the queue.
func (b *batcher) enqueueSubmission(submitted *submission) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	switch {
	case b.isStopped:
		submitted.setResult(nil, consensus.ErrStopped)
	case submitted.queueElement == nil:
		if submitted.queueElement = b.queue.PushBack(submitted); b.queue.Len() == 1 {
			b.hasSubmission.Notify()
		}
	}
}

func (b *batcher) removeSubmission(submitted *submission) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.removeSubmissionLocked(submitted)
}

func (b *batcher) removeSubmissionLocked(submitted *submission) {
	if submitted.queueElement != nil {
		b.queue.Remove(submitted.queueElement)
		submitted.queueElement = nil
	}
}

// takeBatch removes the oldest submissions that fit in one call.
func (b *batcher) takeBatch() (batch []*submission, queryCount int) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	for permitBytes := 0; b.queue.Len() > 0 && queryCount+MaxRenewalCount <= maxCallQueryCount && permitBytes < maxCallPermitBytes; {
		submitted := b.queue.Front().Value.(*submission)
		b.removeSubmissionLocked(submitted)
		batch, queryCount = append(batch, submitted), queryCount+len(submitted.queries)
		if len(submitted.queries) > 0 {
			permitBytes += permitHeaderSizeBytes + len(submitted.queries[0].permit.Name)
		}
	}
	if b.queue.Len() > 0 {
		b.hasSubmission.Notify()
	}
	return batch, queryCount
}

// failSubmissions ends the queued submissions, and all later ones, with consensus.ErrStopped.
func (b *batcher) failSubmissions() {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.isStopped = true
	for element := b.queue.Front(); element != nil; element = element.Next() {
		element.Value.(*submission).setResult(nil, consensus.ErrStopped)
	}
}

func (b *batcher) sendBatches(ctx context.Context) {
	var calls sync.WaitGroup
	defer calls.Wait()
	defer b.failSubmissions()
	for {
		select {
		case <-b.hasSubmission:
		case <-ctx.Done():
			return
		}
		// Go runs a woken goroutine next. Without the yield, other runnable callers would each get a call of their own.
		runtime.Gosched()
		batch, queryCount := b.takeBatch()
		if len(batch) == 0 {
			continue
		}
		delay, endDelay := context.WithTimeout(ctx, b.timing.overlapDelay)
		calls.Go(func() {
			defer endDelay()
			b.sendBatch(ctx, batch, queryCount)
		})
		<-delay.Done()
	}
}

func (b *batcher) sendBatch(ctx context.Context, batch []*submission, queryCount int) {
	queries := make([]query, 0, queryCount)
	for _, submitted := range batch {
		queries = append(queries, submitted.queries...)
	}
	answers, err := b.callLeader(ctx, queries)
	if err != nil && ctx.Err() != nil {
		err = consensus.ErrStopped
	}
	for _, submitted := range batch {
		var ownAnswers []answer
		if err == nil {
			ownAnswers, answers = answers[:len(submitted.queries)], answers[len(submitted.queries):]
		}
		submitted.setResult(ownAnswers, err)
	}
}

func (b *batcher) callLeader(ctx context.Context, queries []query) ([]answer, error) {
	ctx, cancel := context.WithTimeout(ctx, b.timing.timeout)
	defer cancel()
	response, err := b.node.CallLeader(ctx, encodeCall(queries, b.waitsForApply))
	if err != nil {
		return nil, err
	}
	return decodeAnswers(response, len(queries))
}
