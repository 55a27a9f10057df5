package protocol

import (
	"errors"
	"fmt"
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"levee.example/levee/internal/base/version"
	"levee.example/levee/internal/replication/consensus/membership"
)

// maxQueuedChangeCount limits the membership changes that wait on one member.
const maxQueuedChangeCount = 2 * membership.MaxMemberCount

// ChangeCall is a membership change that this member's client has requested.
type ChangeCall struct {
	// Done is closed when the change is applied on this member, or has failed with Err.
	Done chan struct{}
	Err  error

	change   membership.Change
	deadline int64
	// sentTerm is the only term in which the change can be appended, or zero before it is sent.
	sentTerm uint64
}

type queuedChange struct {
	from   NodeID
	change membership.Change
	probe  changeProbe
	growth *growthRecord
}

// RequestChange asks the leader to check and propose change.
func (c *Core) RequestChange(change membership.Change) *ChangeCall {
	change.RequestID = c.Random.Uint64() | 1
	if change.Kind == membership.ChangeAdd {
		change.Member.ID = membership.NewNodeID(change.RequestID)
	}
	call := &ChangeCall{Done: make(chan struct{}), change: change, deadline: c.now + c.RequestTicks}
	c.changes = append(c.changes, call)
	if len(c.changes) > maxQueuedChangeCount {
		c.completeChange(change.RequestID, ErrOverloaded)
	}
	return call
}

// GetMember returns the subject of the change, with the ID chosen for a new member.
func (call *ChangeCall) GetMember() membership.Member { return call.change.Member }

// sendChanges sends each change that is unsent, or whose term has ended without it.
func (c *Core) sendChanges() {
	if len(c.changes) == 0 || c.leader == 0 {
		return
	}
	for _, call := range slices.Clone(c.changes) {
		if call.sentTerm == 0 || call.sentTerm < c.applied.Term {
			if call.sentTerm != 0 {
				// A delayed refusal of the former leader must not complete this attempt.
				call.change.RequestID += 2
			}
			call.sentTerm = c.term
			c.sendToLeader(changeRequest{Term: c.term, Change: call.change})
		}
	}
}

func (c *Core) completeChange(requestID uint64, err error) {
	c.changes = slices.DeleteFunc(c.changes, func(call *ChangeCall) bool {
		if call.change.RequestID != requestID {
			return false
		}
		call.Err = err
		close(call.Done)
		return true
	})
}

func (c *Core) expireChanges() {
	for len(c.changes) > 0 && c.changes[0].deadline <= c.now {
		call, err := c.changes[0], ErrTimeout
		if call.sentTerm == 0 {
			err = ErrNoLeader
		}
		c.completeChange(call.change.RequestID, err)
	}
}

// HandleRemoval stops the member after a peer has refused it as removed. Applying its own
// removal is not enough: until a peer has stored that, the others may need this member's vote.
func (c *Core) HandleRemoval() {
	for _, call := range slices.Clone(c.changes) {
		if call.change.Kind == membership.ChangeRemove && call.change.Member.ID == c.id {
			c.completeChange(call.change.RequestID, nil)
		}
	}
	c.setFatalError(ErrMemberRemoved)
}

func (c *Core) handleChangeRequest(from NodeID, request changeRequest) {
	switch {
	case request.Term != c.term:
	case len(c.leading.changeQueue) >= maxQueuedChangeCount:
		c.refuseChange(queuedChange{from: from, change: request.Change}, ErrOverloaded)
	default:
		c.leading.changeQueue = append(c.leading.changeQueue, queuedChange{from: from, change: request.Change})
	}
}

// queueOwnChange queues a change that the leader makes without a client, unless it is already queued.
func (c *Core) queueOwnChange(kind membership.ChangeKind, member membership.Member) {
	isQueued := slices.ContainsFunc(c.leading.changeQueue, func(queued queuedChange) bool {
		return queued.change.Kind == kind && queued.change.Member.ID == member.ID
	})
	if !isQueued {
		c.leading.changeQueue = append(c.leading.changeQueue, queuedChange{from: c.id, change: membership.Change{Kind: kind, Member: member}})
	}
}

func (c *Core) refuseChange(queued queuedChange, err error) {
	if queued.from == c.id {
		c.completeChange(queued.change.RequestID, err)
	} else {
		c.host.Send(queued.from, changeRefusal{RequestID: queued.change.RequestID, Error: *NewRemoteError(err)})
	}
}

