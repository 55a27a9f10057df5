package protocol

import (
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"
)

// With many learners, the leader's network link would limit the writes. The leader
// then assigns each learner a follower, from which it fetches committed entries.
// The leader of the follower's term has those entries too, so the learner handles
// them as that leader's append, and acknowledges them to it. Any failure
// only returns the learner to the leader's own replication.

// relayBackoffElectionTimeouts is how long a learner avoids a follower that sent it nothing.
const relayBackoffElectionTimeouts = 10

// relayState is a learner's side of the relay.
type relayState struct {
	// source is the follower in use, or zero while the leader replicates to this member.
	source NodeID
	// deadline is the tick by which source must deliver.
	deadline int64
	// fetch is the unanswered request, or nil.
	fetch *relayFetch
	// acknowledgement waits for the next tick, because no commit depends on it.
	acknowledgement *raftpb.Message

	failedSource NodeID
	retryAt      int64
}

// relaySources is the leader's choice of the followers that may relay.
type relaySources struct {
	ids []NodeID
	// minimumIndex is the commit index of at least half an election timeout ago, and nextMinimumIndex its successor.
	minimumIndex, nextMinimumIndex uint64
}

// relayLag is the leader's last check of a learner's progress.
type relayLag struct {
	nextCheckAt      int64
	commit, lagCount uint64
	// rotationCount is the number of times that the learner was given the next follower.
	rotationCount int
}

// checkRelayLag gives the next follower to a learner that is relayBackoffElectionTimeouts
// behind and not gaining. A follower that keeps up can still be too slow to feed others.
func (c *Core) checkRelayLag(previous relayLag, appliedIndex uint64) relayLag {
	if c.now < previous.nextCheckAt {
		return previous
	}
	next := relayLag{c.now + relayBackoffElectionTimeouts*c.ElectionTicks, c.commit, c.commit - min(appliedIndex, c.commit), previous.rotationCount}
	if appliedIndex < previous.commit && next.lagCount >= previous.lagCount {
		next.rotationCount++
	}
	return next
}

// chooseRelaySources runs on the leader, once per heartbeat interval.
func (c *Core) chooseRelaySources() {
	sources := &c.leading.relaySources
	if c.now%max(c.ElectionTicks/2, TicksPerHeartbeat) < TicksPerHeartbeat {
		sources.minimumIndex, sources.nextMinimumIndex = sources.nextMinimumIndex, c.commit
	}
	sources.ids = sources.ids[:0]
	if c.cluster.GetLearnerCount() <= c.Limits.DirectLearnerCount {
		return
	}
	c.raft.WithProgress(func(visitedID uint64, _ raft.ProgressType, progress tracker.Progress) {
		if id := NodeID(visitedID); id != c.id && c.cluster.IsVoter(id) && c.isVerifiedAndResponsive(id) && progress.Match >= sources.minimumIndex {
			sources.ids = append(sources.ids, id)
		}
	})
}

// assignRelay answers a member's status on the leader.
func (c *Core) assignRelay(id NodeID, status followerStatus) {
	process := &c.leading.getFollower(id).process
	process.isRelayed, process.relayLag = status.IsRelayed, c.checkRelayLag(process.relayLag, status.AppliedIndex)
	assignment := relayAssignment{Term: c.term, Commit: c.commit}
	// A learner that needs a snapshot gets it from the leader.
	if sources := c.leading.relaySources.ids; len(sources) > 0 && status.IsVerified && status.AppliedIndex+1 >= c.getFirstReplicableIndex() {
		var learnerCount int
		for _, member := range c.cluster.Members {
			if member.IsLearner && member.ID == id {
				assignment.Source = sources[(learnerCount+process.relayLag.rotationCount)%len(sources)]
			} else if member.IsLearner {
				learnerCount++
			}
		}
	}
	if assignment.Source != 0 || status.IsRelayed {
		c.host.Send(id, assignment)
	}
}

// isRelayed reports whether the leader leaves the member's entries to a follower.
// The library believes that it sends them, and finds the real position again from a rejection.
func (c *Core) isRelayed(id NodeID) bool {
	return c.leading.getFollower(id).process.isRelayed && !c.cluster.IsVoter(id)
}

