package rpc

import "golang.org/x/net/http2"

// A client sends one frame of each request in turn, so a burst delivers the window of every request before any is complete.
// At such a burst the member lowers the connection's SETTINGS_INITIAL_WINDOW_SIZE, and the rest of each write waits in the client
// until it has memory. grpc-go still assumes streamWindowBytes, so frameWriter grants the difference to each stream that needs
// it. The setting never rises again, because that would add the difference a second time. See journal/bug-burst-cannot-wait.md.
const (
	// A burst is a set of incomplete writes whose windows exceed 1/burstWindowsDivisor of the budget.
	burstWindowsDivisor = 64
	// The lowered window is 1/loweredWindowDivisor of the budget, and at most one frame: 1 KiB in 128 MiB.
	loweredWindowDivisor = 128 << 10
)

// requestWindows is the flow control of a connection's requests, under connection.mutex.
type requestWindows struct {
	// loweredBytes is zero while streams start with streamWindowBytes.
	loweredBytes int32
	// isSettingUnsent and extendedStreamIDs are the frames that frameWriter has yet to send.
	isSettingUnsent   bool
	extendedStreamIDs []uint32
}

// requestWindow is a stream's part of requestWindows.
type requestWindow struct {
	// receivedBytes includes padding, and stops at streamWindowBytes.
	receivedBytes int32
	// hasMemory means that the rest of a write may arrive.
	hasMemory  bool
	isExtended bool
}

// getInitialConnectionWindowBytes limits what a client sends before it sees the lowered setting. The window
// then rises to connectionWindowBytes, because deferred frames keep their part of it from the admitted calls.
func (s *Server) getInitialConnectionWindowBytes() int32 {
	return int32(min(connectionWindowBytes, s.options.Plan.TotalBytes/burstWindowsDivisor))
}

// lowerWindowsInBurst runs for each frame of the socket.
func (r *frameReader) lowerWindowsInBurst(header *frameHeader) {
	if header.getType() != http2.FrameData || header.isLastOfSender() || header.getPayloadBytes() < largeFrameBytes {
		return
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	totalBytes, incompleteCount := r.server.options.Plan.TotalBytes, int64(r.pause.callCounts[pauseOpen]+len(r.pause.deferred.calls))
	if r.requestWindows.loweredBytes != 0 || incompleteCount*streamWindowBytes <= totalBytes/burstWindowsDivisor {
		return
	}
	r.requestWindows = requestWindows{loweredBytes: int32(min(totalBytes/loweredWindowDivisor, maxFramePayloadBytes)), isSettingUnsent: true}
	for _, stream := range r.streams {
		stream.extendWindowLocked(0)
	}
	r.requestWindowFramesLocked()
}

// extendWindowLocked records addedBytes of input. It restores streamWindowBytes if the client may need them, and the input need not wait.
func (s *Stream) extendWindowLocked(addedBytes int) {
	windows, window := &s.connection.requestWindows, &s.input.window
	window.receivedBytes = min(window.receivedBytes+int32(addedBytes), streamWindowBytes)
	needsWindow := windows.loweredBytes != 0 && 2*window.receivedBytes >= windows.loweredBytes && !window.isExtended && !s.input.hasUnreadEnd
	if needsWindow && s.input.refusal == nil && (window.hasMemory || !s.method.canPause()) {
		window.isExtended, windows.extendedStreamIDs = true, append(windows.extendedStreamIDs, s.id)
		s.connection.requestWindowFramesLocked()
	}
}

func (c *connection) requestWindowFramesLocked() {
	if output := &c.reader.output; !c.isClosed && !output.hasWindowUpdates.Swap(true) {
		c.server.goroutines.Go(output.flushWindowUpdates)
	}
}

// tryReserveBody adds the part of a write's body that is outside a lowered window to the stream's charge.
func (s *Stream) tryReserveBody(sizeBytes int64) bool {
	c := s.connection
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if windowBytes := int64(c.requestWindows.loweredBytes); windowBytes == 0 || messageHeaderBytes+sizeBytes <= windowBytes || !s.method.canPause() {
		return true
	}
	expectedBytes := s.input.bufferBytes
	for missingBytes := int(messageHeaderBytes + sizeBytes - s.input.unreadBytes); missingBytes > 0; missingBytes -= maxFramePayloadBytes {
		expectedBytes += computeFrameCostBytes(min(missingBytes, maxFramePayloadBytes))
	}
	// The reader updates the charge between the attempts, so a failed one must leave no trace.
	return c.reserveOrPreemptLocked(s.method.Pools.Streams, &s.memory.charge, func() bool {
		if s.input.expectedBufferBytes = expectedBytes; s.updateChargeLocked() {
			return true
		}
		s.input.expectedBufferBytes = 0
		return false
	})
}

// flushWindowUpdates leaves the updates to a Write that is running, or that must follow to complete a frame.
func (w *frameWriter) flushWindowUpdates() {
	for isAtBoundary := true; isAtBoundary && w.hasWindowUpdates.Load() && w.mutex.TryLock(); {
		isAtBoundary = w.isAtFrameBoundary()
		err := w.writeWindowUpdates(false)
		if w.mutex.Unlock(); err != nil {
			w.connection.resetConnection()
		}
	}
}

func (w *frameWriter) isAtFrameBoundary() bool {
	// No other frame may separate the frames of a header block.
	frameType := w.header.getType()
	isInsideBlock := (frameType == http2.FrameHeaders || frameType == http2.FrameContinuation) && !w.header.hasFlag(http2.FlagHeadersEndHeaders)
	return w.headerBytes == 0 && w.payloadBytes == 0 && !isInsideBlock
}

// writeWindowUpdates requires w.mutex, and does nothing inside a frame. hasMoreData means that writeBatched will be called again.
func (w *frameWriter) writeWindowUpdates(hasMoreData bool) error {
	c := w.connection
	if !w.isAtFrameBoundary() || !w.hasWindowUpdates.Swap(false) {
		return nil
	}
	var frames []byte
	c.mutex.Lock()
	windows := &c.requestWindows
	if windows.isSettingUnsent {
		frames = encodeSettingsFrame(http2.SettingInitialWindowSize, uint32(windows.loweredBytes))
		if addedBytes := connectionWindowBytes - c.server.getInitialConnectionWindowBytes(); addedBytes > 0 {
			frames = appendWindowUpdateFrame(frames, 0, addedBytes)
		}
	}
	for _, streamID := range windows.extendedStreamIDs {
		if stream := c.streams[streamID]; stream != nil && !stream.isClosed && !stream.isReset {
			frames = appendWindowUpdateFrame(frames, streamID, streamWindowBytes-windows.loweredBytes)
		}
	}
	windows.isSettingUnsent, windows.extendedStreamIDs = false, nil
	c.mutex.Unlock()
	return w.writeBatched(frames, hasMoreData)
}
