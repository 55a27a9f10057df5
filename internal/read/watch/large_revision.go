package watch

import (
	"fmt"
	"math"
	"time"

	"levee.example/levee/internal/base/invariants"
	"levee.example/levee/internal/read/watch/history"
	"levee.example/levee/internal/storage/mvcc"
)

const (
	// maxMessageBytes is the largest message that gRPC clients can receive.
	maxMessageBytes = math.MaxInt32
	// Streams read ahead only while the send pool holds at most 1/readAheadShareDivisor of what is still available to it.
	readAheadShareDivisor = 3
	// minimumReadAheadBytes may be read ahead whatever the pool holds.
	minimumReadAheadBytes = 16 << 10
)

// largeRevision is the delivery of one revision that does not fit in a batch. Its metadata is read
// twice: for the size of each message, and then to write it in pieces. Memory does not depend on
// the size of the revision or of its values.
type largeRevision struct {
	watcher *watcher
	pin     *mvcc.Pin
	// renewalDeadline is the time after which pin is no longer renewed.
	renewalDeadline time.Time
	// isFragmented means that Options.FragmentSizeBytes limits each message.
	isFragmented bool
	// query covers the current message and all later ones. position is where stateMeasuring or stateWriting continues.
	query    history.Query
	position mvcc.Sequence
	// eventCount and sizeBytes cover the messages that were measured.
	eventCount, sizeBytes int

	// The current message has the events before messageEnd. remainingBytes of
	// them are not yet encoded, and offsetBytes of the event at position are.
	messageEnd                  mvcc.Sequence
	remainingBytes, offsetBytes int
	// prefix precedes the events, and is nil once it is encoded.
	prefix []byte
	// isBegun means that a piece of the revision was encoded.
	isBegun bool

	// readAheadPieces hold the rest of a revision whose client blocked within it. A message that was begun must be
	// completed before the client can be told anything, and by then compaction may have removed the values.
	readAheadPieces []*piece
	readAheadBytes  int
	// readAheadTimer wakes the sender at readAheadTime, which is zero unless the client is blocked.
	readAheadTimer *time.Timer
	readAheadTime  time.Time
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
		watcher: w, pin: pin, renewalDeadline: time.Now().Add(s.hub.options.LagTimeout), isFragmented: w.acceptsFragments, query: query, position: query.From,
	}
}

func (l *largeRevision) getQueryThrough(last mvcc.Sequence) history.Query {
	query := l.query
	query.From, query.Last = l.position, last
	return query
}

// measureMessage is a step of stateMeasuring.
func (s *Stream) measureMessage() waitReason {
	l, w := s.large, s.large.watcher
	switch {
	case w.load != nil:
		return waitLoad
	case w.isCompacted:
		s.state = stateFlushing
		return waitNone
	}
	limitBytes := maxMessageBytes
	if l.isFragmented {
		limitBytes = s.hub.options.FragmentSizeBytes
	}
	limitBytes -= maxPrefixBytes + l.remainingBytes
	result := s.hub.history.MeasureEvents(l.getQueryThrough(l.query.Last), limitBytes)
	// Only the first event of a message may exceed its limit.
	if l.remainingBytes > 0 && result.EventCount > 0 && result.SizeBytes > limitBytes {
		result = history.Result{Next: l.position, Stop: history.StopAtSizeLimit}
	}
	l.position = result.Next
	l.eventCount += result.EventCount
	l.sizeBytes += result.SizeBytes
	l.remainingBytes += result.SizeBytes

	switch isFragment := result.Stop == history.StopAtSizeLimit; {
	case result.Stop == history.StopAtWorkLimit:
	case result.Stop == history.StopAtMiss:
		s.startLoad(w, l.getQueryThrough(l.query.Last), true)
	case result.Stop == history.StopAtCompacted:
		w.isCompacted = true
	case isFragment && !l.isFragmented && s.isGoClient && s.isShared.Load():
		// An eviction would end the other watches. clientv3 reassembles fragments whether or not it requested them.
		l.isFragmented, l.position, l.eventCount, l.sizeBytes, l.remainingBytes = true, l.query.From, 0, 0, 0
	case isFragment && !l.isFragmented:
		s.evict(reasonOversizedRevision)
	default:
		l.messageEnd, l.position = l.position, l.query.From
		l.prefix, s.state = s.appendPrefix(nil, w, l.query.Last.Revision, isFragment), stateWriting
	}
	return waitNone
}

