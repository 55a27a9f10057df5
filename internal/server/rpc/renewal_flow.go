package rpc

// grpc-go's client queues a lease renewal behind its other calls. The member shortens that queue with
// pacing and a streamLimit while a connection has a renewal stream. See journal/input-pacing.md.
const (
	// renewalWindowBytes is the window of a renewal stream, whose requests are small and many.
	renewalWindowBytes = 64 << 10
	// proxiedWindowBytes replaces it behind a proxy, for the connection too. HAProxy stops reading a connection while one of its streams is full. If
	// renewals wait for credit while their responses do, neither update is read. This holds what clientv3 repeats for 4,000 leases in 30 s.
	proxiedWindowBytes = 4 << 20
)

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
