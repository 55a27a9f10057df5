package consensus

import "cmp"

// assumedProposalBytes is the limit of a member that has not stated one. It is below that of the smallest memory budget.
const assumedProposalBytes = 5 << 20

// getProposalLimitLocked returns the largest request for which member has memory.
func (n *Node) getProposalLimitLocked(member Member) int {
	if member.ID == n.core.GetID() {
		return n.options.getMaxPeerProposalBytes()
	}
	// Either figure can be that of an earlier process with a larger budget.
	handshakeBytes, publishedBytes := n.peerProposalLimits[member.ID], member.Capacity.MaxProposalBytes
	return cmp.Or(min(handshakeBytes, publishedBytes), handshakeBytes, publishedBytes, assumedProposalBytes)
}

// GetSmallestBudgetBytes returns the lowest Options.BudgetBytes of this member and of the others that have published theirs.
func (n *Node) GetSmallestBudgetBytes() int64 {
	view, smallestBytes := n.view.Load(), n.options.BudgetBytes
	for index := range view.known.Members {
		if member := &view.known.Members[index]; member.Capacity.BudgetBytes > 0 && member.ID != view.id {
			smallestBytes = min(smallestBytes, member.Capacity.BudgetBytes)
		}
	}
	return smallestBytes
}
