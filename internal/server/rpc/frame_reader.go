package rpc

import (
	"time"

	"golang.org/x/net/http2"

	"levee.example/levee/internal/base/socketio"
)

const (
	// maxPendingRefusalCount limits a connection's refused streams, which count as socket memory.
	maxPendingRefusalCount = 4
	// uselessFramesPerRefusal DATA frames that are discarded, or too short for a message header, cost as much as a refusal.
	uselessFramesPerRefusal = 32
	// A reader yields after maxDiscardedBytes of DATA frames. Such frames empty a small receive buffer, which hides their flood.
	maxDiscardedBytes = 16 << 10
	// ignoredStreamID is even, so no client can open it, and grpc-go discards its data.
	ignoredStreamID = 2
)

// frameReader is the read side of a gRPC connection. grpc-go buffers a window of
// data for every stream, and has no limit on their sum. Without a read buffer of its
// own it reads a frame only after it has handled the previous one, so frameReader
// can charge each DATA frame to its stream before grpc-go allocates it.
//
// Only the transport's reader goroutine uses it, apart from output.
type frameReader struct {
	*connection
	output frameWriter
	// socketReader is nil with TLS, which does its own buffering. unread is the rest of its last result.
	socketReader *socketio.PooledReader
	unread       []byte
	// header is the current frame's, and unreadHeader the part that grpc-go still lacks.
	header       frameHeader
	unreadHeader []byte
	// isBarrier means that the current frame is not the client's. nextBarrier covers the frames since the last such frame.
	isBarrier   bool
	nextBarrier barrier
	// readOffset is the number of bytes that were read from the socket.
	readOffset int64
	// payloadBytes precede the next header.
	payloadBytes int
	// paddedStreamID is not zero before the payload of a padded DATA frame.
	paddedStreamID    uint32
	uselessFrameCount int
	discardedBytes    int
	headerTable       headerTable
	// The next two fields belong to extendWindowIfBehind.
	backlogSampleTime time.Duration
	fullSampleCount   int
}

func newFrameReader(connection *connection) *frameReader {
	r := &frameReader{connection: connection, output: frameWriter{connection: connection}, payloadBytes: len(http2.ClientPreface)}
	connection.reader, r.headerTable.limitBytes = r, defaultHeaderTableBytes
	if connection.Conn == connection.socket {
		r.socketReader = socketio.NewPooledReader(connection.rawSocket, connection.getReadBufferBytes)
	} else if secure, isTLS := connection.Conn.(*socketio.TLSConn); isTLS {
		secure.ObserveSocketReads(connection.recordSocketRead)
	}
	return r
}

func (r *frameReader) readBuffered(destination []byte) (int, error) {
	if replayed := &r.pause.deferred.replayed.frames; len(*replayed) > 0 {
		count, _ := replayed.Read(destination) // Its only error is the end of the frames.
		return count, nil
	}
	count, err := r.readSocket(destination)
	r.readOffset += int64(count)
	return count, err
}

func (r *frameReader) readSocket(destination []byte) (_ int, err error) {
	if r.socketReader == nil || len(r.prefix) > 0 {
		return r.connection.Read(destination)
	}
	if len(r.unread) == 0 {
		// An empty slice would keep its buffer alive.
		r.unread = nil
		r.isReading.Store(true)
		r.unread, err = r.socketReader.ReadNext()
		r.isReading.Store(false)
		r.recordSocketRead(len(r.unread))
	}
	count := copy(destination, r.unread)
	r.unread = r.unread[count:]
	return count, err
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
	count, err := r.readPayload(destination[:min(len(destination), r.payloadBytes)])
	r.payloadBytes -= count
	if r.paddedStreamID != 0 && count > 0 {
		// The first byte is the length of the padding, and neither is data.
		r.removePadding(r.paddedStreamID, 1+int64(destination[0]))
		r.paddedStreamID = 0
	}
	return count, err
}

func (r *frameReader) Write(data []byte) (int, error) { return r.output.Write(data) }

