package protocol

// IsStateComplete reports whether the state machine has everything that this member's directory knows to be committed.
// It is false while the state is empty, is being replayed, or is being rebuilt in a directory that has never been Verified.
func (c *Core) IsStateComplete() bool {
	isBeingRebuilt := c.isDamaged() && c.log.GetState().Token == [16]byte{}
	return c.applied.Index > 0 && c.applied.Index >= c.startCommit.Index && !isBeingRebuilt
}
