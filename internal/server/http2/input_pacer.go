package http2

import (
	"container/list"
	"encoding/binary"
	"time"

	"golang.org/x/net/http2"
)

const (
	// pacedWindowBytes is the initial window of a stream during pacing. It holds a message's prefix, and is about the size of a request's headers.
	pacedWindowBytes = 64
	// pacedQueueDuration is the time for which granted data may wait in the client and on the link.
	pacedQueueDuration = 100 * time.Millisecond
	// unpacedAllowanceBytes of the connection's window are for initial and fixed stream windows during pacing.
	unpacedAllowanceBytes = 4 << 20
	// maxPacedBytes stays below the three quarters of the largest connection window that its updates keep available.
	maxPacedBytes = maxReceiveWindowBytes * 5 / 8
	// Pacing starts after startSampleCount consecutive samples with a backlog, and stops after stopSampleCount without one.
	startSampleCount, stopSampleCount = 2, 8
	// markerPingTag is the first byte of a PING frame whose other bytes are an inputPacer's grantedBytes.
	markerPingTag = 0
)

// inputPacer keeps a client's backlog of requests from delaying a stream that has called PrioritizeInput.
//
// grpc-go sends one frame of each stream in turn, with at most one message in a frame. So while N requests have credit and
// cannot be sent, a stream of small messages sends one for each N frames. During pacing, a new request has only pacedWindowBytes.
// It gets the rest one frame at a time, while less than limitBytes of all credit is on its way. journal/input-pacing.md has the measurements.
type inputPacer struct {
	prioritizedStreamCount int
	isActive               bool
	// opposingSampleCount is the number of consecutive samples that were against the value of isActive.
	opposingSampleCount int

	// The client has a backlog while its newest stream is above newestInputID, or awaitedBodyCount reads wait inside a message.
	newestInputID    uint32
	awaitedBodyCount int
	// Since sampleTime, receivedBytes have arrived. wasBacklogEmpty means that the backlog, or during pacing waitingStreams, was empty once.
	sampleTime      time.Time
	receivedBytes   int
	wasBacklogEmpty bool

	// waitingStreams holds each *Stream that needs credit, in the order of their turns.
	waitingStreams list.List
	limitBytes     int
	// acknowledgedBytes <= markedBytes <= grantedBytes are offsets in the sequence of all paced credit. A PING frame followed markedBytes. Credit
	// counts until the client has answered such a frame, and not until it has been used, so a slow sender behind a proxy delays no other.
	acknowledgedBytes, markedBytes, grantedBytes int64
}

// recordData follows the delivery of sizeBytes to streamID, which has no fixed window. lastID is the newest stream that the Handler has received.
func (p *inputPacer) recordData(streamID, lastID uint32, sizeBytes int) {
	p.newestInputID = max(p.newestInputID, streamID)
	p.receivedBytes += sizeBytes
	if !p.isActive && p.newestInputID >= lastID && p.awaitedBodyCount == 0 {
		p.wasBacklogEmpty = true
	}
}

// takeSample sets limitBytes, and reports whether it has changed isActive.
func (p *inputPacer) takeSample(now time.Time, window *receiveWindow) (hasChanged bool) {
	bytesPerSecond := float64(p.receivedBytes) / max(now.Sub(p.sampleTime), sampleInterval).Seconds()
	p.limitBytes = min(max(window.sizeBytes, int(bytesPerSecond*(pacedQueueDuration+2*window.minRoundTrip).Seconds())), maxPacedBytes)
	needsPacing := p.prioritizedStreamCount > 0 && !p.wasBacklogEmpty && (p.receivedBytes > 0 || p.waitingStreams.Len() > 0)
	p.sampleTime, p.receivedBytes, p.wasBacklogEmpty = now, 0, false
	if p.opposingSampleCount++; needsPacing == p.isActive {
		p.opposingSampleCount = 0
	}
	if p.opposingSampleCount < startSampleCount || p.isActive && p.opposingSampleCount < stopSampleCount {
		return false
	}
	p.isActive, p.opposingSampleCount = needsPacing, 0
	return true
}

