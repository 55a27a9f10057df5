package rpc

import "time"

const (
	// maxPauseDelay limits the time for which a write waits for memory, and by which pauses delay any frame.
	maxPauseDelay = time.Second
	// maxRenewalPauseDelay limits the pauses of a connection with a renewal stream. clientv3 can send the renewal of a lease of 2 s after 1.2 s.
	maxRenewalPauseDelay = 100 * time.Millisecond
	// pauseCheckInterval is how often a paused reader and a writeQueue ask for memory again.
	pauseCheckInterval = 10 * time.Millisecond
	// socketOverheadFactor is the kernel's memory per byte in a receive queue.
	socketOverheadFactor = 2
)

// arrivalLog estimates how long the input of a connection has been in its socket.
// The offsets of its elements ascend.
type arrivalLog []arrival

// arrival records that the input up to endOffset had arrived at observationTime.
type arrival struct {
	observationTime time.Time
	endOffset       int64
}

// measureBacklog returns the delay of the frame that ends at readOffset, and the size of the input after it.
func (l *arrivalLog) measureBacklog(now time.Time, readOffset int64, getUnreadBytes func() int64) (delay time.Duration, unreadBytes int64) {
	log := *l
	for len(log) > 0 && log[0].endOffset < readOffset || len(log) > 1 && now.Sub(log[1].observationTime) >= maxPauseDelay {
		log = log[1:]
	}
	if len(log) == 0 || now.Sub(log[len(log)-1].observationTime) >= pauseCheckInterval {
		log = append(log, arrival{now, readOffset + getUnreadBytes()})
	}
	*l = log
	return now.Sub(log[0].observationTime), log[len(log)-1].endOffset - readOffset
}

// pauseState lets writes wait in their socket while their writeQueue is full too. There a call costs only its encoding.
type pauseState struct {
	// The next three fields belong to the reader.
	arrivals arrivalLog
	// The receive buffer has been too full to show renewals from hidingStartTime to hidingEndTime.
	hidingStartTime, hidingEndTime time.Time

	// The fields below are protected by connection.mutex. awaitedBodyCount counts the handlers that have reserved a request, and wait for its data.
	awaitedBodyCount int
	// needsCredit is true if the last sweep found a response that waits for a WINDOW_UPDATE frame.
	needsCredit bool
}

// reserveOrPauseLocked is reserveOrPreemptLocked for the reader. For a write, it repeats
// that while the connection's input may wait. It releases connection.mutex meanwhile.
func (s *Stream) reserveOrPauseLocked(tryReserveLocked func() bool) bool {
	c := s.connection
	for !c.reserveOrPreemptLocked(s.method.Pools.Streams, &s.memory.charge, tryReserveLocked) {
		if !s.method.isWrite() {
			return false
		}
		if !c.canPauseHelpLocked() || !c.tryPauseLocked() {
			// The last complete write can end during the attempt to preempt.
			return tryReserveLocked()
		}
	}
	return true
}

// canPauseHelpLocked reports false if the connection's calls can release no memory before further frames are read.
func (c *connection) canPauseHelpLocked() bool {
	counts := &c.writes.phaseCounts
	needsInput := c.pause.awaitedBodyCount > 0 || counts[writeIncomplete] >= maxIncompleteWriteCount && counts[writeQueued] > 0 && len(c.writes.ready) == 0
	return !c.isClosed && !c.pause.needsCredit && (!needsInput || counts[writeComplete] > 0)
}

// tryPauseLocked waits for up to pauseCheckInterval without connection.mutex, unless the oldest input may not wait any longer.
func (c *connection) tryPauseLocked() bool {
	state, now := &c.pause, time.Now()
	delay, unreadBytes := c.measureSocketBacklog()
	if c.mayHideRenewalsLocked(unreadBytes) {
		// A shorter gap does not show that the client has emptied its queue.
		if now.Sub(state.hidingEndTime) > maxPauseDelay {
			state.hidingStartTime = now
		}
		state.hidingEndTime, delay = now, max(delay, now.Sub(state.hidingStartTime))
	}
	if delay >= c.getMaxPauseDelayLocked() || c.server.ctx.Err() != nil {
		return false
	}
	c.mutex.Unlock()
	defer c.mutex.Lock()
	select {
	case <-c.readerWakeup:
	case <-time.After(pauseCheckInterval):
	}
	return true
}

// measureSocketBacklog runs on the reader. The current frame ends in the last read, whose first byte stands for it.
func (c *connection) measureSocketBacklog() (delay time.Duration, unreadBytes int64) {
	t := c.transport.Load()
	frameOffset := min(t.readStartOffset+1, t.readEndOffset)
	return c.pause.arrivals.measureBacklog(time.Now(), frameOffset, func() int64 {
		return t.readEndOffset - frameOffset + getQueuedBytes(c.rawSocket, queryReceiveQueue)
	})
}

func (c *connection) getMaxPauseDelayLocked() time.Duration {
	if c.renewalStreamCount > 0 {
		return maxRenewalPauseDelay
	}
	return c.server.pauseTimeout
}

// mayHideRenewalsLocked reports whether a lease renewal or a watch request may be waiting in the client's socket,
// behind a receive buffer that is at least half full. Its delay is at most the time for which that has been so.
func (c *connection) mayHideRenewalsLocked(unreadBytes int64) bool {
	bufferBytes := c.receiveBuffer.sizeBytes
	return (len(c.usedMethodReservations) > 0 || c.renewalStreamCount > 0) && bufferBytes > 0 && 2*socketOverheadFactor*unreadBytes >= bufferBytes
}
