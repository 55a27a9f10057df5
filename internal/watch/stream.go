package watch

import (
	"context"
	"errors"
	"maps"
	"slices"
	"sync"
	"sync/atomic"

	"google.golang.org/protobuf/proto"

	"levee.example/levee/internal/budget"
	"levee.example/levee/internal/mvcc"
	"levee.example/levee/internal/wait"
)

// Transport is the part of *rpc.Stream that a Hub uses.
type Transport interface {
	GetClientID() budget.ClientID
	// Receive returns io.EOF after the client's last request.
	Receive(message proto.Message) (*budget.Reservation, error)
	BeginMessage(sizeBytes int)
	// Write calls release exactly once, also on error and after Serve has returned.
	// It does not block while less than transportQueueBytes are unreleased.
	Write(buffers [][]byte, release func(isReusable bool)) error
	// Interrupt makes blocked and later calls of Receive and Write fail.
	Interrupt()
	CloseConnection()
}

// maxQueuedCommandCount bounds the requests that were received and not yet answered.
const maxQueuedCommandCount = 8

// stream is one Watch RPC. Its receiver, the goroutine that called Serve, turns
// requests into commands. Its sender writes every response, so creations, events,
// progress and cancellations are ordered by construction. The sender is a series
// of rounds that the schedulers run, so an idle stream has one stack.
type stream struct {
	hub         *Hub
	transport   Transport
	getIdentity func() Identity
	// The cause of ctx is the result of Serve.
	ctx    context.Context
	cancel context.CancelCauseFunc
	// wakeupCount counts the wakeups that the sender has not handled. While it is positive, one round is scheduled or running.
	wakeupCount atomic.Int64
	schedulingState
	// changed resumes a sender that waits for its client or for the loader, and may be spurious.
	changed  wait.Signal
	commands chan *command
	// sending is done when the sender has ended the stream.
	sending sync.WaitGroup

	// The sender owns these fields.
	watchers    map[int64]*watcher
	nextWatchID int64
	// removalCount counts the deletions from watchers since it was allocated.
	removalCount int
	progressState
	// hasSentFullBatch describes the current round.
	hasSentFullBatch bool
	// isWithinRevision means that the transport has a part of a revision.
	isWithinRevision bool
	readAhead        readAheadState
	// unpacedBytes counts the catch-up responses since the last paceCatchUp.
	unpacedBytes int

	// mutex protects queue and the watchers' cursors.
	mutex sync.Mutex
	// queue contains every watcher with a backlog.
	queue []*watcher

	// reservedWatcherCount counts the watchers, including those of queued commands.
	reservedWatcherCount atomic.Int64
	// queuedBytes is the cost of the writes that the transport has not released.
	queuedBytes  atomic.Int64
	releaseCount atomic.Uint64
	// readCount increases each time the sender has read what it can from the event cache.
	readCount atomic.Uint64
	// isBlocked means that the sender has a response, and waits for the client to read.
	isBlocked      atomic.Bool
	evictionReason atomic.Pointer[evictionReason]

	// The dispatcher owns coalescing.
	coalescing coalescingState
	// The monitor owns history.
	history streamHistory
}

// Serve runs one Watch RPC until ctx ends, with its cause as the result, or
// until the stream fails. The other results are an *EvictionError, ErrAborted,
// ErrClosed, budget.ErrExhausted, and the errors of the transport and the store.
// getIdentity is called for each response.
func (h *Hub) Serve(ctx context.Context, transport Transport, getIdentity func() Identity) error {
	s := &stream{
		hub: h, transport: transport, getIdentity: getIdentity, changed: wait.NewSignal(),
		commands: make(chan *command, maxQueuedCommandCount),
		watchers: map[int64]*watcher{},
	}
	s.ctx, s.cancel = context.WithCancelCause(ctx)
	defer s.cancel(nil)
	s.sending.Add(1)
	if err := h.addStream(s); err != nil {
		return err
	}
	defer h.removeStream(s)
	context.AfterFunc(s.ctx, s.wakeSender)
	s.runReceiver()
	s.sending.Wait()
	s.close()
	return context.Cause(s.ctx)
}

