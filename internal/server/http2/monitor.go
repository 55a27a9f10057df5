package http2

import (
	"sync/atomic"
	"time"

	"golang.org/x/net/http2"
)

// sampleInterval is the resolution of all timeouts. They count samples, so time in which the process did not run adds nothing.
const sampleInterval = 250 * time.Millisecond

var keepalivePing = [8]byte{'a', 'l', 'i', 'v', 'e'}

// monitor applies the timeouts of a connection with one timer. On an idle connection, that fires only for keepalive and for a delayed bandwidthPing.
type monitor struct {
	connection *Connection
	// isSampleDue is true while the timer is set to at most sampleInterval.
	isSampleDue atomic.Bool
	isInputLost atomic.Bool

	// The connection's mutex protects the fields below.
	timer *time.Timer
	// progressCount is the reader's at the last sample. inputTime is the time of the last sample at which it had changed.
	progressCount uint64
	inputTime     time.Time
	// frameDuration and pingDuration are the ages that an incomplete frame and an unanswered keepalivePing will have at the next sample, or zero.
	frameDuration, pingDuration time.Duration
	output                      outputSample
}

func (m *monitor) startTimerLocked(c *Connection) {
	m.connection, m.inputTime = c, time.Now()
	m.isSampleDue.Store(true)
	m.timer = time.AfterFunc(sampleInterval, m.takeSample)
}

// requestSample must follow each change that the monitor has to see.
func (m *monitor) requestSample() {
	if !m.isSampleDue.Load() {
		m.connection.mutex.Lock()
		defer m.connection.unlock()
		m.requestSampleLocked()
	}
}

func (m *monitor) requestSampleLocked() {
	if !m.isSampleDue.Load() && m.connection.shutdown.phase < phaseClosed {
		m.isSampleDue.Store(true)
		m.timer.Reset(sampleInterval)
	}
}

func (m *monitor) takeSample() {
	c, now := m.connection, time.Now()
	c.mutex.Lock()
	defer c.unlock()
	if c.shutdown.phase == phaseClosed {
		return
	}
	m.isSampleDue.Store(false)
	progressCount := c.reader.progressCount.Load()
	hasInput := progressCount != m.progressCount
	m.progressCount = progressCount

	c.floodLimit.refillAllowance()
	c.samplePacerLocked(now)
	if !now.Before(c.writer.bandwidthPing.deadline) {
		c.writer.flushBandwidthPingLocked()
	}
	hasQueuedData, isSending := m.sampleOutputLocked(now, hasInput)
	isWaiting := c.shutdown.phase < phaseFlushing && m.applyInputTimeoutsLocked(now, hasInput)
	hasBuffers := m.releaseUnusedBuffersLocked(hasInput, isSending)
	c.advanceShutdownLocked()
	if hasQueuedData || isSending || isWaiting || hasBuffers || c.pacer.isActive || c.shutdown.phase != phaseOpen {
		m.requestSampleLocked()
	} else {
		m.setIdleTimerLocked(now)
	}
}

func (m *monitor) setIdleTimerLocked(now time.Time) {
	c := m.connection
	deadline := c.writer.bandwidthPing.deadline
	if keepaliveTime := m.inputTime.Add(c.options.KeepaliveInterval); c.options.KeepaliveInterval > 0 && (deadline.IsZero() || keepaliveTime.Before(deadline)) {
		deadline = keepaliveTime
	}
	if !deadline.IsZero() {
		m.timer.Reset(deadline.Sub(now))
	}
}

// applyInputTimeoutsLocked reports whether a timeout is running.
func (m *monitor) applyInputTimeoutsLocked(now time.Time, hasInput bool) bool {
	c := m.connection
	if c.reader.isWaitingForWriter {
		// The reader repeats its reservation, because memory may have become available.
		c.writerProgress.Broadcast()
	}
	// The reader's wait is the client's fault only while the client accepts no output.
	if hasInput || c.reader.isInHandler.Load() || c.reader.isWaitingForWriter && m.output.stallDuration == 0 {
		m.inputTime, m.frameDuration, m.pingDuration = now, 0, 0
	}
	if !c.reader.isBetweenFrames.Load() {
		if m.frameDuration >= c.options.FrameTimeout {
			c.failLocked(newConnectionError(http2.ErrCodeEnhanceYourCalm, "a frame stayed incomplete, or the answers to earlier ones unread, for %s", c.options.FrameTimeout))
		}
		m.frameDuration += sampleInterval
		return true
	}
	if c.options.KeepaliveInterval <= 0 || now.Sub(m.inputTime) < c.options.KeepaliveInterval {
		return false
	}
	if m.pingDuration == 0 {
		c.control.addPing(0, keepalivePing)
	} else if m.pingDuration >= c.options.KeepaliveTimeout {
		c.failLocked(ErrKeepaliveTimeout)
	}
	m.pingDuration += sampleInterval
	return true
}

// sampleOutputLocked advances the stall clocks. isSending means that the writer or the socket has
// output, or that much was sent since the last sample. Data that waits for a window needs no buffer of the connection.
func (m *monitor) sampleOutputLocked(now time.Time, hasInput bool) (hasAnyQueuedData, isSending bool) {
	c, previous := m.connection, m.output
	m.output = outputSample{
		outputOffsets: c.socket.queryOutputOffsets(), sentDataBytes: c.writer.sentDataBytes,
		isWindowStalled: c.writer.windowBytes == 0 && c.writer.sentDataBytes == previous.sentDataBytes,
		isReaderBehind:  c.writer.queuedBytes > 0 && (m.isInputLost.Load() || !hasInput && (c.reader.isInHandler.Load() || c.socket.hasUnreadInput())),
	}
	if previous.getUnacknowledgedBytes() > 0 && m.output.acknowledgedBytes == previous.acknowledgedBytes {
		m.output.stallDuration = previous.stallDuration + sampleInterval
	}
	if c.writer.batch != nil {
		m.output.batchBytes = int64(c.writer.batch.sizeBytes)
	}
	for _, stream := range c.streams.byID {
		hasQueuedData := stream.output.queuedBytes > 0
		hasAnyQueuedData = hasAnyQueuedData || hasQueuedData
		stream.stall.addSample(hasQueuedData || stream.output.itemCount > 0 && stream.isFinished && m.output.stallDuration > 0, stream.output.windowBytes > 0, &m.output)
		c.deferCallbackLocked(stream.stall.takeDueReport())
		if deadline := stream.stall.deadline; hasQueuedData && !deadline.IsZero() && now.After(deadline) {
			stream.resetLocked(http2.ErrCodeCancel)
		}
	}
	return hasAnyQueuedData, c.writer.isRunning || m.output.getUnacknowledgedBytes() > 0 || m.output.sentDataBytes-previous.sentDataBytes > minBatchBytes
}

// releaseUnusedBuffersLocked reports whether the connection keeps memory that a later sample can release.
func (m *monitor) releaseUnusedBuffersLocked(hasInput, isSending bool) bool {
	c := m.connection
	if !hasInput && c.reader.isBetweenFrames.Load() && !c.socket.isInsideRecord.Load() {
		c.socket.usesLargeBuffer.Store(false)
		c.memory.trySetPart(readBufferPart, 0)
	}
	if !isSending {
		// The limit decays slowly, because a client that sends its pages to the members in turn is idle between them.
		c.writer.setBatchLimitLocked(c.writer.batchLimitBytes / 2)
		c.control.releaseExtension(&c.memory)
	}
	return c.memory.hasPart(readBufferPart) || c.memory.hasPart(batchPart)
}
