package consensus

import (
	"cmp"
	"math"
)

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

// GetMaxLeaseCount returns the lowest Options.MaxLeaseCount that another member has published, or math.MaxInt64.
func (n *Node) GetMaxLeaseCount() int64 {
	view, maxCount := n.view.Load(), int64(math.MaxInt64)
	for _, member := range view.known.Members {
		if count := member.Capacity.MaxLeaseCount; count > 0 && member.ID != view.id {
			maxCount = min(maxCount, count)
		}
	}
	return maxCount
}
