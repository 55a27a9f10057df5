package rpc

import (
	"cmp"
	"slices"
	"time"

	"levee.example/levee/internal/resource/budget"
)

// starvationTimeout is how long a stream that is not stalled waits for a piece before its connection's stalled streams yield their memory.
const starvationTimeout = 4 * sweepInterval

// isStarvedLocked reports whether the stream's client accepts its output, and ReservePiece has waited for starvationTimeout.
func (s *Stream) isStarvedLocked() bool {
	startTime := time.Duration(s.pieceWaitStartTime.Load())
	return startTime != 0 && s.stall.duration == 0 && s.connection.server.getRunningTime()-startTime >= starvationTimeout
}

// selectStarvingStreams returns the longest stalled 1/reclaimDivisor of the streams that hold pool, the responses' pool of a starved stream.
// A connection that holds its share waits only for itself, so budget.Pool.IsContended does not show that wait.
func (c *connection) selectStarvingStreams(pool *budget.Pool) (streams []*Stream) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, stream := range c.streams {
		if stream.method.Pools.Responses == pool && stream.hasStallTimedOutLocked() {
			streams = append(streams, stream)
		}
	}
	slices.SortFunc(streams, func(a, b *Stream) int {
		return cmp.Or(cmp.Compare(b.stall.duration, a.stall.duration), cmp.Compare(b.id, a.id))
	})
	return streams[:(len(streams)+reclaimDivisor-1)/reclaimDivisor]
}

// endStarvation applies the stall rule within the connection of usage.
func (s *Server) endStarvation(usage connectionUsage) {
	for _, pool := range usage.starvedPools {
		heldBytes := pool.GetHeldBytes(usage.connection.clientID)
		if streams := usage.connection.selectStarvingStreams(pool); heldBytes > 0 && len(streams) > 0 {
			s.abortStreams(pool.GetStatus().Name, stalledHolder{usage.connection, usage.stallDuration, heldBytes}, streams)
		}
	}
}
