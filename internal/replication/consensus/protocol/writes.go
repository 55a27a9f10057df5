package protocol

import (
	"fmt"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"levee.example/levee/internal/replication/consensus/membership"
	"levee.example/levee/internal/storage/raftlog"
)

// queuedItemOverheadBytes approximates the memory of a queued message or entry, without its payload.
const queuedItemOverheadBytes = 256

// writeState schedules the log and the state machine. Each has at most one piece of work running.
type writeState struct {
	// pending accumulates while running is on the disk, so one fsync covers all of it.
	pending, running *AppendWork
	// unwrittenBytes is the size of pending and running.
	unwrittenBytes int
	// applicableIndex is the last entry that is committed and durable on this member.
	applicableIndex uint64
	isApplying      bool
	appendStartedAt int64
	// snapshot is non-nil from its offer until it is installed.
	snapshot *incomingSnapshot
}

type incomingSnapshot struct {
	staged  StagedSnapshot
	last    raftlog.EntryID
	cluster membership.State
	// isAccepted is set when the Raft library emits the snapshot.
	isAccepted bool
}

// isDiskQueueFull reports whether this member must take no further entry, and no request whose response waits for the disk.
func (c *Core) isDiskQueueFull() bool { return c.writes.unwrittenBytes > c.Limits.UnwrittenBytes }

func (c *Core) getPendingAppend() *AppendWork {
	if c.writes.pending == nil {
		c.writes.pending = &AppendWork{}
	}
	return c.writes.pending
}

// queueAppend merges a MsgStorageAppend into the pending work.
func (c *Core) queueAppend(message *raftpb.Message, mustSync bool) {
	work := c.getPendingAppend()
	if message.Snapshot != nil {
		c.writes.snapshot.isAccepted = true
		work.snapshot, work.Entries, mustSync = c.writes.snapshot.staged, nil, true
	}
	if len(message.Entries) > 0 && len(work.Entries) > 0 {
		firstIndex := work.Entries[0].GetIndex()
		work.Entries = work.Entries[:max(message.Entries[0].GetIndex(), firstIndex)-firstIndex]
	}
	work.Entries = append(work.Entries, message.Entries...)
	work.responses = append(work.responses, message.Responses...)
	work.mustSync = work.mustSync || mustSync
	sizeBytes := queuedItemOverheadBytes*len(message.Responses) + measureEntries(message.Entries)
	work.sizeBytes += sizeBytes
	c.writes.unwrittenBytes += sizeBytes
}

func measureEntries(entries []*raftpb.Entry) (sizeBytes int) {
	for _, entry := range entries {
		sizeBytes += queuedItemOverheadBytes + len(entry.Data)
	}
	return sizeBytes
}

// startAppend starts the pending work if the log is idle. It returns true if the work completed at once.
func (c *Core) startAppend() bool {
	work := c.writes.pending
	if work == nil || c.writes.running != nil || (work.snapshot != nil && c.writes.isApplying) {
		return false
	}
	c.writes.pending, c.writes.running, c.writes.appendStartedAt = nil, work, c.now
	if !work.mustSync {
		// Only the commit index changed. It is stored with the next write.
		c.FinishAppend()
		return true
	}
	work.term, work.vote, work.commit = c.term, c.vote, c.commit
	work.clusterID, work.voterCount = c.known.GetFinalClusterID(), len(c.known.GetVoterIDs())
	c.health.monitor.StartSync()
	c.host.StartAppend(work)
	return false
}

// FinishAppend reports that Disk.Append has returned without error.
func (c *Core) FinishAppend() {
	work := c.writes.running
	if work.mustSync {
		c.health.monitor.FinishSync()
	}
	c.writes.running = nil
	c.writes.unwrittenBytes -= work.sizeBytes
	if work.snapshot != nil {
		c.finishInstallation()
	}
	if work.newToken != nil && c.recovery.isVerifying {
		c.becomeVerified()
	}
	for i, response := range work.responses {
		if response.GetType() == raftpb.MsgVoteResp && !response.GetReject() && response.GetTerm() == c.term {
			c.extendElection(c.now - c.writes.appendStartedAt)
		}
		switch {
		case NodeID(response.GetTo()) != c.id:
			if !isSuperseded(response, work.responses[i+1:]) {
				c.sendRaftMessage(response)
			}
		case response.GetType() == raftpb.MsgVoteResp:
			c.stepVoteResponse(response)
		default:
			c.stepRaft(response)
		}
	}
	if len(work.Entries) > 0 {
		c.proposals.canForward, c.proposals.hasJustAcknowledged = true, true
	}
}

