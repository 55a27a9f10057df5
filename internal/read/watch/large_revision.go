package watch

import (
	"fmt"
	"math"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"levee.example/levee/internal/base/invariants"
	"levee.example/levee/internal/base/wait"
	"levee.example/levee/internal/read/watch/history"
	"levee.example/levee/internal/storage/mvcc"
)

const (
	// maxMessageBytes is the largest message that gRPC clients can receive.
	maxMessageBytes = math.MaxInt32
	// The rest of a revision is spilled once its client has blocked for this many monitor intervals: 5 s by default.
	spillDelayIntervalCount = 20
	// maxPinDuration limits how long a revision that cannot be spilled delays reclamation.
	maxPinDuration = 10 * time.Minute
)

// messagePosition is the position of a sender within a large revision.
type messagePosition struct {
	// query covers the current message and all later ones. next is where stateMeasuring or stateWriting continues.
	query history.Query
	next  mvcc.Sequence
	// The current message has the events before messageEnd. remainingBytes of
	// them are not yet encoded, and offsetBytes of the event at next are.
	messageEnd                  mvcc.Sequence
	remainingBytes, offsetBytes int
}

func (p *messagePosition) getQueryThrough(last mvcc.Sequence) history.Query {
	query := p.query
	query.From, query.Last = p.next, last
	return query
}

// largeRevision is the delivery of one revision that does not fit in a batch. Its metadata is read
// twice: for the size of each message, and then to write it in pieces. Memory does not depend on
// the size of the revision or of its values.
type largeRevision struct {
	watcher *watcher
	pin     *mvcc.Pin
	// renewer is not nil once holdPin has succeeded.
	renewer *pinRenewer
	// After spillDeadline, the rest is spilled as soon as the client blocks. writeTime is that of the last piece.
	spillDeadline, writeTime time.Time
	// isFragmented means that Options.FragmentSizeBytes limits each message.
	isFragmented bool
	messagePosition
	// eventCount and sizeBytes cover the messages that were measured.
	eventCount, sizeBytes int
	// hasOversizedEvent means that the cache may drop an event of those messages between two pieces.
	hasOversizedEvent bool
	// prefix precedes the events of the current message, and is nil once it is encoded.
	prefix []byte
	// isBegun means that a piece of the revision was encoded.
	isBegun bool

	// spill is not nil once it was started, also after its failure.
	spill      *spill
	spillTimer *wait.Timer
}

// beginLargeRevision starts to deliver the first revision of query.
func (s *Stream) beginLargeRevision(w *watcher, query history.Query) {
	pin, err := s.hub.options.Store.AcquirePin(query.From.Revision)
	if err != nil {
		w.isCompacted = true // AcquirePin has no other error.
		return
	}
	if query.Last.Revision > query.From.Revision {
		query.Last = mvcc.AtRevision(query.From.Revision)
	}
	s.state, s.large = stateMeasuring, &largeRevision{
		watcher: w, pin: pin, spillDeadline: time.Now().Add(s.hub.options.LagTimeout), isFragmented: w.acceptsFragments,
		messagePosition: messagePosition{query: query, next: query.From},
	}
}

