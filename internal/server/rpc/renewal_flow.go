package rpc

import "levee.example/levee/internal/server/http2"

// grpc-go's client queues a lease renewal behind its other calls. The member shortens that queue with
// pacing and a streamLimit while a connection has a renewal stream. See journal/input-pacing.md.
const (
	// renewalWindowBytes is the window of a renewal stream, whose requests are small and many.
	renewalWindowBytes = 64 << 10
	// proxiedWindowBytes is the window of a proxy's connection, apart from its unlimited credit. Each quarter of it causes an update.
	proxiedWindowBytes = 4 << 20
)

// setRequestWindow exempts the many small requests of a bidirectional call from pacing, and puts renewals first.
func (s *Stream) setRequestWindow() {
	stream, windowBytes := s.transport.GetStream(), s.connection.server.transportOptions.StreamWindowBytes
	if s.method.isRenewal {
		windowBytes = renewalWindowBytes
	}
	if s.method.isRenewal && s.isClientGRPCGo() {
		if stream.PrioritizeInput(); s.isProxied() {
			// HAProxy stops reading a connection while one of its streams is full. If renewals waited for credit while
			// their responses do, neither update would be read. So only memory limits a backlog, by a refusal of its stream.
			windowBytes = http2.UnlimitedWindowBytes
		}
	}
	stream.GrowWindow(windowBytes)
}
