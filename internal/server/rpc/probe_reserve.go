package rpc

import (
	"slices"
	"time"

	"levee.example/levee/internal/base/wait"
	"levee.example/levee/internal/resource/budget"
)

const (
	// A connection that does not begin like gRPC counts as a probe for probeDuration, or until its second request.
	probeDuration = httpFirstRequestTimeout
	// probeStartTimeout is how long an acceptor waits for a probe that only needs processor time, before it closes that probe.
	probeStartTimeout = 2 * sweepInterval
)

// markProbe has an effect only once.
func (c *connection) markProbe() {
	c.probeDeadline.CompareAndSwap(0, int64(c.server.getRunningTime()+probeDuration))
}

func (c *connection) getProbeAge() time.Duration {
	return c.server.getRunningTime() - time.Duration(c.probeDeadline.Load()) + probeDuration
}

func (c *connection) isProbe() bool { return c.getProbeAge() < probeDuration }

func (c *connection) isSilent() bool {
	return c.isWaitingForInput() && c.httpRequestCount.Load() == 0 && getQueuedBytes(c.rawSocket, queryReceiveQueue) == 0
}

// reserveProbeConnection makes room by closing a connection on the reserve. A probe needs its connection only briefly.
func (s *Server) reserveProbeConnection(clientID budget.ClientID, sizeBytes int64, hasInput bool) *budget.Reservation {
	plan := s.options.Plan
	for {
		s.mutex.Lock()
		connections := slices.Clone(s.probeConnections)
		s.mutex.Unlock()
		if len(connections) < plan.Descriptors.ProbeConnectionCount {
			if reservation, isReserved := plan.ProbeConnections.TryReserve(clientID, sizeBytes); isReserved {
				return reservation
			}
		}
		if len(connections) == 0 {
			return nil
		}
		evicted := selectEvictedConnection(connections)
		if evicted == nil && hasInput && wait.SleepFor(s.ctx, time.Millisecond) == nil {
			continue
		}
		s.options.Logger.Debug("closing a connection on the reserve", "error", plan.ProbeConnections.Refuse(sizeBytes))
		if evicted == nil {
			return nil
		}
		evicted.resetConnection()
	}
}

// selectEvictedConnection prefers a connection that is no probe, and then a silent one of the older half.
// It returns nil instead of a new probe that waits for the member. connections is ordered by age, and not empty.
func selectEvictedConnection(connections []*connection) *connection {
	if others := slices.DeleteFunc(slices.Clone(connections), (*connection).isProbe); len(others) > 0 {
		connections = others
	}
	silentIndex := slices.IndexFunc(connections[:(len(connections)+1)/2], (*connection).isSilent)
	if silentIndex < 0 && connections[0].getProbeAge() < probeStartTimeout {
		return nil
	}
	return connections[max(0, silentIndex)]
}