// measureMessage is a step of stateMeasuring.
func (s *Stream) measureMessage() (waitReason, error) {
	l, w := s.large, s.large.watcher
	switch {
	case w.load != nil:
		return waitLoad, nil
	case w.isCompacted:
		return s.cancelLargeRevision()
	}
	limitBytes := maxMessageBytes
	if l.isFragmented {
		limitBytes = s.hub.options.FragmentSizeBytes
	}
	limitBytes -= maxPrefixBytes + l.remainingBytes
	result := s.hub.history.MeasureEvents(l.getQueryThrough(l.query.Last), limitBytes)
	// Only the first event of a message may exceed its limit.
	if l.remainingBytes > 0 && result.EventCount > 0 && result.SizeBytes > limitBytes {
		result = history.Result{Next: l.next, Stop: history.StopAtSizeLimit}
	}
	l.next, l.hasOversizedEvent = result.Next, l.hasOversizedEvent || result.HasOversizedBlock && result.SizeBytes > s.hub.options.BatchSizeBytes
	l.eventCount += result.EventCount
	l.sizeBytes += result.SizeBytes
	l.remainingBytes += result.SizeBytes

	switch isFragment := result.Stop == history.StopAtSizeLimit; {
	case result.Stop == history.StopAtWorkLimit:
	case result.Stop == history.StopAtMiss:
		s.startLoad(w, l.getQueryThrough(l.query.Last), history.NoValues)
	case result.Stop == history.StopAtCompacted:
		w.isCompacted = true
	case isFragment && !l.isFragmented && s.isGoClient && s.isShared.Load():
		return s.cancelOversizedRevision()
	case isFragment && !l.isFragmented:
		s.evict(reasonOversizedRevision)
	default:
		l.messageEnd, l.next = l.next, l.query.From
		l.prefix, s.state = s.appendPrefix(nil, w, l.query.Last.Revision, isFragment), stateWriting
	}
	return waitNone, nil
}

// writeNextPiece is a step of stateWriting.
func (s *Stream) writeNextPiece(batch *history.Batch) (waitReason, error) {
	// The transport withholds memory from a stream whose client does not read.
	l, w, isWritable := s.large, s.large.watcher, s.acceptsEvents() && !s.isAwaitingMemory.Load()
	switch {
	case w.load != nil:
		return waitLoad, nil
	case w.isCompacted && l.prefix == nil:
		return waitNone, fmt.Errorf("%w: revision %d was compacted while it was being sent", ErrAborted, l.next.Revision)
	case w.isCompacted:
		return s.cancelLargeRevision()
	case l.spill == nil && (l.hasOversizedEvent || !isWritable && s.isLargeRevisionOverdue()):
		if s.holdPin() {
			s.startSpill()
		}
		return waitNone, nil
	case !isWritable:
		if l.spill == nil {
			s.wakeAfterSpillDelay()
		}
		if s.isAwaitingMemory.Load() {
			return waitMemory, nil
		}
		return s.awaitEventCapacity(), nil
	}

	limitBytes := s.getBatchLimitBytes()
	s.hub.history.ReadEvents(batch, l.getQueryThrough(l.messageEnd.GetPredecessor()), l.offsetBytes+limitBytes)
	if batch.EventCount == 0 {
		if invariants.Enabled {
			invariants.Assert(batch.Stop != history.StopAtEnd, "the message lacks %d bytes at its end %s", l.remainingBytes, l.messageEnd)
		}
		l.next, w.isCompacted = batch.Next, batch.Stop == history.StopAtCompacted
		if batch.Stop == history.StopAtMiss {
			s.startLoad(w, l.getQueryThrough(l.query.Last), history.AllValues)
		}
		return waitNone, nil
	}
	eventBytes := min(batch.SizeBytes-l.offsetBytes, limitBytes)
	p, reason := s.reservePiece(len(l.prefix) + eventBytes)
	if p == nil {
		if l.spill == nil {
			s.wakeAfterSpillDelay()
		}
		return reason, nil
	}
	if !s.holdPin() {
		p.discard()
		return waitNone, nil
	}
	s.fillPiece(p, l.prefix, batch, l.offsetBytes)
	l.recordPiece(p, eventBytes)
	l.writeTime = time.Now()
	s.advanceMessage(batch, eventBytes)
	return waitNone, s.writePiece(p)
}

// holdPin keeps the revision in the store until releasePin, for at most maxPinDuration. It precedes the first piece, because
// a message that cannot be completed ends every watch of its stream. If the revision is already reclaimed, it sets isCompacted and returns false.
func (s *Stream) holdPin() bool {
	l := s.large
	if l.renewer != nil {
		return true
	}
	// l.pin may have expired while the sender waited.
	pin, err := s.hub.options.Store.AcquirePin(l.query.Last.Revision)
	if err != nil {
		l.watcher.isCompacted = true
		return false
	}
	l.pin.Release()
	l.pin, l.renewer = pin, &s.hub.pinRenewer
	l.renewer.addPin(pin)
	return true
}

