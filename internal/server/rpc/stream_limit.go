package rpc

import (
	"math"

	"levee.example/levee/internal/resource/budget"
)

const (
	// The headroom is one stream for each bytesPerHeadroomStream of the budget, which a writeQueue holds, and at most maxStreamHeadroomCount.
	bytesPerHeadroomStream = 256 << 10
	maxStreamHeadroomCount = 1024
	unlimitedStreamCount   = math.MaxInt32
)

// streamLimit is the SETTINGS_MAX_CONCURRENT_STREAMS of a grpc-go client, under connection.mutex.
//
// It stays a headroom above the admitted streams. Further calls then wait in the client, where they take no memory of
// the member, and do not precede a renewal in the queue of the client's transport. The member does not enforce the limit.
// A burst can be the first traffic of a connection, so every client has the limit until a call shows that it is not grpc-go.
type streamLimit struct {
	// streamCount is zero for no limit.
	streamCount uint32
	// countsQueuedWrites is set once a queued write was refused. While writes fail, they must not keep the client from sending other calls.
	countsQueuedWrites bool
}

func getStreamHeadroomCount(plan *budget.Plan) uint32 {
	return uint32(min(plan.TotalBytes/bytesPerHeadroomStream, maxStreamHeadroomCount))
}

// updateStreamLimitLocked follows the admission or refusal of stream, and returns a limit to advertise, or zero.
func (c *connection) updateStreamLimitLocked(stream *Stream) (advertisedCount uint32) {
	switch {
	case stream.isClientGRPCGo():
		return c.raiseStreamLimitLocked()
	case c.streamLimit.streamCount != 0:
		// Some other libraries, such as Erlang's gun, fail a call at the limit instead of delaying it.
		c.streamLimit.streamCount = 0
		return unlimitedStreamCount
	}
	return 0
}

// raiseStreamLimitLocked returns a new limit if less than half of the headroom is left, and otherwise zero.
// It never lowers a limit, because each later increase would wake all calls that wait in the client.
func (c *connection) raiseStreamLimitLocked() (advertisedCount uint32) {
	limit, admittedCount := &c.streamLimit, uint32(len(c.streams))
	if !limit.countsQueuedWrites {
		admittedCount -= min(uint32(c.writes.phaseCounts[writeQueued]), admittedCount)
	}
	headroomCount := getStreamHeadroomCount(c.server.options.Plan)
	if limit.streamCount >= admittedCount+headroomCount/2 {
		return 0
	}
	limit.streamCount = admittedCount + headroomCount
	return limit.streamCount
}
