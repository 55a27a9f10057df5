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
	slowPathDuration = 30 * time.Second
	// minSlowSampleCount consecutive samples make a path slow, because single ones vary tenfold.
	minSlowSampleCount = 2
)

// networkPath detects that the network limits a connection, and not its client or the member.
type networkPath struct {
	// isObserved is set by the first stream that selects an encoding.
	isObserved atomic.Bool
	// slowUntil is a running time.
	slowUntil atomic.Int64
	// The sweeper owns the remaining fields. transmitDuration is the socket's total at
	// the last query, and isStale means that a later sweep saw traffic without a query.
	transmitDuration time.Duration
	isStale          bool
	slowSampleCount  uint8
}

// A pathSample describes the time since the previous sweep.
type pathSample struct {
	acknowledgedBytes, unacknowledgedBytes int64
	// transmitDuration is the time for which the socket had unacknowledged data, and the peer had room for more.
	// It includes the acknowledgements that a busy client delays, so it overstates the time of a fast path.
	transmitDuration time.Duration
	// deliveryBytesPerSecond is the kernel's latest measurement.
	deliveryBytesPerSecond float64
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
	_ = c.rawSocket.Control(func(descriptor uintptr) {
		total, err := queryPathSample(int(descriptor))
		sample := pathSample{acknowledgedBytes, unacknowledgedBytes, total.transmitDuration - path.transmitDuration, total.deliveryBytesPerSecond}
		if err == nil && !path.isStale && path.addSample(sample) {
			path.slowUntil.Store(int64(c.server.getRunningTime() + slowPathDuration))
		}
		path.transmitDuration, path.isStale = total.transmitDuration, err != nil
	})
}

// addSample reports whether sample shows that the path is slow. It ignores a sample without a backlog.
func (p *networkPath) addSample(sample pathSample) bool {
	if min(sample.acknowledgedBytes, sample.unacknowledgedBytes) < minPathSampleBytes || sample.transmitDuration < sweepInterval/4 {
		return false
	}
	p.slowSampleCount = min(p.slowSampleCount+1, minSlowSampleCount)
	if max(float64(sample.acknowledgedBytes)/sample.transmitDuration.Seconds(), sample.deliveryBytesPerSecond) >= slowPathBytesPerSecond {
		p.slowSampleCount = 0
	}
	return p.slowSampleCount == minSlowSampleCount
}
