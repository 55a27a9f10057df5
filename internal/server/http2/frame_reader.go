package http2

import (
	"bytes"
	"errors"
	"io"
	"sync"
	"sync/atomic"

	"golang.org/x/net/http2"
)

const (
	// pooledPayloadBytes is the largest buffer that a connection holds, without a reservation, while it waits inside a frame.
	pooledPayloadBytes = 4 << 10
	// largeFrameMemoryBytes covers one frame and one header block.
	largeFrameMemoryBytes = maxFrameBytes + maxHeaderBlockBytes
)

// payloadParser is a Framer that any connection can borrow for one frame. A Framer keeps the buffer of its largest payload.
type payloadParser struct {
	framer *http2.Framer
	input  io.LimitedReader
}

func newPayloadParser() *payloadParser {
	parser := &payloadParser{}
	parser.framer = http2.NewFramer(nil, &parser.input)
	return parser
}

var payloadParsers = sync.Pool{New: func() any { return newPayloadParser() }}

// readPayload returns a frame that is valid until the next call.
func (p *payloadParser) readPayload(input io.Reader, header http2.FrameHeader) (http2.Frame, error) {
	p.input = io.LimitedReader{R: input, N: int64(header.Length)}
	frame, err := p.framer.ReadFrameForHeader(header)
	if p.input.R = nil; err == nil || p.input.N > 0 {
		return frame, err
	}
	code := http2.ErrCodeProtocol
	if violation, hasCode := errors.AsType[http2.ConnectionError](err); hasCode {
		code = http2.ErrCode(violation)
	}
	return nil, newFrameError(code, header, "is malformed")
}

func newFrameError(code http2.ErrCode, header http2.FrameHeader, problem string) error {
	return newConnectionError(code, "%s frame of %d bytes on stream %d %s", header.Type, header.Length, header.StreamID, problem)
}

// frameReader is the state of a connection's reading goroutine.
type frameReader struct {
	connection    *Connection
	handler       Handler
	headers       *headerDecoder
	encodedHeader [frameHeaderBytes]byte
	headerReader  bytes.Reader
	// hasSettings is set by the client's first SETTINGS frame, and hasAcknowledgement by its acknowledgement of the server's.
	hasSettings, hasAcknowledgement bool
	hasPushSetting                  atomic.Bool

	// The monitor reads the remaining fields. progressCount increases with each frame, and each part of a DATA frame.
	progressCount atomic.Uint64
	// FrameTimeout applies unless one of these is true.
	isBetweenFrames, isInHandler atomic.Bool
	// isWaitingForWriter is true while the control queue is full. The connection's mutex protects it.
	isWaitingForWriter bool
}

// readFrames returns the error that ends the connection.
func (r *frameReader) readFrames() error {
	err := r.readPreface()
	for err == nil {
		r.isBetweenFrames.Store(r.hasSettings)
		var header http2.FrameHeader
		if header, err = r.readFrameHeader(); err == nil {
			err = r.readFrame(header)
		}
		r.recordProgress()
	}
	return err
}

func (r *frameReader) recordProgress() {
	r.progressCount.Add(1)
	r.connection.monitor.requestSample()
}

func (r *frameReader) readPreface() error {
	preface := make([]byte, len(http2.ClientPreface))
	if _, err := io.ReadFull(r.connection.socket, preface); err != nil {
		return err
	}
	if string(preface) != http2.ClientPreface {
		return newConnectionError(http2.ErrCodeProtocol, "invalid connection preface %q", preface)
	}
	return nil
}

func (r *frameReader) readFrameHeader() (header http2.FrameHeader, _ error) {
	c := r.connection
	count, err := c.socket.Read(r.encodedHeader[:])
	r.isBetweenFrames.Store(false)
	c.monitor.requestSample()
	if err == nil {
		_, err = io.ReadFull(c.socket, r.encodedHeader[count:])
	}
	if err != nil {
		return header, err
	}
	r.headerReader.Reset(r.encodedHeader[:])
	if header, err = http2.ReadFrameHeader(&r.headerReader); err == nil && header.Length > maxFrameBytes {
		err = newFrameError(http2.ErrCodeFrameSize, header, "exceeds SETTINGS_MAX_FRAME_SIZE")
	}
	return header, err
}

func (r *frameReader) readFrame(header http2.FrameHeader) error {
	isLarge := header.Type != http2.FrameData && header.Length > pooledPayloadBytes ||
		header.Type == http2.FrameHeaders && !header.Flags.Has(http2.FlagHeadersEndHeaders)
	if err := r.admitFrame(header, isLarge); err != nil {
		return err
	}
	if header.Type == http2.FrameData {
		return r.readData(header)
	}
	var parser *payloadParser
	if isLarge {
		parser = newPayloadParser()
		defer r.releaseLargeFrame()
	} else {
		parser = payloadParsers.Get().(*payloadParser)
		defer payloadParsers.Put(parser)
	}
	frame, err := parser.readPayload(r.connection.socket, header)
	if err != nil {
		return err
	}
	if headers, isHeaders := frame.(*http2.HeadersFrame); isHeaders {
		return r.readHeaders(headers)
	}
	return r.handleControlFrame(frame)
}

// admitFrame applies the limits that precede a frame's payload. It waits while the control queue is full.
func (r *frameReader) admitFrame(header http2.FrameHeader, isLarge bool) error {
	c := r.connection
	c.mutex.Lock()
	defer c.unlock()
	for c.shutdown.phase < phaseFlushing && !c.control.tryReserve(&c.memory) {
		r.isWaitingForWriter = true
		c.writerProgress.Wait()
	}
	r.isWaitingForWriter = false
	needsStream := header.Type == http2.FrameData || header.Type == http2.FrameRSTStream || header.Type == http2.FrameWindowUpdate && header.StreamID != 0
	switch {
	case c.shutdown.phase >= phaseFlushing:
		return newFrameError(http2.ErrCodeNo, header, "follows the end of the connection")
	case !r.hasSettings && (header.Type != http2.FrameSettings || header.Flags.Has(http2.FlagSettingsAck)):
		return newFrameError(http2.ErrCodeProtocol, header, "precedes the client's settings")
	case needsStream && c.streams.isIdle(header.StreamID):
		return newFrameError(http2.ErrCodeProtocol, header, "precedes the stream's HEADERS frame")
	case isLarge && !c.memory.trySetPart(largeFramePart, largeFrameMemoryBytes):
		return newFrameError(http2.ErrCodeEnhanceYourCalm, header, "exceeds the available memory")
	}
	return c.floodLimit.admitFrames(1)
}

func (r *frameReader) releaseLargeFrame() {
	c := r.connection
	c.mutex.Lock()
	defer c.unlock()
	c.memory.trySetPart(largeFramePart, 0)
}
