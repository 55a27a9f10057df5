package rpc

import (
	"cmp"
	"slices"
	"time"

	"levee.example/levee/internal/budget"
)

const (
	sweepInterval = 250 * time.Millisecond
	// drainTimeout is how long the unsent bytes of an ended stream are kept, so
	// that a client that resumes reading learns why the stream ended.
	drainTimeout = 10 * time.Minute
	// pressureDrainTimeout replaces drainTimeout while others wait for send memory.
	pressureDrainTimeout = 5 * time.Second
	// While new connections are refused, one without streams may be closed after
	// idleTimeout, or after unusedTimeout if it has never completed a call.
	idleTimeout   = time.Minute
	unusedTimeout = 2 * time.Second
	// idleCloseDivisor makes one sweep close at most 1/idleCloseDivisor of the connections.
	idleCloseDivisor = 16
)

// sweepState is the previous sweep's view of a connection.
type sweepState struct {
	writeSequence  uint64
	unsentBytes    int64
	progressTime   time.Time
	completedCount int64
	// activeTime is when the connection last had or completed a stream, or was first seen.
	activeTime time.Time
}

// connectionUsage is the input of the closing policy for one connection.
type connectionUsage struct {
	// socketBytes is the data that one side has not read, in kernel and write buffers.
	socketBytes int64
	// stallDuration is the time since the socket last accepted or sent any of it.
	stallDuration time.Duration
	// drainDuration is the longest time without progress among the ended streams.
	// pressureDrainDuration counts only those whose memory others need.
	drainDuration, pressureDrainDuration time.Duration
	// idleDuration is the time since the connection's last stream, and isUsed means that one has completed.
	idleDuration time.Duration
	isUsed       bool
}

// selectIdleConnections returns the indexes of the connections that give way to
// new ones: first those that were never used, and the longest idle first.
func selectIdleConnections(usages []connectionUsage) []int {
	var unused, used []int
	for index, usage := range usages {
		if !usage.isUsed && usage.idleDuration > unusedTimeout {
			unused = append(unused, index)
		} else if usage.idleDuration > idleTimeout {
			used = append(used, index)
		}
	}
	compareIdleness := func(a, b int) int { return cmp.Compare(usages[b].idleDuration, usages[a].idleDuration) }
	slices.SortFunc(unused, compareIdleness)
	slices.SortFunc(used, compareIdleness)
	selected := slices.Concat(unused, used)
	return selected[:min(len(selected), 1+len(usages)/idleCloseDivisor)]
}

// selectConnectionsToClose returns the indexes of the connections whose ended
// streams did not drain in time, and of as many stalled connections, longest
// stall first, as bring the socket memory within limitBytes.
func selectConnectionsToClose(usages []connectionUsage, limitBytes int64) (selected []int) {
	var totalBytes int64
	var stalled []int
	for index, usage := range usages {
		if usage.drainDuration > drainTimeout || usage.pressureDrainDuration > pressureDrainTimeout {
			selected = append(selected, index)
			continue
		}
		totalBytes += usage.socketBytes
		if usage.socketBytes > 0 && usage.stallDuration > 0 {
			stalled = append(stalled, index)
		}
	}
	slices.SortFunc(stalled, func(a, b int) int { return cmp.Compare(usages[b].stallDuration, usages[a].stallDuration) })
	for _, index := range stalled {
		if totalBytes <= limitBytes {
			break
		}
		selected = append(selected, index)
		totalBytes -= usages[index].socketBytes
	}
	return selected
}

