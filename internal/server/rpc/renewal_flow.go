package rpc

import (
	"cmp"
	"math"
)

// grpc-go's client queues a lease renewal behind its other calls. The member shortens that queue with
// two HTTP/2 limits while a connection has a renewal stream. See journal/lease-renewal-delays.md.
const (
	// SETTINGS_MAX_CONCURRENT_STREAMS stays up to streamHeadroomCount above the admitted streams, and rises when half
	// of that is left. Further calls wait in the client, outside its queue. The member does not enforce the limit.
	streamHeadroomCount  = 1024
	unlimitedStreamCount = math.MaxInt32

	// While the connection's window is exhausted, the client sends one message of each stream in turn, so thousands of writes
	// leave their renewal stream a few messages per second. backlogWindowBytes holds a whole frame for each of 4,096 calls.
	backlogWindowBytes = 64 << 20
	// A connection whose measured window stays below minBacklogWindowBytes is limited by
	// its link. It keeps that window, which bounds the timed-out writes before a renewal.
	minBacklogWindowBytes = 1_000_000

	// renewalWindowBytes is the window of a renewal stream, whose requests are small and many.
	renewalWindowBytes = 64 << 10
)

// renewalFlow is the state of those limits, under connection.mutex.
type renewalFlow struct {
	streamCount int
	// streamLimit is the advertised limit, or zero for none.
	streamLimit      uint32
	hasBacklogWindow bool
}

// updateStreamLimitLocked follows the admission or refusal of stream, and returns a limit to advertise, or zero.
// It never lowers a limit, because each later increase would wake all calls that wait in the client.
func (c *connection) updateStreamLimitLocked(stream *Stream) (advertisedCount uint32) {
	flow, admittedCount := &c.renewals, uint32(len(c.streams))
	// Some other libraries, such as Erlang's gun, fail a call at the limit instead of delaying it.
	switch needsLimit := flow.streamCount > 0 && stream.isClientGRPCGo(); {
	case needsLimit && flow.streamLimit < admittedCount+streamHeadroomCount/2:
		flow.streamLimit = admittedCount + streamHeadroomCount
	case !needsLimit && flow.streamLimit != 0:
		flow.streamLimit = 0
	default:
		return 0
	}
	return cmp.Or(flow.streamLimit, unlimitedStreamCount)
}

// tryStartBacklogWindowLocked reports, at most once, that the caller must extend the connection's window of windowBytes to backlogWindowBytes.
func (c *connection) tryStartBacklogWindowLocked(windowBytes int) bool {
	// Only a connection of grpc-go with a renewal stream has a streamLimit.
	if c.renewals.hasBacklogWindow || c.renewals.streamLimit == 0 || windowBytes < minBacklogWindowBytes {
		return false
	}
	if c.renewals.hasBacklogWindow = true; c.receiveBuffer.sizeBytes == maxReceiveBufferBytes {
		c.resizeReceiveBufferLocked(maxReceiveBufferBytes)
	}
	return true
}