func (s *Stream) getSpillDelay() time.Duration {
	return spillDelayIntervalCount * s.hub.options.MonitorInterval
}

// isLargeRevisionOverdue reports whether the blocked client of a begun revision has delayed reclamation long enough,
// or if a snapshot is about to replace the store.
func (s *Stream) isLargeRevisionOverdue() bool {
	l, now := s.large, time.Now()
	return l.isBegun && (now.Sub(l.writeTime) >= s.getSpillDelay() || now.After(l.spillDeadline) || s.hub.isDraining.Load())
}

func (s *Stream) wakeAfterSpillDelay() {
	if l := s.large; l.spillTimer == nil {
		l.spillTimer = s.hub.timers.AfterFunc(s.getSpillDelay(), s.wakeSender)
	} else {
		l.spillTimer.Reset(s.getSpillDelay())
	}
}

// recordPiece accounts for p, which holds the prefix, if any, and eventBytes of the current message.
func (l *largeRevision) recordPiece(p *piece, eventBytes int) {
	if l.prefix != nil {
		p.messageBytes, l.prefix, l.isBegun = len(l.prefix)+l.remainingBytes, nil, true
	}
	l.remainingBytes -= eventBytes
}

// advanceMessage follows the encoding of eventBytes of batch. Only a batch of one event is encoded in several pieces.
func (s *Stream) advanceMessage(batch *history.Batch, eventBytes int) {
	l := s.large
	if l.offsetBytes += eventBytes; l.offsetBytes == batch.SizeBytes {
		l.next, l.offsetBytes = batch.Next, 0
	}
	if l.remainingBytes == 0 {
		s.finishMessage()
	}
}

func (s *Stream) finishMessage() {
	l := s.large
	l.query.From, l.next, s.state = l.messageEnd, l.messageEnd, stateMeasuring
	if l.query.IsEmpty() {
		s.finishLargeRevision()
	}
}

func (s *Stream) finishLargeRevision() {
	l, w, revision := s.large, s.large.watcher, s.large.query.Last.Revision
	if w.isCatchUpAt(revision) {
		s.chargeCatchUp(l.sizeBytes)
	}
	s.recordDelivery(w, revision, l.eventCount)
	w.advanceCursor(mvcc.Sequence{Revision: revision + 1})
	s.endLargeRevision()
}

// cancelLargeRevision follows a compaction between two messages, which the stream outlives.
func (s *Stream) cancelLargeRevision() (waitReason, error) {
	reason, err := s.cancelCompacted(s.large.watcher)
	if reason == waitNone {
		s.endLargeRevision()
	}
	return reason, err
}

// cancelOversizedRevision ends a watcher without fragments as compacted, which is the only error of one watch that clientv3
// and grpc-proxy report. An eviction would end the stream's other watches. If it must wait, measureMessage calls it again.
func (s *Stream) cancelOversizedRevision() (waitReason, error) {
	p, reason := s.reservePiece(maxControlResponseBytes)
	if p == nil {
		return reason, nil
	}
	w, revision := s.large.watcher, s.large.query.Last.Revision
	s.removeWatcher(w)
	s.endLargeRevision()
	return waitNone, s.writeResponse(p, &pb.WatchResponse{
		Header: &pb.ResponseHeader{}, WatchId: w.id, Canceled: true, CompactRevision: int64(revision + 1),
		CancelReason: reasonOversizedRevision.getDescription() + "; " + formatDeliveredRevision(w.getDeliveredRevision()),
	})
}

// endLargeRevision returns to stateEvents. It requires that no task owns the spill.
func (s *Stream) endLargeRevision() {
	s.large.releasePin()
	if ended := s.large.spill; ended != nil {
		s.hub.diskTasks.addTask(s, func() { s.hub.releaseSpill(ended) })
	}
	s.state, s.large = stateEvents, nil
}

func (l *largeRevision) releasePin() {
	l.pin.Release()
	if l.renewer != nil {
		l.renewer.removePin(l.pin)
	}
	if l.spillTimer != nil {
		l.spillTimer.Stop()
	}
}
