package rpc

import (
	"math/bits"
	"sync"
	"sync/atomic"

	"golang.org/x/net/http2"
)

const (
	// transportBufferBytes is the size of grpc-go's write buffer. Its writer yields the processor
	// while it holds that buffer, so one event for all clients takes one for each connection.
	transportBufferBytes = 4 << 10
	// minBatchBytes is also the limit of unsent kernel data with which a connection starts.
	minBatchBytes = 8 << 10
	// All batches together exceed minBatchBytes by at most 1/batchGrowthDivisor of Plan.SocketBytes. The rest is for
	// stalled connections of the minimum size: the kernel takes up to one packet of 64 KiB beyond its limit.
	batchGrowthDivisor = 4
)

// batchPools holds *[]byte, indexed by the binary logarithm of their capacity.
type batchPools [bits.UintSize]sync.Pool

// frameWriter is the write side of a gRPC connection. It reads the headers of the
// frames that leave grpc-go's queues, and joins the parts of a large write.
type frameWriter struct {
	connection *connection
	// hasWindowUpdates is true if connection.requestWindows has unsent frames.
	hasWindowUpdates atomic.Bool

	// mutex protects the fields below and the socket's output. It precedes connection.mutex.
	mutex sync.Mutex
	// header has headerBytes of the next frame's header, which follows after payloadBytes.
	header                    frameHeader
	headerBytes, payloadBytes int
	// heldHeader is the copy of header that writeFrames sends once the header is complete.
	heldHeader frameHeader
	// batch is nil unless the last Write ended inside a frame, so that another must follow.
	batch *[]byte
	// blockBytes is the size of the latest header block, and maxBlockBytes that of the largest.
	blockBytes, maxBlockBytes int32
}

func (w *frameWriter) Write(data []byte) (int, error) {
	if err := w.writeWithWindows(data); err != nil {
		// grpc-go leaves that to its reader, which may be waiting for this writer.
		w.connection.resetConnection()
		return 0, err
	}
	w.flushWindowUpdates()
	return len(data), nil
}

// writeWithWindows adds the pending window updates at the first frame boundary in data.
func (w *frameWriter) writeWithWindows(data []byte) error {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if frameEnd := w.payloadBytes; frameEnd < len(data) && w.hasWindowUpdates.Load() {
		if err := w.writeFrames(data[:frameEnd]); err != nil {
			return err
		}
		if err := w.writeWindowUpdates(true); err != nil {
			return err
		}
		data = data[frameEnd:]
	}
	return w.writeFrames(data)
}

// writeFrames omits the acknowledgements of barriers. An incomplete header may be one, so it stays in w.header.
func (w *frameWriter) writeFrames(data []byte) error {
	for len(data) > 0 {
		w.heldHeader = w.header
		held := w.heldHeader[:w.headerBytes]
		recordedBytes, endsWithBarrier := w.recordFrames(data)
		if err := w.connection.chargeHeaders(headerUsage{sentBlockBytes: w.maxBlockBytes}); err != nil {
			return err
		}
		outputBytes := len(held) + recordedBytes - w.headerBytes
		if endsWithBarrier {
			outputBytes -= frameHeaderBytes
		}
		held = held[:min(len(held), outputBytes)]
		if err := w.writeBatched(held, true); err != nil {
			return err
		}
		if err := w.writeBatched(data[:outputBytes-len(held)], recordedBytes < len(data) || w.headerBytes > 0 || w.payloadBytes > 0); err != nil {
			return err
		}
		if data = data[recordedBytes:]; endsWithBarrier {
			if err := w.writeBatched(w.connection.takeStreamLimitFrame(), len(data) > 0); err != nil {
				return err
			}
		}
	}
	return nil
}

