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
	// isObserved is set by the first stream that selects gzip.
	isObserved atomic.Bool
	// slowUntil is a running time.
	slowUntil atomic.Int64
	// transmitDuration is the previous result of queryTransmitDuration. It belongs to the sweeper.
	transmitDuration time.Duration
}

// HasSlowPath reports whether the network path to the client has recently been slower than gzip. It needs SelectEncoding
// to have returned Gzip, and a sweep interval of bulk data. It also sees a bottleneck that no other member's traffic crosses.
func (s *Stream) HasSlowPath() bool {
	return s.connection.server.getRunningTime() < time.Duration(s.connection.path.slowUntil.Load())
}

// observePath takes the bytes that the client acknowledged since the previous sweep, and those that it has not yet.
func (c *connection) observePath(acknowledgedBytes, unacknowledgedBytes int64) {
	if !c.path.isObserved.Load() {
		return
	}
	previous := c.path.transmitDuration
	_ = c.rawSocket.Control(func(descriptor uintptr) {
		if duration, err := queryTransmitDuration(int(descriptor)); err == nil {
			c.path.transmitDuration = duration
		}
	})
	if isPathSlow(acknowledgedBytes, unacknowledgedBytes, c.path.transmitDuration-previous) {
		c.path.slowUntil.Store(int64(c.server.getRunningTime() + slowPathDuration))
	}
}

func isPathSlow(acknowledgedBytes, unacknowledgedBytes int64, transmitDuration time.Duration) bool {
	return min(acknowledgedBytes, unacknowledgedBytes) >= minPathSampleBytes && transmitDuration >= sweepInterval/4 &&
		float64(acknowledgedBytes) < slowPathBytesPerSecond*transmitDuration.Seconds()
}
