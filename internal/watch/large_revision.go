package watch

import (
	"cmp"
	"errors"
	"fmt"

	"levee.example/levee/internal/mvcc"
)

// messagePlan describes one response with events of a single revision.
type messagePlan struct {
	// first and last are the sequences of its first and last events.
	first, last                            mvcc.Sequence
	eventCount, sizeBytes, largestKeyBytes int
	// isFragment means that more events follow, from the successor of last on.
	isFragment bool
}

// deliverLargeRevision sends the events of w in [first, last], which are of one
// revision and do not fit in a batch. It reads the metadata twice: for the size
// of each message, and then to write it in pieces. Memory does not depend on the
// size of the revision or of its values.
func (s *stream) deliverLargeRevision(w *watcher, first, last mvcc.Sequence, published mvcc.Revision) error {
	s.leaveWorker()
	defer s.discardReadAhead()
	eventCount, err := s.encodeLargeRevision(w, first, last, published)
	// The stream outlives a compaction between two fragments, so the earlier one must be completed.
	if err == nil || errors.Is(err, mvcc.ErrCompacted) {
		err = cmp.Or(s.flushReadAhead(), err)
	}
	if err == nil && eventCount > 0 {
		s.recordDelivery(w, first.Revision, eventCount)
	}
	return err
}

// encodeLargeRevision returns once every piece is written or read ahead.
func (s *stream) encodeLargeRevision(w *watcher, first, last mvcc.Sequence, published mvcc.Revision) (eventCount int, err error) {
	pin, err := s.hub.options.Store.AcquirePin(first.Revision)
	if err != nil {
		return 0, err
	}
	defer pin.Release()
	limitBytes := maxMessageBytes - maxPrefixBytes
	if w.acceptsFragments {
		limitBytes = s.hub.options.FragmentSizeBytes - maxPrefixBytes
	}
	for {
		plan, err := s.planMessage(w, first, last, limitBytes)
		if err != nil || plan.eventCount == 0 {
			return eventCount, err
		}
		if plan.isFragment && !w.acceptsFragments {
			s.evict(reasonOversizedRevision)
			return 0, errEvicted
		}
		err = s.writePieces(w, plan, s.appendPrefix(nil, w, published, plan.isFragment), pin)
		if eventCount += plan.eventCount; err != nil || !plan.isFragment {
			return eventCount, err
		}
		first = plan.last.GetSuccessor()
	}
}

// planMessage selects the first events of [from, last] that fit in limitBytes, and at least one.
func (s *stream) planMessage(w *watcher, from, last mvcc.Sequence, limitBytes int) (messagePlan, error) {
	var plan messagePlan
	for !plan.isFragment && from.Compare(last) <= 0 {
		result, err := s.hub.events.visitEvents(w, from, last, func(event *mvcc.Event) bool {
			sizeBytes := w.getEncodedSizeBytes(event)
			if plan.eventCount == 0 {
				plan.first = event.Version.Sequence
			} else if sizeBytes > limitBytes-plan.sizeBytes {
				plan.isFragment = true
				return false
			}
			plan.last = event.Version.Sequence
			plan.eventCount++
			plan.sizeBytes += sizeBytes
			plan.largestKeyBytes = max(plan.largestKeyBytes, len(event.Version.Key))
			return true
		})
		if errors.Is(err, errNotCached) {
			err = s.waitForLoad(w, from)
		}
		if err != nil {
			return plan, err
		}
		from = result.next
	}
	return plan, nil
}

// writePieces writes the planned message. A failure after the first piece
// leaves the message truncated, and is reported as ErrAborted.
func (s *stream) writePieces(w *watcher, plan messagePlan, prefix []byte, pin *mvcc.Pin) error {
	messageBytes := len(prefix) + plan.sizeBytes
	from, skipBytes := plan.first, 0
	s.readAhead.remainingBytes = int64(plan.sizeBytes)
	writePiece := func() error {
		b, err := s.collectBatch(w, from, plan.last, skipBytes, plan.largestKeyBytes)
		if errors.Is(err, errNotCached) {
			return s.waitForLoad(w, from)
		}
		if err != nil {
			return err
		}
		defer s.releaseBatch(b)
		pieceBytes := min(b.sizeBytes-skipBytes, b.limitBytes)
		if pieceBytes == 0 {
			from = b.next
			return nil
		}
		buffer, err := s.encodeBatch(w, b, prefix, skipBytes, pieceBytes)
		if err != nil {
			return err
		}
		s.readAhead.remainingBytes -= int64(pieceBytes)
		if skipBytes += pieceBytes; skipBytes < b.sizeBytes {
			from = b.events[0].Version.Sequence
		} else {
			from, skipBytes = b.next, 0
		}
		if prefix == nil {
			return s.writeBuffer(buffer, 0)
		}
		prefix, s.isWithinRevision = nil, true
		return s.writeBuffer(buffer, messageBytes)
	}
	for from.Compare(plan.last) <= 0 {
		if err := writePiece(); err != nil {
			if prefix == nil && errors.Is(err, mvcc.ErrCompacted) {
				return fmt.Errorf("%w: revision %d was compacted while it was being sent", ErrAborted, from.Revision)
			}
			return err
		}
		// A client that reads a revision very slowly must not delay reclamation without limit.
		if s.evictionReason.Load() == nil {
			pin.Renew()
		}
	}
	return nil
}

// waitForLoad blocks the sender until the events at sequence may be cached.
func (s *stream) waitForLoad(w *watcher, sequence mvcc.Sequence) error {
	s.hub.events.requestLoad(s, loadRequest{sequence: sequence, isLive: w.isLiveAt(sequence)})
	s.readCount.Add(1)
	s.leaveWorker()
	select {
	case <-s.changed:
	case <-s.ctx.Done():
	}
	return s.ctx.Err()
}
