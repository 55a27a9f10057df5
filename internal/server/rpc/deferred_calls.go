package rpc

import (
	"cmp"
	"errors"
	"fmt"
	"net"
	"os"
	"slices"
	"time"

	"golang.org/x/net/http2"
)

// A call cannot wait in its socket if the requests of admitted calls are behind it, as in a burst whose HEADERS
// frames precede its DATA frames. The reader then defers the call: it keeps its undecoded frames, reads
// on, and replays them once the call is admitted or must be refused. See journal/bugs/burst-cannot-wait.md.
const (
	// maxFramePayloadBytes is HTTP/2's default limit. grpc-go closes the connection at a larger frame.
	maxFramePayloadBytes = 16 << 10
	// deferredFrameBytes is the memory of a frame's slice and of its deferredCall.
	deferredFrameBytes = 160
	// Deferred calls leave room for further socket input of 1/pauseMarginDivisor of their size.
	pauseMarginDivisor = 16
)

// deferredCall is a call that grpc-go has not seen.
type deferredCall struct {
	streamID    uint32
	arrivalTime time.Time
	// frames holds whole encoded frames, which take sizeBytes of memory.
	frames    net.Buffers
	sizeBytes int64
}

// deferredInput belongs to the reader, apart from memory and stallDuration, which connection.mutex protects. Only the reader resizes memory.
type deferredInput struct {
	// The stream IDs of calls ascend. HEADERS frames keep their order, because each changes the table that decodes the next.
	calls []deferredCall
	// replayed is the call whose frames grpc-go is reading.
	replayed deferredCall
	// nextHeader has nextHeaderBytes of the header of the socket's next frame.
	nextHeader      frameHeader
	nextHeaderBytes int

	// memory is from RequestPools.PausedInput, and covers calls and replayed.
	memory charge
	// stallDuration is the time for which memory has been held without a frame from the socket.
	stallDuration time.Duration
}

// selectFrame sets r.header to the next frame that grpc-go may handle.
func (r *frameReader) selectFrame() error {
	deferred := &r.pause.deferred
	for len(deferred.replayed.frames) == 0 {
		if deferred.replayed.sizeBytes > 0 {
			r.tryChargeDeferredBytes(-deferred.replayed.sizeBytes)
			deferred.replayed = deferredCall{}
		}
		if len(deferred.calls) == 0 {
			if err := r.readNextHeader(); err != nil || deferred.nextHeader.getType() != http2.FrameHeaders {
				r.takeNextHeader()
				return err
			}
		}
		if err := r.waitForWriter(r.hasTooManyRefusalsLocked); err != nil {
			return err
		}
		if r.waitForStream() {
			switch outcome, err := r.readAhead(); {
			case err != nil || outcome == frameOvertakes:
				r.takeNextHeader()
				return err
			case outcome != frameDoesNotFit:
				continue
			case r.shouldPause() && r.tryPause(r.pause.method):
				continue
			}
		}
		if len(deferred.calls) == 0 {
			r.takeNextHeader()
			return nil
		}
		if err := r.replayFirstCall(); err != nil {
			return err
		}
	}
	return r.readFull(r.header[:])
}

// readNextHeader completes nextHeader. It may be repeated after a timeout.
func (r *frameReader) readNextHeader() error {
	for deferred := &r.pause.deferred; deferred.nextHeaderBytes < frameHeaderBytes; {
		count, err := r.readBuffered(deferred.nextHeader[deferred.nextHeaderBytes:])
		if deferred.nextHeaderBytes += count; deferred.nextHeaderBytes == frameHeaderBytes {
			r.readFrameCount.Add(1)
			r.requestSweep()
			r.recordInput(frameHeaderBytes + deferred.nextHeader.getPayloadBytes())
			r.lowerWindowsInBurst(&deferred.nextHeader)
		} else if err != nil {
			return err
		}
	}
	return nil
}

func (r *frameReader) takeNextHeader() {
	r.header, r.pause.deferred.nextHeaderBytes = r.pause.deferred.nextHeader, 0
}

// readAheadOutcome is what became of the socket's next frame.
type readAheadOutcome uint8

const (
	frameHasNotArrived readAheadOutcome = iota
	// frameOvertakes means that the frame belongs to no deferred call.
	frameOvertakes
	frameIsDeferred
	frameDoesNotFit
)

