// Package http2 is the server side of HTTP/2 (RFC 9113), with reserved memory and prioritized output.
//
// It has mechanisms only. Its caller accepts sockets, performs TLS handshakes, selects memory pools,
// starts goroutines for handlers and decides what happens to a stalled stream. Package grpccall adds
// gRPC's framing. journal/http2-server.md has the reasons for the design.
//
// A connection has one goroutine that reads, and one that writes while there is output. One mutex protects
// the connection and its streams. Callbacks run without it, on any goroutine, and must not block.
package http2

import (
	"errors"
	"fmt"
	"time"
)

// Options configures connections. It must not change while one uses it.
type Options struct {
	// StreamWindowBytes is what a client may send on a stream before the server reads. It is reserved when it arrives.
	StreamWindowBytes int
	// MaxStreamCount limits the open streams of a connection. With zero, only memory limits them.
	MaxStreamCount int
	// InitialStreamLimit, if not zero, is advertised in the first SETTINGS frame unless MaxStreamCount is set. See AdvertiseStreamLimit.
	InitialStreamLimit uint32
	// MaxBatchBytes limits one write, and the unsent data in the socket.
	MaxBatchBytes int
	// HasSpareMemory, if not nil, reports whether a connection may exceed MaxBatchBytes, up to largeBatchBytes. It must not block.
	HasSpareMemory func() bool
	// FrameTimeout limits the time to receive the preface, a header block or a control frame, or 4 KiB of a DATA frame.
	FrameTimeout time.Duration
	// KeepaliveMinTime is the shortest interval at which a client may ping while it gets no response.
	KeepaliveMinTime time.Duration
	// KeepaliveInterval is the time without input after which the server pings, or zero
	// for never. KeepaliveTimeout is how long it then waits for input.
	KeepaliveInterval, KeepaliveTimeout time.Duration
}

// Validate reports every invalid option.
func (o *Options) Validate() error {
	var violations []error
	if o.StreamWindowBytes < 1 || o.StreamWindowBytes > defaultWindowBytes {
		violations = append(violations, fmt.Errorf("StreamWindowBytes (%d) must be in [1, %d]", o.StreamWindowBytes, defaultWindowBytes))
	}
	if o.MaxStreamCount < 0 {
		violations = append(violations, fmt.Errorf("MaxStreamCount (%d) must be >= 0", o.MaxStreamCount))
	}
	if o.MaxBatchBytes < minBatchBytes {
		violations = append(violations, fmt.Errorf("MaxBatchBytes (%d) must be >= %d", o.MaxBatchBytes, minBatchBytes))
	}
	if o.FrameTimeout <= 0 {
		violations = append(violations, fmt.Errorf("FrameTimeout (%s) must be > 0", o.FrameTimeout))
	}
	if o.KeepaliveInterval > 0 && o.KeepaliveTimeout <= 0 {
		violations = append(violations, fmt.Errorf("KeepaliveTimeout (%s) must be > 0 with a KeepaliveInterval", o.KeepaliveTimeout))
	}
	return errors.Join(violations...)
}

// clampBatchLimit returns the batch limit of a connection that has currentBytes and requests requestedBytes.
func (o *Options) clampBatchLimit(currentBytes, requestedBytes int) int {
	requestedBytes = min(max(requestedBytes, minBatchBytes), max(o.MaxBatchBytes, largeBatchBytes))
	if grantedBytes := max(currentBytes, o.MaxBatchBytes); requestedBytes > grantedBytes && (o.HasSpareMemory == nil || !o.HasSpareMemory()) {
		return grantedBytes
	}
	return requestedBytes
}
