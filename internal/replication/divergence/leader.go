package divergence

import (
	"fmt"
	"time"

	"levee.example/levee/internal/replication/consensus"
	"levee.example/levee/internal/replication/consensus/membership"
	"levee.example/levee/internal/storage/mvcc"
)

const (
	reportFormatVersion = 1
	// roundTimeout ends a round without a majority, as when restarts have removed its index from the histories.
	roundTimeout = 10 * time.Second
)

// report is a member's call to the leader. Sample is zero if the member lacks the requested index.
type report struct {
	Version uint8
	Member  consensus.NodeID
	Sample  sample
}

// response answers a report. Agreed is the result of the last round that found a majority, or zero.
type response struct {
	RequestedIndex uint64
	Agreed         sample
	IsDisputed     bool
}

// round collects the hashes at one index. The index is committed, so a round stays valid across terms.
type round struct {
	index    uint64
	deadline time.Time
	hashes   map[consensus.NodeID]mvcc.StateHash
	// lastAgreed is the result of an earlier round.
	lastAgreed sample
}

// countReport runs on the leader.
func (c *Checker) countReport(received report, members []consensus.Member, now time.Time) response {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if now.After(c.round.deadline) {
		if c.isDisputed {
			c.logger.Error("no snapshots are sent", "error", ErrDisputed, "index", c.round.index, "hashes", fmt.Sprint(c.round.hashes))
		}
		c.startRoundLocked(c.round.lastAgreed, now)
	}
	if received.Sample != (sample{}) && received.Sample.Index == c.round.index {
		c.round.hashes[received.Member] = received.Sample.Hash
		if isMajority, isContradicted := c.round.countVotes(received.Sample.Hash, members); isMajority {
			c.setDisputedLocked(false)
			c.startRoundLocked(received.Sample, now)
		} else if isContradicted {
			c.setDisputedLocked(true)
		}
	}
	return response{RequestedIndex: c.round.index, Agreed: c.round.lastAgreed, IsDisputed: c.isDisputed}
}

func (c *Checker) startRoundLocked(lastAgreed sample, now time.Time) {
	c.round = round{index: c.history.lastIndex, deadline: now.Add(roundTimeout), hashes: map[consensus.NodeID]mvcc.StateHash{}, lastAgreed: lastAgreed}
	if c.history.findSample(c.round.index) == (sample{}) {
		c.round.deadline = time.Time{} // Hashing has not started, so the next report starts another round.
	}
}

// countVotes reports whether a majority of the voters has reported hash, and whether some have and others have reported a different one.
func (r *round) countVotes(hash mvcc.StateHash, members []consensus.Member) (isMajority, isContradicted bool) {
	var voterCount, equalCount, differentCount int
	for _, member := range members {
		if !member.IsVoter() {
			continue
		}
		voterCount++
		if reported, hasReported := r.hashes[member.ID]; reported == hash {
			equalCount++
		} else if hasReported {
			differentCount++
		}
	}
	return membership.IsMajority(equalCount, voterCount), equalCount > 0 && differentCount > 0
}