// proposeChange proposes the next change once the previous one is applied, so each is checked against its real predecessor.
func (c *Core) proposeChange() {
	leading := c.leading
	if c.applied.Index < leading.changeIndex || leading.isProposingBlocked {
		return
	}
	if c.cluster.GetFinalClusterID() == 0 {
		c.proposeInitialization()
		return
	}
	if c.proposeUpgrade() {
		return
	}
	for len(leading.changeQueue) > 0 {
		queued := leading.changeQueue[0]
		err := c.checkChange(queued.change)
		// A new leader learns which members are active from their first status messages.
		dependsOnActivity := errors.Is(err, membership.ErrUnhealthy) || errors.Is(err, membership.ErrLearnerNotReady)
		if dependsOnActivity && queued.change.RequestID != 0 && c.now < leading.electedAt+c.ElectionTicks {
			return
		}
		var isPending bool
		if err == nil {
			isPending, err = c.probeDisks(&leading.changeQueue[0])
		}
		if err == nil && !isPending {
			isPending, err = c.recordGrowth(&leading.changeQueue[0])
		}
		if isPending {
			return
		}
		if err == nil && queued.change.Kind == membership.ChangeRemove && queued.change.Member.ID == c.id {
			// The requester repeats the change to the successor, so the cluster is never without a leader.
			// Each attempt blocks all proposals, so the attempts end with the request's timeout.
			if c.now < leading.changeQueue[0].probe.deadline+c.RequestTicks {
				if _, err = c.TransferLeadership(0); err == nil {
					leading.isProposingBlocked = true
					return
				}
			}
			err = fmt.Errorf("%w: no voter can take over from the leader", membership.ErrUnhealthy)
		}
		if err == nil && !c.appendChange(queued.change) {
			return
		}
		leading.changeQueue = slices.Delete(leading.changeQueue, 0, 1)
		if err == nil {
			return
		}
		c.refuseChange(queued, err)
	}
}

func (c *Core) appendChange(change membership.Change) bool {
	if change.Kind == membership.ChangeDemote {
		c.Logger.Warn("demoting an unreachable voter until it returns", "member", c.cluster.DescribeMember(change.Member.ID))
		c.leading.countedDemotedIDs = nil
	}
	if c.raft.ProposeConfChange(encodeChange(change)) != nil {
		c.leading.isProposingBlocked = true
		return false
	}
	c.drainReady()
	c.leading.changeIndex = c.lastEntry.Index
	return true
}

func (c *Core) checkChange(change membership.Change) error {
	if slices.Contains([]membership.ChangeKind{membership.ChangeInitialize, membership.ChangeReset, membership.ChangeUpgrade, membership.ChangeAdmit}, change.Kind) {
		return fmt.Errorf("a membership change of kind %q cannot be requested", change.Kind)
	}
	if err := change.Member.CheckSize(); err != nil {
		return err
	}
	if _, err := c.cluster.Apply(change); err != nil {
		return err
	}
	member, _ := c.cluster.GetMember(change.Member.ID)
	switch {
	case change.Kind == membership.ChangeStop && c.cluster.RestoreID != 0 && change.OlderClusterID != c.cluster.ClusterID:
		// A member of release 0.3.0 requests this while it has received none of the cluster's writes.
		return fmt.Errorf("the restored cluster may have writes, and does not stop for cluster %x", change.OlderClusterID)
	case change.Kind == membership.ChangeDemote && !c.shouldDemote(member.ID):
		return fmt.Errorf("member %s has answered, or another voter is unhealthy", member.ID)
	case change.Kind == membership.ChangeReinstate && !member.IsDemoted:
		return fmt.Errorf("member %s is not demoted", member.ID)
	case addsVoter(change) && c.RecordDefect != "" && c.isSoleVoter():
		return fmt.Errorf("the only voter %q adds no other without a reliable cluster record. Correct this and restart it: %s", c.Name, c.RecordDefect)
	case change.Kind == membership.ChangeAdd && change.Member.IsLearner && c.cluster.GetLearnerCount() >= c.MaxLearnerCount:
		return fmt.Errorf("%w: --max-learners is %d", membership.ErrTooManyLearners, c.MaxLearnerCount)
	case change.Kind == membership.ChangePublish && isPublished(c.cluster, member, change.Member):
		return fmt.Errorf("member %s has already published these attributes", member.ID)
	case change.Kind == membership.ChangePromote && change.RequestID != 0 && !member.IsLearner:
		return fmt.Errorf("%w: ID %s", membership.ErrMemberNotLearner, member.ID)
	case change.Kind == membership.ChangePromote && !c.isReadyToVote(member.ID) && c.enforcesRule(rulePromoteVerified):
		return fmt.Errorf("%w: ID %s", membership.ErrLearnerNotReady, member.ID)
	}
	return c.cluster.CheckQuorumIsKept(change, c.isVerifiedAndResponsive)
}

// isReadyToVote requires a Verified member that is close enough to the end of the log not to delay commits.
func (c *Core) isReadyToVote(id NodeID) bool {
	progress, _ := c.getProgress(id)
	return c.isVerifiedAndResponsive(id) && (progress.Match >= c.commit || progress.Match+1 >= c.log.GetFirstCachedIndex())
}

func (c *Core) promoteJoiningMembers() {
	for _, member := range c.cluster.Members {
		if member.IsJoining && (c.isReadyToVote(member.ID) || !c.enforcesRule(rulePromoteVerified)) {
			c.queueOwnChange(membership.ChangePromote, membership.Member{ID: member.ID})
		}
	}
}

