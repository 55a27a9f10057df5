package rpc

import (
	"net"
	"os"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"levee.example/levee/internal/base/wait"
	"levee.example/levee/internal/resource/budget"
)

const (
	// The sizes are arguments of SO_SNDBUF. The large one gives Linux's default.
	smallUnixBufferBytes = 4 << 10
	largeUnixBufferBytes = 104 << 10
	// The large buffers share 1/largeUnixBufferDivisor of Plan.SocketBytes.
	largeUnixBufferDivisor = 2
	// unixPacketOverheadBytes covers the kernel's descriptor of one packet.
	unixPacketOverheadBytes = 1 << 10
	// lingeringSocketBytes covers the kernel's socket, and the goroutine of runLingering.
	lingeringSocketBytes = 6 << 10
	lingerPollInterval   = time.Second
)

// getMaxUnixOutputBytes returns the kernel memory that the output of a socket with the SO_SNDBUF argument bufferBytes can take.
// Linux doubles the argument, and accepts one more packet while the queue is below that.
func getMaxUnixOutputBytes(bufferBytes int) int64 {
	return int64(2*bufferBytes + max(bufferBytes, os.Getpagesize()) + unixPacketOverheadBytes)
}

// unixSocketCounts has the server's numbers of sockets with largeUnixBufferBytes, and of closed ones that keep their descriptor.
type unixSocketCounts struct{ largeBufferCount, lingeringCount atomic.Int64 }

// unixSocket is a client's Unix socket. Its output lies in the peer's receive queue, and counts against this process until
// the peer reads it or closes. No operation of the sender frees it. So the maximum is reserved from admission until then.
type unixSocket struct {
	*net.UnixConn
	server    *Server
	rawSocket syscall.RawConn
	// output covers a buffer of smallUnixBufferBytes, and lingeringSocketBytes. The rest of a large one is part of Plan.SocketBytes.
	output         *budget.Reservation
	hasLargeBuffer bool
	closeOnce      sync.Once
}

// getUnixOutputCharge returns the size of unixSocket.output, or zero for a TCP socket.
func getUnixOutputCharge(socket net.Conn) int64 {
	if _, isUnix := socket.(*net.UnixConn); isUnix {
		return getMaxUnixOutputBytes(smallUnixBufferBytes) + lingeringSocketBytes
	}
	return 0
}

// newUnixSocket limits the send buffer of socket, and takes ownership of output.
func (s *Server) newUnixSocket(socket *net.UnixConn, rawSocket syscall.RawConn, output *budget.Reservation) *unixSocket {
	maxLargeCount := s.options.Plan.SocketBytes / largeUnixBufferDivisor / getMaxUnixOutputBytes(largeUnixBufferBytes)
	bufferBytes := largeUnixBufferBytes
	if s.unixSockets.largeBufferCount.Add(1) > maxLargeCount {
		s.unixSockets.largeBufferCount.Add(-1)
		bufferBytes = smallUnixBufferBytes
	}
	_ = socket.SetWriteBuffer(bufferBytes) // It fails only for a closed socket.
	return &unixSocket{UnixConn: socket, server: s, rawSocket: rawSocket, output: output, hasLargeBuffer: bufferBytes == largeUnixBufferBytes}
}

// Close ends the connection for both sides. If the peer has unread output, a duplicate of the descriptor observes it.
func (u *unixSocket) Close() error {
	u.closeOnce.Do(func() {
		duplicate, queuedBytes := -1, 0
		_ = u.rawSocket.Control(func(descriptor uintptr) {
			// After the shutdown, no concurrent write can add to the queue.
			_ = unix.Shutdown(int(descriptor), unix.SHUT_RDWR)
			if queuedBytes, _ = querySendQueue(int(descriptor)); queuedBytes > 0 {
				duplicate, _ = unix.FcntlInt(descriptor, unix.F_DUPFD_CLOEXEC, 0)
			}
		})
		if duplicate < 0 {
			u.releaseOutput()
			return
		}
		u.output.Shrink(int64(queuedBytes) + lingeringSocketBytes)
		u.server.unixSockets.lingeringCount.Add(1)
		go u.runLingering(duplicate)
	})
	return u.UnixConn.Close()
}

// runLingering owns descriptor. It ends when the output has left the kernel, or when the server stops.
func (u *unixSocket) runLingering(descriptor int) {
	for delay := time.Millisecond; wait.SleepFor(u.server.ctx, delay) == nil; delay = min(4*delay, lingerPollInterval) {
		if queuedBytes, _ := querySendQueue(descriptor); queuedBytes == 0 {
			break
		}
	}
	_ = unix.Close(descriptor)
	u.server.unixSockets.lingeringCount.Add(-1)
	u.releaseOutput()
}

func (u *unixSocket) releaseOutput() {
	if u.hasLargeBuffer {
		u.server.unixSockets.largeBufferCount.Add(-1)
	}
	u.output.Release()
}
