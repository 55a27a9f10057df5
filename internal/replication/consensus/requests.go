package consensus

import (
	"context"
	"errors"
	"fmt"
	"time"

	"levee.example/levee/internal/replication/capacity"
	"levee.example/levee/internal/replication/consensus/membership"
	"levee.example/levee/internal/replication/consensus/protocol"
)

// WaitServing returns nil once the member may answer clients: its disk is verified
// and it belongs to a cluster. From then on it takes no lock. It waits for at most
// the request timeout, and then returns ErrNoLeader with the reason.
func (n *Node) WaitServing(ctx context.Context) error {
	if n.hasBegunServing() {
		return nil
	}
	select {
	case <-n.serving:
		return nil
	case <-n.ctx.Done():
		return ErrStopped
	case <-ctx.Done():
		return fmt.Errorf("%w: %s: %w", ErrNoLeader, n.GetStatus().WaitingReason, ctx.Err())
	case <-time.After(n.options.RequestTimeout):
		return fmt.Errorf("%w: %s", ErrNoLeader, n.GetStatus().WaitingReason)
	}
}

func (n *Node) hasBegunServing() bool {
	select {
	case <-n.serving:
		return true
	default:
		return false
	}
}

// GetRequestTimeout returns Options.RequestTimeout.
func (n *Node) GetRequestTimeout() time.Duration { return n.options.RequestTimeout }

// lockServingCore is lockCore for client requests.
func (n *Node) lockServingCore(ctx context.Context) error {
	if err := n.WaitServing(ctx); err != nil {
		return err
	}
	if n.lockForClient(); !n.keepLockIfRunning() {
		return ErrStopped
	}
	return nil
}

// Propose commits data at most once, through the leader, and returns the Result
// that this member's StateMachine has set. data must not be modified afterwards.
//
// A request outlives a leader change: it is proposed again if it provably was not committed.
// After ErrNoLeader, ErrOverloaded and ErrRequestTooLarge it is not committed and never will be.
// After any other error it may be. If ctx has ended, the error also wraps ctx.Err().
func (n *Node) Propose(ctx context.Context, data []byte) (result any, err error) {
	return n.ProposeWithOptions(ctx, data, ProposalOptions{})
}

// ProposalOptions describes a request beyond its data.
type ProposalOptions struct {
	// Charge is the most disk space that the request can take. If a majority lacks it, the error is a *capacity.Refusal.
	Charge capacity.Amounts
	// AwaitsApply excludes the time in which this member applies entries from the request timeout.
	AwaitsApply bool
}

// ProposeWithOptions is Propose with options.
func (n *Node) ProposeWithOptions(ctx context.Context, data []byte, options ProposalOptions) (result any, err error) {
	defer func() {
		// The caller repeats most requests that lack disk credit.
		if _, isRefusal := errors.AsType[*capacity.Refusal](err); err != nil && !isRefusal {
			n.metrics.proposalsFailed.Inc()
		}
	}()
	if limitBytes := n.options.getMaxProposalBytes(); len(data) > limitBytes {
		return nil, fmt.Errorf("%w: %d bytes exceed the limit of %d", ErrRequestTooLarge, len(data), limitBytes)
	}
	if err := n.lockServingCore(ctx); err != nil {
		return nil, err
	}
	if err := n.checkPeerLimitsLocked(len(data)); err != nil {
		n.unlock()
		return nil, err
	}
	proposal := n.proposals.Get().(*protocol.Proposal)
	proposal.Data, proposal.AwaitsApply, proposal.Charge = data, options.AwaitsApply, options.Charge
	err = n.core.Propose(proposal)
	n.unlock()
	if err != nil {
		return nil, err
	}
	select {
	case <-proposal.Signal:
	case <-ctx.Done():
		if err := n.abandonProposal(proposal); err != nil {
			return nil, fmt.Errorf("%w: %w", err, ctx.Err())
		}
	}
	result, err = proposal.Result, proposal.Err
	proposal.Data, proposal.Result, proposal.Err = nil, nil, nil
	n.proposals.Put(proposal)
	return result, err
}

// checkPeerLimitsLocked refuses a request that another member has too little memory to replicate.
func (n *Node) checkPeerLimitsLocked(sizeBytes int) error {
	if sizeBytes <= n.config.Limits.BatchBytes {
		return nil
	}
	for _, member := range n.core.GetKnownCluster().Members {
		if limitBytes := n.getProposalLimitLocked(member); sizeBytes > limitBytes {
			n.options.Logger.Warn("refusing a request that is too large for the --memory-budget and --max-request-bytes of another member",
				"member", member.ID, "request_bytes", sizeBytes, "limit_bytes", limitBytes)
			return fmt.Errorf("%w: %d bytes exceed the limit of %d on member %s", ErrRequestTooLarge, sizeBytes, limitBytes, member.ID)
		}
	}
	return nil
}

