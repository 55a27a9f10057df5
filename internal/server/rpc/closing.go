package rpc

import (
	"cmp"
	"slices"
	"time"

	"levee.example/levee/internal/resource/budget"
)

const (
	// drainTimeout is how long the unsent bytes of an ending stream are kept, so
	// that a client that resumes reading learns why the stream ended.
	drainTimeout = 10 * time.Minute
	// Less output than minStalledOutputBytes blocks no writer, and may only await a delayed acknowledgement.
	minStalledOutputBytes = 4 << 10
	// reclaimDivisor makes one sweep reclaim about 1/reclaimDivisor of an exhausted pool.
	reclaimDivisor = 4
	// While new connections are refused, one without streams may be closed after
	// idleTimeout, or after unusedTimeout if it has never completed a call.
	idleTimeout   = time.Minute
	unusedTimeout = 2 * time.Second
	// idleCloseDivisor makes one sweep close at most 1/idleCloseDivisor of the connections.
	idleCloseDivisor = 16
)

// stalledHolder is a connection that holds heldBytes of some memory.
type stalledHolder struct {
	connection    *connection
	stallDuration time.Duration
	heldBytes     int64
}

// selectLongestStalled returns as many of the holders as free neededBytes, longest stall first.
func selectLongestStalled(holders []stalledHolder, neededBytes int64) (selected []stalledHolder) {
	if neededBytes <= 0 {
		return nil
	}
	slices.SortFunc(holders, func(a, b stalledHolder) int {
		return cmp.Or(cmp.Compare(b.stallDuration, a.stallDuration), cmp.Compare(b.heldBytes, a.heldBytes))
	})
	for _, holder := range holders {
		if neededBytes > 0 && holder.heldBytes > 0 && holder.stallDuration > 0 {
			selected, neededBytes = append(selected, holder), neededBytes-holder.heldBytes
		}
	}
	return selected
}

// closeStalledConnections ends the calls that stall with memory that others need, or for drainTimeout.
func (s *Server) closeStalledConnections(usages []connectionUsage) {
	var socketBytes, writeBufferBytes, queueBytes int64
	var socketHolders, poolHolders []stalledHolder
	for _, usage := range usages {
		if usage.drainDuration >= drainTimeout {
			holder := stalledHolder{usage.connection, usage.drainDuration, usage.socketBytes}
			if calls := usage.connection.selectStalledHTTPCalls(drainTimeout); len(calls) > 0 {
				s.endStalledHTTPCalls("drain_timeout", holder, calls)
				continue
			}
			s.endStalledCallsOrWrite("drain_timeout", holder, func(stream *Stream) bool {
				return stream.isDrainingLocked() && stream.stall.duration >= drainTimeout
			})
			continue
		}
		socketBytes, writeBufferBytes = socketBytes+usage.socketBytes, writeBufferBytes+usage.writeBufferBytes
		queueBytes += usage.queueBytes
		if usage.unsentBytes >= minStalledOutputBytes {
			socketHolders = append(socketHolders, stalledHolder{usage.connection, usage.socketStallDuration, usage.socketBytes})
		} else if usage.inputStallDuration >= minInputStallDuration {
			socketHolders = append(socketHolders, stalledHolder{usage.connection, usage.inputStallDuration, usage.socketBytes})
		}
		if usage.stallDuration >= s.options.StallTimeout {
			poolHolders = append(poolHolders, stalledHolder{connection: usage.connection, stallDuration: usage.stallDuration})
			s.endStarvation(usage)
		}
	}
	s.metrics.socketBytes.Set(float64(socketBytes))
	s.options.Plan.SetSocketQueueBytes(queueBytes)
	excessBytes := max(socketBytes-s.options.Plan.SocketBytes, 0)
	s.reserveWriteBuffers(excessBytes)
	// All of the excess displaces caches and calls, but only its part on the heap keeps open a connection whose client does not read.
	s.closeSocketHolders(socketHolders, excessBytes, min(s.writeBuffers.reservedBytes, writeBufferBytes), s.writeBuffers.reservedBytes)
	for _, pool := range s.options.Plan.GetPools() {
		if len(poolHolders) == 0 || !s.isNeededByOthers(pool) {
			continue
		}
		status := pool.GetStatus()
		isReclaimable := func(stream *Stream) bool {
			return stream.hasStallTimedOutLocked() && s.canHoldMemory(stream.method, pool)
		}
		// A detached write keeps no other memory than this pool's.
		isWritePool := pool == s.options.Plan.WriteBuffers
		for index, holder := range poolHolders {
			_, poolHolders[index].heldBytes = holder.connection.selectReclaimableHTTPCalls(pool)
			if streams, isWriteBlocked := holder.connection.selectStreams(isReclaimable); len(streams) > 0 || isWriteBlocked && (isWritePool || !holder.connection.hasDetachedWrite()) {
				poolHolders[index].heldBytes = pool.GetHeldBytes(holder.connection.clientID)
			}
		}
		for _, holder := range selectLongestStalled(poolHolders, status.UsedBytes/reclaimDivisor) {
			if calls, _ := holder.connection.selectReclaimableHTTPCalls(pool); len(calls) > 0 {
				s.endStalledHTTPCalls(status.Name, holder, calls)
			} else if isWritePool {
				s.endStalledCallsOrWrite(status.Name, holder, isReclaimable)
			} else {
				s.endStalledCalls(status.Name, holder, isReclaimable)
			}
		}
	}
}

