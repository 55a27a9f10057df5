package protocol

import (
	"fmt"

	"levee.example/levee/internal/base/version"
	"levee.example/levee/internal/replication/consensus/membership"
	"levee.example/levee/internal/replication/identity"
)

// handshakeLifetimeElectionTimeouts is how long a handshake or a status shows that its sender runs. A running member dials every other heartbeat.
const handshakeLifetimeElectionTimeouts = 5

// suspensionState connects the Core to the identity.Arbiter, which decides whether another cluster serves in place of this one.
type suspensionState struct {
	arbiter identity.Arbiter
	// change is the outstanding request for the result of arbiter.GetDueChange, or nil.
	change *ChangeCall
	// nextChangeAt limits the rate of requests, because a voter resets its mark while another member may keep setting it.
	nextChangeAt int64
	// reason is empty unless the member is suspended.
	reason string
}

func newSuspensionState(config *Config, stored Identity) suspensionState {
	start := identity.Start{ReplacesClusterID: config.ReplacesClusterID, CompletesRestore: config.CompletesRestore, FoundsRestore: stored.Known.IsNewlyRestored()}
	return suspensionState{arbiter: identity.NewArbiter(stored.NodeID, stored.Suspension, start, handshakeLifetimeElectionTimeouts*config.ElectionTicks)}
}

// GetSuspensionReason returns why the member must answer no client, with the remedy, or "".
func (c *Core) GetSuspensionReason() string { return c.suspension.reason }

// GetSuspensionRecord returns the current value of Identity.Suspension, which the Host stores.
func (c *Core) GetSuspensionRecord() identity.Record { return c.suspension.arbiter.GetRecord() }

// ArbitrateCaller takes the handshake of a dialer that AuthorizePeer has refused. dialsVoter is true if it expects one of its voters.
func (c *Core) ArbitrateCaller(peer Credentials, dialsVoter bool) identity.Verdict {
	if c.CheckClusterID(peer) == nil {
		return identity.VerdictUnrelated
	}
	// A Recovering member that cannot serve yet, or has since run in another cluster, may have the directory of an abandoned restore.
	isDirectoryCurrent := c.recovery.isVerified || ((c.leader != 0 || c.isSoleVoter()) && !c.HasRecordOfOtherCluster)
	verdict := c.suspension.arbiter.ObserveCaller(c.known, isDirectoryCurrent, newCaller(peer, dialsVoter), c.now)
	c.updateSuspension()
	return verdict
}

// ArbitrateAcceptor takes the credentials with which a member of another cluster has refused this one, at a listed peer URL of member id.
func (c *Core) ArbitrateAcceptor(id NodeID, peer Credentials) {
	if c.known.IsVoter(id) {
		c.suspension.arbiter.ObserveAcceptor(c.known, newCaller(peer, false))
		c.updateSuspension()
	}
}

func newCaller(peer Credentials, dialsVoter bool) identity.Caller {
	return identity.Caller{
		NodeID: peer.NodeID, ClusterID: peer.ClusterID, HasLeader: peer.HasLeader, CanVote: peer.History.CanVote,
		VoterCount: len(peer.History.Voters), DialsVoter: dialsVoter, CanBeSuspended: peer.MaxFormat >= version.Format3,
		PredecessorIDs: peer.History.PredecessorIDs, FoundingPredecessorID: peer.History.FoundingPredecessorID,
	}
}

// HandleRestoredVoter reports that the restored cluster clusterID has answered with identity.VerdictSuspendCaller at a listed peer URL of member id.
func (c *Core) HandleRestoredVoter(id NodeID, clusterID uint64) {
	c.suspension.arbiter.AddRestoredVoter(c.known, id, clusterID)
	c.updateSuspension()
}

// hasUnreplicatedConflict reports whether only this member knows that its cluster is suspended.
// It then takes part in no unanimous election, whose winner could serve before it has this member's status.
func (c *Core) hasUnreplicatedConflict() bool { return c.suspension.arbiter.GetReport().HasConflict }

func (c *Core) tickSuspension() {
	c.updateSuspension()
	suspension := &c.suspension
	if call := suspension.change; call != nil {
		select {
		case <-call.Done:
			if suspension.change = nil; call.Err == nil {
				suspension.arbiter.CompleteChange(call.change)
			}
		default:
			// A failed connection drops the request. These changes are idempotent, so the next tick repeats it.
			if c.now >= suspension.nextChangeAt {
				c.completeChange(call.change.RequestID, ErrTimeout)
			}
		}
	} else if change, isDue := suspension.arbiter.GetDueChange(c.known); isDue && c.now >= suspension.nextChangeAt {
		if change.Kind == membership.ChangeReplace {
			change.RevisionFloor = c.GetRevisionFloor()
		}
		suspension.change, suspension.nextChangeAt = c.RequestChange(change), c.now+c.ElectionTicks
	}
}

// updateSuspension runs in every tick, and after every input of the arbiter.
func (c *Core) updateSuspension() {
	previous := c.suspension.reason
	c.suspension.arbiter.DeleteObsoleteCauses(c.known, c.now)
	switch c.suspension.reason = c.suspension.arbiter.FindSuspensionReason(c.known, c.leading != nil); {
	case previous == "" && c.suspension.reason != "":
		c.Logger.Error("refusing all clients", "reason", c.suspension.reason)
		c.sendStatus()
	case previous != "" && c.suspension.reason == "":
		c.Logger.Info("accepting clients again, because the suspension has ended")
	}
}

// failSuspendedRequests runs at the start of Flush, so a suspended member sends no request and acknowledges none.
// A leader also drops the requests of the other members, as a lost connection would.
func (c *Core) failSuspendedRequests() {
	if c.suspension.reason == "" {
		return
	}
	err := fmt.Errorf("%w: %s", ErrNoLeader, c.suspension.reason)
	c.failBatches(ErrTimeout, func(*sentBatch) bool { return true })
	c.failUnsent(err, func(*Proposal) bool { return true })
	c.failReads(err)
	if leading := c.leading; leading != nil {
		leading.queue, leading.queueBytes, leading.reads.waiting, leading.reads.inRounds = nil, 0, nil, nil
		leading.credits.DropQueuedBatches()
	}
}
