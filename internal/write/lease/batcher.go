package lease

import (
	"context"
	"time"

	"levee.example/levee/internal/replication/consensus"
)

// MaxRenewalCount is the largest number of leases in one call of Manager.Renew.
const MaxRenewalCount = 256

// batcher merges the queries of concurrent callers into one leader call at a time.
type batcher struct {
	node          Node
	waitsForApply bool
	callTimeout   time.Duration
	// submissions is unbuffered: waiting callers are its queue, and they are charged for their own memory.
	submissions chan *submission
}

type submission struct {
	queries []query
	// answers and err are set before done is closed.
	answers []answer
	err     error
	done    chan struct{}
}

func newBatcher(node Node, waitsForApply bool, callTimeout time.Duration) *batcher {
	return &batcher{node: node, waitsForApply: waitsForApply, callTimeout: callTimeout, submissions: make(chan *submission)}
}

// submitQueries sends at most MaxRenewalCount queries in a call that starts after
// submitQueries does. It may retain queries after ctx ends.
func (b *batcher) submitQueries(ctx context.Context, stopped <-chan struct{}, queries []query) ([]answer, error) {
	submitted := &submission{queries: queries, done: make(chan struct{})}
	select {
	case b.submissions <- submitted:
	case <-stopped:
		return nil, consensus.ErrStopped
	case <-ctx.Done():
		return nil, context.Cause(ctx)
	}
	select {
	case <-submitted.done:
		return submitted.answers, submitted.err
	case <-ctx.Done():
		return nil, context.Cause(ctx)
	}
}

func (b *batcher) sendBatches(ctx context.Context) {
	for {
		select {
		case first := <-b.submissions:
			batch, queries := b.collectBatch(first)
			answers, err := b.callLeader(ctx, queries)
			for _, submitted := range batch {
				if submitted.err = err; err == nil {
					submitted.answers, answers = answers[:len(submitted.queries)], answers[len(submitted.queries):]
				}
				close(submitted.done)
			}
		case <-ctx.Done():
			return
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
