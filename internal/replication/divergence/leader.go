package divergence

import (
	"encoding/binary"
	"fmt"
	"slices"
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
	// IsCopy means that the state came from a snapshot, and that no majority has confirmed it since. It is omitted before version.Format3.
	IsCopy bool
}

func decodeReport(encoded []byte) (decoded report, _ error) {
	if _, err := binary.Decode(append(slices.Clip(encoded), 0), binary.BigEndian, &decoded); err != nil || decoded.Version != reportFormatVersion {
		return decoded, fmt.Errorf("hash report that starts with %.1x and has %d bytes is not in format version %d", encoded, len(encoded), reportFormatVersion)
	}
	return decoded, nil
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
	isCopy   map[consensus.NodeID]bool
	// lastAgreed is the result of an earlier round.
	lastAgreed sample
}

// countReport runs on the leader.
func (c *Checker) countReport(received report, members []consensus.Member, now time.Time) response {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if now.After(c.round.deadline) {
		if c.isDisputed {
			c.logger.Error("no client is served, and no snapshot is sent", "error", ErrDisputed, "index", c.round.index, "hashes", fmt.Sprint(c.round.hashes))
		}
		c.startRoundLocked(c.round.lastAgreed, now)
	}
	if received.Sample != (sample{}) && received.Sample.Index == c.round.index {
		c.round.hashes[received.Member], c.round.isCopy[received.Member] = received.Sample.Hash, received.IsCopy
		if isMajority, isContradicted := c.round.countVotes(received.Sample.Hash, members); isMajority {
			c.setDisputedLocked(false)
			c.startRoundLocked(received.Sample, now)
		} else if isContradicted {
			c.suspendLocked(c.round.index)
			c.setDisputedLocked(true)
		}
	}
	return response{RequestedIndex: c.round.index, Agreed: c.round.lastAgreed, IsDisputed: c.isDisputed}
}

func (c *Checker) startRoundLocked(lastAgreed sample, now time.Time) {
	c.round = round{index: c.history.lastIndex, deadline: now.Add(roundTimeout), hashes: map[consensus.NodeID]mvcc.StateHash{}, isCopy: map[consensus.NodeID]bool{}, lastAgreed: lastAgreed}
	if c.history.findSample(c.round.index) == (sample{}) {
		c.round.deadline = time.Time{} // Hashing has not started, so the next report starts another round.
	}
}

// countVotes reports whether a majority of the voters has reported hash, and whether some have and others have reported a different one.
// A copy has the errors of its source, so copies add no vote to an original's. They suffice only if all voters agree.
func (r *round) countVotes(hash mvcc.StateHash, members []consensus.Member) (isMajority, isContradicted bool) {
	var voterCount, equalCount, copyCount, differentCount int
	for _, member := range members {
		if !member.IsVoter() {
			continue
		}
		voterCount++
		if reported, hasReported := r.hashes[member.ID]; reported == hash {
			equalCount++
			if r.isCopy[member.ID] {
				copyCount++
			}
		} else if hasReported {
			differentCount++
		}
	}
	return equalCount == voterCount || membership.IsMajority(equalCount-copyCount, voterCount), equalCount > 0 && differentCount > 0
}
