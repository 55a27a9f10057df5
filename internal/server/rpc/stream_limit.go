package rpc

import (
	"cmp"
	"math"

	"golang.org/x/net/http2"
)

// A client's transport sends a lease renewal after all calls that it has queued. So while a connection has a renewal stream,
// the member keeps its SETTINGS_MAX_CONCURRENT_STREAMS a little above the admitted streams. Further calls wait in the client,
// outside that queue. Only calls that the member has yet to admit can reach the limit, and the member does not enforce it.
const (
	// streamHeadroomCount is the limit's distance from the admitted streams. The limit rises when half of that is left.
	streamHeadroomCount  = 1024
	unlimitedStreamCount = math.MaxInt32
)

// streamLimit is a connection's SETTINGS_MAX_CONCURRENT_STREAMS, under connection.mutex.
type streamLimit struct {
	// streamCount is zero for no limit.
	streamCount uint32
	isUnsent    bool
}

// updateStreamLimit follows the admission or refusal of stream. It never lowers
// a limit, because each later increase would wake all calls that wait in the client.
func (r *frameReader) updateStreamLimit(stream *Stream) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	limit, admittedCount := &r.streamLimit, uint32(len(r.streams))
	// Some other libraries, such as Erlang's gun, fail a call at the limit instead of delaying it.
	switch needsLimit := r.hasRenewalStreamLocked() && stream.isClientGRPCGo(); {
	case needsLimit && limit.streamCount < admittedCount+streamHeadroomCount/2:
		limit.streamCount = admittedCount + streamHeadroomCount
	case !needsLimit && limit.streamCount != 0:
		limit.streamCount = 0
	default:
		return
	}
	// The acknowledgement of a barrier gives frameWriter a frame boundary at which to send the limit.
	limit.isUnsent, r.nextBarrier.sizeBytes = true, max(r.nextBarrier.sizeBytes, barrierIntervalBytes)
}

// takeStreamLimitFrame returns the SETTINGS frame of a limit that has changed, or nil.
func (c *connection) takeStreamLimitFrame() []byte {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if !c.streamLimit.isUnsent {
		return nil
	}
	c.streamLimit.isUnsent = false
	return encodeSettingsFrame(http2.SettingMaxConcurrentStreams, cmp.Or(c.streamLimit.streamCount, unlimitedStreamCount))
}