// readPayload relies on grpc-go to ask for the whole payload of any frame but DATA at once.
func (r *frameReader) readPayload(destination []byte) (int, error) {
	if r.header.getType() == http2.FrameData {
		return r.readBuffered(destination)
	}
	if err := r.readFull(destination); err != nil {
		return 0, err
	}
	if err := r.chargeHeaders(r.headerTable.addFrame(&r.header, destination)); err != nil {
		return 0, err
	}
	if frameType := r.header.getType(); frameType == http2.FrameWindowUpdate || frameType == http2.FrameSettings {
		r.recordFlowControl(&r.header, destination)
	}
	return len(destination), nil
}

func (r *frameReader) readFull(destination []byte) error {
	for len(destination) > 0 {
		count, err := r.readBuffered(destination)
		if destination = destination[count:]; err != nil && len(destination) > 0 {
			return err
		}
	}
	return nil
}

// finishFrame runs when grpc-go has handled the current frame.
func (r *frameReader) finishFrame() {
	r.pause.releaseNextStream()
	if r.header.getType() == http2.FrameData {
		r.resumeStream(r.header.getStreamID())
		if r.header.getStreamID() == ignoredStreamID || r.header.getPayloadBytes() < messageHeaderBytes && !r.header.isLastOfSender() {
			if r.uselessFrameCount++; r.uselessFrameCount%uselessFramesPerRefusal == 0 {
				r.refusalCount++
			}
		}
	}
	if r.shouldYield() {
		r.server.refusedReaders.yieldProcessor(r.server.ctx)
	}
}

// shouldYield reports whether the input up to the current frame has caused enough useless work to give the reader a low priority.
func (r *frameReader) shouldYield() bool {
	if r.header.getType() == http2.FrameData && r.header.getStreamID() == ignoredStreamID {
		if r.discardedBytes += r.header.getPayloadBytes(); r.discardedBytes >= maxDiscardedBytes {
			r.discardedBytes = 0
			return true
		}
	}
	if r.refusalCount < maxPendingRefusalCount {
		return false
	}
	r.refusalCount = 0
	// A client that waits for its answers is not part of a flood.
	return getQueuedBytes(r.rawSocket, queryReceiveQueue) > 0
}

func (r *frameReader) readHeader() error {
	if r.isBarrier {
		r.isBarrier = false
		if err := r.waitForWriter(r.isControlQueueFullLocked); err != nil {
			return err
		}
	} else if r.finishFrame(); r.insertBarrier() {
		r.isBarrier = true
		return nil
	}
	header := &r.header
	if err := r.selectFrame(); err != nil {
		return err
	}
	r.unreadHeader, r.payloadBytes = header[:], header.getPayloadBytes()
	if err := r.chargeHeaders(getBufferUsage(header)); err != nil {
		return err
	}
	switch frameType, streamID := header.getType(), header.getStreamID(); {
	case frameType == http2.FrameHeaders:
		r.lastHeaders, r.hasLastStreamRecord = *header, false
	case frameType == http2.FrameRSTStream:
		r.recordReset(streamID)
	case frameType == http2.FrameSettings && !header.hasFlag(http2.FlagSettingsAck):
		r.addBarrier(barrier{})
	case frameType == http2.FrameData && streamID != 0 && !r.admitData(header):
		header.setStreamID(ignoredStreamID)
	case frameType == http2.FrameData && r.payloadBytes > 0 && header.hasFlag(http2.FlagDataPadded):
		r.paddedStreamID = streamID
	}
	return nil
}

// refuseStream records that the stream of the current HEADERS frame has no reservation.
func (c *connection) refuseStream() {
	c.refusalCount++
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.addRefusedStreamLocked(c.lastHeaders.getStreamID())
}

func (c *connection) addRefusedStreamLocked(streamID uint32) {
	if c.refusedStreams == nil {
		c.refusedStreams = map[uint32]struct{}{}
	}
	c.refusedStreams[streamID] = struct{}{}
}
