package rpc

import (
	"cmp"
	"math"
	"slices"
	"sort"
	"sync"
	"sync/atomic"
	"time"

	"levee.example/levee/internal/resource/budget"
)

const (
	// minRankingInterval limits the cost of searching for calls to preempt.
	minRankingInterval = 25 * time.Millisecond
	// preemptionFactor is how many times more than the requester a connection must hold to lose a call that makes progress.
	preemptionFactor = 2
	// preemptionStallTimeout is the stall after which a stream of a connection that holds that much may be aborted.
	preemptionStallTimeout = 2 * sweepInterval
	// minLongCallDuration is the margin by which a call must exceed preemptionFactor times the requester's callDurations.
	minLongCallDuration = 2 * sweepInterval
	// typicalCallBytes is what a requester is assumed to need.
	typicalCallBytes = streamBytes + handlerBytes + largeStackBytes
)

// preemptionQueue restores fair shares in one pool of streams. The ledger limits a client to
// what it leaves available, so a few dozen that never release their streams would fill the pool.
type preemptionQueue struct {
	// index is that of the pool in connection.callDurations.
	index int
	// mutex protects the fields below. No other mutex is taken under it, because thousands of readers may need it.
	mutex       sync.Mutex
	rankingTime time.Time
	// ranked is not nil while a ranking is in progress, and is closed at its end.
	ranked chan struct{}
	// candidates is in the order of preemption.
	candidates []preemptionCandidate
	// longCalls is the result of selectLongCalls.
	longCalls []*Stream
}

type preemptionCandidate struct {
	stream *Stream
	// heldBytes is what the stream's connection holds after the earlier candidates have been preempted.
	heldBytes int64
	// isWithheld means that the client has announced a request and not sent it.
	isWithheld bool
}

// reserveOrPreemptLocked gives target the memory of other connections' calls until tryReserveLocked
// succeeds, and reports false if no more are eligible. It releases c.mutex between the attempts.
func (c *connection) reserveOrPreemptLocked(pool *budget.Pool, target *charge, tryReserveLocked func() bool) bool {
	if tryReserveLocked() {
		return true
	}
	if target.reservation.GetPool() != pool {
		// It is from RequestPools.SmallCallStreams.
		return false
	}
	c.mutex.Unlock()
	defer c.mutex.Lock()
	return c.preemptUntil(pool, target, tryReserveLocked)
}

func (c *connection) preemptUntil(pool *budget.Pool, target *charge, tryReserveLocked func() bool) bool {
	queue := c.server.preemptionQueues[pool]
	heldBytes := pool.GetHeldBytes(c.clientID)
	// Waiting would delay all the other calls of a busy connection.
	queue.refreshRanking(c.server, pool, heldBytes <= typicalCallBytes)
	for {
		candidate, isAboveShare := queue.takeCandidate(heldBytes)
		if candidate == nil && heldBytes == 0 {
			minDuration := preemptionFactor*time.Duration(c.callDurations[queue.index].Load()) + minLongCallDuration
			candidate, isAboveShare = queue.takeLongCall(c.server.getRunningTime()-minDuration), true
		}
		if candidate == nil {
			return false
		}
		preempted := pool.NewReservation(c.clientID)
		if candidate.connection == c || !candidate.tryPreempt(isAboveShare, preempted) {
			continue
		}
		c.mutex.Lock()
		// Another goroutine may have started a queued write from RequestPools.SmallCallStreams meanwhile.
		if !target.isReleased && target.reservation.GetPool() == pool {
			target.reservedBytes += target.reservation.TakeOver(preempted)
		}
		isReserved, isClosed := tryReserveLocked(), c.isClosed
		c.mutex.Unlock()
		preempted.Release()
		if isReserved || isClosed {
			return isReserved
		}
	}
}

