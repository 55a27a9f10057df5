package rpc

import "cmp"

// While a connection's window is exhausted, grpc-go's client sends one message of each stream in turn, so thousands of writes
// leave their renewal stream a few messages per second. Input that waits for the member must therefore not exhaust the window.
// A connection that its link limits keeps the small window, which bounds the timed-out writes before a renewal. See journal/lease-renewal-delays.md.
const (
	// backlogWindowBytes is added to the window once. The client handles a WINDOW_UPDATE frame only after the calls
	// that it has queued, so the sum holds a whole frame for each of 4,096 calls.
	backlogWindowBytes = 64<<20 - connectionWindowBytes
	// backlogSampleCount consecutive samples of a full receive buffer tell a backlog from a burst.
	backlogSampleCount = 2
)

// extendWindowIfBehind follows the admission or refusal of stream. It samples the socket once in each sweep interval.
func (r *frameReader) extendWindowIfBehind(stream *Stream) {
	now := r.server.getRunningTime()
	if now == r.backlogSampleTime || r.fullSampleCount == backlogSampleCount {
		return
	}
	r.backlogSampleTime = now
	r.mutex.Lock()
	defer r.mutex.Unlock()
	// Other libraries may not read while they write, and controlQueueExtensionBytes covers only connectionWindowBytes.
	if !r.hasRenewalStreamLocked() || !stream.isClientGRPCGo() || !r.isReceiveBufferFullLocked(getQueuedBytes(r.rawSocket, queryReceiveQueue)) {
		r.fullSampleCount = 0
		return
	}
	if r.fullSampleCount++; r.fullSampleCount == backlogSampleCount {
		r.grantBacklogWindowLocked()
	}
}

// isReceiveBufferFullLocked reports whether unreadBytes take at least half of the buffer.
func (c *connection) isReceiveBufferFullLocked(unreadBytes int64) bool {
	return 2*socketOverheadFactor*unreadBytes >= cmp.Or(c.receiveBuffer.sizeBytes, maxReceiveBufferBytes)
}

func (c *connection) grantBacklogWindowLocked() {
	c.requestWindows.hasBacklogWindow = true
	c.requestWindows.connectionIncrementBytes += backlogWindowBytes
	if c.receiveBuffer.sizeBytes == maxReceiveBufferBytes {
		c.resizeReceiveBufferLocked(maxReceiveBufferBytes)
	}
	c.requestWindowFramesLocked()
}
