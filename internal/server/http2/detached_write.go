package http2

// TryDetachWrite releases the streams and buffers that only the write in progress keeps. HTTP/2 cannot abandon
// a part of a frame, so that write continues from a copy of its remainder, which the connection's Memory covers.
// It reports false, and changes nothing, if there is no memory for the copy, or if the write is just starting or ending.
func (c *Connection) TryDetachWrite() bool {
	c.mutex.Lock()
	defer c.unlock()
	batch := c.writer.batch
	if batch == nil {
		return true
	}
	if batch.referencesItems {
		if !c.socket.tryCopyUnwritten(func(sizeBytes int) bool { return c.memory.trySetPart(detachedWritePart, sizeBytes) }) {
			return false
		}
		clear(batch.vector)
	}
	completedItems := batch.completedItems
	batch.completedItems, batch.referencesItems, batch.isDetached = nil, false, true
	// dropOutputLocked then leaves no further item to the batch.
	c.writer.batchNumber++
	c.unlock()
	c.releaseItemsAndLock(completedItems)
	return true
}