func (q *preemptionQueue) refreshRanking(server *Server, pool *budget.Pool, mayWait bool) {
	q.mutex.Lock()
	if age := time.Since(q.rankingTime); q.ranked == nil && (age > sweepInterval || age > minRankingInterval && len(q.candidates) == 0) {
		q.ranked = make(chan struct{})
		server.goroutines.Go(func() {
			candidates := server.rankCandidates(pool)
			longCalls := selectLongCalls(candidates)
			q.mutex.Lock()
			defer q.mutex.Unlock()
			close(q.ranked)
			q.candidates, q.longCalls, q.rankingTime, q.ranked = candidates, longCalls, time.Now(), nil
		})
	}
	ranked, hasCandidates := q.ranked, len(q.candidates) > 0
	q.mutex.Unlock()
	if mayWait && ranked != nil && !hasCandidates {
		select {
		case <-ranked:
		case <-time.After(sweepInterval):
		}
	}
}

// takeCandidate returns nil if a client that holds heldBytes may not preempt the next call.
func (q *preemptionQueue) takeCandidate(heldBytes int64) (_ *Stream, isAboveShare bool) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if len(q.candidates) == 0 {
		return nil, false
	}
	candidate := q.candidates[0]
	if isAboveShare = candidate.heldBytes > preemptionFactor*heldBytes+typicalCallBytes; !isAboveShare && !candidate.isWithheld {
		return nil, false
	}
	q.candidates[0], q.candidates = preemptionCandidate{}, q.candidates[1:]
	return candidate.stream, isAboveShare
}

// selectLongCalls returns the calls that a client with shorter calls may preempt, newest first. Equal shares of
// bytes do not help it when connections outnumber the calls that fit. The older half is exempt, so that long calls complete too.
func selectLongCalls(candidates []preemptionCandidate) []*Stream {
	streams := make([]*Stream, len(candidates))
	for index, candidate := range candidates {
		streams[index] = candidate.stream
	}
	slices.SortFunc(streams, func(a, b *Stream) int { return cmp.Compare(b.openTime, a.openTime) })
	return streams[:len(streams)/2]
}

// takeLongCall returns the newest of longCalls whose openTime is at most maxOpenTime, or nil.
func (q *preemptionQueue) takeLongCall(maxOpenTime time.Duration) *Stream {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	index := sort.Search(len(q.longCalls), func(index int) bool { return q.longCalls[index].openTime <= maxOpenTime })
	if index == len(q.longCalls) {
		return nil
	}
	stream := q.longCalls[index]
	q.longCalls = slices.Delete(q.longCalls, index, index+1)
	return stream
}

// newCallDurations assumes long calls, so that a connection with measured short calls preempts before a new one.
func (s *Server) newCallDurations() []atomic.Int64 {
	durations := make([]atomic.Int64, len(s.preemptionQueues))
	for index := range durations {
		durations[index].Store(int64(minLongCallDuration))
	}
	return durations
}

// recordDurationLocked updates connection.callDurations when an admitted call releases its memory.
func (s *Stream) recordDurationLocked() {
	if c := s.connection; s.method.Pools.IdleStreams == nil {
		duration := &c.callDurations[c.server.preemptionQueues[s.method.Pools.Streams].index]
		duration.Store(int64(max(c.server.getRunningTime()-s.openTime, time.Duration(duration.Load()/2).Truncate(sweepInterval))))
	}
}

// MarkReadOnly applies Method.IsReadOnly to one call, whose request has turned out to change nothing.
func (s *Stream) MarkReadOnly() {
	s.connection.mutex.Lock()
	defer s.connection.mutex.Unlock()
	s.isReadOnly = true
}

// discardIfStale lets the garbage collector free the streams of an old ranking.
func (q *preemptionQueue) discardIfStale() {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if time.Since(q.rankingTime) > 2*sweepInterval {
		q.candidates, q.longCalls = nil, nil
	}
}

func (c preemptionCandidate) getRank() int64 {
	if c.isWithheld {
		return c.heldBytes + math.MaxInt64/2
	}
	return c.heldBytes
}

