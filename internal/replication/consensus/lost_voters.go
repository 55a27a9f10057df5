package consensus

import (
	"context"
	"fmt"
	"time"

	"levee.example/levee/internal/base/wait"
)

// DeclareLost lets the other voters elect a leader without lostIDs, although their disks are unverified, and returns once
// those members are removed. It needs no leader. protocol.Core.DeclareLost states the risk.
// The winner of that election removes them before it serves, even if this call has failed or ctx has ended.
func (n *Node) DeclareLost(ctx context.Context, lostIDs []NodeID) error {
	if err := n.startDeclaration(ctx, lostIDs); err != nil {
		return err
	}
	defer func() {
		if n.lockCore() {
			n.core.WithdrawLostVoters()
			n.unlock()
		}
	}()
	if err := n.completeDeclaration(ctx, lostIDs); err != nil {
		return fmt.Errorf("the outcome is unknown, and the members may still be removed: %w. "+
			"Keep them stopped, and repeat the command for those that are still listed", err)
	}
	return nil
}

// startDeclaration waits until the process has run for an election timeout. Before that, a running voter may not have answered a ping yet.
func (n *Node) startDeclaration(ctx context.Context, lostIDs []NodeID) error {
	for n.lockCore() {
		if n.core.GetUptimeTicks() >= n.config.ElectionTicks {
			defer n.unlock()
			return n.core.DeclareLost(lostIDs)
		}
		n.unlock()
		if err := wait.SleepFor(ctx, n.options.getTickInterval()); err != nil {
			return err
		}
	}
	return fmt.Errorf("this member has not joined a cluster, or is stopping: %s", n.GetStatus().WaitingReason)
}

// completeDeclaration waits until ctx ends while there is a leader, because the quorum may include a voter that must first catch up.
func (n *Node) completeDeclaration(ctx context.Context, lostIDs []NodeID) error {
	lastLeaderTime := time.Now()
	for status := n.GetStatus(); status.Leader == 0 || !status.IsServing; status = n.GetStatus() {
		if status.Leader != 0 {
			lastLeaderTime = time.Now()
		}
		if time.Since(lastLeaderTime) > 2*n.options.RequestTimeout || n.ctx.Err() != nil || wait.SleepFor(ctx, n.options.getTickInterval()) != nil {
			return fmt.Errorf("this member does not serve: %s", status.WaitingReason)
		}
	}
	for _, id := range lostIDs {
		if err := n.RemoveMember(ctx, id); err != nil && !n.hasRemovedMember(ctx, id) {
			return fmt.Errorf("remove member %s: %w", id, err)
		}
	}
	return nil
}

// hasRemovedMember waits for a linearizable read, because the leader can refuse a removal before this member has applied its own.
func (n *Node) hasRemovedMember(ctx context.Context, id NodeID) bool {
	_ = n.WaitLinearizable(ctx) // After an error, the applied state decides.
	return n.view.Load().known.IsRemoved(id)
}
