package lease

import (
	"context"
	"sync"
	"time"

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
	// submissions is unbuffered: waiting callers are its queue, and they are charged for their own memory.
	submissions chan *submission
}

// submission may be in several calls. The first one that ends sets its result.
type submission struct {
	queries []query
	// answers and err are set, in resultOnce, before done is closed.
	answers    []answer
	err        error
	resultOnce sync.Once
	done       chan struct{}
}

func newBatcher(node Node, waitsForApply bool, timing callTiming) *batcher {
	return &batcher{node: node, waitsForApply: waitsForApply, timing: timing, submissions: make(chan *submission)}
}

// submitQueries sends at most MaxRenewalCount queries in calls that start after
// submitQueries does. It may retain queries after it returns.
func (b *batcher) submitQueries(ctx context.Context, stopped <-chan struct{}, queries []query) ([]answer, error) {
	submitted := &submission{queries: queries, done: make(chan struct{})}
	// After a send, submissions is nil until repeatTimer fires.
	var repeatTimer <-chan time.Time
	for submissions := b.submissions; ; {
		select {
		case submissions <- submitted:
			if submissions = nil; b.timing.repeatInterval < b.timing.timeout {
				repeatTimer = time.After(b.timing.repeatInterval)
			}
		case <-repeatTimer:
			submissions = b.submissions
		case <-submitted.done:
			return submitted.answers, submitted.err
		case <-stopped:
			return nil, consensus.ErrStopped
		case <-ctx.Done():
			return nil, context.Cause(ctx)
		}
	}
}

func (b *batcher) sendBatches(ctx context.Context) {
	var calls sync.WaitGroup
	defer calls.Wait()
	for {
		select {
		case first := <-b.submissions:
			batch, queries := b.collectBatch(first)
			delay, endDelay := context.WithTimeout(ctx, b.timing.overlapDelay)
			calls.Go(func() {
				defer endDelay()
				b.sendBatch(ctx, batch, queries)
			})
			<-delay.Done()
		case <-ctx.Done():
			return
		}
	}
}

func (b *batcher) sendBatch(ctx context.Context, batch []*submission, queries []query) {
	answers, err := b.callLeader(ctx, queries)
	for _, submitted := range batch {
		var ownAnswers []answer
		if err == nil {
			ownAnswers, answers = answers[:len(submitted.queries)], answers[len(submitted.queries):]
		}
		submitted.resultOnce.Do(func() {
			submitted.answers, submitted.err = ownAnswers, err
			close(submitted.done)
		})
	}
}

func (b *batcher) collectBatch(next *submission) (batch []*submission, queries []query) {
	for {
		batch, queries = append(batch, next), append(queries, next.queries...)
		if len(queries)+MaxRenewalCount > maxCallQueryCount {
			return batch, queries
		}
		select {
		case next = <-b.submissions:
		default:
			return batch, queries
		}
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