// wakeSender makes the sender look for work. It never blocks.
func (s *stream) wakeSender() {
	if s.wakeupCount.Add(1) == 1 {
		s.hub.senders.scheduleRound(s)
	} else {
		s.changed.Notify()
	}
}

// runSender runs one round, and schedules the next if there is more work. It returns the scheduler whose worker
// its goroutine now is, or nil. After an error it ends the stream, and leaves wakeupCount positive, so no round follows.
func (s *stream) runSender() *scheduler {
	handledCount := s.wakeupCount.Load()
	hasMoreWork, err := s.sendPendingResponses()
	// One batch for each turn in a long queue would not keep up with a dense watch. Its client paces it instead.
	for hasMoreWork && s.hasSentFullBatch {
		s.leaveWorker()
		hasMoreWork, err = s.sendPendingResponses()
	}
	// Another worker may own s as soon as wakeupCount is 0, or a round is scheduled.
	current := s.scheduler
	if errors.Is(err, errEvicted) {
		err = s.newEvictionError()
	}
	switch {
	case errors.Is(err, errRoundDeferred):
		s.deferredTo.scheduleRound(s)
	case err != nil:
		s.cancel(err)
		s.transport.Interrupt()
		s.sending.Done()
	case hasMoreWork || s.wakeupCount.Add(-handledCount) > 0:
		s.hub.senders.scheduleRound(s)
	}
	return current
}

// sendPendingResponses reports whether another round can send more without a further wakeup.
func (s *stream) sendPendingResponses() (hasMoreWork bool, err error) {
	if err := s.ctx.Err(); err != nil {
		return false, err
	}
	if s.evictionReason.Load() != nil {
		return false, errEvicted
	}
	for range len(s.commands) {
		if err := s.executeCommand(<-s.commands); err != nil {
			return false, err
		}
	}
	published := s.hub.getPublishedRevision()
	s.hasSentFullBatch = false
	round, err := s.deliverRound(published)
	if err != nil {
		return false, err
	}
	if err := s.sendProgress(published, round.isCaughtUp); err != nil {
		return false, err
	}
	if !round.hasReadyBacklog && (round.hasBacklog || s.isProgressWaiting(published)) {
		s.hub.wakeAfterRevision(s, published)
	}
	return round.hasReadyBacklog, nil
}

// close runs after the receiver and the sender have ended. It releases everything except
// the queued writes, which stay charged until the transport has sent or dropped them.
func (s *stream) close() {
	for _, w := range slices.Collect(maps.Values(s.watchers)) {
		s.removeWatcher(w)
	}
	s.mutex.Lock()
	s.queue = nil
	s.mutex.Unlock()
	s.stopProgressTimer()
	s.hub.events.cancelRequest(s)
	for range len(s.commands) {
		(<-s.commands).release()
	}
}

func (s *stream) removeWatcher(w *watcher) {
	s.hub.removeWatcher(w)
	s.hub.valueLoader.cancelRequest(w)
	delete(s.watchers, w.id)
	// A map never shrinks, and no reservation pays for its unused capacity.
	if s.removalCount++; s.removalCount > 4*len(s.watchers)+64 {
		s.watchers, s.removalCount = maps.Collect(maps.All(s.watchers)), 0
	}
	w.isRemoved = true
	w.reservation.Release()
	s.reservedWatcherCount.Add(-1)
}

// evict makes the sender end the stream before its next revision.
func (s *stream) evict(reason evictionReason) {
	if s.evictionReason.CompareAndSwap(nil, &reason) {
		s.hub.metrics.evictions.WithLabelValues(string(reason)).Inc()
		s.wakeSender()
	}
}

// getOldestRevision returns the lowest revision, at or above floor, at which a
// watcher has a backlog, or 0 if there is none.
func (s *stream) getOldestRevision(floor mvcc.Revision) (oldest mvcc.Revision) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, w := range s.queue {
		if revision := w.next.Revision; w.hasBacklogLocked() && revision >= floor && (oldest == 0 || revision < oldest) {
			oldest = revision
		}
	}
	return oldest
}
