package rpc

import (
	"slices"
	"time"

	"levee.example/levee/internal/base/socketio"
	"levee.example/levee/internal/resource/budget"
	"levee.example/levee/internal/server/http2"
)

const sweepInterval = 250 * time.Millisecond

// sweepState is the previous sweep's view of a connection.
type sweepState struct{ writtenBytes, acceptedBytes int64 }

// connectionUsage is the input of the closing policies for one connection.
type connectionUsage struct {
	connection *connection
	// socketBytes is the data that one side has not read, in kernel and write buffers. writeBufferBytes of it are on the heap.
	socketBytes, writeBufferBytes int64
	// queueBytes is the part of socketBytes that is in the kernel, and unsentBytes the output in that.
	queueBytes, unsentBytes int64
	// socketStallDuration is the time for which the socket's peer has accepted none of it.
	socketStallDuration time.Duration
	// stallDuration is the longest stall of a stream, and drainDuration that of one that is ending.
	stallDuration, drainDuration time.Duration
	// inputStallDuration is the time for which the client has left a frame or TLS record incomplete, and sent less than inputProgressBytes.
	inputStallDuration time.Duration
	// starvedPools has the responses' pools of the starved streams, unless the whole connection is stalled.
	starvedPools []*budget.Pool
}

// getRunningTime is the clock of the sweeper's timeouts. It is positive, and stops while the member does not run.
func (s *Server) getRunningTime() time.Duration {
	return time.Duration(s.sweepCount.Load()+1) * sweepInterval
}

// requestSweep must follow every change that the sweeper has to see. A sweep does not visit idle connections.
func (c *connection) requestSweep() {
	if !c.isSweepRequested.Load() && !c.isSweepRequested.Swap(true) {
		c.server.sweepMutex.Lock()
		defer c.server.sweepMutex.Unlock()
		c.server.connectionsToSweep = append(c.server.connectionsToSweep, c)
	}
}

// sweepConnections applies the stall rule and the timeouts of streams and connections. It runs until Stop.
func (s *Server) sweepConnections() {
	ticker := time.NewTicker(sweepInterval)
	defer ticker.Stop()
	s.writeBuffers.reservation = s.options.Plan.WriteBuffers.NewReservation(0)
	defer s.writeBuffers.reservation.Release()
	for {
		select {
		case <-ticker.C:
		case <-s.ctx.Done():
			return
		}
		s.sweepCount.Add(1)
		s.observeLink()
		s.sweepMutex.Lock()
		connections := s.connectionsToSweep
		s.connectionsToSweep = make([]*connection, 0, len(connections))
		s.sweepMutex.Unlock()

		var usages []connectionUsage
		for _, connection := range connections {
			connection.isSweepRequested.Store(false)
			if usage := connection.sweepConnection(); usage.socketBytes+usage.queueBytes > 0 || usage.stallDuration > 0 {
				usages = append(usages, usage)
			}
		}
		s.closeStalledConnections(usages)
		if s.hasRefusedConnection.Swap(false) {
			s.closeIdleConnections()
		}
		if s.hasRefusedGrowth.Swap(false) {
			s.shrinkIdleReceiveBuffers()
		}
		for _, queue := range s.preemptionQueues {
			queue.discardIfStale()
		}
	}
}

// sampleSocket makes no system call for a connection that has nothing unsent and waits for its client.
func (c *connection) sampleSocket() connectionUsage {
	previous, writtenBytes := c.sweepState, c.getWrittenBytes()
	var unsentBytes, unreadBytes, readBufferBytes int64
	if writtenBytes != previous.acceptedBytes {
		unsentBytes = getQueuedBytes(c.rawSocket, querySendQueue)
	}
	c.sweepState = sweepState{writtenBytes, writtenBytes - unsentBytes}
	c.observePath(c.sweepState.acceptedBytes-previous.acceptedBytes, unsentBytes)
	if c.socketStallDuration += sweepInterval; previous.writtenBytes <= previous.acceptedBytes || c.sweepState.acceptedBytes != previous.acceptedBytes {
		c.socketStallDuration = 0
	}
	t := c.transport.Load()
	if !c.isWaitingForInput() {
		// The gRPC transport reserves a larger buffer itself.
		if unreadBytes, readBufferBytes = getQueuedBytes(c.rawSocket, queryReceiveQueue), socketio.SmallBufferBytes; t == nil {
			readBufferBytes = c.getReadBufferBytes()
		}
		if c.Conn != c.socket {
			readBufferBytes = socketio.GetTLSBufferBytes(readBufferBytes)
		}
	}
	isInputLost := c.checkInputLoss(unreadBytes > 0)
	if t != nil {
		t.SetInputLost(isInputLost)
	}
	return connectionUsage{
		connection: c, socketBytes: unsentBytes + unreadBytes + readBufferBytes,
		queueBytes: unsentBytes + unreadBytes, unsentBytes: unsentBytes, socketStallDuration: c.socketStallDuration,
	}
}