func (c *Core) handleRelayAssignment(from NodeID, assignment relayAssignment) {
	relay := &c.relay
	if from != c.leader || assignment.Term != c.term || !c.recovery.isVerified {
		return
	}
	if assignment.Source == relay.failedSource && c.now < relay.retryAt {
		assignment.Source = 0
	}
	if assignment.Source != relay.source || assignment.Commit <= c.commit {
		relay.deadline = c.now + c.ElectionTicks
	}
	if assignment.Source != relay.source {
		relay.source, relay.fetch = assignment.Source, nil
		c.sendStatus()
	}
}

func (c *Core) tickRelay() {
	relay := &c.relay
	if relay.acknowledgement != nil {
		c.sendWithEpoch(NodeID(relay.acknowledgement.GetTo()), raftMessage{Message: relay.acknowledgement})
		relay.acknowledgement = nil
	}
	if relay.source != 0 && relay.fetch != nil && c.now >= relay.deadline {
		c.Logger.Warn("the relaying follower has sent no entries; following the leader directly", "follower", relay.source, "commit_index", c.commit)
		*relay = relayState{failedSource: relay.source, retryAt: c.now + relayBackoffElectionTimeouts*c.ElectionTicks}
		c.sendStatus()
	}
}

// sendRelayFetch keeps one request outstanding, unless the learner's disk is behind.
func (c *Core) sendRelayFetch() {
	relay := &c.relay
	if relay.source != 0 && relay.fetch == nil && c.writes.unwrittenBytes < c.Limits.WindowBytes && c.writes.snapshot == nil && !c.refusesEntries() {
		relay.fetch = &relayFetch{AfterIndex: c.commit, MaxSizeBytes: uint64(c.Limits.WindowBytes)}
		relay.deadline = c.now + c.ElectionTicks
		c.host.Send(relay.source, *relay.fetch)
	}
}

func (c *Core) handleRelayedAppend(from NodeID, message relayedAppend) {
	relay := &c.relay
	// An assignment lasts for one leader, so c.leader is the leader of c.term.
	if from == relay.source && relay.fetch != nil && message.GetIndex() == relay.fetch.AfterIndex && message.GetTerm() == c.term {
		relay.fetch = nil
		*message.From = uint64(c.leader)
		c.stepRaft(message.Message)
	}
}

// serveRelayFetches answers each waiting learner for which this member has a new committed entry.
func (c *Core) serveRelayFetches() {
	if len(c.relayFetches) == 0 || !c.recovery.isVerified || c.writes.snapshot != nil {
		return
	}
	lastIndex := max(c.writes.applicableIndex, c.applied.Index)
	for _, member := range c.known.Members {
		fetch, isWaiting := c.relayFetches[member.ID]
		if !isWaiting || fetch.AfterIndex >= lastIndex || !c.admitEntries(member.ID, fetch.AfterIndex+1) {
			continue
		}
		work := ReadAheadWork{
			follower: member.ID, term: c.term, isForRelay: true,
			low: fetch.AfterIndex + 1, high: lastIndex + 1, maxSizeBytes: min(fetch.MaxSizeBytes, uint64(c.Limits.WindowBytes)),
		}
		switch {
		case work.low < c.getFirstReplicableIndex():
		case work.low >= c.log.GetFirstCachedIndex():
			entries, _ := readEntries(c.log, work.low, work.high, work.maxSizeBytes)
			c.sendRelayedAppend(work, entries)
		case c.readAheadCount < maxReadAheadCount:
			c.readAheadCount++
			c.host.StartReadAhead(work)
		default:
			continue
		}
		delete(c.relayFetches, member.ID)
	}
}

// sendRelayedAppend sends nothing after a failed read. The learner then turns to the leader.
func (c *Core) sendRelayedAppend(work ReadAheadWork, entries []*raftpb.Entry) {
	if previousTerm, err := c.log.GetTerm(work.low - 1); err == nil && len(entries) > 0 {
		c.recordSentEntries(work.follower, entries)
		c.host.Send(work.follower, relayedAppend{raftMessage{Message: &raftpb.Message{
			Type: raftpb.MsgApp.Enum(), Term: &work.term, LogTerm: &previousTerm, Index: new(work.low - 1),
			Entries: entries, Commit: entries[len(entries)-1].Index,
		}}})
	}
}
