package rpc

import (
	"cmp"
	"slices"
	"time"
)

const (
	sweepInterval = 250 * time.Millisecond
	// drainTimeout is how long the unsent bytes of an ended stream are kept, so
	// that a client that resumes reading learns why the stream ended.
	drainTimeout = 10 * time.Minute
	// pressureDrainTimeout replaces drainTimeout while others wait for send memory.
	pressureDrainTimeout = 5 * time.Second
)

// sweepState is the previous sweep's view of a connection.
type sweepState struct {
	writeSequence uint64
	unsentBytes   int64
	progressTime  time.Time
}

// connectionUsage is the input of the closing policy for one connection.
type connectionUsage struct {
	// socketBytes is the data that the client has not read, in kernel and write buffers.
	socketBytes int64
	// stallDuration is the time since the socket last accepted or sent any of it.
	stallDuration time.Duration
	// drainDuration is the longest time without progress among the ended streams.
	drainDuration time.Duration
}

// selectConnectionsToClose returns the indexes of the connections whose ended
// streams did not drain in time, and of as many stalled connections, longest
// stall first, as bring the socket memory within limitBytes.
func selectConnectionsToClose(usages []connectionUsage, limitBytes int64, hasSendWaiters bool) (selected []int) {
	timeout := drainTimeout
	if hasSendWaiters {
		timeout = pressureDrainTimeout
	}
	var totalBytes int64
	var stalled []int
	for index, usage := range usages {
		if usage.drainDuration > timeout {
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

// sweepConnections bounds the memory that no reservation covers: what clients
// leave unread in sockets. It runs until Stop.
func (s *Server) sweepConnections() {
	plan := s.options.Plan
	ticker := time.NewTicker(sweepInterval)
	defer ticker.Stop()
	for {
		select {
		case <-ticker.C:
		case <-s.ctx.Done():
			return
		}
		now := time.Now()
		connections := s.getConnections()
		usages := make([]connectionUsage, len(connections))
		var totalBytes int64
		for index, connection := range connections {
			usages[index] = connection.measureUsage(now)
			totalBytes += usages[index].socketBytes
		}
		s.metrics.connections.Set(float64(len(connections)))
		s.metrics.socketBytes.Set(float64(totalBytes))
		for _, index := range selectConnectionsToClose(usages, plan.SocketBytes, plan.HasSendWaiters()) {
			s.options.Logger.Warn("closing a connection whose client does not read", "remote_address", connections[index].RemoteAddr(),
				"stall_duration", usages[index].stallDuration, "drain_duration", usages[index].drainDuration, "total_socket_bytes", totalBytes)
			s.metrics.closedConnections.Inc()
			connections[index].reset()
		}
	}
}

func (c *connection) measureUsage(now time.Time) connectionUsage {
	previous := c.sweepState
	current := sweepState{writeSequence: c.writeSequence.Load(), progressTime: now}
	// A connection that had nothing unsent and has not written needs no system call.
	if current.writeSequence != previous.writeSequence || previous.unsentBytes > 0 {
		current.unsentBytes = getUnsentBytes(c.rawSocket)
	}
	if current.writeSequence == previous.writeSequence && current.unsentBytes == previous.unsentBytes && current.unsentBytes > 0 {
		current.progressTime = previous.progressTime
	}
	c.sweepState = current
	usage := connectionUsage{socketBytes: current.unsentBytes, stallDuration: now.Sub(current.progressTime)}
	if current.writeSequence%2 == 1 {
		usage.socketBytes += int64(c.server.options.Plan.SocketBufferBytes)
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.drainingCount > 0 {
		for stream := range c.streams {
			if !stream.drainProgressTime.IsZero() {
				usage.drainDuration = max(usage.drainDuration, now.Sub(stream.drainProgressTime))
			}
		}
	}
	return usage
}
