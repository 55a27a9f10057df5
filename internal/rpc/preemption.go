package rpc

import (
	"cmp"
	"slices"
	"sync"
	"time"

	"levee.example/levee/internal/budget"
)

const (
	// minRankingInterval limits the cost of searching for calls to preempt.
	minRankingInterval = 25 * time.Millisecond
	// preemptionFactor is how many times more than the requester a connection must hold to lose a call that makes progress.
	preemptionFactor = 2
	// preemptionStallTimeout is the stall after which a connection that holds that much may be closed.
	preemptionStallTimeout = 2 * sweepInterval
	// typicalCallBytes is what a requester is assumed to need.
	typicalCallBytes = streamBytes + handlerBytes + largeStackBytes
)

// preemptionQueue restores fair shares in one pool of streams. The ledger limits a client to
// what it leaves available, so a few dozen that never release their streams would fill the pool.
type preemptionQueue struct {
	// mutex protects the fields below. It is taken before a connection's mutex.
	mutex       sync.Mutex
	rankingTime time.Time
	// candidates is in the order of preemption.
	candidates []preemptionCandidate
}

type preemptionCandidate struct {
	stream *Stream
	// heldBytes is what the stream's connection holds after the earlier candidates have been preempted.
	heldBytes int64
	// waitDuration is the time for which the client has withheld the request.
	waitDuration time.Duration
}

// reserveOrPreemptLocked ends calls of other connections until tryReserveLocked succeeds, and
// reports false if no more are eligible. It releases c.mutex between the attempts.
func (c *connection) reserveOrPreemptLocked(pool *budget.Pool, tryReserveLocked func() bool) bool {
	if tryReserveLocked() {
		return true
	}
	c.mutex.Unlock()
	defer c.mutex.Lock()
	return c.preemptUntil(pool, tryReserveLocked)
}

func (c *connection) preemptUntil(pool *budget.Pool, tryReserveLocked func() bool) bool {
	queue := c.server.preemptionQueues[pool]
	queue.mutex.Lock()
	defer queue.mutex.Unlock()
	if age := time.Since(queue.rankingTime); age > sweepInterval || age > minRankingInterval && len(queue.candidates) == 0 {
		queue.candidates = c.server.rankCandidates(pool)
		queue.rankingTime = time.Now()
	}
	for heldBytes := pool.GetHeldBytes(c.clientID); len(queue.candidates) > 0; {
		candidate := queue.candidates[0]
		isAboveShare := candidate.heldBytes > preemptionFactor*heldBytes+typicalCallBytes
		if !isAboveShare && heldBytes > preemptionFactor*typicalCallBytes {
			return false
		}
		queue.candidates[0], queue.candidates = preemptionCandidate{}, queue.candidates[1:]
		if candidate.stream.connection == c || !candidate.stream.tryPreempt(isAboveShare) {
			continue
		}
		c.mutex.Lock()
		isReserved, isClosed := tryReserveLocked(), c.isClosed
		c.mutex.Unlock()
		if isReserved || isClosed {
			return isReserved
		}
	}
	return false
}

// discardIfStale lets the garbage collector free the streams of an old ranking.
func (q *preemptionQueue) discardIfStale() {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if time.Since(q.rankingTime) > sweepInterval {
		q.candidates = nil
	}
}

// rankCandidates orders the calls that hold memory of pool: the newest call of the largest holder first.
func (s *Server) rankCandidates(pool *budget.Pool) (candidates []preemptionCandidate) {
	var streams []*Stream
	for _, connection := range s.getConnections() {
		var heldBytes int64
		streams = streams[:0]
		connection.mutex.Lock()
		for _, stream := range connection.streams {
			switch {
			case stream.method.Pools.Streams != pool || stream.memory.reservedBytes == 0:
			case stream.isRefusableLocked() || stream.flow.stallDuration >= preemptionStallTimeout:
				streams = append(streams, stream)
			default:
				heldBytes += stream.memory.reservedBytes
			}
		}
		slices.SortFunc(streams, func(a, b *Stream) int { return cmp.Compare(a.id, b.id) })
		for _, stream := range streams {
			heldBytes += stream.memory.reservedBytes
			candidates = append(candidates, preemptionCandidate{stream, heldBytes, stream.getWaitDurationLocked()})
		}
		connection.mutex.Unlock()
	}
	slices.SortFunc(candidates, func(a, b preemptionCandidate) int {
		return cmp.Or(cmp.Compare(b.heldBytes, a.heldBytes), cmp.Compare(b.waitDuration, a.waitDuration))
	})
	return candidates
}

// isRefusableLocked reports whether the call can still end with a refusal, which promises that it had no effect.
func (s *Stream) isRefusableLocked() bool {
	if s.state == streamFinished || s.memory.isPreempted || s.queuedBytes > 0 {
		return false
	}
	if s.method.Kind == Bidirectional {
		return s.getWaitDurationLocked() > 0
	}
	return !s.input.hasRequest || s.method.IsReadOnly && !s.hasResponse
}

// tryPreempt reports whether it has freed the stream's memory. A connection that is not
// above its share loses only a call whose request it withholds.
func (s *Stream) tryPreempt(isAboveShare bool) bool {
	connection, pool := s.connection, s.method.Pools.Streams
	connection.mutex.Lock()
	holder := stalledHolder{connection, s.flow.stallDuration, s.memory.reservedBytes}
	isRefused := s.isRefusableLocked() && (isAboveShare || s.getWaitDurationLocked() > 0)
	if isRefused {
		s.refuseInputLocked(pool.Refuse(s.memory.reservedBytes))
		s.memory.isPreempted = true
		s.releaseMemoryLocked()
		if !s.isClosed {
			connection.addRefusedStreamLocked(s.id)
		}
	}
	isStalled := !isRefused && isAboveShare && !connection.isClosed && holder.heldBytes > 0 && holder.stallDuration >= preemptionStallTimeout
	connection.mutex.Unlock()
	if isStalled {
		connection.server.closeHolders(pool.GetStatus().Name, holder)
	}
	return isRefused || isStalled
}
