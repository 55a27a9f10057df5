// Package protocol is the deterministic part of consensus: Raft, proposal
// batching, reads, membership, log retention and disk recovery. Ticks, messages
// and completed work go into a Core; messages and new work come out through its
// Host. It has no goroutines, sockets or clock of its own, so the same code runs in
// production and in the seeded simulation.
package protocol

import (
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"levee.example/levee/internal/replication/capacity"
	"levee.example/levee/internal/replication/consensus/membership"
	"levee.example/levee/internal/replication/consensus/pacing"
	"levee.example/levee/internal/replication/leadership"
	"levee.example/levee/internal/storage/raftlog"
)

// maxInflightMessageCount limits the unacknowledged appends of one follower. Limits.WindowBytes normally binds first.
const maxInflightMessageCount = 512

// Core is the protocol state of one member. It is not safe for concurrent use.
// After any number of other calls, its owner calls Flush.
type Core struct {
	*Config
	id      NodeID
	host    Host
	log     Log
	raft    *raft.RawNode
	storage *raftStorage
	// now counts ticks.
	now int64
	// err is the reason why the member must stop.
	err error

	// These mirror the Raft library's state after every step.
	role       raft.StateType
	leader     NodeID
	term, vote uint64
	commit     uint64
	lastEntry  raftlog.EntryID

	applied raftlog.EntryID
	// cluster is the state at applied, and defines Raft's configuration. known is at least as new.
	cluster, known membership.State
	// unappliedChanges is in index order.
	unappliedChanges []unappliedChange
	peers            map[NodeID]*peerState
	// startCommit is the last committed entry at start. Clients are served once it is applied.
	startCommit raftlog.EntryID

	learnerAppends learnerAppends
	health         healthState
	pacing         *pacing.Scheduler

	writes        writeState
	election      electionState
	recovery      recoveryState
	secondCluster secondClusterState
	suspension    suspensionState
	proposals     proposalState
	reads         readState
	changes       []*ChangeCall
	retention     retentionState
	relay         relayState
	diskSpace     DiskSpace
	diskCredit    capacity.Credit
	replacement   replacementState
	// disputeCheck is nil before SetDisputeCheck.
	disputeCheck func() bool
	// growth is the latest call of Host.StartGrowthRecord, or nil.
	growth *growthRecord
	// relayFetches holds the learners' requests that wait for a new committed entry.
	relayFetches map[NodeID]relayFetch
	// leading is non-nil exactly while role is StateLeader. It lives for one term.
	leading *leaderState
	// lastAcknowledgement is the last successful MsgAppResp sent in this tick.
	lastAcknowledgement raftlog.EntryID
	readAheadCount      int
}

// peerState outlives terms.
type peerState struct {
	// incarnation is the peer's confirmed process start. Messages of others are dropped.
	incarnation uint64
	// committed is the newest entry of the History in the peer's last handshake.
	committed raftlog.EntryID
	// isConnected is true from HandleRoundTrip until HandleDisconnected.
	isConnected bool
	// heardUntil is Config.DemotionTicks after the peer's last message or answer to a ping, or zero.
	heardUntil int64
	// isSendingSnapshot is true between Host.StartSnapshot and FinishSnapshot.
	isSendingSnapshot bool
}

// NewCore returns the Core for an opened disk.
func NewCore(config *Config, disk *Disk, host Host) (*Core, error) {
	c := &Core{
		Config: config, id: disk.identity.NodeID, host: host, log: disk.Log,
		term: disk.state.Term, vote: disk.state.Vote, commit: disk.state.Commit, startCommit: getEntry(disk.Log, disk.state.Commit),
		lastEntry: getLastEntry(disk.Log), applied: disk.applied,
		cluster: disk.cluster, known: disk.identity.Known, peers: map[NodeID]*peerState{}, relayFetches: map[NodeID]relayFetch{},
	}
	if c.known.ClusterID == 0 {
		c.cluster = c.known
	}
	record, err := disk.Witness.Read()
	if err != nil {
		return nil, err
	}
	c.recovery = recoveryState{isVerified: disk.isVerified, hasLostData: record != nil && !record.IsValid, isGrowthRefused: disk.identity.IsGrowthRefused}
	if disk.identity.HasLostLog && disk.state.Token == [16]byte{} && c.enforcesRule(ruleLostLog) {
		c.recovery.hasLostData = true
	}
	if disk.isVerified {
		c.recovery.epoch = decodeEpochToken(disk.state.Token)
	}
	if c.unappliedChanges, err = disk.readUnappliedChanges(); err != nil {
		return nil, err
	}
	c.adoptKnownEpochs()
	c.suspension, c.secondCluster = newSuspensionState(config, disk.identity), newSecondClusterState(config)
	c.updateSuspension()
	if disk.hasForcedCluster {
		// If the directory is an old copy, the cluster of an earlier forced recovery may be running.
		c.resetElectionTimeout()
	}
	c.health.monitor, c.pacing = c.newMonitor(), pacing.NewScheduler(host)
	c.replacement.discardedThrough = disk.identity.DiscardedThrough
	c.reads.nextID = config.Incarnation
	c.retention.holds = map[NodeID]retentionHold{}
	c.storage = &raftStorage{core: c}
	c.raft, err = raft.NewRawNode(&raft.Config{
		ID: uint64(c.id), ElectionTick: int(config.ElectionTicks), HeartbeatTick: TicksPerHeartbeat,
		Storage: c.storage, Applied: c.applied.Index, Logger: raftLogger{config.Logger},
		AsyncStorageWrites: true, PreVote: true, CheckQuorum: true, ReadOnlyOption: raft.ReadOnlySafe,
		DisableProposalForwarding: true, StepDownOnRemoval: true,
		MaxSizePerMsg:            uint64(config.Limits.BatchBytes),
		MaxInflightMsgs:          maxInflightMessageCount,
		MaxInflightBytes:         uint64(config.Limits.WindowBytes),
		MaxCommittedSizePerReady: uint64(config.Limits.ApplyBytes),
	})
	if err != nil {
		return nil, err
	}
	c.drainReady()
	return c, nil
}

