package http2

import (
	"slices"
	"time"

	"levee.example/levee/internal/base/socketio"
)

// ConnectionStatus is the input of policies that reset streams and close connections.
type ConnectionStatus struct {
	StreamCount        int
	ReceiveWindowBytes int
	// IsPacing means that requests wait for credit in favor of a stream that has called PrioritizeInput.
	IsPacing bool
	// WriteBufferBytes is the heap of the write in progress. The connection's Memory covers only the part that exceeds a minimal write.
	WriteBufferBytes int
	// IsWriteDetached means that TryDetachWrite has succeeded for that write, so no stream need show its stall.
	IsWriteDetached bool
	// IncompleteInputBytes is the heap that holds an incomplete frame or TLS record. The connection's Memory does not cover it.
	IncompleteInputBytes int64
	// UnacknowledgedBytes is the output in the kernel at the last sample. The peer has accepted none for SocketStallDuration.
	UnacknowledgedBytes int64
	SocketStallDuration time.Duration
	// HasQueuedData means that a stream has data that no write has taken, and NeedsCredit that some of it waits for a WINDOW_UPDATE frame.
	HasQueuedData, NeedsCredit bool
	// HasCredit means that the connection's send window is open.
	HasCredit bool
	// StalledStreams includes the finished and the reset streams whose output a stalled write holds.
	StalledStreams []StalledStream
}

// StalledStream identifies a stream by the argument of its Accept. Its client has accepted none of its output for Duration.
type StalledStream struct {
	Memory   StreamMemory
	Duration time.Duration
}

// GetStatus makes no system call.
func (c *Connection) GetStatus() ConnectionStatus {
	c.mutex.Lock()
	defer c.unlock()
	return c.getStatusLocked()
}

// TryGetStatus is GetStatus, but reports false instead of waiting for the connection's mutex.
func (c *Connection) TryGetStatus() (ConnectionStatus, bool) {
	if !c.mutex.TryLock() {
		return ConnectionStatus{}, false
	}
	defer c.unlock()
	return c.getStatusLocked(), true
}

func (c *Connection) getStatusLocked() ConnectionStatus {
	status := ConnectionStatus{
		StreamCount: c.streams.getCount(), ReceiveWindowBytes: c.receiveWindow.sizeBytes, IsPacing: c.pacer.isActive, HasQueuedData: c.writer.queuedBytes > 0,
		UnacknowledgedBytes: c.monitor.output.getUnacknowledgedBytes(), SocketStallDuration: c.monitor.output.stallDuration, HasCredit: c.writer.windowBytes > 0,
	}
	if !c.reader.isBetweenFrames.Load() {
		status.IncompleteInputBytes = pooledPayloadBytes
	}
	if c.socket.isInsideRecord.Load() {
		status.IncompleteInputBytes += socketio.GetTLSBufferBytes(socketio.SmallBufferBytes)
	}
	if status.HasQueuedData || status.SocketStallDuration > 0 {
		for _, stream := range c.streams.byID {
			status.NeedsCredit = status.NeedsCredit || stream.output.queuedBytes > 0 && min(stream.output.windowBytes, c.writer.windowBytes) <= 0
			if stream.stall.duration > 0 {
				status.StalledStreams = append(status.StalledStreams, StalledStream{stream.memory, stream.stall.duration})
			}
		}
	}
	if batch := c.writer.batch; batch != nil {
		status.IsWriteDetached = batch.isDetached
		if status.WriteBufferBytes = batchMemoryBytes + c.memory.partBytes[detachedWritePart]; c.socket.tls != nil {
			status.WriteBufferBytes += batch.sizeBytes
		}
		if status.SocketStallDuration > 0 {
			status.StalledStreams = append(status.StalledStreams, listClosedStreams(batch, status.SocketStallDuration)...)
		}
	}
	return status
}

func listClosedStreams(batch *batch, stallDuration time.Duration) (streams []StalledStream) {
	for item := batch.completedItems; item != nil; item = item.next {
		if stalled := (StalledStream{item.stream.memory, stallDuration}); item.stream.closeError != nil && !slices.Contains(streams, stalled) {
			streams = append(streams, stalled)
		}
	}
	return streams
}
