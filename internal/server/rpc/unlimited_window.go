package rpc

// unlimitedWindowBytes exceeds the buffers of any network path. A window must stay below 2 GiB.
const unlimitedWindowBytes = 1 << 30

// DisableConnectionFlowControl is for a stream whose message rate must not depend on the other calls of its connection.
//
// While the connection's window is exhausted, grpc-go's writer collects all streams that have data, and then sends one
// message of each in turn. If only its socket blocks it, it sends them in the order of their submission.
// So the window becomes unlimited, and a fixed receive buffer limits the unread input instead. HTTP/2 cannot
// undo that, and the client sees a lowered stream window later. See journal/bugs/writes-limit-renewal-rate.md.
func (s *Stream) DisableConnectionFlowControl() {
	// Other libraries may not read while they write, and controlQueueExtensionBytes covers only connectionWindowBytes.
	if !s.isClientGRPCGo() {
		return
	}
	c := s.connection
	c.mutex.Lock()
	defer c.mutex.Unlock()
	windows := &c.requestWindows
	if windows.isConnectionUnlimited {
		return
	}
	windows.isConnectionUnlimited = true
	windows.connectionIncrementBytes += unlimitedWindowBytes
	if c.receiveBuffer.sizeBytes == maxReceiveBufferBytes {
		c.resizeReceiveBufferLocked(maxReceiveBufferBytes)
	}
	c.requestWindowFramesLocked()
}

// HasWriteBacklog reports whether many writes of the connection have yet to send their data, as after its window is exhausted.
func (s *Stream) HasWriteBacklog() bool {
	const backlogWriteCount = 128
	c := s.connection
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.pause.callCounts[pauseOpen] >= backlogWriteCount
}