// GetError returns the reason why the member must stop, or nil.
func (c *Core) GetError() error { return c.err }

func (c *Core) setFatalError(err error) {
	if c.err == nil {
		c.err = err
	}
}

func (c *Core) getPeer(id NodeID) *peerState {
	peer := c.peers[id]
	if peer == nil {
		peer = &peerState{}
		c.peers[id] = peer
	}
	return peer
}

// Tick advances time by 1/TicksPerHeartbeat of the heartbeat interval.
func (c *Core) Tick() {
	c.now++
	c.lastAcknowledgement = raftlog.EntryID{}
	c.tickHealth()
	if c.leading != nil {
		c.tickLeader()
	} else {
		c.tickElection()
	}
	if c.now%TicksPerHeartbeat == 0 {
		c.sendStatus()
		c.requestAdmission()
	}
	c.tickPoll()
	c.tickProposals()
	c.tickReads()
	c.tickRelay()
	c.tickReplacement()
	c.learnerAppends.expireAppends(c.now)
	c.expireChanges()
	c.tickGrowth()
	c.tickSecondClusterStop()
	c.tickSuspension()
}

// SetPeerIncarnation records the process that a round trip has confirmed behind a node ID.
func (c *Core) SetPeerIncarnation(id NodeID, incarnation uint64) {
	peer := c.getPeer(id)
	if peer.incarnation == incarnation {
		return
	}
	peer.incarnation = incarnation
	c.health.monitor.RemovePeer(id)
	if c.leading != nil {
		c.leading.getFollower(id).process = followerProcess{}
	}
}

// HandleConnected reports that messages to id may have been lost, and can be sent again.
func (c *Core) HandleConnected(id NodeID) {
	c.suspension.arbiter.RemoveRestoredVoter(id, c.now)
	if c.leading != nil {
		c.raft.ReportUnreachable(uint64(id))
	} else if id == c.leader {
		c.resendBatches()
		c.resendRead()
	}
	c.requestAdmission()
}

// HandleRoundTrip reports that member id has answered a ping. minRoundTrip is the lowest recent round-trip time.
func (c *Core) HandleRoundTrip(id NodeID, minRoundTrip time.Duration) {
	c.setPeerConnected(id, true)
	c.recordHeardPeer(id)
	c.health.monitor.ObserveRoundTrip(id, minRoundTrip)
	c.pacing.SetRoundTrip(id, minRoundTrip)
	c.updatePacing()
}

func (c *Core) updatePacing() { c.pacing.UpdateLinks(c.id, c.leader, c.known.GetVoterIDs()) }

// HandleTimer reports that the timer of Host.SetTimer has expired.
func (c *Core) HandleTimer() { c.pacing.HandleTimer() }

func (c *Core) setPeerConnected(id NodeID, isConnected bool) {
	if peer := c.peers[id]; peer != nil {
		peer.isConnected = isConnected
	}
}

// HandleDisconnected reports that the connection to id has failed.
func (c *Core) HandleDisconnected(id NodeID) {
	c.setPeerConnected(id, false)
	c.health.monitor.ForgetRoundTrip(id)
	c.pacing.RemovePeer(id)
	c.updatePacing()
	if c.leading != nil {
		c.leading.getFollower(id).process.activeUntil = c.now
	} else if id == c.leader {
		c.forgetLeader()
	}
}

