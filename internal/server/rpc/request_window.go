package rpc

import (
	"cmp"

	"golang.org/x/net/http2"
)

// A client sends one frame of each request in turn, so a burst delivers the window of every request before any is complete.
// At such a burst the member lowers the connection's SETTINGS_INITIAL_WINDOW_SIZE, and the rest of each write waits in the client
// until it has memory. grpc-go does not know of that, so frameWriter extends the window of each stream that may continue. See journal/bugs/burst-cannot-wait.md.
const (
	// A burst is a set of incomplete writes whose windows exceed 1/burstWindowsDivisor of the budget.
	burstWindowsDivisor = 64
	// The lowered window is 1/loweredWindowDivisor of the budget, and at most one frame: 1 KiB in 128 MiB.
	loweredWindowDivisor = 128 << 10
	// windowExtensionBytes is how much a handler must read before grpc-go sends its own WINDOW_UPDATE frame.
	windowExtensionBytes = streamWindowBytes / 4
	// restoredWindowBytes follows a burst. An extension cannot be taken back, and grpc-go resets a stream that exceeds streamWindowBytes.
	restoredWindowBytes = streamWindowBytes - windowExtensionBytes
)

// requestWindows is the flow control of a connection's requests, under connection.mutex.
type requestWindows struct {
	// loweredBytes is zero outside a burst.
	loweredBytes int32
	// lowestBytes keeps loweredBytes after the burst, as do the open streams of a client that applies a setting only to new ones.
	lowestBytes int32
	// A large write exceeds one frame. largeWriteCount counts those that their handlers are receiving.
	largeWriteCount   int32
	lastLargeStreamID uint32
	// smallWriteCount counts the writes after lastLargeStreamID, under the lowered window.
	smallWriteCount      int32
	isConnectionExtended bool
	hasBacklogWindow     bool
	// The fields below are the frames that frameWriter has yet to send.
	isSettingUnsent          bool
	connectionIncrementBytes int32
	extendedStreamIDs        []uint32
}

// requestWindow is a stream's part of requestWindows.
type requestWindow struct {
	// receivedBytes includes padding, and stops at streamWindowBytes.
	receivedBytes int32
	// hasMemory means that the rest of a write may arrive.
	hasMemory  bool
	isExtended bool
}

// getInitialConnectionWindowBytes limits what a client sends before it sees the lowered setting.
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
	r.requestWindows.recordLargeStream(header.getStreamID())
	if r.requestWindows.loweredBytes != 0 || !r.server.isBurst(r.pause.callCounts[pauseOpen]+len(r.pause.deferred.calls)) {
		return
	}
	r.lowerWindowsLocked(maxFramePayloadBytes)
}

func (c *connection) lowerWindowsLocked(maxBytes int64) {
	windows := &c.requestWindows
	windows.loweredBytes, windows.isSettingUnsent = int32(min(c.server.options.Plan.TotalBytes/loweredWindowDivisor, maxBytes)), true
	windows.lowestBytes = min(cmp.Or(windows.lowestBytes, streamWindowBytes), windows.loweredBytes)
	for _, stream := range c.streams {
		stream.extendWindowLocked(0)
	}
	c.requestWindowFramesLocked()
}

// restoreWindowsAfterBurstLocked follows each change of the incomplete writes. A lowered window splits small requests, which could otherwise wait in the socket.
func (c *connection) restoreWindowsAfterBurstLocked() {
	const hysteresisFactor = 4
	windows := &c.requestWindows
	if windows.loweredBytes == 0 {
		return
	}
	hasFewWrites := c.pause.deferred.memory.reservedBytes == 0 && !c.server.isBurst(hysteresisFactor*c.pause.callCounts[pauseOpen])
	// The lowered window itself keeps steady small writes incomplete.
	hasOnlySmallWrites := c.server.isBurst(int(windows.smallWriteCount)/hysteresisFactor) && windows.largeWriteCount == 0
	if hasFewWrites || hasOnlySmallWrites {
		windows.loweredBytes, windows.isSettingUnsent = 0, true
		c.requestWindowFramesLocked()
	}
}

func (w *requestWindows) recordLargeStream(streamID uint32) {
	w.lastLargeStreamID, w.smallWriteCount = max(w.lastLargeStreamID, streamID), 0
}

// recordRequestSize precedes the body of a message. After the body of a large write, the caller must call endLargeWrite.
func (s *Stream) recordRequestSize(sizeBytes int64) (isLargeWrite bool) {
	if !s.method.canPause() {
		return false
	}
	s.connection.mutex.Lock()
	defer s.connection.mutex.Unlock()
	windows := &s.connection.requestWindows
	if isLargeWrite = messageHeaderBytes+sizeBytes > maxFramePayloadBytes; isLargeWrite {
		windows.largeWriteCount++
		windows.recordLargeStream(s.id)
	} else if windows.loweredBytes != 0 && s.id > windows.lastLargeStreamID {
		windows.smallWriteCount++
	}
	return isLargeWrite
}

func (c *connection) endLargeWrite() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.requestWindows.largeWriteCount--
}

func (s *Server) isBurst(incompleteWriteCount int) bool {
	return int64(incompleteWriteCount)*streamWindowBytes > s.options.Plan.TotalBytes/burstWindowsDivisor
}

// extendConnectionWindowLocked raises the window to connectionWindowBytes before deferred frames
// leave none of it to the admitted calls. grpc-go can be withholding a quarter.
func (c *connection) extendConnectionWindowLocked() {
	windows, initialBytes := &c.requestWindows, int64(c.server.getInitialConnectionWindowBytes())
	if !windows.isConnectionExtended && initialBytes < connectionWindowBytes && c.pause.deferred.memory.reservedBytes >= initialBytes*3/4 {
		windows.isConnectionExtended = true
		windows.connectionIncrementBytes += connectionWindowBytes - int32(initialBytes)
		c.requestWindowFramesLocked()
	}
}

// extendWindowLocked records addedBytes of input. It grants windowExtensionBytes once, if the client may need them, and the input need not wait.
func (s *Stream) extendWindowLocked(addedBytes int) {
	windows, window := &s.connection.requestWindows, &s.input.window
	window.receivedBytes = min(window.receivedBytes+int32(addedBytes), streamWindowBytes)
	needsWindow := windows.lowestBytes != 0 && 2*window.receivedBytes >= windows.lowestBytes && !window.isExtended && !s.input.hasUnreadEnd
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
		frames = encodeSettingsFrame(http2.SettingInitialWindowSize, uint32(cmp.Or(windows.loweredBytes, restoredWindowBytes)))
	}
	if windows.connectionIncrementBytes > 0 {
		frames = appendWindowUpdateFrame(frames, 0, windows.connectionIncrementBytes)
	}
	for _, streamID := range windows.extendedStreamIDs {
		if stream := c.streams[streamID]; stream != nil && !stream.isClosed && !stream.isReset {
			frames = appendWindowUpdateFrame(frames, streamID, windowExtensionBytes)
		}
	}
	windows.isSettingUnsent, windows.connectionIncrementBytes, windows.extendedStreamIDs = false, 0, nil
	c.mutex.Unlock()
	return w.writeBatched(frames, hasMoreData)
}
