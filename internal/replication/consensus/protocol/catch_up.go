package protocol

import (
	"errors"
	"fmt"
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"
)

const (
	// maxReadAheadCount limits the read-ahead steps that run at once, for all followers together.
	maxReadAheadCount = 4
	// maxSnapshotCount limits concurrent snapshot transfers.
	maxSnapshotCount = 2
	// maxSnapshotBackoffExponent limits the wait after failed transfers to 8 election timeouts.
	maxSnapshotBackoffExponent = 3
)

// ReadAheadWork reads log entries that a follower needs and the log's cache lacks.
type ReadAheadWork struct {
	follower                NodeID
	term                    uint64
	low, high, maxSizeBytes uint64
	// isForRelay is true if the entries answer a learner's relayFetch.
	isForRelay bool
}

// catchUpState tracks a follower that is behind the log's cache.
type catchUpState struct {
	isReading bool
	// entries were read ahead and are not sent yet.
	entries []*raftpb.Entry
	// nextSnapshotAt delays a snapshot while the previous one is installed, or after a failure.
	nextSnapshotAt       int64
	snapshotFailureCount int
	// unreadableIndex is an entry that the follower needs and this member's disk cannot return, or zero.
	unreadableIndex uint64
	largeEntry      largeEntrySends
}

// getFirstReplicableIndex returns the first entry that can be sent without a snapshot.
func (c *Core) getFirstReplicableIndex() uint64 {
	return max(c.log.GetFirstIndex(), c.known.BaseIndex+1)
}

// getFirstReplicableCachedIndex returns the first entry that can be sent without a read-ahead or a snapshot.
func (c *Core) getFirstReplicableCachedIndex() uint64 {
	return max(c.log.GetFirstCachedIndex(), c.known.BaseIndex+1)
}

// takeReadAhead returns buffered entries that start at low and end before high.
func (c *Core) takeReadAhead(low, high uint64) []*raftpb.Entry {
	if c.leading == nil {
		return nil
	}
	c.leading.hasStarvedFollower = true
	for _, member := range c.cluster.Members {
		state := &c.leading.getFollower(member.ID).catchUp
		if entries := state.entries; len(entries) > 0 && entries[0].GetIndex() == low {
			state.entries = nil
			count := min(uint64(len(entries)), high-low)
			return entries[:count:count]
		}
	}
	return nil
}

// planCatchUp starts a read-ahead or a snapshot for each responsive follower that needs one.
func (c *Core) planCatchUp() {
	c.leading.hasStarvedFollower = false
	firstCachedIndex, firstIndex := c.getFirstReplicableCachedIndex(), c.getFirstReplicableIndex()
	var lagging []NodeID
	c.raft.WithProgress(func(id uint64, _ raft.ProgressType, progress tracker.Progress) {
		state := &c.leading.getFollower(NodeID(id)).catchUp
		isLagging := NodeID(id) != c.id && c.isResponsive(NodeID(id)) && !c.isRelayed(NodeID(id)) &&
			(progress.Next < firstCachedIndex || c.refusesLargeEntry(NodeID(id), progress))
		if isLagging || c.isResponsive(NodeID(id)) && c.leading.getFollower(NodeID(id)).process.hasDiscardedData {
			lagging = append(lagging, NodeID(id))
		}
		if len(state.entries) > 0 && (!isLagging || state.entries[0].GetIndex() != progress.Next) {
			state.entries = nil
		}
	})
	if len(lagging) == 0 {
		return
	}
	// The rotation shares the read-ahead steps among the followers of one priority.
	offset := int(c.now) % len(lagging)
	lagging = slices.Concat(lagging[offset:], lagging[:offset])
	slices.SortStableFunc(lagging, func(a, b NodeID) int { return c.getCatchUpPriority(b) - c.getCatchUpPriority(a) })
	for _, id := range lagging {
		progress, _ := c.getProgress(id)
		switch {
		case c.getPeer(id).isSendingSnapshot:
		case c.leading.getFollower(id).process.hasDiscardedData:
			c.startSnapshot(id, progress, "it has discarded its data to make room")
		case progress.Next < firstIndex:
			c.startSnapshot(id, progress, fmt.Sprintf("it needs entry %d, and the log starts at %d", progress.Next, firstIndex))
		case progress.Next == c.leading.getFollower(id).catchUp.unreadableIndex:
			c.startSnapshot(id, progress, fmt.Sprintf("it needs entry %d, which cannot be read", progress.Next))
		case c.refusesLargeEntry(id, progress):
			c.startSnapshot(id, progress, fmt.Sprintf("it does not accept the large entry %d", c.leading.getFollower(id).catchUp.largeEntry.index))
		case progress.Next == 1 && c.cluster.Index != 0 && c.Retention.prefersSnapshotForEmptyMember(c.log.GetSizeBytes()):
			c.startSnapshot(id, progress, fmt.Sprintf("its log is empty, and copying files is faster than replaying %d bytes", c.log.GetSizeBytes()))
		case progress.MsgAppFlowPaused:
		case c.isRepeatedProbe(id, progress.Next):
			c.sendEmptyProbe(id, progress.Next-1)
		case c.admitEntries(id, progress.Next):
			c.startReadAhead(id, progress.Next, firstCachedIndex)
		}
	}
}