// abandonProposal returns nil if the proposal has completed in the meantime.
func (n *Node) abandonProposal(proposal *protocol.Proposal) error {
	n.lockForClient()
	defer n.mutex.Unlock()
	select {
	case <-proposal.Signal:
		return nil
	default:
		return n.core.AbandonProposal(proposal)
	}
}

func waitUntilClosed(ctx context.Context, channel <-chan struct{}) error {
	select {
	case <-channel:
		return nil
	case <-ctx.Done():
		return fmt.Errorf("%w: %w", ErrTimeout, ctx.Err())
	}
}

// WaitLinearizable returns once this member has applied every request that was committed before the call.
func (n *Node) WaitLinearizable(ctx context.Context) error {
	batch, err := n.requestRead(ctx)
	if err != nil {
		return err
	}
	if err := waitUntilClosed(ctx, batch.Applied); err != nil {
		return err
	}
	return batch.Err
}

// ConfirmLeadership returns nil if a quorum has confirmed, after the call began,
// that this member is the leader of term. It does not wait for apply.
func (n *Node) ConfirmLeadership(ctx context.Context, term uint64) error {
	current := n.view.Load()
	if current.leader != current.id || current.term != term {
		return ErrLeaderChanged
	}
	batch, err := n.requestRead(ctx)
	if err != nil {
		return err
	}
	select {
	case <-batch.Confirmed:
	case <-current.leadershipChanged:
		return ErrLeaderChanged
	case <-ctx.Done():
		return fmt.Errorf("%w: %w", ErrTimeout, ctx.Err())
	}
	if batch.LeaderTerm != term {
		return ErrLeaderChanged
	}
	return nil
}

// AddMember adds a member and returns it with its new ID. A voter replicates
// without voting at first, and the leader promotes it when it has caught up.
func (n *Node) AddMember(ctx context.Context, peerURLs []string, isLearner bool) (Member, error) {
	peerURLs, err := membership.NormalizePeerURLs(peerURLs)
	if err != nil {
		return Member{}, err
	}
	return n.changeMembership(ctx, membership.ChangeAdd, Member{PeerURLs: peerURLs, IsLearner: isLearner})
}

// RemoveMember removes a member permanently. That member stops with ErrMemberRemoved.
func (n *Node) RemoveMember(ctx context.Context, id NodeID) error {
	_, err := n.changeMembership(ctx, membership.ChangeRemove, Member{ID: id})
	return err
}

// UpdateMember replaces the peer URLs of a member.
func (n *Node) UpdateMember(ctx context.Context, id NodeID, peerURLs []string) error {
	peerURLs, err := membership.NormalizePeerURLs(peerURLs)
	if err == nil {
		_, err = n.changeMembership(ctx, membership.ChangeUpdate, Member{ID: id, PeerURLs: peerURLs})
	}
	return err
}

// PromoteMember makes a learner a voter. It returns ErrLearnerNotReady until the learner has caught up.
func (n *Node) PromoteMember(ctx context.Context, id NodeID) error {
	_, err := n.changeMembership(ctx, membership.ChangePromote, Member{ID: id})
	return err
}

// changeMembership returns after this member has applied the change, so GetMembers shows it.
func (n *Node) changeMembership(ctx context.Context, kind membership.ChangeKind, member Member) (Member, error) {
	if err := n.lockServingCore(ctx); err != nil {
		return Member{}, err
	}
	call := n.core.RequestChange(membership.Change{Kind: kind, Member: member})
	n.unlock()
	if err := waitUntilClosed(ctx, call.Done); err != nil {
		return Member{}, err
	}
	if call.Err == nil && (kind == membership.ChangePromote || kind == membership.ChangeRemove && member.ID != n.view.Load().id) {
		// Voters that do not know of the commit cannot elect a leader by the new majority. The heartbeats
		// that confirm a read tell them. The change has succeeded even if that fails.
		_ = n.WaitLinearizable(ctx)
	}
	// The goroutine that has completed the call publishes the new member list before it unlocks.
	n.mutex.Lock()
	defer n.mutex.Unlock()
	return call.GetMember(), call.Err
}