// isNeededByOthers reports whether stalled calls must give up memory of pool: for other calls, or for new connections.
func (s *Server) isNeededByOthers(pool *budget.Pool) bool {
	plan, status := s.options.Plan, pool.GetStatus()
	if (pool == plan.Reads.Streams || pool == plan.ListSend) && status.UsedBytes > pool.GetFloorBytes() && s.areConnectionsBlockedByCalls() {
		return true
	}
	// With memory available, the waiting client only waits for the caches to shrink.
	return !pool.IsResident() && pool.IsContended() && (status.UsedBytes >= status.LimitBytes-status.UsedBytes || pool.HasBlockedWaiter())
}

// closeSocketHolders closes connections until the rest has at most keptBytes of excessBytes, or chargedBytes if their stalls are the network's.
// Such a network can lose the reset too, and a client that only waits for a response would never learn of it.
func (s *Server) closeSocketHolders(holders []stalledHolder, excessBytes, keptBytes, chargedBytes int64) {
	if excessBytes <= keptBytes {
		return
	}
	var unreadHolders, retransmittingHolders []stalledHolder
	for _, holder := range holders {
		if holder.stallDuration > 0 && holder.connection.isWaitingForNetwork() {
			retransmittingHolders = append(retransmittingHolders, holder)
		} else {
			unreadHolders = append(unreadHolders, holder)
		}
	}
	for _, holder := range selectLongestStalled(unreadHolders, excessBytes-keptBytes) {
		s.closeHolders("sockets", holder)
		excessBytes -= holder.heldBytes
	}
	s.closeHolders("sockets", selectLongestStalled(retransmittingHolders, excessBytes-chargedBytes)...)
}

// isWaitingForNetwork reports whether the socket has unacknowledged segments inside its client's window.
func (c *connection) isWaitingForNetwork() (isWaiting bool) {
	_ = c.rawSocket.Control(func(descriptor uintptr) { isWaiting = hasSegmentsInOpenWindow(int(descriptor)) })
	return isWaiting
}

// isDrainingLocked reports whether the stream only waits for its client to read why it ends. A watch
// stream outlives its stall, because a reset would end its idle watches and hide its last delivered revision.
func (s *Stream) isDrainingLocked() bool {
	return s.state == streamFinished || s.stall.isReported && !s.method.SendsEvents
}

// canHoldMemory reports false for a pool that belongs to the streams or the responses of other methods.
func (s *Server) canHoldMemory(method *servedMethod, pool *budget.Pool) bool {
	plan := s.options.Plan
	if pool == plan.WriteBuffers && method.SendsEvents {
		// Events that wait for a window take no buffer. Their connection holds some again as soon as its client resumes.
		return false
	}
	return pool == method.Pools.Streams || pool == method.Pools.Responses || s.preemptionQueues[pool] == nil && pool != plan.ListSend && pool != plan.WatchSend
}

// selectStreams calls isSelected under c.mutex. It also reports whether a blocked write keeps memory of the connection's calls.
func (c *connection) selectStreams(isSelected func(*Stream) bool) (streams []*Stream, isWriteBlocked bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, stream := range c.streams {
		if isSelected(stream) {
			streams = append(streams, stream)
		}
	}
	return streams, c.isWriteBlocked
}

func (c *connection) hasDetachedWrite() bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.isWriteDetached
}

