package rpc

import (
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"levee.example/levee/internal/base/socketio"
)

// Linux gives each socket a receive buffer of 128 KiB, and grows it to megabytes. Clients that send
// faster than the member reads fill them all at once. So the member sizes them itself, and
// the growth of all connections shares half of Plan.SocketBytes.
const (
	minReceiveBufferBytes = 16 << 10
	// The kernel tunes a buffer that has reached maxReceiveBufferBytes, for links with a long round trip.
	maxReceiveBufferBytes     = 1 << 20
	receiveBufferGrowthFactor = 4
	// A buffer grows to at most 1/receiveBufferShareDivisor of what is free.
	receiveBufferShareDivisor = 32
	// receiveBufferIdleTimeout is how long an underused buffer keeps its size while others cannot grow.
	receiveBufferIdleTimeout = 10 * time.Second
)

// receiveBuffer is the state of a socket's kernel buffer.
type receiveBuffer struct {
	// The next two fields belong to the reader, which has read intervalBytes in the sweep interval of intervalTime.
	intervalTime  time.Duration
	intervalBytes int64
	hasGrown      atomic.Bool
	loss          inputLoss

	// The fields below are protected by connection.mutex. sizeBytes is zero if the kernel is in control.
	sizeBytes int64
	// busyTime is when the input of one sweep interval last came near sizeBytes.
	busyTime time.Duration
}

// setReceiveBuffer fails, and changes nothing, on a kernel that could not resume its tuning.
func setReceiveBuffer(descriptor int, sizeBytes int64, isTuned bool) error {
	if err := unlockBuffers(descriptor); err != nil {
		return err
	}
	// The kernel doubles the size.
	if err := unix.SetsockoptInt(descriptor, unix.SOL_SOCKET, unix.SO_RCVBUF, int(sizeBytes/2)); err != nil {
		return err
	}
	if isTuned {
		return unlockBuffers(descriptor)
	}
	return limitReceiveWindow(descriptor, int(sizeBytes))
}

// resizeReceiveBufferLocked also works on a closed connection, whose growth it returns.
func (c *connection) resizeReceiveBufferLocked(sizeBytes int64) {
	var err error
	// Only the connection's window limits the content of a tuned buffer.
	isTuned := sizeBytes == maxReceiveBufferBytes
	_ = c.rawSocket.Control(func(descriptor uintptr) {
		err = setReceiveBuffer(int(descriptor), sizeBytes, isTuned)
	})
	if err == nil {
		c.server.receiveGrowthBytes.Add(sizeBytes - max(c.receiveBuffer.sizeBytes, minReceiveBufferBytes))
		c.receiveBuffer.sizeBytes = sizeBytes
		c.receiveBuffer.hasGrown.Store(sizeBytes > minReceiveBufferBytes)
	} else {
		c.receiveBuffer.hasGrown.Store(true)
	}
}

// getReadBufferBytes returns the size of the buffer that the reader of an HTTP connection holds while it has input.
func (c *connection) getReadBufferBytes() int64 {
	if c.receiveBuffer.hasGrown.Load() {
		return socketio.LargeBufferBytes
	}
	return socketio.SmallBufferBytes
}

// recordInput reports a backlog to the sweeper, and grows a buffer that may be limiting its client.
func (c *connection) recordInput(sizeBytes int) {
	const stepBytes = minReceiveBufferBytes / 2
	buffer, server := &c.receiveBuffer, c.server
	if now := server.getRunningTime(); now != buffer.intervalTime {
		buffer.intervalTime, buffer.intervalBytes = now, 0
	}
	previousBytes := buffer.intervalBytes
	buffer.intervalBytes += int64(sizeBytes)
	if buffer.intervalBytes/minBacklogBytes != previousBytes/minBacklogBytes {
		c.recordBacklog()
	}
	if buffer.intervalBytes/stepBytes == previousBytes/stepBytes {
		return
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if buffer.intervalBytes >= buffer.sizeBytes/receiveBufferGrowthFactor/2 {
		buffer.busyTime = buffer.intervalTime
	}
	if c.isClosed || buffer.sizeBytes == 0 || buffer.sizeBytes == maxReceiveBufferBytes || buffer.intervalBytes < buffer.sizeBytes/2 {
		return
	}
	grownBytes, freeBytes := buffer.sizeBytes*receiveBufferGrowthFactor, server.options.Plan.SocketBytes/2-server.receiveGrowthBytes.Load()
	if grownBytes <= freeBytes/receiveBufferShareDivisor {
		c.resizeReceiveBufferLocked(grownBytes)
	} else if buffer.sizeBytes == minReceiveBufferBytes {
		server.hasRefusedGrowth.Store(true)
	}
}

// shrinkIdleReceiveBuffers runs only on demand, because the kernel may then drop data for which it has granted a window.
func (s *Server) shrinkIdleReceiveBuffers() {
	for _, c := range s.getConnections() {
		c.mutex.Lock()
		if c.receiveBuffer.sizeBytes > minReceiveBufferBytes && s.getRunningTime()-c.receiveBuffer.busyTime > receiveBufferIdleTimeout {
			c.resizeReceiveBufferLocked(minReceiveBufferBytes)
		}
		c.mutex.Unlock()
	}
}
