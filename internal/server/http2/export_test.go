package http2

// MaxUnreservedControlBytes is the largest capacity of a control queue that ConnectionBytes covers.
const MaxUnreservedControlBytes = controlMemoryFactor * minControlBytes

// MeasureControlQueue returns the heap of the queued control frames, and the part of the connection's reservation that is for them.
func (c *Connection) MeasureControlQueue() (heapBytes, reservedBytes int) {
	c.mutex.Lock()
	defer c.unlock()
	return cap(c.control.frames), c.memory.partBytes[controlQueuePart]
}

// GetReadFrameCount counts a large DATA frame several times.
func (c *Connection) GetReadFrameCount() uint64 { return c.reader.progressCount.Load() }
