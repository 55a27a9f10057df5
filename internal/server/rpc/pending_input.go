package rpc

// HasPendingInput reports whether a request of a stream in ServeRequests may be waiting for the member, in the stream's
// buffer or behind other input of its connection. It is false while the member waits for the client. It does not block.
func (s *Stream) HasPendingInput() bool {
	c := s.connection
	// The reader needs the mutex for each frame.
	if !c.isReading.Load() || !c.mutex.TryLock() {
		return true
	}
	defer c.mutex.Unlock()
	return s.hasInputLocked()
}
