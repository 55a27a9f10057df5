package http2

import (
	"io"

	"golang.org/x/net/http2"
)

// A header block above these limits ends its connection. A smaller one that exceeds MaxHeaderListBytes ends only its stream.
const (
	maxHeaderBlockBytes  = 4 * MaxHeaderListBytes
	maxContinuationCount = 32
)

func (r *frameReader) readHeaders(frame *http2.HeadersFrame) (err error) {
	block := frame.HeaderBlockFragment()
	if !frame.HeadersEnded() {
		if block, err = r.readContinuations(frame.StreamID, block); err != nil {
			return err
		}
	}
	var list headerList
	if err := r.headers.decodeBlock(block, &list); err != nil {
		return err
	}
	list.isMalformed = list.isMalformed || frame.Priority.StreamDep == frame.StreamID
	stream, err := r.applyHeaders(frame, &list)
	if stream != nil {
		r.isInHandler.Store(true)
		r.handler(stream)
		r.isInHandler.Store(false)
		if !stream.isAnswered {
			stream.Reset(http2.ErrCodeRefusedStream)
		}
	}
	return err
}

// readContinuations returns the whole block that starts with firstFragment.
func (r *frameReader) readContinuations(streamID uint32, firstFragment []byte) ([]byte, error) {
	block := append(make([]byte, 0, maxHeaderBlockBytes), firstFragment...)
	for range maxContinuationCount {
		header, err := r.readFrameHeader()
		if err != nil {
			return nil, err
		}
		if header.Type != http2.FrameContinuation || header.StreamID != streamID {
			return nil, newFrameError(http2.ErrCodeProtocol, header, "interrupts a header block")
		}
		if len(block)+int(header.Length) > maxHeaderBlockBytes {
			break
		}
		fragment := block[len(block):][:header.Length]
		if _, err := io.ReadFull(r.connection.socket, fragment); err != nil {
			return nil, err
		}
		if block = block[:len(block)+len(fragment)]; header.Flags.Has(http2.FlagContinuationEndHeaders) {
			return block, nil
		}
	}
	return nil, newConnectionError(http2.ErrCodeEnhanceYourCalm,
		"the header block of stream %d exceeds %d bytes or %d CONTINUATION frames", streamID, maxHeaderBlockBytes, maxContinuationCount)
}

// applyHeaders returns a stream if list is a request for the Handler.
func (r *frameReader) applyHeaders(frame *http2.HeadersFrame, list *headerList) (*Stream, error) {
	c := r.connection
	c.mutex.Lock()
	defer c.unlock()
	if stream := c.streams.byID[frame.StreamID]; stream != nil {
		// Valid trailers end the input. gRPC defines none for requests, so their fields are dropped.
		if !stream.input.hasEnded && (!frame.StreamEnded() || list.pseudoFieldMask != 0 || list.isMalformed) {
			stream.resetLocked(http2.ErrCodeProtocol)
		} else {
			stream.receiveDataLocked(nil, 0, true)
		}
		return nil, nil
	}
	if frame.StreamID%2 == 0 || frame.StreamID <= c.streams.lastID {
		return nil, newFrameError(http2.ErrCodeProtocol, frame.Header(), "has an even or a used stream ID")
	}
	c.streams.lastID = frame.StreamID
	if code := list.checkRequest(frame.StreamEnded()); code != http2.ErrCodeNo {
		c.control.addReset(frame.StreamID, code)
		return nil, nil
	}
	c.floodLimit.recordUsefulFrame()
	if maxCount := c.options.MaxStreamCount; c.shutdown.phase >= phaseDraining || maxCount > 0 && c.streams.getCount() >= maxCount {
		c.control.addReset(frame.StreamID, http2.ErrCodeRefusedStream)
		return nil, nil
	}
	c.shutdown.lastServedID = frame.StreamID
	stream := &Stream{connection: c, id: frame.StreamID, request: list.Request, fixedBytes: StreamBytes + list.memoryBytes}
	stream.input = c.newStreamInputLocked(r.hasAcknowledgement)
	stream.input.expectedBytes, stream.input.hasEnded = list.contentBytes, frame.StreamEnded()
	stream.output.windowBytes = c.writer.initialStreamWindowBytes
	c.streams.addStream(stream)
	return stream, nil
}