// Step handles a message that a process of member from has sent.
func (c *Core) Step(from NodeID, incarnation uint64, message Message) {
	if c.known.IsRemoved(from) || (c.getPeer(from).incarnation != incarnation && c.enforcesRule(ruleIncarnationCheck)) {
		return
	}
	c.recordHeardPeer(from)
	switch message := message.(type) {
	case raftMessage:
		c.handleRaftMessage(from, message)
	case healthProbe:
		c.health.monitor.HandleProbe(from, leadership.Probe(message))
	case healthReport:
		c.health.monitor.HandleReport(from, leadership.Report(message))
		c.replaceSilentLeader()
	case forwardRefusal:
		c.handleForwardRefusal(message)
	case readResponse:
		c.confirmReads(message.ID, message.Index, 0)
	case readGrant:
		c.handleReadGrant(message)
	case termRequest:
		c.handleTermRequest(from, message)
	case termResponse:
		c.handleTermResponse(from, incarnation, message)
	case retentionNotice:
		c.handleRetentionNotice(from, message)
	case relayAssignment:
		c.handleRelayAssignment(from, message)
	case relayFetch:
		c.learnerAppends.acknowledgeEntries(from, message.AfterIndex)
		c.relayFetches[from] = message
	case relayedAppend:
		c.handleRelayedAppend(from, message)
	case changeRefusal:
		c.completeChange(message.RequestID, &message.Error)
	case admission:
		c.handleAdmission(message)
	case pollRequest:
		c.handlePollRequest(from, message)
	case pollResponse:
		c.handlePollResponse(from, incarnation, message)
	default:
		if c.leading != nil {
			c.stepLeader(from, message)
		}
	}
}

// Flush turns the accumulated input into messages and work.
func (c *Core) Flush() {
	if c.err != nil {
		return
	}
	c.failSuspendedRequests()
	c.advanceRecovery()
	c.advanceElection()
	c.sendChanges()
	c.startRead()
	// An append that needs no fsync completes at once, and its responses can enable more work.
	for isComplete := false; !isComplete; {
		c.sendBatches()
		if c.leading != nil {
			c.advanceLeader()
		}
		isComplete = !c.startAppend()
	}
	c.startApply()
	c.sendRelayFetch()
	c.serveRelayFetches()
	if c.leading != nil {
		c.sendDeferredAppends()
	}
}

// stepRaft passes message to the Raft library and handles the output.
func (c *Core) stepRaft(message *raftpb.Message) {
	// The only errors are for responses from members outside the configuration, which are dropped.
	_ = c.raft.Step(message)
	c.drainReady()
}

func (c *Core) drainReady() {
	for c.raft.HasReady() {
		c.storage.mode = readForApply
		ready := c.raft.Ready()
		c.storage.mode = readForReplication
		c.mirrorState(&ready)
		for _, message := range ready.Messages {
			switch {
			case message.GetType() == raftpb.MsgStorageAppend:
				c.queueAppend(message, ready.MustSync)
			case message.GetType() == raftpb.MsgStorageApply:
				// raftStorage.Entries has set applicableIndex.
			case message.GetType() == raftpb.MsgVote && c.enforcesRule(ruleHoldVoteRequests):
				// The library would send it before the candidate's own vote is durable.
				work := c.getPendingAppend()
				work.responses = append(work.responses, message)
			default:
				c.sendRaftMessage(message)
			}
		}
		for _, state := range ready.ReadStates {
			c.finishReadRound(state)
		}
	}
}

func (c *Core) mirrorState(ready *raft.Ready) {
	previousTerm, previousVote, previousRole, previousLeader := c.term, c.vote, c.role, c.leader
	if ready.HardState != nil {
		c.term, c.vote, c.commit = ready.GetTerm(), ready.GetVote(), ready.GetCommit()
		c.pacing.RecordCompletion(pacing.Entry, c.commit)
	}
	if ready.SoftState != nil {
		c.role, c.leader = ready.RaftState, NodeID(ready.Lead)
	}
	if metadata := ready.Snapshot.GetMetadata(); metadata.GetIndex() != 0 {
		c.lastEntry = raftlog.EntryID{Index: metadata.GetIndex(), Term: metadata.GetTerm()}
		c.unappliedChanges = nil
	}
	if count := len(ready.Entries); count > 0 {
		c.lastEntry = raftlog.EntryID{Index: ready.Entries[count-1].GetIndex(), Term: ready.Entries[count-1].GetTerm()}
		c.trackUnappliedChanges(ready.Entries)
	}
	if c.leader != 0 {
		c.election.leaderlessTermCount = 0
	} else if c.term != previousTerm {
		c.election.leaderlessTermCount++
	}
	if c.term != previousTerm || c.vote != previousVote || (previousRole == raft.StateLeader && c.role != raft.StateLeader) {
		c.resetElectionTimeout()
	}
	if c.term != previousTerm || c.leader != previousLeader {
		c.handleLeaderChange()
	}
}

