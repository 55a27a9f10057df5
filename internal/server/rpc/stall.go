package rpc

import "time"

// stallState is the sweeper's view of a call whose client does not accept its output, under connection.mutex.
type stallState struct {
	duration time.Duration
	// report, if not nil, runs when duration reaches timeout, which sets isReported.
	report     func()
	timeout    time.Duration
	isReported bool
}

// appendDueReport appends report to reports when duration first reaches timeout.
func (s *stallState) appendDueReport(reports []func()) []func() {
	if s.report != nil && s.duration >= s.timeout {
		reports, s.report, s.isReported = append(reports, s.report), nil, true
	}
	return reports
}

// hasStallTimedOutLocked reports whether the stream may be ended for memory that others need.
func (s *Stream) hasStallTimedOutLocked() bool {
	return s.stall.duration >= max(s.connection.server.options.StallTimeout, sweepInterval)
}

// OnStall makes the sweeper call report, once, when the stream has been stalled for timeout. report must not block.
func (s *Stream) OnStall(timeout time.Duration, report func()) {
	s.connection.mutex.Lock()
	defer s.connection.mutex.Unlock()
	s.stall.timeout, s.stall.report = timeout, report
}

// IsBlockedWithOthers reports whether s has window left, and another stream of its connection has both sent and unsent bytes.
// The unread data of that stream may then be what fills the connection's window or socket.
func (s *Stream) IsBlockedWithOthers() bool { return s.transport.GetStream().IsBlockedWithOthers() }
