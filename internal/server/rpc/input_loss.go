package rpc

import (
	"sync/atomic"
	"time"
)

// While the member does not read, small segments can exhaust a receive buffer inside the granted window. Linux drops
// them, and the client then sends nothing until its next retransmission, whose timeout doubles up to two minutes.
// A receiver cannot trigger that retransmission, so the member closes the connection, and the client reconnects.
const (
	// minBacklogBytes of input in one sweep interval may have come from a full buffer.
	minBacklogBytes = minReceiveBufferBytes / 8
	// minBacklogAge is how long the newest input must have been unread. The retransmission timeout is about as long.
	minBacklogAge = time.Second
	// retransmissionWaitTimeout is how long the member waits for dropped input after it has read the backlog.
	retransmissionWaitTimeout = 3 * time.Second
)

// inputSample is the kernel's view of a socket's input.
type inputSample struct {
	// idleDuration is the time since the socket last accepted data.
	idleDuration time.Duration
	// dropCount also counts harmless segments, such as window probes.
	dropCount uint32
}

// inputLoss detects that a client waits to retransmit.
type inputLoss struct {
	// backlogReadTime is when the reader last read a backlog, or nil if that has been followed by no loss.
	backlogReadTime atomic.Pointer[time.Time]
	// The sweeper owns the remaining fields. The socket has accepted data after recoveredDropCount drops.
	recoveredDropCount uint32
	waitDuration       time.Duration
}

// addSample reports whether input seems lost: the socket dropped a segment, and
// has accepted nothing since well before its backlog was read, which was readAge ago.
func (l *inputLoss) addSample(sample inputSample, readAge time.Duration) bool {
	if sample.idleDuration < minBacklogAge {
		l.recoveredDropCount = sample.dropCount
	}
	return sample.dropCount != l.recoveredDropCount && sample.idleDuration >= readAge+minBacklogAge
}

func (c *connection) recordBacklog() {
	c.receiveBuffer.loss.backlogReadTime.Store(new(time.Now()))
	c.requestSweep()
}

// checkInputLoss reports whether the connection waits for a retransmission, and closes it after retransmissionWaitTimeout.
// It makes no system call for a connection with little input whose reader waits for more.
func (c *connection) checkInputLoss(hasUnreadInput bool) (isLost bool) {
	loss := &c.receiveBuffer.loss
	readTime := loss.backlogReadTime.Load()
	if readTime == nil && c.isWaitingForInput() {
		return false
	}
	_ = c.rawSocket.Control(func(descriptor uintptr) {
		sample, err := queryInputSample(int(descriptor))
		if err == nil && readTime == nil {
			// The reader may be in a pause, after which earlier drops would look like a loss.
			loss.addSample(sample, 0)
		} else if err == nil {
			isLost = loss.addSample(sample, time.Since(*readTime))
		}
	})
	if !isLost {
		loss.backlogReadTime.CompareAndSwap(readTime, nil)
	}
	if loss.waitDuration += sweepInterval; !isLost || hasUnreadInput {
		loss.waitDuration = 0
	}
	if loss.waitDuration >= retransmissionWaitTimeout {
		c.server.options.Logger.Warn("closing a connection whose client has not retransmitted input that the kernel dropped",
			"remote_address", c.RemoteAddr(), "wait_duration", loss.waitDuration)
		c.resetConnection()
	}
	return isLost
}
