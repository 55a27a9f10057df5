package watch

import (
	"errors"
	"fmt"
	"math"
	"slices"

	"levee.example/levee/internal/mvcc"
	"levee.example/levee/internal/wait"
)

// maxMessageBytes is the largest message that gRPC clients can receive.
const maxMessageBytes = math.MaxInt32

// catchUpStepBytes is what a stream sends in one turn on a full link. It is a list's largest chunk, so both get equal shares.
const catchUpStepBytes = 256 << 10

// roundResult describes the backlog that deliverRound left.
type roundResult struct {
	// hasReadyBacklog means that another round can proceed at once.
	hasReadyBacklog bool
	// isCaughtUp means that every watcher has all its events up to the round's revision.
	isCaughtUp bool
	// hasBacklog includes events after the round's revision.
	hasBacklog bool
}

// deliverRound sends one response, with events up to the published revision, to
// each watcher with a backlog. A watcher whose events or values are not cached is left for
// a later round, so it does not delay the others.
func (s *stream) deliverRound(published mvcc.Revision) (roundResult, error) {
	s.mutex.Lock()
	// The dispatcher only appends to the queue.
	round := s.queue
	s.mutex.Unlock()
	if len(round) > maxWorkerWatcherCount {
		s.leaveWorker()
	}

	result := roundResult{isCaughtUp: true}
	var missing loadRequest
	for _, w := range round {
		first, last := w.getBacklog(published)
		if w.isRemoved || first.Compare(last) > 0 {
			continue
		}
		next, err := s.deliverEvents(w, first, last, published)
		switch {
		case err == nil:
			if next.Compare(last) <= 0 {
				result.hasReadyBacklog, result.isCaughtUp = true, false
			} else {
				// A cursor that stayed inside a delivered revision would fail once that revision is compacted.
				next, w.wasCurrent = mvcc.Sequence{Revision: published + 1}, true
			}
			w.advanceCursor(next)
			if err := s.paceCatchUp(); err != nil {
				return result, err
			}
		case errors.Is(err, errValuesRequested):
			result.isCaughtUp = false
		case errors.Is(err, errNotCached):
			result.isCaughtUp = false
			if request := (loadRequest{sequence: first, isLive: w.isLiveAt(first)}); missing.sequence.Revision == 0 || request.precedes(missing) {
				missing = request
			}
		case errors.Is(err, mvcc.ErrCompacted):
			if err := s.cancelCompacted(w); err != nil {
				return result, err
			}
		default:
			return result, err
		}
		s.isWithinRevision = false
	}
	if missing.sequence.Revision != 0 {
		s.hub.events.requestLoad(s, missing)
	}
	s.readCount.Add(1)

	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.queue = trimCapacity(slices.DeleteFunc(s.queue, func(w *watcher) bool {
		w.isQueued = !w.isRemoved && w.hasBacklogLocked()
		result.hasBacklog = result.hasBacklog || w.isQueued && w.last.Revision > published
		return !w.isQueued
	}))
	return result, nil
}

// paceCatchUp makes a stream that is catching up share a full network link with the lists.
func (s *stream) paceCatchUp() error {
	if s.unpacedBytes < catchUpStepBytes {
		return nil
	}
	delay := s.hub.options.Pacer.ReserveLink(s.unpacedBytes)
	s.unpacedBytes = 0
	if delay == 0 {
		return nil
	}
	s.leaveWorker()
	return wait.SleepFor(s.ctx, delay)
}

// deliverEvents sends whole revisions from the start of [first, last], and
// returns the watcher's new position.
func (s *stream) deliverEvents(w *watcher, first, last mvcc.Sequence, published mvcc.Revision) (mvcc.Sequence, error) {
	if w.awaitsValues.Load() {
		return first, errValuesRequested
	}
	if w.startsAtCompaction {
		if err := s.checkStartRevision(w, first); err != nil {
			return first, err
		}
		w.startsAtCompaction = false
	}
	if w.isSearching {
		result, err := s.hub.events.visitEvents(w, first, last, func(*mvcc.Event) bool {
			w.isSearching = false
			return false
		})
		if w.isSearching {
			return result.next, err
		}
		first = result.next
	}
	b, err := s.collectBatch(w, first, last, 0, 0)
	w.isSearching = err != nil || len(b.events) == 0
	if err != nil {
		return first, err
	}
	if b.sizeBytes > b.limitBytes {
		b.dropRevision(w, b.events[0].Version.Sequence.Revision)
	} else if b.next.Compare(last) <= 0 {
		b.dropRevision(w, b.next.Revision)
	}
	next := b.next
	if len(b.events) == 0 {
		s.releaseBatch(b)
		if next != first {
			return next, nil
		}
		if last.Revision > first.Revision {
			last = mvcc.AtRevision(first.Revision)
		}
		return last.GetSuccessor(), s.deliverLargeRevision(w, first, last, published)
	}

	defer s.releaseBatch(b)
	if err := s.hub.valueLoader.requestMissingValues(w, b, last); err != nil {
		return first, err
	}
	if err := s.prefetchPreviousValues(w, b, last); err != nil {
		return first, err
	}
	var prefix [maxPrefixBytes]byte
	buffer, err := s.encodeBatch(w, b, s.appendPrefix(prefix[:0], w, published, false), 0, b.sizeBytes)
	if err != nil {
		return first, err
	}
	if err := s.writeMessage(buffer); err != nil {
		return first, err
	}
	s.hasSentFullBatch = s.hasSentFullBatch || b.isFull
	s.recordDelivery(w, b.events[len(b.events)-1].Version.Sequence.Revision, len(b.events))
	if int64(first.Revision) < s.hub.catchUpRevision.Load() {
		s.unpacedBytes += b.sizeBytes
	}
	return next, nil
}

// checkStartRevision returns mvcc.ErrCompacted if an event of w in its start
// revision, from first on, has a previous value. That version was compacted before
// the watch was created. etcd sends such an event without it, and Kubernetes'
// storage suite requires the watch to fail.
func (s *stream) checkStartRevision(w *watcher, first mvcc.Sequence) error {
	for from, last := first, mvcc.AtRevision(w.startRevision); from.Compare(last) <= 0; {
		hasPrevious := false
		result, err := s.hub.events.visitEvents(w, from, last, func(event *mvcc.Event) bool {
			hasPrevious = hasPreviousValue(event)
			return !hasPrevious
		})
		if hasPrevious {
			return mvcc.ErrCompacted
		}
		if errors.Is(err, errNotCached) {
			err = s.waitForLoad(w, from)
		}
		if err != nil {
			return err
		}
		from = result.next
	}
	return nil
}

func (s *stream) appendPrefix(buffer []byte, w *watcher, published mvcc.Revision, isFragment bool) []byte {
	return appendResponsePrefix(buffer, s.getIdentity(), max(published, s.minimumRevision), w.id, isFragment)
}

// recordDelivery requires revision > w.deliveredRevision: anything else is a duplicate or a split revision.
func (s *stream) recordDelivery(w *watcher, revision mvcc.Revision, eventCount int) {
	if revision <= w.deliveredRevision {
		panic(fmt.Sprintf("watcher %d: revision %d <= deliveredRevision %d", w.id, revision, w.deliveredRevision))
	}
	w.deliveredRevision, w.hasEventsSinceProgressTick = revision, true
	s.hub.metrics.sentEvents.Add(float64(eventCount))
}
