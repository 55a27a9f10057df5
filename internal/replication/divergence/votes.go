package divergence

import (
	"fmt"

	"levee.example/levee/internal/replication/consensus"
	"levee.example/levee/internal/replication/consensus/membership"
)

// vote is a hash that one member has reported. isCopy means that the hashed data came from another member.
type vote struct {
	hash   uint64
	isCopy bool
}

func (v vote) String() string { return fmt.Sprintf("%016x", v.hash) }

type votes map[consensus.NodeID]vote

// countVotes reports whether a majority of the voters has reported hash, and whether some have and others have reported a different one.
// A copy has the errors of its source, so copies add no vote to an original's. They suffice only if all voters agree.
func (v votes) countVotes(hash uint64, members []consensus.Member) (isMajority, isContradicted bool) {
	var voterCount, equalCount, copyCount, differentCount int
	for _, member := range members {
		if !member.IsVoter() {
			continue
		}
		voterCount++
		switch reported, hasReported := v[member.ID]; {
		case !hasReported:
		case reported.hash != hash:
			differentCount++
		case reported.isCopy:
			copyCount++
			equalCount++
		default:
			equalCount++
		}
	}
	return equalCount == voterCount || membership.IsMajority(equalCount-copyCount, voterCount), equalCount > 0 && differentCount > 0
}