func (c *Core) handleLeaderChange() {
	c.leading, c.relay = nil, relayState{}
	c.retention.neededSnapshotBytes, c.retention.isCommitBlocked = 0, false
	c.health.sampledIndex, c.health.lastHeartbeatAt = 0, c.now
	if c.leader == 0 {
		return
	}
	c.health.monitor.ResetSilence()
	c.pacing.ResetRounds()
	c.updatePacing()
	c.Logger.Info("leader is known", "leader", c.leader, "term", c.term)
	c.recovery.poll, c.recovery.pollOutcome = nil, ""
	if c.role == raft.StateLeader {
		c.becomeLeader()
	} else {
		// A follower forgets its leader when their connection fails, and may reconnect before it hears from it again.
		c.resendBatches()
	}
	c.proposals.canForward = true
	c.resendRead()
	c.sendStatus()
}

// handleRaftMessage filters a peer's Raft message and steps it.
func (c *Core) handleRaftMessage(from NodeID, message raftMessage) {
	*message.From = uint64(from)
	messageType := message.GetType()
	// The library answers a heartbeat of an earlier term through the disk's queue.
	isHeartbeat := (messageType == raftpb.MsgHeartbeat && message.GetTerm() >= c.term) || messageType == raftpb.MsgHeartbeatResp
	// A leader has a bounded number of entries to commit, and a later term ends its leadership once.
	isNeededByLeader := c.leading != nil && (messageType == raftpb.MsgAppResp || message.GetTerm() > c.term)
	// While the disk is behind, messages that add to its queue are dropped. The leader resends entries.
	isOverLimit := !isHeartbeat && !isNeededByLeader && c.isDiskQueueFull()
	if isOverLimit || (messageType == raftpb.MsgApp && c.refusesEntries()) || !c.acceptsRaftMessage(from, message) || !c.filterWithoutData(message.Message) {
		return
	}
	switch messageType {
	case raftpb.MsgTimeoutNow:
		c.election.transferTerm, c.election.transferDeadline = message.GetTerm(), c.now+c.ElectionTicks
		if string(message.Context) == operatorTransferContext {
			c.election.operatorTerm = message.GetTerm() + 1
		}
	case raftpb.MsgAppResp:
		if !message.GetReject() {
			c.learnerAppends.acknowledgeEntries(from, message.GetIndex())
		}
		c.stepRaft(message.Message)
	case raftpb.MsgPreVote:
		c.stepPreVoteRequest(message.Message)
	case raftpb.MsgVoteResp:
		c.stepVoteResponse(message.Message)
	case raftpb.MsgVote:
		c.stepVoteRequest(from, message)
	default:
		c.stepRaft(message.Message)
	}
	if message.GetTerm() != c.term {
		return
	}
	if from == c.leader {
		c.resetElectionTimeout()
		c.health.monitor.ObserveLeaderMessage()
		if messageType == raftpb.MsgHeartbeat {
			c.health.lastHeartbeatAt = c.now
		}
	} else if c.leading != nil {
		c.leading.getFollower(from).process.activeUntil = c.now + c.ElectionTicks
	}
}

// sendRaftMessage sends message unless it would tell the receiver nothing new.
func (c *Core) sendRaftMessage(message *raftpb.Message) {
	to := NodeID(message.GetTo())
	outgoing := raftMessage{Message: message}
	switch message.GetType() {
	case raftpb.MsgApp, raftpb.MsgHeartbeat:
		if c.leading != nil && !c.filterLeaderMessage(message) {
			return
		}
	case raftpb.MsgAppResp:
		// Every commit notification would otherwise repeat the last acknowledgement.
		acknowledgement := raftlog.EntryID{Index: message.GetIndex(), Term: message.GetTerm()}
		if !message.GetReject() && to == c.leader {
			if acknowledgement == c.lastAcknowledgement {
				return
			}
			c.lastAcknowledgement = acknowledgement
			if c.relay.source != 0 && !c.known.IsVoter(c.id) {
				c.relay.acknowledgement = message
				return
			}
		}
	case raftpb.MsgTimeoutNow:
		if c.leading != nil && to == c.leading.operatorTransferee {
			message.Context = []byte(operatorTransferContext)
		}
	case raftpb.MsgVote:
		if campaign := c.recovery.campaign; campaign != nil && campaign.term == message.GetTerm() {
			outgoing.PolledIncarnation = campaign.incarnations[to]
		}
	}
	if to != 0 {
		c.sendWithEpoch(to, outgoing)
	}
}

// Stop fails every pending request. The Core must not be used afterwards.
func (c *Core) Stop() {
	c.setFatalError(ErrStopped)
	c.failProposals(ErrStopped)
	c.failReads(ErrStopped)
	for len(c.changes) > 0 {
		c.completeChange(c.changes[0].change.RequestID, ErrStopped)
	}
}
