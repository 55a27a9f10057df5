package protocol

// IsApplying reports whether a Disk.Apply call is outstanding.
func (c *Core) IsApplying() bool { return c.writes.isApplying }

// GetReadIndex returns the index that the leader has confirmed for batch, or zero. It stays valid after the batch has timed out.
func (c *Core) GetReadIndex(batch *ReadBatch) uint64 { return batch.index }
