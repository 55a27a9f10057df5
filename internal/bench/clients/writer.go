package clients

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
	"golang.org/x/sync/errgroup"

	"levee.example/levee/internal/base/wait"
	"levee.example/levee/internal/bench/history"
	"levee.example/levee/internal/bench/workload"
)

const (
	// WriteTimeout is the time from a write's scheduled time until it counts as failed.
	WriteTimeout = 10 * time.Second
	// maxPendingWriteSeconds bounds the pending writes, in seconds of traffic. Writes
	// that wait out WriteTimeout on a failed minority of the members cannot reach it.
	maxPendingWriteSeconds = 5
	loadConcurrency        = 16
	// Each keysPerLoadRequest keys allow one concurrent request, if that exceeds loadConcurrency.
	keysPerLoadRequest = 132_000
	// retryTimeout limits the retries of a request that the run cannot do without.
	retryTimeout  = 2 * time.Minute
	retryInterval = 200 * time.Millisecond
)

// writer sends the writes, lease requests and compactions of a run, or a share of its heartbeats.
type writer struct {
	*WriteSender
	config  Config
	clients []*clientv3.Client
	// requestCount selects the client of the next request.
	requestCount      atomic.Uint64
	journal           writeJournal
	problems          ProblemLog
	compactionCount   atomic.Int64
	expiredLeaseCount atomic.Int64

	// stopTime is zero until stopWrites.
	stopTime atomic.Int64
	// scheduleEndTime ends the latest schedule. It is nil before startWrites.
	scheduleEndTime *atomic.Int64
	// scheduleCtx, stopSchedule and tasks belong to the goroutines of startWrites.
	scheduleCtx  context.Context
	stopSchedule context.CancelFunc
	tasks        sync.WaitGroup
	// result and resolvedRevision belong to the compactor until stopWrites returns.
	result           WriterResult
	resolvedRevision int64
}

func openWriter(ctx context.Context, config Config, lastWriteID uint64) (*writer, error) {
	w := &writer{WriteSender: NewWriteSender(config, lastWriteID), config: config}
	w.scheduleCtx, w.stopSchedule = context.WithCancel(ctx)
	for range config.Traffic.WriteClientCount {
		client, err := config.DialAllMembers(NewWindowOptions(defaultWindowBytes)...)
		if err != nil {
			return nil, err
		}
		w.clients = append(w.clients, client)
	}
	ctx, cancel := context.WithTimeout(ctx, WriteTimeout)
	defer cancel()
	response, err := w.getNextClient().Get(ctx, w.keyspace.Root, clientv3.WithPrefix(), clientv3.WithCountOnly())
	if err != nil {
		return nil, fmt.Errorf("read from %v: %w", config.Endpoints, err)
	}
	if response.Count != 0 {
		return nil, fmt.Errorf("prefix %q already has %d keys: delete them, or use another seed", w.keyspace.Root, response.Count)
	}
	w.journal.initialRevision, w.resolvedRevision = response.Header.Revision, response.Header.Revision
	w.journal.keys = make([]keyState, w.keyspace.GetKeyCount())
	return w, nil
}

func (w *writer) getNextClient() *clientv3.Client {
	return w.clients[w.requestCount.Add(1)%uint64(len(w.clients))]
}

func (w *writer) takeUpdate() WriterUpdate {
	update := w.journal.takeUpdate()
	update.Problems, update.CPUTime = w.problems.TakeProblems(), GetCPUTime()
	update.CompactionCount, update.ExpiredLeaseCount = int(w.compactionCount.Swap(0)), int(w.expiredLeaseCount.Swap(0))
	return update
}

// retryRequest calls attempt, with WriteTimeout each time, until it succeeds or retryTimeout has passed.
func (w *writer) retryRequest(ctx context.Context, operation string, attempt func(context.Context) error) error {
	for deadline := time.Now().Add(retryTimeout); ; {
		attemptCtx, cancel := context.WithTimeout(ctx, WriteTimeout)
		err := attempt(attemptCtx)
		cancel()
		if err == nil {
			return nil
		}
		if ctx.Err() == nil {
			w.problems.AddError(operation, err)
		}
		if time.Now().After(deadline) || wait.SleepFor(ctx, retryInterval) != nil {
			return fmt.Errorf("%s: %w", operation, err)
		}
	}
}

// putBatch writes batch in one transaction, with new values on each attempt.
func (w *writer) putBatch(ctx context.Context, operation string, batch []workload.Write) error {
	return w.retryRequest(ctx, operation, func(ctx context.Context) error {
		operations, records := make([]clientv3.Op, len(batch)), make([]history.Write, len(batch))
		for i, write := range batch {
			operations[i], records[i] = w.prepareWrite(write, w.keyspace.FormatKey(write.KeyIndex))
			records[i].ContinuesTransaction = i > 0
		}
		response, err := w.getNextClient().Txn(ctx).Then(operations...).Commit()
		if err != nil {
			w.journal.addWrites(0, records...)
			return err
		}
		for i := range records {
			records[i].Outcome, records[i].Revision, records[i].EndTime = history.OutcomeApplied, response.Header.GetRevision(), w.clock.GetTime()
		}
		w.journal.addWrites(response.Header.GetRaftTerm(), records...)
		return nil
	})
}

// writeBarrier writes a heartbeat, and returns its revision or a later one.
func (w *writer) writeBarrier(ctx context.Context) (int64, error) {
	err := w.putBatch(ctx, "barrier write", []workload.Write{{KeyIndex: w.config.Traffic.ObjectCount, SizeBytes: w.config.Traffic.HeartbeatSizeBytes}})
	return w.journal.getLatestRevision(), err
}

func (w *writer) loadKeys(ctx context.Context) (int64, error) {
	if err := w.grantLeases(ctx); err != nil {
		return 0, err
	}
	group, groupCtx := errgroup.WithContext(ctx)
	group.SetLimit(max(loadConcurrency, w.keyspace.GetKeyCount()/keysPerLoadRequest))
	for batch := range w.config.Traffic.GenerateLoad() {
		if groupCtx.Err() != nil {
			break
		}
		group.Go(func() error { return w.putBatch(groupCtx, "load", batch) })
	}
	if err := group.Wait(); err != nil {
		return 0, err
	}
	return w.writeBarrier(ctx)
}

func (w *writer) deleteKeys(ctx context.Context) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(loadConcurrency)
	for keyIndex := 0; keyIndex < w.keyspace.GetKeyCount() && ctx.Err() == nil; {
		namespace := w.keyspace.GetNamespaceRange(keyIndex)
		key, rangeEnd := w.keyspace.FormatRange(namespace)
		group.Go(func() error {
			return w.retryRequest(ctx, "delete the keys", func(ctx context.Context) error {
				_, err := w.getNextClient().Delete(ctx, key, clientv3.WithRange(rangeEnd))
				return err
			})
		})
		keyIndex = namespace.End
	}
	return group.Wait()
}
