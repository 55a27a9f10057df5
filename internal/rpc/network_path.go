package rpc

import (
	"sync/atomic"
	"time"
)

const (
	// slowPathBytesPerSecond is about half of the rate at which a client inflates gzip.
	slowPathBytesPerSecond = 300e6
	// minPathSampleBytes exceeds what a receiver leaves to a delayed acknowledgement.
	minPathSampleBytes = 16 << 10
	// slowPathDuration is how long one observation counts. Compression removes the backlog that revealed the path's limit.
	slowPathDuration = time.Minute
)

// networkPath detects that the network limits a connection, and not its client or the member.
type networkPath struct {
	// isObserved is set by the first stream that selects an encoding.
	isObserved atomic.Bool
	// slowUntil is a running time.
	slowUntil atomic.Int64
	// The sweeper owns the remaining fields. transmitDuration is the last result of
	// queryTransmitDuration, and isStale means that a later sweep saw traffic without a query.
	transmitDuration time.Duration
	isStale          bool
}

// HasSlowPath reports whether the member's link, or the rest of the path to this client, has recently been the limit.
// It must follow SelectEncoding.
func (s *Stream) HasSlowPath() bool {
	server := s.connection.server
	return server.getRunningTime() < time.Duration(max(s.connection.path.slowUntil.Load(), server.linkSlowUntil.Load()))
}

func (s *Server) observeLink() {
	if s.options.IsLinkLimiting != nil && s.options.IsLinkLimiting() {
		s.linkSlowUntil.Store(int64(s.getRunningTime() + slowPathDuration))
	}
}

// observePath takes the bytes that the client acknowledged since the previous sweep, and
// those that it has not yet. It makes no system call for a connection with little traffic.
func (c *connection) observePath(acknowledgedBytes, unacknowledgedBytes int64) {
	path, sizeBytes := &c.path, acknowledgedBytes+unacknowledgedBytes
	if !path.isObserved.Load() || sizeBytes < minPathSampleBytes {
		path.isStale = path.isStale || sizeBytes > 0
		return
	}
	previous := path.transmitDuration
	_ = c.rawSocket.Control(func(descriptor uintptr) {
		if duration, err := queryTransmitDuration(int(descriptor)); err == nil {
			path.transmitDuration = duration
		}
	})
	if !path.isStale && isPathSlow(acknowledgedBytes, unacknowledgedBytes, path.transmitDuration-previous) {
		path.slowUntil.Store(int64(c.server.getRunningTime() + slowPathDuration))
	}
	path.isStale = false
}

func isPathSlow(acknowledgedBytes, unacknowledgedBytes int64, transmitDuration time.Duration) bool {
	return min(acknowledgedBytes, unacknowledgedBytes) >= minPathSampleBytes && transmitDuration >= sweepInterval/4 &&
		float64(acknowledgedBytes) < slowPathBytesPerSecond*transmitDuration.Seconds()
}
