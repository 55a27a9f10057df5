package consensus

import (
	"context"
	"fmt"
	"time"

	"levee.example/levee/internal/base/wait"
	"levee.example/levee/internal/replication/consensus/protocol"
)

// logPollInterval separates the checks for a committed entry that the leader's own log does not have yet.
const logPollInterval = time.Millisecond

// GetMaxProposedBytes returns the size of this member's requests above which further ones wait to be sent to the leader.
func (n *Node) GetMaxProposedBytes() int64 { return int64(n.config.Limits.InFlightBytes) }

// VisitUnappliedRequests passes to visit each request that this member, as the leader of term, has
// committed and not applied. It may pass applied ones too. It does not wait for apply.
func (n *Node) VisitUnappliedRequests(ctx context.Context, term uint64, visit func(data []byte)) error {
	status := n.GetStatus()
	// A follower's stored log may still have the entries that committed ones will replace.
	if !status.IsLeader || status.Term != term {
		return ErrLeaderChanged
	}
	for index := status.AppliedIndex + 1; index <= status.CommitIndex; {
		entryCount, err := n.visitStoredRequests(index, status.CommitIndex, visit)
		if err != nil {
			return fmt.Errorf("read unapplied entries [%d, %d]: %w", index, status.CommitIndex, err)
		}
		if index += entryCount; entryCount == 0 {
			_ = wait.SleepFor(ctx, logPollInterval) // ctx is checked below.
		}
		if index <= status.CommitIndex && ctx.Err() != nil {
			return fmt.Errorf("%w: %w", ErrTimeout, ctx.Err())
		}
	}
	return nil
}

// visitStoredRequests visits a prefix of the entries [firstIndex, lastIndex], which is empty if the log ends before it.
func (n *Node) visitStoredRequests(firstIndex, lastIndex uint64, visit func(data []byte)) (entryCount uint64, err error) {
	if lastIndex = min(lastIndex, n.options.Log.GetLastIndex()); lastIndex < firstIndex {
		return 0, nil
	}
	n.calls.logReadMutex.Lock()
	defer n.calls.logReadMutex.Unlock()
	entries, err := n.options.Log.ReadEntries(firstIndex, lastIndex+1, uint64(n.config.Limits.BatchBytes))
	if err != nil {
		return 0, err
	}
	for _, entry := range entries {
		if err := protocol.VisitRequests(entry.Entry, visit); err != nil {
			return 0, err
		}
	}
	return uint64(len(entries)), nil
}
