package socketio

import (
	"cmp"
	"math"
	"sync/atomic"
	"syscall"

	"golang.org/x/sys/unix"
)

// maxSegmentBytes is the size of the kernel's largest TCP segment, with segmentation offload.
const maxSegmentBytes = 64 << 10

// UnsentLimit limits the unsent data of a TCP socket to about limitBytes and one write. TCP_NOTSENT_LOWAT alone does not:
// Linux compares it only when it starts a segment, so a client that does not read would hold maxSegmentBytes more.
// The zero value has no limit.
type UnsentLimit struct {
	// limitBytes is zero if the kernel's own comparison suffices.
	limitBytes atomic.Int64
	// uncheckedBytes belongs to the writing goroutine, which has written them since the socket was last writable.
	uncheckedBytes int64
}

// SetLimit fails for a socket that is closed or not TCP. It is safe for concurrent use.
func (l *UnsentLimit) SetLimit(socket syscall.RawConn, limitBytes int) (err error) {
	controlErr := socket.Control(func(descriptor uintptr) {
		err = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, limitBytes)
	})
	if err = cmp.Or(controlErr, err); err != nil || limitBytes > maxSegmentBytes {
		limitBytes = 0
	}
	l.limitBytes.Store(int64(limitBytes))
	return err
}

// getMaxWriteBytes returns the size of the parts into which a larger write must be divided.
func (l *UnsentLimit) getMaxWriteBytes() int {
	return cmp.Or(2*int(l.limitBytes.Load()), math.MaxInt)
}

// WriteVector is like the function WriteVector, but also returns EAGAIN while the socket is at its limit.
func (l *UnsentLimit) WriteVector(descriptor uintptr, buffers [][]byte) (int, error) {
	if limitBytes := l.limitBytes.Load(); limitBytes > 0 && l.uncheckedBytes >= limitBytes/2 {
		// Like a refused write, a poll without events makes the kernel report when the socket becomes writable.
		eventCount, err := retryInterrupted(func() (int, error) {
			return unix.Poll([]unix.PollFd{{Fd: int32(descriptor), Events: unix.POLLOUT}}, 0)
		})
		if err == nil && eventCount == 0 {
			return -1, syscall.EAGAIN
		}
		l.uncheckedBytes = 0
	}
	count, err := WriteVector(descriptor, buffers)
	l.uncheckedBytes += int64(max(count, 0))
	return count, err
}
