package http2

import (
	"io"
	"sync"
	"time"

	"golang.org/x/net/http2"

	"levee.example/levee/internal/base/socketio"
)

var dataBuffers = sync.Pool{New: func() any { return new([pooledPayloadBytes]byte) }}

// readData passes a DATA frame to its stream in parts, so that an incomplete frame holds only one small buffer.
func (r *frameReader) readData(header http2.FrameHeader) error {
	buffer := dataBuffers.Get().(*[pooledPayloadBytes]byte)
	defer dataBuffers.Put(buffer)
	// The payload's bytes outside [dataStart, dataEnd) are padding.
	payloadBytes := int(header.Length)
	dataStart, dataEnd := 0, payloadBytes
	for offset := 0; ; offset += len(buffer) {
		part := buffer[:min(len(buffer), payloadBytes-offset)]
		if _, err := io.ReadFull(r.connection.socket, part); err != nil {
			return err
		}
		if offset == 0 && header.Flags.Has(http2.FlagDataPadded) {
			if len(part) == 0 || int(part[0]) >= payloadBytes {
				return newFrameError(http2.ErrCodeProtocol, header, "is shorter than its padding")
			}
			dataStart, dataEnd = 1, payloadBytes-int(part[0])
		}
		data := part[max(0, dataStart-offset):max(0, min(len(part), dataEnd-offset))]
		isLast := offset+len(part) == payloadBytes
		r.deliverData(header.StreamID, data, len(part)-len(data), payloadBytes-offset, isLast && header.Flags.Has(http2.FlagDataEndStream))
		if isLast {
			return nil
		}
		r.recordProgress()
	}
}

// deliverData discards the data of a closed stream. frameBytes is the size of this part of the frame and all later ones.
func (r *frameReader) deliverData(streamID uint32, data []byte, paddingBytes, frameBytes int, endsStream bool) {
	c := r.connection
	c.mutex.Lock()
	defer c.unlock()
	if len(data) > 0 {
		c.floodLimit.recordUsefulFrame()
	}
	if incrementBytes := c.receiveWindow.recordData(len(data) + paddingBytes); incrementBytes > 0 {
		c.control.addWindowUpdate(0, incrementBytes)
		// The ping shares the update's write, so small requests cause none of their own.
		if c.receiveWindow.tryStartSample(time.Now()) {
			c.control.addPing(0, measurementPing)
		}
		c.socket.usesLargeBuffer.Store(c.memory.trySetPart(readBufferPart, socketio.LargeBufferBytes))
	}
	stream := c.streams.byID[streamID]
	if stream != nil {
		stream.growBufferLocked(len(data), frameBytes)
		stream.receiveDataLocked(data, paddingBytes, endsStream)
	}
	if stream == nil || !stream.input.hasFixedWindow {
		c.pacer.recordData(streamID, c.shutdown.lastServedID, len(data))
	}
}
