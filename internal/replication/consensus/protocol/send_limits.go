package protocol

import (
	"slices"

	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"
)

const (
	// learnerWindowCount times Limits.WindowBytes limits the unacknowledged appends to all learners together.
	learnerWindowCount = 16
	// The responsive learners of a leader may have responsiveWindowCount windows, whatever the silent ones hold.
	responsiveWindowCount = 4
	// learnerAppendElectionTimeouts is how long an append counts toward that limit. A learner
	// that drops appends, as one with a full disk does, must not block the others.
	learnerAppendElectionTimeouts = 10
)

// isRepeatedProbe reports whether the library's next append to a member would repeat the entries of the
// last one as a probe. It does that at every heartbeat response, and so for every round of reads, without
// regard to Limits.WindowBytes. A probe without entries finds the member's position just as well.
func (c *Core) isRepeatedProbe(id NodeID, firstIndex uint64) bool {
	if c.leading.getFollower(id).firstSentIndex != firstIndex {
		return false
	}
	progress, _ := c.getProgress(id)
	return progress.State == tracker.StateProbe
}

// sendEmptyProbe replaces the probe that the library cannot send without a read-ahead.
func (c *Core) sendEmptyProbe(id NodeID, previousIndex uint64) {
	if previousTerm, err := c.log.GetTerm(previousIndex); err == nil {
		c.sendRaftMessage(&raftpb.Message{
			Type: raftpb.MsgApp.Enum(), To: new(uint64(id)), Term: new(c.term), Index: &previousIndex, LogTerm: &previousTerm, Commit: new(c.commit),
		})
	}
}

// learnerAppend is an append that may be in the send queue or the socket of a learner.
type learnerAppend struct {
	learner   NodeID
	lastIndex uint64
	sizeBytes int
	deadline  int64
}

// learnerAppends holds the unacknowledged appends to all learners, as their leader or their relay.
// Learners at different positions keep different entries in memory, each up to the largest request.
type learnerAppends struct {
	appends   []learnerAppend
	sizeBytes int
}

func (a *learnerAppends) removeAppends(matches func(learnerAppend) bool) {
	a.appends = slices.DeleteFunc(a.appends, func(sent learnerAppend) bool {
		if !matches(sent) {
			return false
		}
		a.sizeBytes -= sent.sizeBytes
		return true
	})
}

func (a *learnerAppends) acknowledgeEntries(learner NodeID, lastIndex uint64) {
	a.removeAppends(func(sent learnerAppend) bool { return sent.learner == learner && sent.lastIndex <= lastIndex })
}

func (a *learnerAppends) expireAppends(now int64) {
	a.removeAppends(func(sent learnerAppend) bool { return sent.deadline <= now })
}

func (c *Core) isLearner(id NodeID) bool {
	member, _ := c.known.GetMember(id)
	return member.IsLearner
}

// admitEntries reports whether a member may be sent entries from firstIndex on. The appends that
// have reached further were rejected or lost, so it forgets them.
func (c *Core) admitEntries(id NodeID, firstIndex uint64) bool {
	if c.learnerAppends.sizeBytes == 0 || !c.isLearner(id) {
		return true
	}
	c.learnerAppends.removeAppends(func(sent learnerAppend) bool { return sent.learner == id && sent.lastIndex >= firstIndex })
	return c.learnerAppends.sizeBytes < learnerWindowCount*c.Limits.WindowBytes || c.hasResponsiveWindow(id)
}

// hasResponsiveWindow is false for a relay, each of whose learners has only one fetch outstanding.
func (c *Core) hasResponsiveWindow(id NodeID) bool {
	if c.leading == nil || !c.isResponsive(id) {
		return false
	}
	freeBytes := responsiveWindowCount * c.Limits.WindowBytes
	for _, sent := range c.learnerAppends.appends {
		if c.isLearner(sent.learner) && c.isResponsive(sent.learner) {
			if freeBytes -= sent.sizeBytes; freeBytes <= 0 {
				return false
			}
		}
	}
	return true
}

// recordSentEntries requires at least one entry.
func (c *Core) recordSentEntries(id NodeID, entries []*raftpb.Entry) {
	c.countLargeEntrySend(id, entries)
	if !c.isLearner(id) {
		return
	}
	sent := learnerAppend{learner: id, lastIndex: entries[len(entries)-1].GetIndex(), deadline: c.now + learnerAppendElectionTimeouts*c.ElectionTicks}
	for _, entry := range entries {
		sent.sizeBytes += len(entry.Data)
	}
	c.learnerAppends.appends = append(c.learnerAppends.appends, sent)
	c.learnerAppends.sizeBytes += sent.sizeBytes
}