func (w *frameWriter) writeBatched(data []byte, isInsideFrame bool) error {
	if len(data) == 0 && (w.batch == nil || isInsideFrame) {
		return nil
	}
	if w.batch == nil && !isInsideFrame {
		_, err := w.connection.Write(data)
		return err
	}
	pools := &w.connection.server.batchPools
	if w.batch == nil {
		sizeBytes := w.connection.startBatch()
		if w.batch, _ = pools[bits.Len(uint(sizeBytes))].Get().(*[]byte); w.batch == nil {
			w.batch = new(make([]byte, 0, sizeBytes))
		}
	}
	batch := w.batch
	if *batch = append(*batch, data...); isInsideFrame && len(*batch)+transportBufferBytes <= cap(*batch) {
		return nil
	}
	w.connection.batchBytes.Store(int64(cap(*batch)))
	_, err := w.connection.Write(*batch)
	w.connection.batchBytes.Store(0)
	*batch, w.batch = (*batch)[:0], nil
	pools[bits.Len(uint(cap(*batch)))].Put(batch)
	return err
}

// startBatch returns the size of the next batch, a power of two, and gives the kernel the same limit.
// The connections that send in batches share Plan.SocketBytes equally. One that stalls keeps its size
// while the shares of the others shrink, so the sum of the sizes has a limit too.
func (c *connection) startBatch() int64 {
	// The batch, its encrypted copy, and the previous batch in the kernel.
	const copyCount = 3
	server, plan := c.server, c.server.options.Plan
	if !c.isBatching.Swap(true) {
		server.batchingCount.Add(1)
	}
	shareBytes := plan.SocketBytes / (copyCount * max(server.batchingCount.Load(), 1))
	shareBytes = min(shareBytes, max(c.unsentLimitBytes.Load(), minBatchBytes)+plan.SocketBytes/batchGrowthDivisor-server.batchGrowthBytes.Load())
	sizeBytes := int64(1) << (bits.Len64(uint64(min(max(shareBytes, minBatchBytes), int64(plan.SocketBufferBytes)))) - 1)
	// This fails only on a closed socket, and then the write fails too.
	_ = c.limitUnsentBytes(sizeBytes)
	return sizeBytes
}

func (c *connection) stopBatching() {
	if c.isBatching.Swap(false) {
		c.server.batchingCount.Add(-1)
		_ = c.limitUnsentBytes(minBatchBytes)
	}
}

// recordFrames takes all of data, or its start up to the end of the first acknowledgement of a barrier.
func (w *frameWriter) recordFrames(data []byte) (recordedBytes int, endsWithBarrier bool) {
	sizeBytes := len(data)
	if len(data) <= w.payloadBytes {
		w.payloadBytes -= len(data)
		return sizeBytes, false
	}
	w.connection.mutex.Lock()
	defer w.connection.mutex.Unlock()
	for len(data) > w.payloadBytes {
		data = data[w.payloadBytes:]
		count := copy(w.header[w.headerBytes:], data)
		data, w.payloadBytes = data[count:], 0
		if w.headerBytes += count; w.headerBytes == frameHeaderBytes {
			w.headerBytes, w.payloadBytes = 0, w.header.getPayloadBytes()
			if w.header == settingsAcknowledgementHeader && w.connection.recordAcknowledgementLocked() {
				return sizeBytes - len(data), true
			}
			w.connection.recordSentFrameLocked(&w.header)
			w.recordBlockSize()
		}
	}
	w.payloadBytes -= len(data)
	return sizeBytes, false
}

func (w *frameWriter) recordBlockSize() {
	if w.header.getType() == http2.FrameHeaders {
		w.blockBytes = int32(w.payloadBytes)
	} else if w.header.getType() == http2.FrameContinuation {
		w.blockBytes += int32(w.payloadBytes)
	}
	w.maxBlockBytes = max(w.maxBlockBytes, w.blockBytes)
}

func (c *connection) recordSentFrameLocked(header *frameHeader) {
	if header.getType() == http2.FrameData {
		c.window.sentBytes += int64(header.getPayloadBytes())
		if stream := c.streams[header.getStreamID()]; stream != nil {
			stream.flow.window.sentBytes += int64(header.getPayloadBytes())
		}
	}
	if header.isLastOfSender() || header.getType() == http2.FrameRSTStream {
		c.closeStreamLocked(header.getStreamID())
	}
}
