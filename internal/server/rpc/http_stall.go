package rpc

import (
	"slices"
	"time"

	"levee.example/levee/internal/resource/budget"
)

// selectStalledHTTPCalls returns the calls that have stalled for minDuration.
func (c *connection) selectStalledHTTPCalls(minDuration time.Duration) []*HTTPCall {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return slices.DeleteFunc(slices.Clone(c.httpCalls), func(call *HTTPCall) bool { return call.stall.duration < max(minDuration, sweepInterval) })
}

// selectReclaimableHTTPCalls returns the calls that hold memory of pool after Options.StallTimeout, and the size of that memory.
func (c *connection) selectReclaimableHTTPCalls(pool *budget.Pool) (calls []*HTTPCall, heldBytes int64) {
	for _, call := range c.selectStalledHTTPCalls(c.server.options.StallTimeout) {
		if callBytes := pool.GetHeldBytes(call.clientID); callBytes > 0 {
			calls, heldBytes = append(calls, call), heldBytes+callBytes
		}
	}
	return calls, heldBytes
}

// endStalledHTTPCalls runs on the sweeper. It resets the streams of calls if the connection of holder can serve others, and otherwise closes that.
func (s *Server) endStalledHTTPCalls(limitName string, holder stalledHolder, calls []*HTTPCall) {
	c := holder.connection
	if c.httpRequestCount.Load() <= 1 || c.socketStallDuration >= max(s.options.StallTimeout, sweepInterval) {
		s.closeHolders(limitName, holder)
		return
	}
	s.logResets(limitName, holder, len(calls))
	for _, call := range calls {
		s.metrics.resetStreams.Inc()
		call.Abort()
	}
}
