package watch

import (
	"sync"
	"sync/atomic"

	"levee.example/levee/internal/base/invariants"
	"levee.example/levee/internal/read/watch/history"
)

// senderState is what a sender does next. A round passes through stateCommands, stateEvents and
// stateProgress. A revision that does not fit in a batch interrupts stateEvents:
//
//	stateEvents -> stateMeasuring -> stateWriting -> stateEvents
//	                     ^                 | |
//	                     +- next fragment -+ +-> stateSpilling -> stateFlushing -> stateEvents
type senderState uint8

const (
	// stateCommands answers the queued requests. It is also the state of an idle stream.
	stateCommands senderState = iota
	// stateEvents sends one response to each watcher with a backlog.
	stateEvents
	// stateProgress sends the progress responses that are due.
	stateProgress
	// stateMeasuring computes the size of the next message of a large revision.
	stateMeasuring
	// stateWriting encodes that message in pieces.
	stateWriting
	// stateSpilling waits until the rest of the revision is copied to disk.
	stateSpilling
	// stateFlushing sends that copy.
	stateFlushing
)

// waitReason is why a sender cannot take another step. Whatever ends the wait calls wakeSender.
type waitReason uint8

const (
	waitNone waitReason = iota
	// waitIdle ends with a request, an event, a load, a grant or a timer.
	waitIdle
	waitClient
	waitMemory
	// waitLoad occurs only within a large revision, and during the read of startResumption. Otherwise a watcher's load does not delay the others.
	waitLoad
	// waitDisk ends with the write or read of a spill.
	waitDisk
)

// A sender gives up its worker after maxStepsPerTurn steps, or once it has written maxBytesPerTurn.
const (
	maxStepsPerTurn = 256
	maxBytesPerTurn = 256 << 10
)

// sender is the part of a Stream that writes responses. One worker at a time owns its plain fields.
type sender struct {
	// wakeupCount counts the wakeups that the sender has not handled. While it is positive, one turn is scheduled or running.
	wakeupCount atomic.Int64
	// seenWakeupCount is the part of wakeupCount that earlier turns have seen.
	seenWakeupCount int64
	// nextScheduled belongs to the scheduler.
	nextScheduled *Stream
	// tasks counts the sender's queued and running tasks in a taskQueue.
	tasks sync.WaitGroup
	outputState
	pacingState

	state senderState
	// removalCount counts the deletions from watchers since it was allocated.
	removalCount int32
	watchers     map[int64]*watcher
	nextWatchID  int64
	round        round
	progressState
	// revocation is nil before the first one.
	revocation *revocationState
	// large is not nil in the states from stateMeasuring on.
	large *largeRevision
	// heldLoads keep their blocks cached until the end of the round, or until the sender waits.
	heldLoads []*watcherLoad
}

// wakeSender makes the sender look for work. It never blocks.
func (s *Stream) wakeSender() {
	if s.wakeupCount.Add(1) == 1 {
		s.scheduleTurn()
	}
}

func (s *Stream) scheduleTurn() {
	if s.isCatchingUp {
		s.hub.catchUpSenders.scheduleTurn(s)
	} else {
		s.hub.liveSenders.scheduleTurn(s)
	}
}

// runTurn takes steps until the sender must wait, and schedules another turn if it need not. batch is
// the worker's, and is empty between steps. An ended stream leaves wakeupCount positive, so no turn follows.
func (s *Stream) runTurn(batch *history.Batch) {
	handledCount := s.wakeupCount.Load()
	s.takeDoneLoads()
	// A new wakeup may concern a watcher that an unfinished round has already visited.
	s.round.needsRepeat = s.round.needsRepeat || handledCount > s.seenWakeupCount
	s.seenWakeupCount, s.turnBytes = handledCount, 0
	reason, err := waitNone, s.getError()
	for stepCount := 0; reason == waitNone && err == nil && stepCount < maxStepsPerTurn && s.turnBytes < maxBytesPerTurn; stepCount++ {
		reason, err = s.runStep(batch)
	}
	if err != nil {
		s.endSender(err)
		return
	}
	if reason != waitNone {
		s.seenWakeupCount = 0
		s.releaseLoads()
	}
	// Another worker may own s as soon as wakeupCount is 0, or a turn is scheduled.
	if reason == waitNone || s.wakeupCount.Add(-handledCount) > 0 {
		s.scheduleTurn()
	}
}

// runStep writes at most one piece. An error ends the stream.
func (s *Stream) runStep(batch *history.Batch) (waitReason, error) {
	if invariants.Enabled {
		invariants.Assert((s.large != nil) == (s.state >= stateMeasuring), "state %d with large revision %p", s.state, s.large)
	}
	if s.isAwaitingMemory.Load() {
		s.pollMemory()
	}
	// An eviction takes effect between revisions, because a truncated message would hide the status.
	isBetweenRevisions := s.large == nil || !s.large.isBegun
	if s.evictionReason.Load() != nil && isBetweenRevisions {
		return waitNone, s.newEvictionError()
	}
	if s.large == nil {
		s.checkRevocation()
	}
	if e := s.ending.Load(); e != nil && isBetweenRevisions {
		return s.sendFinalProgress(e)
	}
	if s.hasForbiddenWatchers() {
		return s.cancelNextForbidden()
	}
	defer batch.Release()
	switch s.state {
	case stateCommands:
		return s.executeNextCommand()
	case stateEvents:
		return s.deliverNextBatch(batch)
	case stateProgress:
		return s.sendNextProgress()
	case stateMeasuring:
		return s.measureMessage()
	case stateWriting:
		return s.writeNextPiece(batch)
	case stateSpilling:
		return s.awaitSpill(), nil
	default:
		return s.sendSpilledPiece()
	}
}

func (s *Stream) endSender(err error) {
	s.fail(err)
	s.transport.Interrupt()
	s.transport.CancelPoll()
	s.releaseGrantedMemory()
	s.cancelCatchUpGrant()
	s.hub.spillWrites.cancelTask(s)
	s.stopProgressTimer()
	if s.large != nil {
		s.large.releasePin()
	}
	// Now that the stream has failed, no further load is added to doneLoads.
	s.takeDoneLoads()
	s.releaseLoads()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.isEnded, s.queue = true, nil
	s.changed.Broadcast()
}
