package rpc

import (
	"encoding/binary"
	"slices"
	"time"

	"golang.org/x/net/http2"
)

// defaultWindowBytes is the flow-control window with which HTTP/2 starts.
const defaultWindowBytes = 65535

// sendWindow mirrors a flow-control window of grpc-go's writer.
type sendWindow struct {
	// grantedBytes is the sum of the client's WINDOW_UPDATE frames, and sentBytes that of the DATA frames.
	grantedBytes, sentBytes int64
	// sweptBytes is sentBytes at the previous sweep.
	sweptBytes int64
}

type windowSample struct{ isExhausted, hasProgress bool }

func (w *sendWindow) isExhausted(initialBytes int64) bool {
	return w.sentBytes >= initialBytes+w.grantedBytes
}

func (w *sendWindow) takeSample(initialBytes int64) windowSample {
	sample := windowSample{isExhausted: w.isExhausted(initialBytes), hasProgress: w.sentBytes != w.sweptBytes}
	w.sweptBytes = w.sentBytes
	return sample
}

func (s windowSample) isStalled() bool { return s.isExhausted && !s.hasProgress }

// recordFlowControl applies the payload of a received WINDOW_UPDATE or SETTINGS frame. grpc-go rejects a malformed one.
func (c *connection) recordFlowControl(header *frameHeader, payload []byte) {
	const incrementBytes, settingBytes = 4, 6
	c.mutex.Lock()
	defer c.mutex.Unlock()
	switch stream := c.streams[header.getStreamID()]; {
	case header.getType() == http2.FrameSettings:
		for setting := range slices.Chunk(payload, settingBytes) {
			if len(setting) == settingBytes && http2.SettingID(binary.BigEndian.Uint16(setting)) == http2.SettingInitialWindowSize {
				c.initialStreamWindowBytes = int64(decodeUint31(setting[2:]))
			}
		}
	case len(payload) != incrementBytes:
	case header.getStreamID() == 0:
		c.window.grantedBytes += int64(decodeUint31(payload))
	case stream != nil:
		stream.flow.window.grantedBytes += int64(decodeUint31(payload))
	}
}

// connectionSample describes a connection in one sweep interval.
type connectionSample struct {
	// writtenBytes were given to the socket, and its peer has accepted acceptedBytes of them.
	writtenBytes, acceptedBytes int64
	// batchBytes is an upper bound of the data that waits in front of the socket.
	batchBytes int64
	// isSocketStalled means that the peer accepted nothing of the data that the previous sweep found.
	isSocketStalled bool
	// isReaderBehind means that a window update may be waiting for the member, which has read nothing in the interval.
	isReaderBehind bool
	// hasLostInput means that a window update may be waiting for the client's retransmission.
	hasLostInput bool
	window       windowSample
}

// streamFlow is the stall rule's state for one stream, under connection.mutex.
type streamFlow struct {
	window sendWindow
	// endOffset is an upper bound of the socket offset at which the stream's sent data ends.
	endOffset     int64
	stallDuration time.Duration
	// reportStall, if not nil, runs when stallDuration reaches stallTimeout, which sets isStallReported.
	reportStall     func()
	stallTimeout    time.Duration
	isStallReported bool
}

// addSample is the stall rule. A stream with bytes on offer is stalled while the socket's
// peer accepts nothing, or has accepted all data that the stream's window allowed and grants no more.
// Each sweep counts as one sweepInterval, so time in which the member did not run adds nothing.
func (f *streamFlow) addSample(hasBytesOnOffer bool, window windowSample, connection connectionSample) {
	if window.hasProgress {
		f.endOffset = connection.writtenBytes + connection.batchBytes
	}
	if !hasBytesOnOffer {
		f.stallDuration = 0
		return
	}
	isDataAccepted := connection.acceptedBytes >= min(f.endOffset, connection.writtenBytes)
	switch {
	case connection.isSocketStalled:
		f.stallDuration += sweepInterval
	case !window.isStalled() && !connection.window.isStalled():
		f.stallDuration = 0
	case isDataAccepted && !connection.isReaderBehind && !connection.hasLostInput:
		f.stallDuration += sweepInterval
	}
}

// appendDueReport appends reportStall to reports when stallDuration first reaches stallTimeout.
func (f *streamFlow) appendDueReport(reports []func()) []func() {
	if f.reportStall != nil && f.stallDuration >= f.stallTimeout {
		reports, f.reportStall, f.isStallReported = append(reports, f.reportStall), nil, true
	}
	return reports
}

// OnStall makes the sweeper call report, once, when the stream has been stalled for timeout. report must not block.
func (s *Stream) OnStall(timeout time.Duration, report func()) {
	s.connection.mutex.Lock()
	defer s.connection.mutex.Unlock()
	s.flow.stallTimeout, s.flow.reportStall = timeout, report
}

// IsBlockedWithOthers reports whether s has window left, and another stream of its connection has unsent bytes too.
// The unread data of that stream may then be what fills the connection's window or socket.
func (s *Stream) IsBlockedWithOthers() bool {
	c := s.connection
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return !s.flow.window.isExhausted(c.initialStreamWindowBytes) && c.queuedBytes.Load() > s.queuedBytes
}