// rankCandidates orders the calls that hold memory of pool: withheld ones first, and then the newest call of the largest holder.
func (s *Server) rankCandidates(pool *budget.Pool) (candidates []preemptionCandidate) {
	var streams []*Stream
	for _, connection := range s.getConnections() {
		var heldBytes int64
		streams = streams[:0]
		connection.mutex.Lock()
		for _, stream := range connection.streams {
			switch {
			case stream.memory.reservation.GetPool() != pool || stream.memory.reservedBytes == 0:
			case stream.isRefusableLocked() || stream.isAbortableLocked():
				streams = append(streams, stream)
			default:
				heldBytes += stream.memory.reservedBytes
			}
		}
		slices.SortFunc(streams, func(a, b *Stream) int { return cmp.Compare(a.id, b.id) })
		for _, stream := range streams {
			heldBytes += stream.memory.reservedBytes
			candidate := preemptionCandidate{stream, heldBytes, stream.isWithheldLocked()}
			// After a longer stall, even a single call is above the share of a client that has none.
			if stream.stall.duration >= 2*preemptionStallTimeout {
				candidate.heldBytes = max(heldBytes, typicalCallBytes+1)
			}
			candidates = append(candidates, candidate)
		}
		connection.mutex.Unlock()
	}
	slices.SortFunc(candidates, func(a, b preemptionCandidate) int {
		return cmp.Compare(b.getRank(), a.getRank())
	})
	return candidates
}

// isWithheldLocked reports whether the member has waited for a request, and received none of it, for a whole sweep interval.
func (s *Stream) isWithheldLocked() bool {
	return s.getWaitDurationLocked() > 0 && s.measureSilenceLocked() > sweepInterval
}

// isRefusableLocked reports whether the call can still end with a refusal, which promises that it had no effect.
func (s *Stream) isRefusableLocked() bool {
	if s.state == streamQueued || s.state == streamFinished || s.memory.isPreempted || s.stall.duration > 0 {
		return false
	}
	if s.method.Kind == Bidirectional {
		return s.isWithheldLocked()
	}
	// The request of a new write is usually on its way. The requester can wait in its socket meanwhile.
	if s.method.isWrite() && !s.input.hasRequest {
		return s.connection.server.getRunningTime()-s.openTime >= maxPauseDelay
	}
	return !s.input.hasRequest || (s.method.IsReadOnly || s.isReadOnly) && !s.hasResponse
}

// isAbortableLocked reports whether the response has stalled for long enough to lose its memory. A write's
// outcome would be lost, so until Options.StallTimeout the new call is refused instead, which has had no effect.
func (s *Stream) isAbortableLocked() bool {
	return s.stall.duration >= preemptionStallTimeout && (!s.mayHaveEffectLocked() || s.hasStallTimedOutLocked())
}

// tryPreempt reports whether it has freed the stream's memory, or moved it to preempted. A
// connection that is not above its share loses only a call whose request it withholds.
func (s *Stream) tryPreempt(isAboveShare bool, preempted *budget.Reservation) bool {
	connection, pool := s.connection, s.method.Pools.Streams
	connection.mutex.Lock()
	holder := stalledHolder{connection, s.stall.duration, s.memory.reservedBytes}
	isRefused := s.isRefusableLocked() && (isAboveShare || s.isWithheldLocked())
	isStalled := !isRefused && isAboveShare && !connection.isClosed && holder.heldBytes > 0 && s.isAbortableLocked()
	if isRefused {
		s.refuseInputLocked(pool.Refuse(s.memory.reservedBytes))
	}
	if isRefused || isStalled {
		s.memory.isPreempted = true
		preempted.TakeOver(s.memory.reservation)
		s.releaseMemoryLocked()
	}
	connection.mutex.Unlock()
	if isStalled {
		connection.server.endStalledCalls(pool.GetStatus().Name, holder, func(stream *Stream) bool { return stream == s })
	}
	return isRefused || isStalled
}