// PrioritizeInput makes the connection pace its other streams whenever the client has a backlog, until this stream closes.
// The client must apply a changed SETTINGS_INITIAL_WINDOW_SIZE to its open streams, as RFC 9113 requires.
func (s *Stream) PrioritizeInput() {
	s.connection.mutex.Lock()
	defer s.connection.unlock()
	if s.closeError == nil && !s.input.isPrioritized {
		s.input.isPrioritized, s.input.hasFixedWindow = true, true
		s.connection.pacer.prioritizedStreamCount++
	}
}

// updateCreditLocked must follow each change of the stream's destination, buffer, credit or window.
func (s *Stream) updateCreditLocked() {
	c, input := s.connection, &s.input
	isPaced, windowBytes := c.pacer.isActive && !input.hasFixedWindow, input.windowBytes
	if isPaced && input.needsCredit() {
		if input.pacerElement == nil {
			input.pacerElement = c.pacer.waitingStreams.PushBack(s)
			c.grantPacedCreditLocked()
		}
		return
	}
	if input.pacerElement != nil {
		c.pacer.waitingStreams.Remove(input.pacerElement)
		input.pacerElement = nil
	}
	if isPaced {
		windowBytes = c.getPacedWindowBytes()
	}
	c.control.addWindowUpdate(s.id, input.grantCredit(windowBytes, maxWindowBytes))
}

func (c *Connection) getPacedWindowBytes() int {
	return min(pacedWindowBytes, c.options.StreamWindowBytes)
}

// grantPacedCreditLocked sends a WINDOW_UPDATE frame for each DATA frame. grpc-go queues them with its
// new messages, and sends one frame after each item of that queue. So no stream waits for a turn there.
func (c *Connection) grantPacedCreditLocked() {
	const markerCount = 4
	p := &c.pacer
	for {
		if p.grantedBytes-p.markedBytes >= int64(p.limitBytes/markerCount) {
			p.markedBytes = p.grantedBytes
			c.control.addPing(0, [8]byte(binary.BigEndian.AppendUint64(nil, uint64(p.markedBytes))))
		}
		element := p.waitingStreams.Front()
		if p.wasBacklogEmpty = p.wasBacklogEmpty || element == nil; element == nil || p.grantedBytes-p.acknowledgedBytes >= int64(p.limitBytes) {
			return
		}
		stream := element.Value.(*Stream)
		deficitBytes := max(0, -stream.input.creditBytes)
		incrementBytes := stream.input.grantCredit(c.getPacedWindowBytes(), deficitBytes+maxFrameBytes)
		c.control.addWindowUpdate(stream.id, incrementBytes)
		if p.grantedBytes += int64(incrementBytes - deficitBytes); stream.input.needsCredit() {
			p.waitingStreams.MoveToBack(element)
		} else {
			p.waitingStreams.Remove(element)
			stream.input.pacerElement = nil
		}
	}
}

// acknowledgeMarkerLocked ignores a payload that the server has not sent.
func (c *Connection) acknowledgeMarkerLocked(payload [8]byte) {
	if offset := int64(binary.BigEndian.Uint64(payload[:])); offset > c.pacer.acknowledgedBytes && offset <= c.pacer.markedBytes {
		c.pacer.acknowledgedBytes = offset
		c.floodLimit.recordUsefulFrame()
		c.grantPacedCreditLocked()
	}
}

// samplePacerLocked starts, adjusts or stops pacing.
func (c *Connection) samplePacerLocked(now time.Time) {
	if c.raisedWindowBytes > 0 {
		return
	}
	hasChanged := c.pacer.takeSample(now, &c.receiveWindow)
	initialBytes, extensionBytes := c.options.StreamWindowBytes, 0
	if c.pacer.isActive {
		// An exhausted connection window would make streams wait for their turns again.
		initialBytes, extensionBytes = c.getPacedWindowBytes(), 2*c.pacer.limitBytes+unpacedAllowanceBytes
	}
	if hasChanged {
		c.control.addSettings(0, http2.Setting{ID: http2.SettingInitialWindowSize, Val: uint32(initialBytes)})
	}
	c.control.addWindowUpdate(0, c.receiveWindow.setExtension(extensionBytes))
	if hasChanged {
		for _, stream := range c.streams.byID {
			stream.input.lowerInitialWindow(initialBytes)
			stream.updateCreditLocked()
		}
	}
	if c.pacer.isActive {
		c.grantPacedCreditLocked()
	}
}
