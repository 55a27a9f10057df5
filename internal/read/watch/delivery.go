package watch

import (
	"fmt"
	"slices"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"levee.example/levee/internal/read/watch/history"
	"levee.example/levee/internal/storage/mvcc"
)

// round is one pass over the watchers of a stream that have a backlog.
type round struct {
	// revision was published when the round began. The round sends no later event.
	revision mvcc.Revision
	// watchers is the part of Stream.queue that the round has not visited. The dispatcher only appends to the queue.
	watchers []*watcher
	// commandCount counts the commands that were executed since the previous round.
	commandCount uint8
	// hasBacklog means that a watcher lacks events up to revision.
	hasBacklog bool
	// needsRepeat means that another round may send more without a further wakeup.
	needsRepeat bool
	// hasCatchUp means that the delivery to a watcher is bulk work.
	hasCatchUp bool
}

func (s *Stream) beginRound() {
	s.round, s.state = round{revision: s.hub.getPublishedRevision()}, stateEvents
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.round.watchers, s.round.hasBacklog = s.queue, len(s.loadingWatchers) > 0
}

// finishRound returns waitIdle unless another round can send more.
func (s *Stream) finishRound() waitReason {
	s.state = stateCommands
	s.releaseLoads()
	s.releaseGrantedMemory()
	s.updatePacing()
	s.startEvictionTimer()

	awaitsRevision := s.isProgressWaiting()
	s.mutex.Lock()
	s.queue = trimCapacity(slices.DeleteFunc(s.queue, func(w *watcher) bool {
		w.isQueued = !w.isRemoved && w.hasBacklogLocked()
		if w.isQueued && w.load != nil {
			s.addLoadingWatcherLocked(w)
			return true
		}
		if !w.isQueued || w.next.Revision > s.round.revision {
			w.wasCurrent, w.catchUpLoadCount = true, 0
		}
		awaitsRevision = awaitsRevision || w.isQueued && w.last.Revision > s.round.revision
		return !w.isQueued
	}))
	hasCommands := len(s.commands) > 0
	s.mutex.Unlock()

	if s.round.needsRepeat || hasCommands {
		return waitNone
	}
	if awaitsRevision {
		s.hub.wakeAfterRevision(s, s.round.revision)
	}
	return waitIdle
}

// deliverNextBatch is a step of stateEvents.
func (s *Stream) deliverNextBatch(batch *history.Batch) (waitReason, error) {
	if len(s.round.watchers) == 0 {
		s.round.watchers = nil
		s.beginProgress()
		return waitNone, nil
	}
	reason, err := s.deliverBatch(s.round.watchers[0], batch)
	if reason == waitNone {
		s.round.watchers = s.round.watchers[1:]
	}
	return reason, err
}

// deliverBatch sends one response with whole revisions to w. If w needs a load
// or a grant first, it is left for a later round, so it does not delay the others.
func (s *Stream) deliverBatch(w *watcher, batch *history.Batch) (waitReason, error) {
	query := w.getQuery(s.round.revision)
	switch {
	case w.isRemoved || query.IsEmpty():
		return waitNone, nil
	case s.pendingEviction.Load() != nil || w.isCompacted && w.isCancellationDelayed.Load():
		s.round.hasBacklog = true
		return waitNone, nil
	case w.isDenied:
		// createAuthorizedWatcher has queued the cancellation for every other denial.
		s.queueForbiddenWatcher(w, rpctypes.ErrGRPCPermissionDenied.Error())
		return waitNone, nil
	case w.isCompacted:
		return s.resumeOrCancelCompacted(w, query.From.Revision)
	}
	isCatchUp := w.isCatchUpAt(query.From.Revision)
	s.round.hasCatchUp = s.round.hasCatchUp || isCatchUp
	if w.load != nil || isCatchUp && !s.checkCatchUpCredit() {
		s.round.hasBacklog = true
		return waitNone, nil
	}
	if !s.acceptsEvents() {
		return s.awaitEventCapacity(), nil
	}

	result, reason, err := s.sendRevisions(w, batch, query, isCatchUp)
	if reason != waitNone || err != nil {
		return reason, err
	}
	if result.Stop == history.StopAtEnd {
		w.advanceCursor(mvcc.Sequence{Revision: s.round.revision + 1})
		return waitNone, nil
	}
	w.advanceCursor(result.Next)
	query.From, s.round.hasBacklog = result.Next, true
	switch {
	case result.Stop == history.StopAtMiss && s.hub.isUnrelatedDeletion(query.From.Revision, *query.Keys):
		w.advanceCursor(mvcc.Sequence{Revision: query.From.Revision + 1})
	case result.Stop == history.StopAtMiss:
		s.startLoad(w, query, history.CacheableValues)
		return waitNone, nil
	case result.Stop == history.StopAtCompacted:
		w.isCompacted = true
	case result.Stop == history.StopAtSizeLimit && result.EventCount == 0:
		s.beginLargeRevision(w, query)
	}
	s.round.needsRepeat = true
	return waitNone, nil
}

// fillPiece fills p with prefix, and then with the batch's events from offsetBytes on.
func (s *Stream) fillPiece(p *piece, prefix []byte, batch *history.Batch, offsetBytes int) {
	batch.CopyTo(p.data[copy(p.data, prefix):], offsetBytes)
	s.turnBytes += len(p.data)
}

// appendPrefix requires that w has every event up to completeRevision after the response, or after its
// last fragment. That is the header's revision, after which clients such as etcd's grpc-proxy resume.
func (s *Stream) appendPrefix(buffer []byte, w *watcher, completeRevision mvcc.Revision, isFragment bool) []byte {
	return appendResponsePrefix(buffer, s.getIdentity(), completeRevision, w.id, isFragment)
}

// recordDelivery requires revision > w.deliveredRevision: anything else is a duplicate or a split revision.
func (s *Stream) recordDelivery(w *watcher, revision mvcc.Revision, eventCount int) {
	if revision <= w.deliveredRevision {
		panic(fmt.Sprintf("watcher %d: revision %d <= deliveredRevision %d", w.id, revision, w.deliveredRevision))
	}
	w.deliveredRevision, w.hasEventsSinceProgressTick = revision, true
	s.hub.metrics.sentEvents.Add(float64(eventCount))
}
