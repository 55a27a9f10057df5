package http2

import (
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
	// toleranceBytes is not zero for a stream that the client opened with the default window, before it had the server's settings.
	toleranceBytes int
	// expectedBytes is what remains of content-length, or negative without that field.
	expectedBytes int64
	// receivedBytes is the total of the stream's data, without padding.
	receivedBytes int64
	// hasEnded is set by END_STREAM, and isEndRead when ReadFull has reported it.
	hasEnded, isEndRead bool
	// stopError, once set, fails reads and discards data.
	stopError error
	// readable is nil until a ReadFull waits.
	readable   wait.Signal
	onReadable func()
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
	i.receivedBytes += int64(dataBytes)
	return http2.ErrCodeNo
}

// grantCredit returns the increment of a WINDOW_UPDATE frame that is due, or zero.
func (i *streamInput) grantCredit() (incrementBytes int) {
	incrementBytes = min(len(i.destination)+i.windowBytes-len(i.buffer), maxWindowBytes-i.toleranceBytes) - i.creditBytes
	isNeeded := len(i.destination) > max(0, i.creditBytes)
	if i.hasEnded || i.stopError != nil || !isNeeded && incrementBytes < i.windowBytes/2 {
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