func isPublished(cluster membership.State, member, attributes membership.Member) bool {
	return member.HasStarted && member.Name == attributes.Name && slices.Equal(member.ClientURLs, attributes.ClientURLs) &&
		(cluster.GetFormat() < version.Format3 || (member.Capacity == attributes.Capacity && member.TokenHash == attributes.TokenHash))
}

func (c *Core) sendStatus() {
	if c.leader == 0 {
		return
	}
	status := followerStatus{Term: c.term, AppliedIndex: c.applied.Index, IsVerified: c.recovery.isVerified, IsRelayed: c.relay.source != 0, DiskSpace: c.getReportedDiskSpace()}
	status.ReplacementBytes, status.HasDiscardedData = c.getRequestedReplacementBytes(), c.hasDiscardedData()
	if status.HasDiscardedData {
		// Each leader must still keep its snapshot within this size.
		status.ReplacementBytes = c.replacement.maxSnapshotBytes
	}
	if c.known.IsVoter(c.id) {
		status.SnapshotBytes, status.HeardIDs, status.HasDemotionUptime = c.retention.snapshotBytes, c.listHeardVoters(), c.now >= c.DemotionTicks
		status.Distance = c.health.monitor.GetDistance(c.known.GetVoterIDs())
	}
	status.MaxFormat, status.Epoch = c.MaxFormat, c.recovery.epoch
	status.Credit = c.diskCredit
	if c.leading == nil {
		status.Suspension = c.suspension.arbiter.GetReport()
	}
	attributes := membership.Member{Name: c.Name, ClientURLs: c.ClientURLs, Capacity: c.Capacity, TokenHash: membership.HashToken(c.ClusterToken)}
	if self, _ := c.known.GetMember(c.id); c.recovery.isVerified && !isPublished(c.known, self, attributes) {
		status.Attributes = &attributes
	}
	c.sendToLeader(status)
}

func (c *Core) handleFollowerStatus(from NodeID, status followerStatus) {
	if status.Term != c.term || !c.isCurrentEpoch(from, status.Epoch) {
		return
	}
	process := &c.leading.getFollower(from).process
	process.isVerified = process.isVerified || status.IsVerified
	process.appliedIndex = max(process.appliedIndex, status.AppliedIndex)
	process.maxFormat, process.heardIDs, process.hasDemotionUptime = status.MaxFormat, status.HeardIDs, status.HasDemotionUptime
	process.distance = status.Distance
	c.recordDiskReport(from, status)
	c.suspension.arbiter.SetReport(from, status.Suspension, c.now)
	c.updateSuspension()
	c.assignRelay(from, status)
	if status.Attributes != nil {
		c.queueOwnChange(membership.ChangePublish, membership.Member{
			ID: from, Name: status.Attributes.Name, ClientURLs: status.Attributes.ClientURLs, Capacity: status.Attributes.Capacity, TokenHash: status.Attributes.TokenHash,
		})
	}
}

// reconfigureRaft changes the library's configuration from c.cluster to next, one member at a time.
// Voters are added first, because the library refuses a configuration without one.
func (c *Core) reconfigureRaft(next membership.State) {
	apply := func(changeType raftpb.ConfChangeType, id NodeID) {
		c.raft.ApplyConfChange(&raftpb.ConfChange{Type: &changeType, NodeId: new(uint64(id))})
	}
	for _, id := range next.GetVoterIDs() {
		if !c.cluster.IsVoter(id) {
			apply(raftpb.ConfChangeAddNode, id)
		}
	}
	for _, member := range next.Members {
		if _, exists := c.cluster.GetMember(member.ID); !exists && !member.IsVoter() {
			apply(raftpb.ConfChangeAddLearnerNode, member.ID)
			if c.leading != nil {
				c.retention.holds[member.ID] = retentionHold{ID: member.ID, FirstIndex: 1}
			}
		}
	}
	for _, member := range c.cluster.Members {
		if _, exists := next.GetMember(member.ID); !exists {
			apply(raftpb.ConfChangeRemoveNode, member.ID)
			c.restartReadRounds()
		}
	}
}

func (c *Core) setCluster(cluster membership.State) {
	c.cluster = cluster
	if !supersedesKnown(cluster, c.known) {
		return
	}
	isUnanimousUpgrade := c.known.GetFinalClusterID() != 0 && cluster.GetFormat() > max(c.known.GetFormat(), version.MinPeerFormat)
	c.known = cluster
	c.adoptKnownEpochs()
	if isUnanimousUpgrade {
		c.recoverWithoutEpoch()
	}
	c.updateSuspension()
	c.Logger.Info("membership changed", "index", cluster.Index, "member_count", len(cluster.Members), "voters", fmt.Sprint(cluster.GetVoterIDs()))
	// The write stores the commit index, and updates the cluster ID and the voter count in the witness.
	c.getPendingAppend().mustSync = true
	for _, id := range cluster.RemovedIDs {
		delete(c.peers, id)
		c.health.monitor.RemovePeer(id)
		c.pacing.RemovePeer(id)
	}
}