// writeNextPiece is a step of stateWriting.
func (s *Stream) writeNextPiece(batch *history.Batch) (waitReason, error) {
	l, w, isWritable := s.large, s.large.watcher, s.transport.IsWritable()
	switch {
	case isWritable && len(l.readAheadPieces) > 0:
		return waitNone, s.writeReadAheadPiece()
	case w.load != nil:
		return waitLoad, nil
	case w.isCompacted && l.prefix == nil:
		return waitNone, fmt.Errorf("%w: revision %d was compacted while it was being sent", ErrAborted, l.position.Revision)
	case w.isCompacted:
		s.state = stateFlushing
		return waitNone, nil
	case !isWritable && !s.canReadAhead():
		return s.awaitClient(), nil
	}

	limitBytes := s.getBatchLimitBytes()
	s.hub.history.ReadEvents(batch, l.getQueryThrough(l.messageEnd.GetPredecessor()), l.offsetBytes+limitBytes)
	if batch.EventCount == 0 {
		if invariants.Enabled {
			invariants.Assert(batch.Stop != history.StopAtEnd, "the message lacks %d bytes at its end %s", l.remainingBytes, l.messageEnd)
		}
		l.position, w.isCompacted = batch.Next, batch.Stop == history.StopAtCompacted
		if batch.Stop == history.StopAtMiss {
			s.startLoad(w, l.getQueryThrough(l.query.Last), false)
		}
		return waitNone, nil
	}
	eventBytes := min(batch.SizeBytes-l.offsetBytes, limitBytes)
	p, reason := s.reserveLargePiece(len(l.prefix)+eventBytes, isWritable)
	if p == nil {
		return reason, nil
	}
	s.fillPiece(p, l.prefix, batch, l.offsetBytes)
	if l.prefix != nil {
		p.messageBytes, l.prefix, l.isBegun = len(l.prefix)+l.remainingBytes, nil, true
	}
	s.advanceMessage(batch, eventBytes)
	if isWritable {
		return waitNone, s.writeLargePiece(p)
	}
	l.readAheadPieces, l.readAheadBytes = append(l.readAheadPieces, p), l.readAheadBytes+len(p.data)
	return waitNone, nil
}

// advanceMessage follows the encoding of eventBytes of batch. Only a batch of one event is encoded in several pieces.
func (s *Stream) advanceMessage(batch *history.Batch, eventBytes int) {
	l := s.large
	if l.offsetBytes += eventBytes; l.offsetBytes == batch.SizeBytes {
		l.position, l.offsetBytes = batch.Next, 0
	}
	if l.remainingBytes -= eventBytes; l.remainingBytes > 0 {
		return
	}
	l.query.From, l.position, s.state = l.messageEnd, l.messageEnd, stateMeasuring
	if l.query.IsEmpty() {
		s.state = stateFlushing
	}
}

func (s *Stream) reserveLargePiece(sizeBytes int, isWritable bool) (*piece, waitReason) {
	if isWritable {
		return s.reservePiece(sizeBytes)
	}
	// The stream must not wait for memory that only its own writes would free.
	reservation, isReserved := s.hub.options.SendPool.TryReserve(s.transport.GetClientID(), computePieceCostBytes(sizeBytes))
	if !isReserved {
		return nil, s.awaitClient()
	}
	return s.hub.pieces.allocatePiece(sizeBytes, reservation), waitNone
}

// canReadAhead requires that the client has been blocked within the revision for a
// monitor interval, and that the rest of the message fits, since a part is of no use.
func (s *Stream) canReadAhead() bool {
	l, pool, delay := s.large, s.hub.options.SendPool, s.hub.options.MonitorInterval
	switch {
	case !l.isBegun:
		return false
	case l.readAheadTime.IsZero():
		l.readAheadTime, l.readAheadTimer = time.Now().Add(delay), time.AfterFunc(delay, s.wakeSender)
		return false
	case time.Now().Before(l.readAheadTime):
		return false
	}
	return l.readAheadBytes+l.remainingBytes <= minimumReadAheadBytes ||
		pool.GetUsedBytes()+int64(l.remainingBytes) <= (pool.GetAvailableBytes()-int64(l.remainingBytes))/readAheadShareDivisor
}

func (l *largeRevision) stopReadAheadTimer() {
	if !l.readAheadTime.IsZero() {
		l.readAheadTimer.Stop()
		l.readAheadTime = time.Time{}
	}
}

func (s *Stream) writeReadAheadPiece() error {
	l, p := s.large, s.large.readAheadPieces[0]
	l.readAheadPieces[0], l.readAheadPieces, l.readAheadBytes = nil, l.readAheadPieces[1:], l.readAheadBytes-len(p.data)
	return s.writeLargePiece(p)
}

func (s *Stream) writeLargePiece(p *piece) error {
	s.large.stopReadAheadTimer()
	// A client that reads a revision very slowly must not delay reclamation without limit.
	if time.Now().Before(s.large.renewalDeadline) {
		s.large.pin.Renew()
	}
	return s.writePiece(p)
}

// flushRevision is a step of stateFlushing. The stream outlives a compaction between two fragments.
func (s *Stream) flushRevision() (waitReason, error) {
	l, w := s.large, s.large.watcher
	switch revision := l.query.Last.Revision; {
	case len(l.readAheadPieces) > 0 && !s.transport.IsWritable():
		return s.awaitClient(), nil
	case len(l.readAheadPieces) > 0:
		return waitNone, s.writeReadAheadPiece()
	case w.isCompacted:
		if reason, err := s.cancelCompacted(w); reason != waitNone || err != nil {
			return reason, err
		}
	default:
		if w.isCatchUpAt(revision) {
			s.chargeCatchUp(l.sizeBytes)
		}
		s.recordDelivery(w, revision, l.eventCount)
		w.advanceCursor(mvcc.Sequence{Revision: revision + 1})
	}
	s.releaseLargeRevision()
	s.state = stateEvents
	return waitNone, nil
}

func (s *Stream) releaseLargeRevision() {
	if l := s.large; l != nil {
		l.pin.Release()
		l.stopReadAheadTimer()
		for _, p := range l.readAheadPieces {
			p.discard()
		}
		s.large = nil
	}
}
