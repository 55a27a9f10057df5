package clients

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
	"golang.org/x/sync/errgroup"

	"levee.example/levee/internal/bench/history"
	"levee.example/levee/internal/bench/workload"
	"levee.example/levee/internal/wait"
)

const (
	// WriteTimeout is the time from a write's scheduled time until it counts as failed.
	WriteTimeout = 10 * time.Second
	// maxPendingWriteSeconds bounds the pending writes, in seconds of traffic. Writes
	// that wait out WriteTimeout on a failed minority of the members cannot reach it.
	maxPendingWriteSeconds = 5
	loadConcurrency        = 16
	// retryTimeout limits the retries of a request that the run cannot do without.
	retryTimeout  = 2 * time.Minute
	retryInterval = 200 * time.Millisecond
)

// writer sends all writes and compactions of a run.
type writer struct {
	*WriteSender
	config  Config
	clients []*clientv3.Client
	// requestCount selects the client of the next request.
	requestCount atomic.Uint64
	journal      writeJournal
	problems     ProblemLog

	// stopTime is zero until stopWrites.
	stopTime atomic.Int64
	// stopSchedule and tasks belong to the goroutines of startWrites.
	stopSchedule context.CancelFunc
	tasks        sync.WaitGroup
	// result and resolvedRevision belong to the compactor until stopWrites returns.
	result           WriterResult
	resolvedRevision int64
}

func openWriter(ctx context.Context, config Config) (*writer, error) {
	w := &writer{WriteSender: NewWriteSender(config, 0), config: config}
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
	group, groupCtx := errgroup.WithContext(ctx)
	group.SetLimit(loadConcurrency)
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

type scheduledWrite struct {
	workload.Write
	scheduledTime time.Duration
}

func (w *writer) startWrites(ctx context.Context, startTime time.Duration) {
	var scheduleCtx context.Context
	scheduleCtx, w.stopSchedule = context.WithCancel(ctx)
	w.tasks.Go(func() { w.compactPeriodically(scheduleCtx, startTime) })
	if w.config.Traffic.ReadProbeInterval > 0 {
		for _, endpoint := range w.config.GetControllerEndpoints() {
			w.tasks.Go(func() { w.probeMember(scheduleCtx, endpoint) })
		}
	}
	w.tasks.Go(func() {
		senders := &senderPool{
			maxSenderCount: max(100, maxPendingWriteSeconds*w.config.Traffic.WritesPerSecond),
			send:           func(write scheduledWrite) { w.sendScheduledWrite(ctx, write) },
		}
		defer senders.close()
		for offset, write := range w.config.Traffic.GenerateWrites() {
			next := scheduledWrite{write, startTime + offset}
			// A writer that is behind its schedule still offers the writes due before the stop.
			if w.clock.SleepUntil(scheduleCtx, next.scheduledTime) != nil && int64(next.scheduledTime) > w.stopTime.Load() {
				return
			}
			if !senders.trySend(next) {
				w.dropWrite(next, errTooManyPendingWrites)
			}
		}
	})
}

func (w *writer) stopWrites(ctx context.Context) (int64, error) {
	w.stopTime.Store(int64(w.clock.GetTime()))
	w.stopSchedule()
	w.tasks.Wait()
	return w.writeBarrier(ctx)
}

var (
	errTooManyPendingWrites = errors.New("not sent, because too many writes were pending")
	errWriterBehind         = errors.New("not sent, because the writer process was a whole timeout behind its schedule")
)

func (w *writer) dropWrite(write scheduledWrite, reason error) {
	w.problems.AddError("write", reason)
	w.journal.beginWrite(write.KeyIndex)
	w.journal.endWrite(write.KeyIndex, OfferedWrite{ScheduledTime: write.scheduledTime, EndTime: w.clock.GetTime()})
}

// sendScheduledWrite sends a write that races with another to the same key, or
// that lost a comparison, without a condition. Conflicts therefore do not lower
// the rate of changes.
func (w *writer) sendScheduledWrite(ctx context.Context, write scheduledWrite) {
	timeout := write.scheduledTime + WriteTimeout - w.clock.GetTime()
	if timeout <= 0 {
		w.dropWrite(write, errWriterBehind)
		return
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	modRevision, hasPendingWrite := w.journal.beginWrite(write.KeyIndex)
	write.IsConditional = write.IsConditional && !hasPendingWrite
	outcome := w.sendWrite(ctx, write.Write, modRevision)
	if outcome == history.OutcomeConflict {
		write.IsConditional = false
		outcome = w.sendWrite(ctx, write.Write, 0)
	}
	w.journal.endWrite(write.KeyIndex, OfferedWrite{
		ScheduledTime: write.scheduledTime, EndTime: w.clock.GetTime(), IsAcknowledged: outcome != history.OutcomeUnknown,
	})
}

func (w *writer) sendWrite(ctx context.Context, write workload.Write, comparedRevision int64) history.Outcome {
	record, term, err := w.SendWrite(ctx, w.getNextClient(), write, comparedRevision)
	if errors.Is(err, errWrongAnswer) {
		w.problems.AddViolation("writer", err)
	} else if err != nil {
		w.problems.AddError("write", err)
	}
	w.journal.addWrites(term, record)
	return record.Outcome
}
