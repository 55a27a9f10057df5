package rpc

import (
	"time"

	"levee.example/levee/internal/base/socketio"
)

const sweepInterval = 250 * time.Millisecond

// sweepState is the previous sweep's view of a connection.
type sweepState struct {
	writtenBytes, acceptedBytes int64
	readFrameCount              uint64
}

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
			if usage := connection.sweepConnection(); usage.socketBytes > 0 || usage.stallDuration > 0 {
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
func (c *connection) sampleSocket() (sample connectionSample, usage connectionUsage) {
	previous := c.sweepState
	sample = connectionSample{writtenBytes: c.socketWriter.GetWrittenBytes(), batchBytes: c.batchBytes.Load()}
	var unsentBytes, unreadBytes int64
	if sample.writtenBytes != previous.acceptedBytes {
		unsentBytes = getQueuedBytes(c.rawSocket, querySendQueue)
	}
	sample.acceptedBytes = sample.writtenBytes - unsentBytes
	c.observePath(sample.acceptedBytes-previous.acceptedBytes, unsentBytes)
	sample.isSocketStalled = previous.writtenBytes > previous.acceptedBytes && sample.acceptedBytes == previous.acceptedBytes
	if c.socketStallDuration += sweepInterval; !sample.isSocketStalled {
		c.socketStallDuration = 0
	}
	if !c.isReading.Load() || c.queuedBytes.Load() > 0 {
		unreadBytes = getQueuedBytes(c.rawSocket, queryReceiveQueue)
	}
	c.sweepState = sweepState{sample.writtenBytes, sample.acceptedBytes, c.readFrameCount.Load()}
	sample.isReaderBehind = unreadBytes > 0 && c.sweepState.readFrameCount == previous.readFrameCount
	sample.hasLostInput = c.checkInputLoss(unreadBytes > 0)

	usage = connectionUsage{connection: c, socketBytes: unsentBytes + unreadBytes, writeBufferBytes: sample.batchBytes, socketStallDuration: c.socketStallDuration}
	usage.queueBytes, usage.unsentBytes = usage.socketBytes, unsentBytes
	if isReading := c.isReading.Load(); !isReading && c.Conn != c.socket {
		usage.socketBytes += socketio.GetTLSBufferBytes(c.getReadBufferBytes())
	} else if !isReading {
		usage.socketBytes += c.getReadBufferBytes()
	}
	// TLS also holds the encrypted copy of the batch.
	if c.Conn != c.socket {
		usage.writeBufferBytes += sample.batchBytes
	}
	usage.socketBytes += usage.writeBufferBytes
	return sample, usage
}

// sweepConnection advances the connection's clocks by one sweepInterval, unless its mutex is held.
func (c *connection) sweepConnection() connectionUsage {
	// The holder may be waiting for the ledger among thousands of goroutines, and such waits add up to seconds.
	if !c.mutex.TryLock() {
		c.requestSweep()
		return connectionUsage{connection: c, socketBytes: c.sweptSocketBytes, queueBytes: c.sweptQueueBytes}
	}
	// grpc-go keeps a refused stream until its refusal is written.
	isClosed, refusalBytes := c.isClosed, int64(len(c.refusedStreams))*streamBytes
	c.mutex.Unlock()
	if isClosed {
		c.stopBatching()
		return connectionUsage{}
	}
	wasWriting, previousFrameCount := c.isWriting.Load(), c.sweepState.readFrameCount
	sample, usage := c.sampleSocket()
	usage.socketBytes, usage.writeBufferBytes = usage.socketBytes+refusalBytes, usage.writeBufferBytes+refusalBytes
	c.sweptSocketBytes, c.sweptQueueBytes = usage.socketBytes, usage.queueBytes
	hasNextStream, hasDeferredCalls := c.pause.releaseStaleNextStream(), c.checkDeferredCalls(c.sweepState.readFrameCount != previousFrameCount)
	reports, isBusy := c.sweepStreams(sample, &usage)
	for _, report := range reports {
		report()
	}
	if !sample.isSocketStalled {
		c.endOutputExtension(usage.unsentBytes < minStalledOutputBytes)
	}
	if usage.socketBytes == 0 && c.queuedBytes.Load() == 0 {
		c.stopBatching()
	}
	if isBusy || hasNextStream || hasDeferredCalls || wasWriting || usage.socketBytes > 0 || c.isBatching.Load() {
		c.requestSweep()
	}
	return usage
}

// sweepStreams returns the OnStall functions that are due, and whether the connection needs the next sweep too.
func (c *connection) sweepStreams(sample connectionSample, usage *connectionUsage) (reports []func(), isBusy bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.pause.needsWindow = false
	sample.window = c.window.takeSample(defaultWindowBytes)
	for _, stream := range c.streams {
		flow, isFinished := &stream.flow, stream.state == streamFinished
		// The trailers of a finished stream are on offer.
		hasBytesOnOffer := stream.queuedBytes > 0 || isFinished
		window := flow.window.takeSample(c.initialStreamWindowBytes)
		// A reset stream waits for the transport's writer, and needs no window.
		window.isExhausted = window.isExhausted && !stream.isReset
		flow.addSample(hasBytesOnOffer, window, sample)
		c.pause.needsWindow = c.pause.needsWindow || stream.queuedBytes > 0 && (window.isExhausted || sample.window.isExhausted)
		reports = flow.appendDueReport(reports)
		usage.stallDuration = max(usage.stallDuration, flow.stallDuration)
		if isFinished || flow.isStallReported {
			usage.drainDuration = max(usage.drainDuration, flow.stallDuration)
		}
		stream.abandonIfClosedLocked()
		stream.enforceReceiveTimeoutLocked()
		stream.resumeIfReadyLocked()
		isBusy = isBusy || hasBytesOnOffer || stream.input.waitStartTime != 0 ||
			stream.state == streamAdmitted || stream.state == streamIdle && stream.hasInputLocked()
	}
	if call := c.httpCall; call != nil {
		isBusy = call.sampleStallLocked(sample)
		reports = call.flow.appendDueReport(reports)
		usage.stallDuration, usage.drainDuration = call.flow.stallDuration, call.flow.stallDuration
	}
	return reports, isBusy || !c.isReading.Load()
}
