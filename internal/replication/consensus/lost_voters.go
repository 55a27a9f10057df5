package consensus

import (
	"context"
	"fmt"

	"levee.example/levee/internal/base/wait"
)

// DeclareLost lets the other voters elect a leader without lostIDs, although their disks are unverified, and then
// removes those members. It needs no leader. protocol.Core.DeclareLost states the risk.
func (n *Node) DeclareLost(lostIDs []NodeID) error {
	if !n.lockCore() {
		return fmt.Errorf("this member has not joined a cluster, or is stopping: %s", n.GetStatus().WaitingReason)
	}
	err := n.core.DeclareLost(lostIDs)
	n.unlock()
	if err != nil {
		return err
	}
	defer func() {
		if n.lockCore() {
			n.core.WithdrawLostVoters()
			n.unlock()
		}
	}()
	// The caller cannot cancel, because an election must be followed by the removals.
	ctx, cancel := context.WithTimeout(n.ctx, 2*n.options.RequestTimeout)
	defer cancel()
	for status := n.GetStatus(); status.WaitingReason != ""; status = n.GetStatus() {
		if wait.SleepFor(ctx, n.options.getTickInterval()) != nil {
			return fmt.Errorf("no member was removed, because this member does not serve: %s", status.WaitingReason)
		}
	}
	for _, id := range lostIDs {
		if err := n.RemoveMember(n.ctx, id); err != nil {
			return fmt.Errorf("remove member %s: %w; repeat the command for the members that are still listed", id, err)
		}
	}
	return nil
}
