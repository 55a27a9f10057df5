package rpc

import (
	"net"
	"time"

	"golang.org/x/net/http2"

	"levee.example/levee/internal/resource/budget"
)

// grpc-go's reader passes work to its writer in a queue, which grows by megabytes while the writer is blocked or slow.
// To learn how far the writer is, frameReader inserts a barrier into the input: an empty SETTINGS frame, whose
// acknowledgement follows all earlier items of the queue. frameWriter removes that from the output.
const (
	// controlItemBytes is the memory of a small item of the queue.
	controlItemBytes = 64
	// A barrier follows each barrierIntervalBytes of items that no stream is charged for.
	// The reader waits at maxControlQueueBytes, which a connection's charge covers.
	barrierIntervalBytes = 2 << 10
	maxControlQueueBytes = 6 << 10
	// Some clients do not read while their own write is blocked, so a reader that waits for the writer deadlocks. It first
	// borrows controlQueueExtensionBytes, which hold the items of a whole connection window of requests.
	controlQueueExtensionBytes = 42 << 10
	// blockedReaderTimeout ends a connection whose reader waits for a writer that sends nothing.
	blockedReaderTimeout = 10 * time.Second
)

var (
	barrierHeader                 = frameHeader{3: byte(http2.FrameSettings)}
	settingsAcknowledgementHeader = frameHeader{3: byte(http2.FrameSettings), 4: byte(http2.FlagSettingsAck)}
)

// barrier is what the acknowledgement of a SETTINGS frame releases. The zero value stands for a frame of the client.
type barrier struct {
	sizeBytes int32
	// resetStreamID, if not zero, is a stream that the client has reset. Its items keep the whole stream in memory.
	resetStreamID uint32
}

// controlQueue is an upper bound of grpc-go's queue, under connection.mutex.
type controlQueue struct {
	// barriers has each unacknowledged SETTINGS frame, oldest first. sizeBytes is their sum.
	barriers  []barrier
	sizeBytes int32
	// extension is nil, or controlQueueExtensionBytes of Plan.WriteBuffers until the queue is empty.
	extension *budget.Reservation
}

// estimateControlBytes returns the memory that the current frame has added to the queue, apart from that of a known stream.
func (r *frameReader) estimateControlBytes() int32 {
	payloadBytes := int32(r.header.getPayloadBytes())
	switch r.header.getType() {
	case http2.FrameHeaders, http2.FrameContinuation:
		if r.hasLastStreamRecord || !r.header.hasFlag(http2.FlagHeadersEndHeaders) {
			return 0
		}
		// grpc-go has rejected the headers before admitStream, with an error that may quote them.
		return maxControlQueueBytes
	case http2.FrameData:
		// grpc-go sends a WINDOW_UPDATE frame for each quarter of a window.
		return 1 + payloadBytes*controlItemBytes/(streamWindowBytes/4)
	default:
		return controlItemBytes + 2*payloadBytes
	}
}

// insertBarrier runs when grpc-go has handled a frame of the client, and reports whether it has made a barrier the current frame.
func (r *frameReader) insertBarrier() bool {
	r.nextBarrier.sizeBytes += r.estimateControlBytes()
	if r.nextBarrier.sizeBytes < barrierIntervalBytes && r.nextBarrier.resetStreamID == 0 {
		return false
	}
	r.addBarrier(r.nextBarrier)
	r.nextBarrier, r.header = barrier{}, barrierHeader
	r.unreadHeader = r.header[:]
	return true
}

func (c *connection) addBarrier(added barrier) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.controlQueue.barriers = append(c.controlQueue.barriers, added)
	c.controlQueue.sizeBytes += added.sizeBytes
}

// recordAcknowledgementLocked reports whether the acknowledgement of a SETTINGS frame belongs to a barrier.
func (c *connection) recordAcknowledgementLocked() (isBarrier bool) {
	queue := &c.controlQueue
	passed := queue.barriers[0]
	if queue.barriers = queue.barriers[1:]; len(queue.barriers) == 0 {
		queue.barriers = nil // An empty slice would keep its buffer alive.
		queue.extension.Release()
		queue.extension = nil
	}
	queue.sizeBytes -= passed.sizeBytes
	c.closeStreamLocked(passed.resetStreamID)
	c.readerWakeup.Notify()
	return passed != barrier{}
}

// recordReset keeps a stream that the client has reset charged, or counted as refused, until the next barrier has passed.
func (r *frameReader) recordReset(streamID uint32) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	stream := r.streams[streamID]
	if stream != nil {
		stream.isReset = true
	}
	if _, isRefused := r.refusedStreams[streamID]; isRefused || stream != nil {
		r.nextBarrier.resetStreamID = streamID
	}
}

// waitForWriter stops reading from a client that does not read, for as long as isBehindLocked.
// It fails on a closed connection, where nothing would limit the calls that are still in the reader's buffer.
func (c *connection) waitForWriter(isBehindLocked func() bool) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	writtenBytes, progressTime := c.socketWriter.GetWrittenBytes(), c.server.getRunningTime()
	for !c.isClosed && isBehindLocked() {
		if len(c.refusedStreams) > 0 && c.socketWriter.IsWaiting() && c.server.getRunningTime()-progressTime >= outputExtensionDelay {
			c.tryExtendOutputLocked()
		}
		c.mutex.Unlock()
		select {
		case <-c.readerWakeup:
		case <-time.After(time.Second):
		}
		if currentBytes := c.socketWriter.GetWrittenBytes(); currentBytes != writtenBytes {
			writtenBytes, progressTime = currentBytes, c.server.getRunningTime()
		} else if stallDuration := c.server.getRunningTime() - progressTime; stallDuration >= blockedReaderTimeout {
			// A client that has stopped sending is not deadlocked, and may still read why its streams have ended.
			if unreadBytes := getQueuedBytes(c.rawSocket, queryReceiveQueue); unreadBytes > 0 {
				c.server.closeHolders("blocked_reader", stalledHolder{c, stallDuration, unreadBytes})
			}
		}
		c.mutex.Lock()
	}
	if c.isClosed {
		return net.ErrClosed
	}
	return nil
}

// isControlQueueFullLocked tries to extend the queue. The connection must be open.
func (c *connection) isControlQueueFullLocked() bool {
	queue := &c.controlQueue
	if queue.sizeBytes < maxControlQueueBytes {
		return false
	}
	if queue.extension == nil {
		queue.extension, _ = c.server.options.Plan.WriteBuffers.TryReserve(c.clientID, controlQueueExtensionBytes) // A refusal gives nil.
	}
	return queue.extension == nil || queue.sizeBytes >= maxControlQueueBytes+controlQueueExtensionBytes
}

func (c *connection) hasTooManyRefusalsLocked() bool {
	return len(c.refusedStreams) >= maxPendingRefusalCount
}
