package consensus

import (
	"levee.example/levee/internal/replication/consensus/protocol"
	"levee.example/levee/internal/storage/raftlog"
)

// unresolvedReadBytes limits one read of FindLastUnresolvedRequest.
const unresolvedReadBytes = 1 << 20

// HasCompleteState reports whether protocol.Core.IsStateComplete holds, and the member has applied minIndex. It needs no leader.
func (n *Node) HasCompleteState(minIndex uint64) bool {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	return n.core != nil && n.core.IsStateComplete() && n.core.GetAppliedIndex() >= minIndex
}

// FindLastUnresolvedRequest returns the index of the last entry of log that has a matching request and follows both
// appliedIndex and the stored commit index, or 0. The previous process may have applied such an entry, because the
// commit index is stored lazily. An unreadable entry matches. Call it before Start.
func FindLastUnresolvedRequest(log *raftlog.Log, appliedIndex uint64, isMatch func(data []byte) bool) (foundIndex uint64) {
	lastIndex := log.GetLastIndex()
	for index := max(appliedIndex, log.GetState().Commit) + 1; index <= lastIndex; {
		entries, err := log.ReadEntries(index, lastIndex+1, unresolvedReadBytes)
		if err != nil {
			return lastIndex
		}
		for _, entry := range entries {
			hasMatch := false
			if protocol.VisitRequests(entry.Entry, func(data []byte) { hasMatch = hasMatch || isMatch(data) }) != nil || hasMatch {
				foundIndex = index
			}
			index++
		}
	}
	return foundIndex
}
