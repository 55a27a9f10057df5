package rpc

import (
	"cmp"
	"math"
)

// grpc-go's client queues a lease renewal behind its other calls. The member shortens that queue with
// pacing and a stream limit while a connection has a renewal stream. See journal/input-pacing.md.
const (
	// SETTINGS_MAX_CONCURRENT_STREAMS stays up to streamHeadroomCount above the admitted streams, and rises when half
	// of that is left. Further calls wait in the client, outside its queue. The member does not enforce the limit.
	streamHeadroomCount  = 1024
	unlimitedStreamCount = math.MaxInt32

	// renewalWindowBytes is the window of a renewal stream, whose requests are small and many.
	renewalWindowBytes = 64 << 10
	// proxiedWindowBytes replaces it behind a proxy, for the connection too. HAProxy stops reading a connection while one of its streams is full. If
	// renewals wait for credit while their responses do, neither update is read. This holds what clientv3 repeats for 4,000 leases in 30 s.
	proxiedWindowBytes = 4 << 20
)

// renewalFlow is the state of the stream limit, under connection.mutex.
type renewalFlow struct {
	streamCount int
	// streamLimit is the advertised limit, or zero for none.
	streamLimit uint32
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

// setRequestWindow exempts the many small requests of a bidirectional call from pacing, and puts renewals first.
func (s *Stream) setRequestWindow() {
	t, stream, windowBytes := s.connection.transport.Load(), s.transport.GetStream(), s.connection.server.transportOptions.StreamWindowBytes
	if s.method.isRenewal {
		windowBytes = renewalWindowBytes
	}
	if s.method.isRenewal && s.isClientGRPCGo() {
		if stream.PrioritizeInput(); t.HasPushSetting() {
			windowBytes = proxiedWindowBytes
			t.ExtendReceiveWindow(proxiedWindowBytes)
		}
	}
	stream.GrowWindow(windowBytes)
}
