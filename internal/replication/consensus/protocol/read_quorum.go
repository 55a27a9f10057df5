package protocol

import (
	"slices"

	"levee.example/levee/internal/base/version"
	"levee.example/levee/internal/storage/raftlog"
)

// On long links a follower confirms its own reads. After a batch has closed, it asks the leader for its commit
// index and, at the same time, the nearest voters for their terms. If a majority that includes the leader is still in
// the leader's term, no later leader had committed a write when the batch closed. The leader names the processes that
// count, because neither a replaced process nor a demoted voter knows that elections no longer need it.
// The request also joins the leader's round of heartbeats, which answers it if a near voter does not. See journal/follower-reads.md.

// voterProcess identifies the process of a voter. Epoch is the barrier at which it was admitted.
type voterProcess struct {
	ID          NodeID
	Incarnation uint64
	Epoch       raftlog.EntryID
}

// voterTerm is the answer of a Verified process.
type voterTerm struct {
	voterProcess
	term uint64
}

// readQuorum collects the answers to the requests for one ReadBatch.
type readQuorum struct {
	// grant has the term zero until the leader has answered.
	grant readGrant
	// answers has the latest answer of each voter.
	answers []voterTerm
}

func (q *readQuorum) addAnswer(answer voterTerm) {
	q.answers = append(slices.DeleteFunc(q.answers, func(earlier voterTerm) bool { return earlier.ID == answer.ID }), answer)
}

// isComplete reports whether grant.Index is a valid read index.
func (q *readQuorum) isComplete(config *Config) bool {
	var count uint64
	for _, answer := range q.answers {
		isListed := slices.ContainsFunc(q.grant.Voters, func(listed voterProcess) bool {
			isSameProcess := listed.Incarnation == answer.Incarnation && !isOlder(answer.Epoch, listed.Epoch)
			return listed.ID == answer.ID && (isSameProcess || !config.enforcesRule(ruleReadProcess))
		})
		if isListed && (answer.term == q.grant.Term || !config.enforcesRule(ruleReadTerm)) {
			count++
		}
	}
	return q.grant.Term != 0 && count >= q.grant.NeededCount
}

// confirmsOwnReads is false on short links, where the leader's shared rounds take fewer messages.
func (c *Core) confirmsOwnReads() bool {
	return c.leading == nil && c.pacing.HasLongLinks() && c.known.GetFormat() >= version.Format6
}

// requestReadQuorum asks the leader, and as many of the nearest voters as a majority needs.
func (c *Core) requestReadQuorum(batch *ReadBatch) {
	c.host.Send(c.leader, readRequest{ID: batch.id, NeedsGrant: true})
	neededCount := len(c.known.GetVoterIDs()) / 2
	if c.known.IsVoter(c.id) && c.recovery.isVerified {
		batch.quorum.addAnswer(voterTerm{voterProcess{ID: c.id, Incarnation: c.Incarnation, Epoch: c.recovery.epoch}, c.term})
		neededCount--
	}
	for _, id := range c.pacing.GetNearestVoters() {
		if neededCount > 0 && id != c.leader {
			c.host.Send(id, termRequest{ID: batch.id})
			neededCount--
		}
	}
}

// grantRead runs on the leader. It names the voters whose heartbeat responses it would count itself, if they are Verified.
func (c *Core) grantRead(to NodeID, requestID uint64) {
	if !c.hasReadIndex() || !c.recovery.isVerified || len(c.leading.lostIDs) > 0 || c.suspension.reason != "" {
		return
	}
	voterIDs := c.cluster.GetVoterIDs()
	grant := readGrant{ID: requestID, Term: c.term, Index: c.commit, NeededCount: uint64(len(voterIDs) / 2)}
	for _, id := range voterIDs {
		isExcluded := c.isExcludedFromQuorums(id) && c.enforcesRule(ruleReadDemotedVoter)
		if id != c.id && !isExcluded && c.leading.getFollower(id).process.isVerified {
			grant.Voters = append(grant.Voters, voterProcess{ID: id, Incarnation: c.getPeer(id).incarnation, Epoch: c.getEpoch(id)})
		}
	}
	c.host.Send(to, grant)
}

func (c *Core) handleTermRequest(from NodeID, request termRequest) {
	if c.recovery.isVerified {
		c.host.Send(from, termResponse{ID: request.ID, Term: c.term, Epoch: c.recovery.epoch})
	}
}

func (c *Core) handleTermResponse(from NodeID, incarnation uint64, response termResponse) {
	c.updateReadQuorum(response.ID, func(quorum *readQuorum) {
		quorum.addAnswer(voterTerm{voterProcess{ID: from, Incarnation: incarnation, Epoch: response.Epoch}, response.Term})
	})
}

func (c *Core) handleReadGrant(grant readGrant) {
	c.updateReadQuorum(grant.ID, func(quorum *readQuorum) { quorum.grant = grant })
}

func (c *Core) updateReadQuorum(id uint64, update func(*readQuorum)) {
	if index := c.findRequestedRead(id); index >= 0 {
		quorum := &c.reads.requested[index].quorum
		if update(quorum); quorum.isComplete(c.Config) {
			c.confirmReads(id, quorum.grant.Index, 0)
		}
	}
}
