package divergence

import (
	"errors"
	"fmt"
	"time"

	"levee.example/levee/internal/replication/consensus"
)

const (
	// contentIdleTimeout is the time without a running hash after which a contentRound expects no further votes.
	contentIdleTimeout = 8 * reportInterval
	// maxSnapshotDelay limits the time for which running hashes delay the snapshots of one process.
	maxSnapshotDelay = 10 * time.Minute
)

// ErrComparing means that a snapshot waits for the comparison of the sender's contents.
var ErrComparing = errors.New("the voters are still comparing the data that this member has from an earlier release")

// contentRound collects the hashes of one revisionRange. Those revisions are committed, so a round stays valid across terms.
type contentRound struct {
	contentResponse
	// votes has the complete hashes. candidates has an entry with hash 0 for each running or complete one.
	votes, candidates votes
	// lastProgressTime is the start of the round, or the last report of a running hash while the candidates were a majority.
	lastProgressTime time.Time
	// lastRunningTime is the start of the round, or the last report of any running hash.
	lastRunningTime time.Time
	isDisputeLogged bool
	// isPeriodic means that no member is uncompared. Voters that differ without a majority then keep serving, because any of them may be right.
	isPeriodic bool
}

// CheckSendable returns ErrDisputed or ErrComparing while this member must not send a snapshot. It delays that of uncompared
// contents only while the comparison can succeed: the receiver may be the voter that it lacks. The snapshot then stays marked.
func (c *Checker) CheckSendable() error {
	state, err := c.storage.GetComparisonState()
	now := time.Now()
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.isDisputed || c.isSuspended.Load() {
		return ErrDisputed
	}
	if err != nil || !state.IsUncompared {
		return err
	}
	if c.firstDelayTime.IsZero() {
		c.firstDelayTime = now
	}
	// The factor leaves time to start a round, and to publish its result.
	delay := now.Sub(c.firstDelayTime)
	if min(delay, now.Sub(c.contentRound.lastProgressTime)) < 2*contentIdleTimeout && delay < maxSnapshotDelay {
		return ErrComparing
	}
	return nil
}

// countContentReportLocked runs on the leader. isDisputed means that the voters differ, and that no running hash can give a majority.
func (c *Checker) countContentReportLocked(received report, members []consensus.Member, now time.Time) (_ contentResponse, isDisputed bool) {
	round, content := &c.contentRound, received.Content
	isFirst := (round.Range == (revisionRange{}) || round.isPeriodic) && content.IsUncompared
	switch {
	case isFirst && (content.Progress == hashRunning || content.Progress == hashComplete):
		// The hashes that an earlier leader has requested stay usable.
		round.startRound(content.Range, now)
	case isFirst || round.isObsoleteFor(content, now):
		current, compacted := c.storage.GetRevisions()
		round.startRound(revisionRange{Base: max(compacted, 0), Last: current}, now)
	case c.isPeriodicRoundDueLocked(members, now):
		// Compaction removes the history, and every key that outlasts it is in the current state.
		current, _ := c.storage.GetRevisions()
		round.startRound(revisionRange{Base: current, Last: current}, now)
		round.isPeriodic = true
	case round.Range == (revisionRange{}):
		return contentResponse{}, false
	}
	round.recordReport(received.Member, content, members, now)
	isDisputed = round.countVotes(members) && now.Sub(round.lastProgressTime) > contentIdleTimeout
	if isDisputed && !round.isDisputeLogged {
		round.isDisputeLogged = true
		if round.isPeriodic {
			c.content.mismatch.Set(1)
		}
		c.logger.Error("the voters' stored keys and values differ, and no majority agrees", "revision", round.Range.Last, "hashes", fmt.Sprint(round.votes))
	}
	return round.contentResponse, isDisputed && !round.isPeriodic
}

// isPeriodicRoundDueLocked is false until the round of an uncompared member has a result.
func (c *Checker) isPeriodicRoundDueLocked(members []consensus.Member, now time.Time) bool {
	round := &c.contentRound
	isReplaceable := round.Range == (revisionRange{}) || round.isPeriodic || round.IsAgreed
	return len(members) > 1 && isReplaceable && !c.ownContents.IsUncompared && c.content.schedule.isRoundDue(c.ownContents.ComparedTime, round.lastRunningTime, now)
}

func (r *contentRound) startRound(revisions revisionRange, now time.Time) {
	*r = contentRound{contentResponse: contentResponse{Range: revisions}, votes: votes{}, candidates: votes{}, lastProgressTime: now, lastRunningTime: now}
}

// isObsoleteFor reports whether the hash of the sender of content is needed but compacted, and a new round would abandon no running hash.
func (r *contentRound) isObsoleteFor(content contentReport, now time.Time) bool {
	return !r.isPeriodic && content.Range == r.Range && content.Progress == hashCompacted && (content.IsUncompared || !r.IsAgreed) && now.Sub(r.lastRunningTime) > contentIdleTimeout
}

// recordReport replaces the earlier report of sender, whose data a snapshot can have replaced since.
func (r *contentRound) recordReport(sender consensus.NodeID, content contentReport, members []consensus.Member, now time.Time) {
	delete(r.votes, sender)
	delete(r.candidates, sender)
	switch {
	case content.Range != r.Range:
	case content.Progress == hashComplete:
		r.candidates[sender], r.votes[sender] = vote{isCopy: content.IsCopy}, vote{hash: uint64(content.Hash), isCopy: content.IsCopy}
	case content.Progress == hashRunning:
		r.candidates[sender], r.lastRunningTime = vote{isCopy: content.IsCopy}, now
		if canAgree, _ := r.candidates.countVotes(0, members); canAgree || r.IsAgreed {
			r.lastProgressTime = now
		}
	}
}

// countVotes sets IsAgreed and Hash if a majority agrees. Otherwise it reports whether voters differ.
func (r *contentRound) countVotes(members []consensus.Member) (areVotersDifferent bool) {
	for _, counted := range r.votes {
		isMajority, isContradicted := r.votes.countVotes(counted.hash, members)
		if areVotersDifferent = areVotersDifferent || isContradicted; isMajority && !r.IsAgreed {
			r.IsAgreed, r.Hash = true, uint32(counted.hash)
		}
	}
	return areVotersDifferent && !r.IsAgreed
}
