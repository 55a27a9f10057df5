package http2

// MaxUnreservedControlBytes is the largest capacity of a control queue that ConnectionBytes covers.
const MaxUnreservedControlBytes = controlMemoryFactor * minControlBytes

// MeasureControlQueue returns the heap of the queued control frames, and the part of the connection's reservation that is for them.
func (c *Connection) MeasureControlQueue() (heapBytes, reservedBytes int) {
	c.mutex.Lock()
	defer c.unlock()
	heapBytes = cap(c.control.frames) + cap(c.control.refusals.groups)*refusalGroupBytes
	for _, group := range c.control.refusals.groups {
		heapBytes += cap(group.response) + cap(group.ranges)*streamIDRangeBytes
	}
	return heapBytes, c.memory.partBytes[controlQueuePart]
}

// GetReadFrameCount counts a large DATA frame several times.
func (c *Connection) GetReadFrameCount() uint64 { return c.reader.progressCount.Load() }

// IsReaderWaitingForWriter reports whether a full control queue has paused the reader.
func (c *Connection) IsReaderWaitingForWriter() bool {
	c.mutex.Lock()
	defer c.unlock()
	return c.reader.isWaitingForWriter
}

// RaiseBatchLimit does what fast writes do.
func (c *Connection) RaiseBatchLimit() {
	c.mutex.Lock()
	defer c.unlock()
	c.writer.setBatchLimitLocked(2 * minBatchBytes)
}

// HasBatchMemory reports whether the connection has a reservation for a raised batch limit.
func (c *Connection) HasBatchMemory() bool {
	c.mutex.Lock()
	defer c.unlock()
	return c.memory.hasPart(batchPart)
}
