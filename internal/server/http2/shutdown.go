package http2

import (
	"errors"
	"time"

	"golang.org/x/net/http2"
)

// goAwayTimeout limits the wait for a client's reaction to a GOAWAY frame.
const goAwayTimeout = time.Second

var drainPing = [8]byte{'d', 'r', 'a', 'i', 'n'}

// shutdownPhase only increases.
type shutdownPhase uint8

const (
	phaseOpen shutdownPhase = iota
	// phaseAnnounced follows the first GOAWAY frame. Streams that the client has sent meanwhile are still served.
	phaseAnnounced
	// phaseDraining follows the final GOAWAY frame. New streams are refused.
	phaseDraining
	// phaseFlushing has no streams. The writer sends the control queue, and closes the socket's output.
	phaseFlushing
	// phaseHalfClosed waits for the client to close its side.
	phaseHalfClosed
	phaseClosed
)

// shutdown is a connection's progress towards its end.
type shutdown struct {
	phase shutdownPhase
	// phaseDuration is the sum of the monitor's intervals in phase.
	phaseDuration time.Duration
	// lastServedID is the highest stream that the Handler has received.
	lastServedID uint32
	// cause is the result of Serve.
	cause error
}

func (s *shutdown) enterPhase(phase shutdownPhase) {
	if phase > s.phase {
		s.phase, s.phaseDuration = phase, 0
	}
}

// Drain tells the client to open no further streams, and ends the connection after its last one. It does not wait.
func (c *Connection) Drain() {
	c.mutex.Lock()
	defer c.unlock()
	if c.shutdown.phase == phaseOpen {
		c.shutdown.enterPhase(phaseAnnounced)
		c.control.addGoAway(maxStreamID, http2.ErrCodeNo, "graceful_stop")
		c.control.addPing(0, drainPing)
	}
}

func (c *Connection) sendFinalGoAwayLocked() {
	if c.shutdown.phase == phaseAnnounced {
		c.shutdown.enterPhase(phaseDraining)
		c.control.addGoAway(c.shutdown.lastServedID, http2.ErrCodeNo, "graceful_stop")
	}
}

// Close aborts all streams and discards unsent output. It does not wait for Serve.
func (c *Connection) Close() {
	c.mutex.Lock()
	defer c.unlock()
	c.failLocked(ErrConnectionClosed)
}

// failLocked aborts all streams. It closes the socket, unless cause is a ConnectionError that the client must first receive.
func (c *Connection) failLocked(cause error) {
	violation, isViolation := errors.AsType[*ConnectionError](cause)
	if c.shutdown.phase < phaseFlushing {
		c.shutdown.cause = cause
		c.shutdown.enterPhase(phaseFlushing)
		for _, stream := range c.streams.byID {
			stream.abortLocked(ErrConnectionClosed)
		}
		if isViolation {
			c.control.addGoAway(c.shutdown.lastServedID, violation.Code, violation.Reason)
		}
	}
	if !isViolation && c.shutdown.phase < phaseClosed {
		c.shutdown.enterPhase(phaseClosed)
		c.monitor.timer.Stop()
		c.deferCallbackLocked(c.socket.closeNetwork)
	}
	c.writerProgress.Broadcast()
}

// advanceShutdownLocked applies the timeout of the current phase, after one sampleInterval.
func (c *Connection) advanceShutdownLocked() {
	s := &c.shutdown
	s.phaseDuration += sampleInterval
	switch {
	case s.phaseDuration <= goAwayTimeout:
	case s.phase == phaseAnnounced:
		c.sendFinalGoAwayLocked()
	// After Drain, the last responses may still be in the socket.
	case s.phase >= phaseFlushing && (s.cause != nil || s.phaseDuration > c.options.FrameTimeout):
		c.failLocked(ErrConnectionClosed)
	}
}
