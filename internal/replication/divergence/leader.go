package divergence

import (
	"encoding/binary"
	"fmt"
	"time"

	"levee.example/levee/internal/replication/consensus"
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
	// IsCopy means that the state came from a snapshot, and that no majority has confirmed it since.
	IsCopy  bool
	Content contentReport
}

func decodeReport(encoded []byte) (decoded report, _ error) {
	if _, err := binary.Decode(encoded, binary.BigEndian, &decoded); err != nil || decoded.Version != reportFormatVersion {
		return decoded, fmt.Errorf("hash report that starts with %.1x and has %d bytes is not in format version %d", encoded, len(encoded), reportFormatVersion)
	}
	return decoded, nil
}

// response answers a report. Agreed is the result of the last round that found a majority, or zero.
type response struct {
	RequestedIndex uint64
	Agreed         sample
	IsDisputed     bool
	Content        contentResponse
}

// round collects the hashes at one index. The index is committed, so a round stays valid across terms.
type round struct {
	index    uint64
	deadline time.Time
	votes    votes
	// lastAgreed is the result of an earlier round.
	lastAgreed sample
}

// countReport runs on the leader.
func (c *Checker) countReport(received report, members []consensus.Member, now time.Time) response {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if now.After(c.round.deadline) {
		if c.isDisputed {
			c.logger.Error("no client is served, and no snapshot is sent", "error", ErrDisputed, "index", c.round.index, "hashes", fmt.Sprint(c.round.votes))
		}
		c.startRoundLocked(c.round.lastAgreed, now)
	}
	if received.Sample != (sample{}) && received.Sample.Index == c.round.index {
		c.round.votes[received.Member] = vote{hash: uint64(received.Sample.Hash), isCopy: received.IsCopy}
		if isMajority, isContradicted := c.round.votes.countVotes(uint64(received.Sample.Hash), members); isMajority {
			c.setDisputedLocked(false)
			c.startRoundLocked(received.Sample, now)
		} else if isContradicted {
			c.suspendLocked(c.round.index)
			c.setDisputedLocked(true)
		}
	}
	content, isContentDisputed := c.countContentReportLocked(received, members, now)
	return response{RequestedIndex: c.round.index, Agreed: c.round.lastAgreed, IsDisputed: c.isDisputed || isContentDisputed, Content: content}
}

func (c *Checker) startRoundLocked(lastAgreed sample, now time.Time) {
	c.round = round{index: c.history.lastIndex, deadline: now.Add(roundTimeout), votes: votes{}, lastAgreed: lastAgreed}
	if c.history.findSample(c.round.index) == (sample{}) {
		c.round.deadline = time.Time{} // Hashing has not started, so the next report starts another round.
	}
}
