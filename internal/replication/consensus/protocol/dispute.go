package protocol

// SetDisputeCheck sets the function that reports whether the voters dispute their state hashes. It must not block.
// Such a leader serves no other member's clients, because a member that has just started does not know of the dispute yet.
// It also lets no member discard its data: that may be the deciding vote, and no snapshot is sent.
func (c *Core) SetDisputeCheck(isDisputed func() bool) { c.disputeCheck = isDisputed }

// IsDisputed returns the result of the argument of SetDisputeCheck, or false.
func (c *Core) IsDisputed() bool { return c.disputeCheck != nil && c.disputeCheck() }

// defersRequestsOf runs on the leader. Member id repeats a deferred batch or read until its deadline.
func (c *Core) defersRequestsOf(id NodeID) bool { return id != c.id && c.IsDisputed() }
