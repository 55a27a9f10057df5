package rpc

import (
	"errors"
	"net"
	"sync"

	"golang.org/x/sys/unix"
)

// Some clients do not read while their own write is blocked, so the member must read a whole burst before they take its refusals.
// An unwritten refusal takes streamBytes in grpc-go, but about 30 bytes in the kernel. So a connection whose refusals
// are blocked gets an extension of its limit of unsent data. The sweeper counts that data like any other in a socket.
const (
	// All extensions together are at most 1/outputExtensionDivisor of Plan.SocketBytes, and one is at most half of that.
	outputExtensionDivisor  = 4
	maxOutputExtensionBytes = 4 << 20
	// outputExtensionDelay without output separates a blocked client from a slow one.
	outputExtensionDelay = 2 * sweepInterval
)

// outputExtension is what a connection may leave unsent beyond connection.unsentLimitBytes.
type outputExtension struct {
	// mutex also orders the changes of the socket option. No other mutex is taken under it.
	mutex     sync.Mutex
	sizeBytes int64
	// appliedBytes is sizeBytes while the client accepts nothing, and otherwise zero, so that a list cannot fill it ahead of renewals.
	appliedBytes int64
}

// tryExtendOutputLocked does nothing while other connections hold all extensions. The connection must be open.
func (c *connection) tryExtendOutputLocked() {
	extension, totalLimitBytes := &c.outputExtension, c.server.options.Plan.SocketBytes/outputExtensionDivisor
	extension.mutex.Lock()
	defer extension.mutex.Unlock()
	if extension.sizeBytes == 0 {
		sizeBytes := min(totalLimitBytes/2, maxOutputExtensionBytes)
		if c.server.outputExtensionBytes.Add(sizeBytes) > totalLimitBytes {
			c.server.outputExtensionBytes.Add(-sizeBytes)
			return
		}
		extension.sizeBytes = sizeBytes
	}
	extension.appliedBytes = extension.sizeBytes
	// After a failure the writer stays blocked, and blockedReaderTimeout ends the connection.
	_ = c.rawSocket.Control(func(descriptor uintptr) { _ = growSendBuffer(int(descriptor), int(extension.sizeBytes)) })
	_ = c.applyUnsentLimit()
}

// endOutputExtension restores the socket's limit. The extension passes to other connections only once the socket isDrained, or closed.
func (c *connection) endOutputExtension(isDrained bool) {
	extension := &c.outputExtension
	extension.mutex.Lock()
	defer extension.mutex.Unlock()
	if extension.appliedBytes > 0 {
		extension.appliedBytes = 0
		_ = c.applyUnsentLimit() // This fails only on a closed socket.
	}
	if isDrained && extension.sizeBytes > 0 {
		c.server.outputExtensionBytes.Add(-extension.sizeBytes)
		extension.sizeBytes = 0
	}
}

// applyUnsentLimit requires outputExtension.mutex.
func (c *connection) applyUnsentLimit() (err error) {
	level, option := unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT
	if _, isUnix := c.socket.(*net.UnixConn); isUnix {
		level, option = unix.SOL_SOCKET, unix.SO_SNDBUF
	}
	controlErr := c.rawSocket.Control(func(descriptor uintptr) {
		err = unix.SetsockoptInt(int(descriptor), level, option, int(c.unsentLimitBytes.Load()+c.outputExtension.appliedBytes))
	})
	return errors.Join(controlErr, err)
}