// getCatchUpPriority is highest for a voter, which commits may need, and lowest for a member that is not about to become one.
func (c *Core) getCatchUpPriority(id NodeID) int {
	switch {
	case c.cluster.IsVoter(id):
		return 2
	case c.isLearner(id):
		return 0
	default:
		return 1
	}
}

func (c *Core) startReadAhead(id NodeID, low, high uint64) {
	state := &c.leading.getFollower(id).catchUp
	if state.isReading || len(state.entries) > 0 || c.readAheadCount >= maxReadAheadCount {
		return
	}
	state.isReading = true
	c.readAheadCount++
	c.host.StartReadAhead(ReadAheadWork{follower: id, term: c.term, low: low, high: high, maxSizeBytes: uint64(c.Limits.BatchBytes)})
}

// FinishReadAhead reports the result of Disk.ReadAhead.
func (c *Core) FinishReadAhead(work ReadAheadWork, entries []*raftpb.Entry, err error) {
	c.readAheadCount--
	if work.isForRelay {
		if err == nil {
			c.sendRelayedAppend(work, entries)
		}
		return
	}
	if c.leading == nil || c.term != work.term {
		return
	}
	state := &c.leading.getFollower(work.follower).catchUp
	state.isReading, c.leading.hasStarvedFollower = false, true
	if err != nil && !errors.Is(err, raft.ErrCompacted) {
		// The store may no longer need that segment, so this member can continue.
		c.Logger.Error("reading the log for a follower failed", "member", work.follower, "index", work.low, "error", err)
		state.unreadableIndex = work.low
	} else if err == nil && c.isResponsive(work.follower) {
		// The library has no call that says "try again". A heartbeat response without a context has that effect.
		state.entries = entries
		c.stepRaft(&raftpb.Message{Type: raftpb.MsgHeartbeatResp.Enum(), From: new(uint64(work.follower)), Term: new(c.term)})
	}
}

func (c *Core) startSnapshot(id NodeID, progress tracker.Progress, reason string) {
	follower := c.leading.getFollower(id)
	if applied := follower.process.appliedIndex; applied > progress.Match && applied >= progress.Next {
		// The acknowledgement of an installed snapshot was lost. An applied entry is committed and durable.
		c.stepRaft(&raftpb.Message{Type: raftpb.MsgAppResp.Enum(), From: new(uint64(id)), Term: new(c.term), Index: &applied})
		return
	}
	if c.now < follower.catchUp.nextSnapshotAt {
		return
	}
	if receivers := c.listSnapshotReceivers(); len(receivers) >= maxSnapshotCount {
		lowest := slices.MinFunc(receivers, func(a, b NodeID) int { return c.getCatchUpPriority(a) - c.getCatchUpPriority(b) })
		if c.getCatchUpPriority(lowest) < c.getCatchUpPriority(id) {
			c.host.CancelSnapshot(lowest)
		}
		return
	}
	c.Logger.Info("sending a snapshot", "member", id, "reason", reason, "applied_index", c.applied.Index)
	c.getPeer(id).isSendingSnapshot = true
	c.retention.holds[id] = retentionHold{ID: id, FirstIndex: c.applied.Index + 1, FollowsSnapshot: true}
	c.host.StartSnapshot(id, c.term)
}

func (c *Core) listSnapshotReceivers() []NodeID {
	return slices.DeleteFunc(sortedKeys(c.peers), func(id NodeID) bool { return !c.peers[id].isSendingSnapshot })
}

// FinishSnapshot reports that the receiver has installed or discarded the snapshot, or that the transfer has failed.
func (c *Core) FinishSnapshot(to NodeID, isSuccess bool) {
	c.getPeer(to).isSendingSnapshot = false
	if c.leading == nil {
		return
	}
	state := &c.leading.getFollower(to).catchUp
	// The member may accept the entry by now, and have no space for a snapshot.
	state.largeEntry = largeEntrySends{}
	state.nextSnapshotAt = c.now + c.ElectionTicks<<min(state.snapshotFailureCount, maxSnapshotBackoffExponent)
	if state.snapshotFailureCount++; isSuccess {
		state.snapshotFailureCount = 0
	}
}