// endStalledCallsOrWrite is endStalledCalls for a limit that applies to a blocked write too. Only a close ends that write.
func (s *Server) endStalledCallsOrWrite(limitName string, holder stalledHolder, isSelected func(*Stream) bool) {
	if streams, isWriteBlocked := holder.connection.selectStreams(isSelected); isWriteBlocked && len(streams) == 0 {
		s.closeHolders(limitName, holder)
		return
	}
	s.endStalledCalls(limitName, holder, isSelected)
}

// endStalledCalls aborts the selected streams of holder. It closes the connection instead if a blocked write cannot release the buffers of its calls.
func (s *Server) endStalledCalls(limitName string, holder stalledHolder, isSelected func(*Stream) bool) {
	streams, isWriteBlocked := holder.connection.selectStreams(isSelected)
	if isWriteBlocked && !holder.connection.transport.Load().TryDetachWrite() {
		s.closeHolders(limitName, holder)
		return
	}
	if len(streams) > 0 {
		s.abortStreams(limitName, holder, streams)
	}
}

func (s *Server) logResets(limitName string, holder stalledHolder, streamCount int) {
	s.resetLog.Do(func() {
		s.options.Logger.Warn("resetting streams whose client does not read", "remote_address", holder.connection.RemoteAddr(),
			"stream_count", streamCount, "stall_duration", holder.stallDuration, "limit", limitName, "held_bytes", holder.heldBytes)
	})
}

func (s *Server) abortStreams(limitName string, holder stalledHolder, streams []*Stream) {
	s.logResets(limitName, holder, len(streams))
	for _, stream := range streams {
		s.metrics.resetStreams.Inc()
		stream.Abort()
	}
}

// reserveWriteBuffers charges the ledger for sizeBytes, or for about as much as it grants.
func (s *Server) reserveWriteBuffers(sizeBytes int64) {
	buffers := &s.writeBuffers
	for stepBytes := sizeBytes; buffers.reservedBytes < sizeBytes && stepBytes > 0; stepBytes /= 2 {
		buffers.tryResize(min(buffers.reservedBytes+stepBytes, sizeBytes))
	}
	buffers.tryResize(min(buffers.reservedBytes, sizeBytes))
}

func (s *Server) closeHolders(limitName string, holders ...stalledHolder) {
	for _, holder := range holders {
		s.options.Logger.Warn("closing a connection whose client does not read, or does not complete a frame", "remote_address", holder.connection.RemoteAddr(),
			"stall_duration", holder.stallDuration, "limit", limitName, "held_bytes", holder.heldBytes)
		s.metrics.closedConnections.Inc()
		holder.connection.resetConnection()
	}
}

// idleConnection is a connection that has had no stream for idleDuration. isUsed means that one has completed.
type idleConnection struct {
	connection   *connection
	idleDuration time.Duration
	isUsed       bool
}

// selectIdleConnections returns the connections to close in favor of new ones:
// first those that were never used, and the longest idle first.
func selectIdleConnections(candidates []idleConnection) []idleConnection {
	var unused, used []idleConnection
	for _, candidate := range candidates {
		if !candidate.isUsed && candidate.idleDuration > unusedTimeout {
			unused = append(unused, candidate)
		} else if candidate.idleDuration > idleTimeout {
			used = append(used, candidate)
		}
	}
	compareIdleness := func(a, b idleConnection) int { return cmp.Compare(b.idleDuration, a.idleDuration) }
	slices.SortFunc(unused, compareIdleness)
	slices.SortFunc(used, compareIdleness)
	selected := slices.Concat(unused, used)
	return selected[:min(len(selected), 1+len(candidates)/idleCloseDivisor)]
}

func (s *Server) closeIdleConnections() {
	var candidates []idleConnection
	for _, connection := range s.getConnections() {
		candidate := idleConnection{connection: connection}
		connection.mutex.Lock()
		if len(connection.streams) == 0 && !connection.isOnReserve.Load() && connection.httpRequestCount.Load() == 0 && !connection.isProbe() {
			candidate.idleDuration, candidate.isUsed = s.getRunningTime()-connection.activeTime, connection.isUsed
		}
		connection.mutex.Unlock()
		candidates = append(candidates, candidate)
	}
	for _, selected := range selectIdleConnections(candidates) {
		s.metrics.closedIdleConnections.Inc()
		selected.connection.resetConnection()
	}
}
