package http2

import "time"

// outputSample describes a connection's output in one sampleInterval.
type outputSample struct {
	outputOffsets
	// stallDuration is the time for which the peer has acknowledged none of the socket's data.
	stallDuration time.Duration
	// batchBytes is the size of the write in progress.
	batchBytes    int64
	sentDataBytes int64
	// isWindowStalled means that the connection had no credit for the whole interval.
	isWindowStalled bool
	// isReaderBehind means that a window update may be waiting for a retransmission, or for the server, which has read nothing in the interval.
	isReaderBehind bool
}

func (s *outputSample) getUnacknowledgedBytes() int64 { return s.writtenBytes - s.acknowledgedBytes }

// stallClock measures for how long a client has not accepted a stream's queued data. That is so while the socket
// is stalled, or while the client has received all that a window allowed, and grants no more. Waiting for
// a slow link, for other streams or for the server is no stall.
type stallClock struct {
	duration time.Duration
	// hasProgress means that the stream has sent data since the last sample, and hasSentData that it ever has.
	hasProgress, hasSentData bool
	// endOffset is an upper bound of the socket offset at which the stream's sent data ends.
	endOffset int64
	// report, if not nil, is due when duration reaches timeout.
	report  func()
	timeout time.Duration
	// deadline, if not zero, is when queued output is dropped.
	deadline time.Time
}

func (c *stallClock) addSample(hasQueuedData, hasCredit bool, connection *outputSample) {
	if c.hasProgress {
		c.endOffset = connection.writtenBytes + connection.batchBytes
	}
	switch {
	case !hasQueuedData || c.hasProgress:
		c.duration = 0
	case connection.stallDuration > 0:
		c.duration += sampleInterval
	case hasCredit && !connection.isWindowStalled:
		c.duration = 0
	case connection.acknowledgedBytes >= min(c.endOffset, connection.writtenBytes) && !connection.isReaderBehind:
		c.duration += sampleInterval
	}
	c.hasProgress = false
}

// takeDueReport returns report at most once, and otherwise nil.
func (c *stallClock) takeDueReport() (report func()) {
	if c.duration > 0 && c.duration >= c.timeout {
		report, c.report = c.report, nil
	}
	return report
}

// OnStall calls report once, when the client has accepted none of the stream's queued data for timeout. It also applies after Finish.
func (s *Stream) OnStall(timeout time.Duration, report func()) {
	s.connection.mutex.Lock()
	defer s.connection.unlock()
	s.stall.timeout, s.stall.report = timeout, report
}

// GetStallDuration returns the time that OnStall compares with its timeout.
func (s *Stream) GetStallDuration() time.Duration {
	s.connection.mutex.Lock()
	defer s.connection.unlock()
	return s.stall.duration
}

// SetOutputDeadline resets the stream with CANCEL if it has queued data after deadline. It also applies after Finish.
func (s *Stream) SetOutputDeadline(deadline time.Time) {
	s.connection.mutex.Lock()
	defer s.connection.unlock()
	s.stall.deadline = deadline
}

// IsBlockedWithOthers reports whether the stream has credit, and another stream of its connection has sent data and has queued more.
// The unread data of that stream may then be what fills the connection's window or socket.
func (s *Stream) IsBlockedWithOthers() bool {
	s.connection.mutex.Lock()
	defer s.connection.unlock()
	for _, other := range s.connection.streams.byID {
		if other != s && other.stall.hasSentData && other.output.queuedBytes > 0 {
			return s.output.windowBytes > 0
		}
	}
	return false
}

// SetInputLost says whether the kernel has dropped input that the client has yet to retransmit. Meanwhile, waiting for credit is no stall.
func (c *Connection) SetInputLost(isLost bool) { c.monitor.isInputLost.Store(isLost) }