// isSuperseded reports whether response is an acknowledgement that a later one implies.
func isSuperseded(response *raftpb.Message, later []*raftpb.Message) bool {
	if response.GetType() != raftpb.MsgAppResp || response.GetReject() {
		return false
	}
	for _, next := range later {
		if next.GetTo() == response.GetTo() {
			return next.GetType() == raftpb.MsgAppResp && !next.GetReject() &&
				next.GetTerm() == response.GetTerm() && next.GetIndex() >= response.GetIndex()
		}
	}
	return false
}

func (c *Core) startApply() {
	if !c.writes.isApplying && c.writes.snapshot == nil && c.writes.applicableIndex > c.applied.Index {
		c.writes.isApplying = true
		c.health.monitor.StartApply()
		c.host.StartApply(c.writes.applicableIndex)
	}
}

// FinishApply reports that Disk.Apply has returned without error.
func (c *Core) FinishApply(result ApplyResult) {
	c.writes.isApplying = false
	c.health.monitor.FinishApply()
	last := result.entries[len(result.entries)-1]
	c.applied = raftlog.EntryID{Index: last.GetIndex(), Term: last.GetTerm()}
	for _, change := range result.changes {
		// An accepted snapshot has already replaced the library's configuration with a newer one.
		if change.err == nil && c.writes.snapshot == nil {
			c.reconfigureRaft(change.state)
			c.setCluster(change.state)
		}
		c.completeChange(change.requestID, change.err)
	}
	c.stepRaft(&raftpb.Message{Type: raftpb.MsgStorageApplyResp.Enum(), From: new(raft.LocalApplyThread), Entries: result.entries})
	for _, batch := range result.localBatches {
		c.completeBatch(batch)
	}
	c.requeueBatchesOfEndedTerms()
	c.releaseReads()
	if c.leading != nil {
		c.leading.isProposingBlocked = false
		for _, entry := range result.entries {
			if entry.GetTerm() == c.term && entry.GetType() == raftpb.EntryNormal {
				c.leading.unappliedBytes -= len(entry.Data)
			}
		}
	}
}

// OfferSnapshot steps a staged snapshot that member from has sent as the leader
// of term. If it returns false, the caller discards the snapshot.
func (c *Core) OfferSnapshot(from NodeID, incarnation, term uint64, staged StagedSnapshot) (isAccepted bool, err error) {
	last, encoded := staged.GetMetadata()
	cluster, err := membership.DecodeState(encoded)
	if err != nil {
		return false, err
	}
	if !c.AcceptsSnapshot(from, incarnation, term) || last.Term > term || c.hasDiscardedData() && isOlder(last, c.replacement.discardedThrough) {
		return false, fmt.Errorf("the snapshot of member %s from term %d is obsolete", from, term)
	}
	snapshot := &incomingSnapshot{staged: staged, last: last, cluster: cluster}
	c.writes.snapshot = snapshot
	c.stepRaft(&raftpb.Message{
		Type: raftpb.MsgSnap.Enum(), From: new(uint64(from)), Term: &term,
		Snapshot: &raftpb.Snapshot{Metadata: &raftpb.SnapshotMetadata{Index: &last.Index, Term: &last.Term, ConfState: newConfState(cluster)}},
	})
	if !snapshot.isAccepted {
		c.writes.snapshot = nil
	}
	return snapshot.isAccepted, nil
}

// AcceptsSnapshot reports whether a snapshot from the leader of term could be stepped now.
func (c *Core) AcceptsSnapshot(from NodeID, incarnation, term uint64) bool {
	return c.getPeer(from).incarnation == incarnation && term >= c.term && c.writes.snapshot == nil && c.followsTerm(term) && !c.isDiskExhausted()
}

func (c *Core) finishInstallation() {
	snapshot := c.writes.snapshot
	c.writes.snapshot = nil
	c.Logger.Info("installed a snapshot", "index", snapshot.last.Index, "term", snapshot.last.Term)
	c.applied = snapshot.last
	c.setCluster(snapshot.cluster)
	c.failRequestsCoveredBySnapshot(snapshot.last.Term)
	c.releaseReads()
}