// sweepConnections bounds the memory that no reservation covers: what is left
// unread in sockets. It also enforces the timeouts of streams and idle connections. It runs until Stop.
func (s *Server) sweepConnections() {
	plan := s.options.Plan
	ticker := time.NewTicker(sweepInterval)
	defer ticker.Stop()
	for refusalCount := uint64(0); ; {
		select {
		case <-ticker.C:
		case <-s.ctx.Done():
			return
		}
		now := time.Now()
		s.sweepCount.Add(1)
		connections := s.getConnections()
		usages := make([]connectionUsage, len(connections))
		var totalBytes int64
		for index, connection := range connections {
			usages[index] = connection.sweepStreams(now)
			totalBytes += usages[index].socketBytes
		}
		s.metrics.connections.Set(float64(len(connections)))
		s.metrics.socketBytes.Set(float64(totalBytes))
		for _, index := range selectConnectionsToClose(usages, plan.SocketBytes) {
			s.options.Logger.Warn("closing a connection whose client does not read", "remote_address", connections[index].RemoteAddr(),
				"stall_duration", usages[index].stallDuration, "drain_duration", usages[index].drainDuration, "total_socket_bytes", totalBytes)
			s.metrics.closedConnections.Inc()
			connections[index].resetConnection()
		}
		if latestCount := plan.Connections.GetStatus().RefusalCount; latestCount > refusalCount {
			refusalCount = latestCount
			for _, index := range selectIdleConnections(usages) {
				s.metrics.closedIdleConnections.Inc()
				connections[index].resetConnection()
			}
		}
	}
}

// sweepStreams measures the connection, and ends its streams that wait too long for their request.
func (c *connection) sweepStreams(now time.Time) connectionUsage {
	previous := c.sweepState
	current := sweepState{writeSequence: c.writeSequence.Load(), progressTime: now, activeTime: previous.activeTime}
	// A connection that had nothing unsent, has not written, and waits for its client needs no system call.
	if current.writeSequence != previous.writeSequence || previous.unsentBytes > 0 {
		current.unsentBytes = getQueuedBytes(c.rawSocket, querySendQueue)
	}
	if current.writeSequence == previous.writeSequence && current.unsentBytes == previous.unsentBytes && current.unsentBytes > 0 {
		current.progressTime = previous.progressTime
	}
	usage := connectionUsage{socketBytes: current.unsentBytes, stallDuration: now.Sub(current.progressTime)}
	// The server stops reading from a client that does not read its responses.
	if !c.isReading.Load() {
		usage.socketBytes += getQueuedBytes(c.rawSocket, queryReceiveQueue)
	}
	if current.writeSequence%2 == 1 {
		usage.socketBytes += int64(c.server.options.Plan.SocketBufferBytes)
		// TLS also holds the encrypted copy of the write buffer.
		if c.Conn != c.socket {
			usage.socketBytes += int64(c.server.options.Plan.SocketBufferBytes)
		}
	}

	// A client that withholds the rest of a HEADERS frame must not keep its reservation.
	c.pause.releaseNextStream()

	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, stream := range c.streams {
		switch {
		case !stream.drainProgressTime.IsZero():
			duration := now.Sub(stream.drainProgressTime)
			usage.drainDuration = max(usage.drainDuration, duration)
			if duration > usage.pressureDrainDuration && isUnsentMemoryNeeded(c.server.options.Plan, stream.method.Pools) {
				usage.pressureDrainDuration = duration
			}
		case !stream.isStarted && stream.transportContext.Err() != nil:
			stream.abandonIfUnstartedLocked()
		default:
			stream.enforceReceiveTimeoutLocked()
		}
	}
	if current.completedCount = c.completedCount; len(c.streams) > 0 || c.completedCount != previous.completedCount || previous.activeTime.IsZero() {
		current.activeTime = now
	}
	usage.idleDuration, usage.isUsed = now.Sub(current.activeTime), c.completedCount > 0
	c.sweepState = current
	return usage
}

// isUnsentMemoryNeeded reports whether others lack memory that the ended streams
// of a class hold with their unsent responses.
func isUnsentMemoryNeeded(plan *budget.Plan, class budget.RequestPools) bool {
	if class == plan.Watches {
		return plan.WatchSend.IsContended()
	}
	return class.Streams.IsContended() || plan.ListSend.IsContended() || plan.SmallResponses.IsContended()
}