// sweepConnection advances the connection's clocks by one sweepInterval, unless one of its mutexes is held.
func (c *connection) sweepConnection() connectionUsage {
	status, hasStatus := http2.ConnectionStatus{}, true
	if t := c.transport.Load(); t != nil {
		status, hasStatus = t.TryGetStatus()
	}
	// The holder may be waiting for the ledger among thousands of goroutines, and such waits add up to seconds.
	if !hasStatus || !c.mutex.TryLock() {
		c.requestSweep()
		return connectionUsage{connection: c, socketBytes: c.sweptSocketBytes, queueBytes: c.sweptQueueBytes}
	}
	isClosed := c.isClosed
	if c.mutex.Unlock(); isClosed {
		return connectionUsage{}
	}
	wasWriting, usage := c.isWriting.Load(), c.sampleSocket()
	actions, isBusy := c.sweepStreams(&status, &usage)
	c.addIncompleteInput(status.IncompleteInputBytes, &usage)
	c.sweptSocketBytes, c.sweptQueueBytes = usage.socketBytes, usage.queueBytes
	for _, action := range actions {
		action()
	}
	if isBusy || wasWriting || status.HasQueuedData || status.WriteBufferBytes > 0 || status.IncompleteInputBytes > 0 || usage.queueBytes > 0 || !c.isWaitingForInput() {
		c.requestSweep()
	}
	return usage
}

// sweepStreams completes usage. It returns the functions to run without the mutex, and whether a call needs the next sweep too.
func (c *connection) sweepStreams(status *http2.ConnectionStatus, usage *connectionUsage) (actions []func(), isBusy bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.pause.needsCredit, c.isWriteBlocked = status.NeedsCredit, status.WriteBufferBytes > 0 && status.SocketStallDuration > 0
	// A queued write that has started may never end by itself, such as one that waits for a lock.
	if c.streamLimit.streamCount != 0 {
		if streamCount := c.raiseStreamLimitLocked(); streamCount != 0 {
			actions = append(actions, func() { c.transport.Load().AdvertiseStreamLimit(streamCount) })
		}
	}
	if c.isWriteDetached = status.IsWriteDetached; c.isWriteDetached {
		usage.stallDuration, usage.drainDuration = status.SocketStallDuration, status.SocketStallDuration
	}
	stallDurations := map[*Stream]time.Duration{}
	for _, stalled := range status.StalledStreams {
		stallDurations[(*Stream)(stalled.Memory.(*streamAccount))] = stalled.Duration
	}
	heapBytes, canSend := int64(status.WriteBufferBytes), status.HasCredit && status.SocketStallDuration == 0
	var headroom headroomCheck
	for _, stream := range c.streams {
		var awaitsHeadroom bool
		actions, awaitsHeadroom = headroom.appendDueNotification(actions, stream)
		stream.stall.duration = stallDurations[stream]
		actions = stream.stall.appendDueReport(actions)
		usage.stallDuration = max(usage.stallDuration, stream.stall.duration)
		if stream.isDrainingLocked() {
			usage.drainDuration = max(usage.drainDuration, stream.stall.duration)
		}
		if canSend && stream.isStarvedLocked() && !slices.Contains(usage.starvedPools, stream.method.Pools.Responses) {
			usage.starvedPools = append(usage.starvedPools, stream.method.Pools.Responses)
		}
		if stream.memory.isPreempted {
			heapBytes += streamBytes // It has no charge until its refusal is written.
		}
		stream.enforceReceiveTimeoutLocked()
		stream.resumeIfWakingLocked()
		if stream.tryDequeueCanceledLocked() {
			actions = append(actions, func() { stream.finishCall(stream.Context().Err()) })
		}
		isBusy = isBusy || awaitsHeadroom || stream.input.waitStartTime != 0 || stream.state == streamWaking || stream.state == streamEnding || stream.state == streamFinished
	}
	// The transport's own reservation covers its heap first, and then its unsent data.
	usage.writeBufferBytes = max(heapBytes-c.memory.buffers.reservedBytes, 0)
	usage.socketBytes += max(heapBytes-c.memory.buffers.reservedBytes, -usage.unsentBytes)
	for _, call := range c.httpCalls {
		isBusy = call.sampleStallLocked(usage.socketStallDuration > 0) || isBusy
		actions = call.stall.appendDueReport(actions)
		usage.stallDuration = max(usage.stallDuration, call.stall.duration)
		usage.drainDuration = usage.stallDuration
	}
	return actions, isBusy
}