// readAhead waits for the socket's next frame for up to pauseCheckInterval.
func (r *frameReader) readAhead() (readAheadOutcome, error) {
	// The deadlines fail only on a closed socket, which fails the read too.
	_ = r.socket.SetReadDeadline(time.Now().Add(pauseCheckInterval))
	err := r.readNextHeader()
	_ = r.socket.SetReadDeadline(time.Time{})
	if errors.Is(err, os.ErrDeadlineExceeded) {
		return frameHasNotArrived, nil
	} else if err != nil {
		return frameHasNotArrived, err
	}
	deferred, header := &r.pause.deferred, &r.pause.deferred.nextHeader
	index, isDeferred := slices.BinarySearchFunc(deferred.calls, header.getStreamID(), func(call deferredCall, streamID uint32) int {
		return cmp.Compare(call.streamID, streamID)
	})
	switch beginsCall := header.getType() == http2.FrameHeaders; {
	case header.getPayloadBytes() > maxFramePayloadBytes || !beginsCall && !isDeferred:
		return frameOvertakes, nil
	case beginsCall && index < len(deferred.calls):
		return frameOvertakes, fmt.Errorf("the HEADERS frame of stream %d follows that of stream %d", header.getStreamID(), deferred.calls[index].streamID)
	}
	return r.deferFrame(index)
}

// deferFrame moves the socket's next frame to the deferred call with callIndex, which may be a new one.
func (r *frameReader) deferFrame(callIndex int) (readAheadOutcome, error) {
	deferred := &r.pause.deferred
	// The charge must leave room for a pause, also after other pools have grown. The allocator rounds a size up by less than a quarter.
	delay, unreadBytes := r.measureSocketBacklog()
	socketInput, canPause := r.tryReserveSocketInput(r.pause.method, unreadBytes+deferred.memory.reservedBytes/pauseMarginDivisor)
	frameBytes := frameHeaderBytes + deferred.nextHeader.getPayloadBytes()
	sizeBytes := int64(deferredFrameBytes + frameBytes + frameBytes/4)
	isCharged := canPause && r.tryChargeDeferredBytes(sizeBytes)
	if socketInput.Release(); !isCharged {
		return frameDoesNotFit, nil
	}
	if callIndex == len(deferred.calls) {
		deferred.calls = append(deferred.calls, deferredCall{streamID: deferred.nextHeader.getStreamID(), arrivalTime: time.Now().Add(-delay)})
	}
	call, frame := &deferred.calls[callIndex], make([]byte, frameBytes)
	copy(frame, deferred.nextHeader[:])
	call.frames, call.sizeBytes, deferred.nextHeaderBytes = append(call.frames, frame), call.sizeBytes+sizeBytes, 0
	return frameIsDeferred, r.readFull(frame[frameHeaderBytes:])
}

func (r *frameReader) replayFirstCall() error {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.isClosed {
		// Nothing would limit the refusals of the remaining calls.
		return net.ErrClosed
	}
	deferred := &r.pause.deferred
	deferred.replayed, deferred.calls[0] = deferred.calls[0], deferredCall{}
	if deferred.calls = deferred.calls[1:]; len(deferred.calls) == 0 {
		deferred.calls = nil // An empty slice would keep its buffer alive.
	}
	return nil
}

// tryChargeDeferredBytes also takes negative addedBytes. It fails on a closed connection.
func (c *connection) tryChargeDeferredBytes(addedBytes int64) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	memory := &c.pause.deferred.memory
	if memory.reservation == nil {
		memory.reservation = c.pause.method.Pools.PausedInput.NewReservation(c.clientID)
	}
	isCharged := !c.isClosed && memory.tryResize(memory.reservedBytes+addedBytes)
	c.extendConnectionWindowLocked()
	c.restoreWindowsAfterBurstLocked()
	return isCharged
}

// checkDeferredCalls runs in each sweep, and reports whether the connection needs the next one too. A client
// that stops inside a frame, or does not read its refusals, would otherwise keep the memory of its deferred calls.
func (c *connection) checkDeferredCalls(hasReadFrame bool) (hasCalls bool) {
	c.mutex.Lock()
	deferred := &c.pause.deferred
	if deferred.stallDuration += sweepInterval; hasReadFrame || deferred.memory.reservedBytes == 0 {
		deferred.stallDuration = 0
	}
	holder := stalledHolder{c, deferred.stallDuration, deferred.memory.reservedBytes}
	isOverdue := holder.stallDuration >= maxPauseDelay+c.server.options.StallTimeout && deferred.memory.reservation.GetPool().IsContended()
	c.mutex.Unlock()
	if isOverdue {
		c.server.closeHolders("paused_input", holder)
	}
	return holder.heldBytes > 0
}
