package lease

import (
	"context"
	"sync"
	"time"

	"levee.example/levee/internal/replication/consensus"
)

// MaxRenewalCount is the largest number of leases in one call of Manager.Renew.
const MaxRenewalCount = 256

// batcher merges the queries of concurrent callers into one leader call at a time. After repeatInterval
// without a response, the next call starts and repeats the queries. The first response counts, because
// the earlier call may be slow instead of lost.
type batcher struct {
	node                        Node
	waitsForApply               bool
	repeatInterval, callTimeout time.Duration
	// submissions is unbuffered: waiting callers are its queue, and they are charged for their own memory.
	submissions chan *submission
}

type submission struct {
	queries []query
	// results buffers the result of the first call that ends.
	results chan callResult
}

type callResult struct {
	answers []answer
	err     error
}

func newBatcher(node Node, waitsForApply bool, repeatInterval, callTimeout time.Duration) *batcher {
	return &batcher{node: node, waitsForApply: waitsForApply, repeatInterval: repeatInterval, callTimeout: callTimeout, submissions: make(chan *submission)}
}

// submitQueries sends at most MaxRenewalCount queries in calls that start after
// submitQueries does. It may retain queries after it returns.
func (b *batcher) submitQueries(ctx context.Context, stopped <-chan struct{}, queries []query) ([]answer, error) {
	submitted := &submission{queries: queries, results: make(chan callResult, 1)}
	submissions := b.submissions
	var repeatTimer <-chan time.Time
	for {
		select {
		case submissions <- submitted:
			submissions, repeatTimer = nil, time.After(b.repeatInterval)
		case <-repeatTimer:
			submissions = b.submissions
		case result := <-submitted.results:
			return result.answers, result.err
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
			waitContext, endWait := context.WithTimeout(ctx, b.repeatInterval)
			calls.Go(func() {
				defer endWait()
				b.sendBatch(ctx, batch, queries)
			})
			<-waitContext.Done()
		case <-ctx.Done():
			return
		}
	}
}

func (b *batcher) sendBatch(ctx context.Context, batch []*submission, queries []query) {
	answers, err := b.callLeader(ctx, queries)
	for _, submitted := range batch {
		result := callResult{err: err}
		if err == nil {
			result.answers, answers = answers[:len(submitted.queries)], answers[len(submitted.queries):]
		}
		select {
		case submitted.results <- result:
		default:
		}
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
	ctx, cancel := context.WithTimeout(ctx, b.callTimeout)
	defer cancel()
	response, err := b.node.CallLeader(ctx, encodeCall(queries, b.waitsForApply))
	if err != nil {
		return nil, err
	}
	return decodeAnswers(response, len(queries))
}
