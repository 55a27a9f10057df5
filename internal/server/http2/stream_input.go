package http2

import (
	"container/list"

	"golang.org/x/net/http2"

	"levee.example/levee/internal/base/wait"
)

// streamInput is the received data of a stream, and its flow control.
//
// Credit beyond the window exists only for reserved memory: a grant leaves creditBytes <= len(destination) + windowBytes - len(buffer).
type streamInput struct {
	// buffer is the unread data, or nil. It is empty while destination is not.
	buffer []byte
	// bufferCapacityBytes is reserved, and is at least the size of buffer's array.
	bufferCapacityBytes int
	// destination is the unfilled part of the buffer of a waiting ReadFull.
	destination []byte
	windowBytes int
	// creditBytes is what the client may still send. It is at least -toleranceBytes.
	creditBytes int
	// creditBytes assumes initialWindowBytes, the lowest setting that the client may apply to the stream. The highest exceeds it by toleranceBytes.
	initialWindowBytes, toleranceBytes int
	// pacerElement is nil unless the stream is in inputPacer.waitingStreams, which it never is with hasFixedWindow.
	pacerElement                  *list.Element
	hasFixedWindow, isPrioritized bool
	// isBodyAwaited means that inputPacer.awaitedBodyCount includes the stream.
	isBodyAwaited bool
	// expectedBytes is what remains of content-length, or negative without that field.
	expectedBytes int64
	// hasEnded is set by END_STREAM, and isEndRead when ReadFull has reported it.
	hasEnded, isEndRead bool
	// stopError, once set, fails reads and discards data.
	stopError error
	// readable is nil until a ReadFull waits.
	readable   wait.Signal
	onReadable func()
}

// newStreamInputLocked tolerates the default window unless the client has acknowledged the server's first settings.
func (c *Connection) newStreamInputLocked(hasAcknowledgement bool) streamInput {
	windowBytes := c.options.StreamWindowBytes
	input := streamInput{windowBytes: windowBytes, initialWindowBytes: windowBytes, creditBytes: windowBytes, expectedBytes: -1}
	if !hasAcknowledgement {
		input.toleranceBytes = defaultWindowBytes - windowBytes
	}
	if c.pacer.isActive {
		input.lowerInitialWindow(pacedWindowBytes)
	} else if c.raisedWindowBytes > 0 {
		input.raiseInitialWindow(c.raisedWindowBytes)
	}
	return input
}

func (i *streamInput) isReadable() bool {
	return len(i.buffer) > 0 || i.hasEnded && !i.isEndRead || i.stopError != nil
}

// consumeCredit returns the code with which to reset the stream, or ErrCodeNo.
func (i *streamInput) consumeCredit(dataBytes, paddingBytes int, endsStream bool) http2.ErrCode {
	if i.hasEnded {
		return http2.ErrCodeStreamClosed
	}
	if i.creditBytes -= dataBytes + paddingBytes; i.creditBytes < -i.toleranceBytes {
		return http2.ErrCodeFlowControl
	}
	if i.expectedBytes >= 0 {
		if i.expectedBytes -= int64(dataBytes); i.expectedBytes < 0 || endsStream && i.expectedBytes > 0 {
			return http2.ErrCodeProtocol
		}
	}
	i.hasEnded = endsStream
	return http2.ErrCodeNo
}

func (i *streamInput) lowerInitialWindow(sizeBytes int) {
	differenceBytes := max(0, i.initialWindowBytes-sizeBytes)
	i.initialWindowBytes -= differenceBytes
	i.creditBytes -= differenceBytes
	i.toleranceBytes += differenceBytes
}

// raiseInitialWindow requires that sizeBytes is the highest setting that the client has received, and the last.
func (i *streamInput) raiseInitialWindow(sizeBytes int) {
	i.creditBytes += sizeBytes - i.initialWindowBytes
	i.windowBytes, i.initialWindowBytes, i.toleranceBytes = max(i.windowBytes, sizeBytes), sizeBytes, 0
}

func (i *streamInput) isOpen() bool { return !i.hasEnded && i.stopError == nil }

// needsCredit reports whether the client cannot fill destination.
func (i *streamInput) needsCredit() bool {
	return i.isOpen() && len(i.destination) > max(0, i.creditBytes)
}

// grantCredit returns the increment, up to limitBytes, of a WINDOW_UPDATE frame that is due for a window of windowBytes, or zero.
func (i *streamInput) grantCredit(windowBytes, limitBytes int) (incrementBytes int) {
	incrementBytes = min(min(len(i.destination)+windowBytes-len(i.buffer), maxWindowBytes-i.toleranceBytes)-i.creditBytes, limitBytes)
	if !i.isOpen() || !i.needsCredit() && incrementBytes < windowBytes/2 {
		return 0
	}
	i.creditBytes += incrementBytes
	return incrementBytes
}

// fillDestination returns the part of data that does not fit.
func (i *streamInput) fillDestination(data []byte) []byte {
	count := copy(i.destination, data)
	i.destination = i.destination[count:]
	return data[count:]
}

// getNeededCapacity returns the size of a new array for buffer, or zero if the present one holds dataBytes more.
// frameBytes is dataBytes and the rest of their frame.
func (i *streamInput) getNeededCapacity(dataBytes, frameBytes int) int {
	allowedBytes := i.creditBytes + i.toleranceBytes
	if i.stopError != nil || i.hasEnded || dataBytes > allowedBytes || len(i.buffer)+dataBytes-len(i.destination) <= cap(i.buffer) {
		return 0
	}
	return len(i.buffer) + min(frameBytes+len(i.buffer), allowedBytes) - len(i.destination)
}
