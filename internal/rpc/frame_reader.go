package rpc

import (
	"encoding/binary"
	"errors"
	"io"
	"syscall"

	"golang.org/x/net/http2"

	"levee.example/levee/internal/socketio"
)

const (
	readBufferBytes        = 32 << 10
	frameHeaderBytes       = 9
	maxPendingRefusalCount = 4
	// ignoredStreamID is even, so no client can open it, and grpc-go discards its data.
	ignoredStreamID = 2
)

// frameReader is the read side of a gRPC connection. grpc-go buffers a window of
// data for every stream, and has no limit on their sum. Without a read buffer of its
// own it reads a frame only after it has handled the previous one, so frameReader
// can charge each DATA frame to its stream before grpc-go allocates it.
//
// Only the transport's reader goroutine uses it.
type frameReader struct {
	*connection
	// unread is the rest of buffer, which is nil while the client is idle.
	buffer *[readBufferBytes]byte
	unread []byte
	// header is the current frame's, and unreadHeader the part that grpc-go still lacks.
	header       [frameHeaderBytes]byte
	unreadHeader []byte
	// readOffset is the number of bytes that were read.
	readOffset int64
	// payloadBytes precede the next header.
	payloadBytes int
	// paddedStreamID is not zero before the payload of a padded DATA frame.
	paddedStreamID uint32

	// readSocket is nil with TLS, which has its own buffer. It is bound once, and
	// returns its error in readError, so that a read does not allocate.
	readSocket func(descriptor uintptr) (isDone bool)
	readError  error
}

func newFrameReader(connection *connection) *frameReader {
	r := &frameReader{connection: connection, payloadBytes: len(http2.ClientPreface)}
	if connection.Conn == connection.socket {
		r.readSocket = func(descriptor uintptr) bool {
			r.buffer = r.server.readBuffers.Get().(*[readBufferBytes]byte)
			var count int
			if count, r.readError = socketio.Read(descriptor, r.buffer[:]); count > 0 {
				r.unread = r.buffer[:count]
				return true
			}
			r.releaseBuffer()
			if r.readError == nil {
				r.readError = io.EOF
			}
			return !errors.Is(r.readError, syscall.EAGAIN)
		}
	}
	return r
}

func (r *frameReader) releaseBuffer() {
	r.server.readBuffers.Put(r.buffer)
	r.buffer, r.unread = nil, nil
}

// readBuffered takes a buffer only while the socket has data, which halves the memory of an idle connection.
func (r *frameReader) readBuffered(destination []byte) (int, error) {
	if r.readSocket == nil || len(r.prefix) > 0 {
		return r.connection.Read(destination)
	}
	if r.buffer == nil {
		r.isReading.Store(true)
		err := r.rawSocket.Read(r.readSocket)
		r.isReading.Store(false)
		if err != nil {
			return 0, err
		}
		if r.readError != nil {
			return 0, r.readError
		}
	}
	count := copy(destination, r.unread)
	if r.unread = r.unread[count:]; len(r.unread) == 0 {
		r.releaseBuffer()
	}
	return count, nil
}

func (r *frameReader) Read(destination []byte) (int, error) {
	if len(r.unreadHeader) == 0 && r.payloadBytes == 0 {
		if err := r.readHeader(); err != nil {
			return 0, err
		}
	}
	if len(r.unreadHeader) > 0 {
		count := copy(destination, r.unreadHeader)
		r.unreadHeader = r.unreadHeader[count:]
		return count, nil
	}
	count, err := r.readBuffered(destination[:min(len(destination), r.payloadBytes)])
	r.payloadBytes -= count
	r.readOffset += int64(count)
	if r.paddedStreamID != 0 && count > 0 {
		// The first byte is the length of the padding, and neither is data.
		r.removePadding(r.paddedStreamID, 1+int64(destination[0]))
		r.paddedStreamID = 0
	}
	return count, err
}

func (r *frameReader) readHeader() error {
	r.pause.releaseNextStream()
	// A refused stream is charged to no pool, so its handler must run before many more arrive.
	if r.refusalCount == maxPendingRefusalCount {
		r.refusalCount = 0
		r.yieldReader(r.server.ctx, r.server.refusedReaders, readBufferBytes)
	}
	for filledCount := 0; filledCount < frameHeaderBytes; {
		count, err := r.readBuffered(r.header[filledCount:])
		if filledCount += count; err != nil && filledCount < frameHeaderBytes {
			return err
		}
	}
	r.readOffset += frameHeaderBytes
	r.unreadHeader, r.payloadBytes = r.header[:], int(binary.BigEndian.Uint32(r.header[:])>>8)
	streamID := binary.BigEndian.Uint32(r.header[5:]) &^ (1 << 31)
	switch frameType := http2.FrameType(r.header[3]); {
	case frameType == http2.FrameHeaders:
		r.headersStreamID = streamID
		r.waitForStream()
	case frameType == http2.FrameData && streamID != 0 && !r.admitData(streamID, r.payloadBytes):
		binary.BigEndian.PutUint32(r.header[5:], ignoredStreamID)
	case frameType == http2.FrameData && r.payloadBytes > 0 && http2.Flags(r.header[4]).Has(http2.FlagDataPadded):
		r.paddedStreamID = streamID
	}
	return nil
}
