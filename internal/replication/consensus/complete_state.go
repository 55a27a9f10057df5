package consensus

import (
	"levee.example/levee/internal/replication/consensus/protocol"
	"levee.example/levee/internal/storage/raftlog"
)

// unresolvedReadBytes limits one read of VisitLoggedRequests.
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
	if VisitLoggedRequests(log, max(appliedIndex, log.GetState().Commit), func(index uint64, data []byte) {
		if isMatch(data) {
			foundIndex = index
		}
	}) != nil {
		return log.GetLastIndex()
	}
	return foundIndex
}

// VisitLoggedRequests visits the requests of the entries of log that follow afterIndex, committed or not. The result is undefined if they are replaced meanwhile.
func VisitLoggedRequests(log *raftlog.Log, afterIndex uint64, visit func(index uint64, data []byte)) error {
	for index, lastIndex := afterIndex+1, log.GetLastIndex(); index <= lastIndex; {
		entries, err := log.ReadEntries(index, lastIndex+1, unresolvedReadBytes)
		if err != nil {
			return err
		}
		for _, entry := range entries {
			if err := protocol.VisitRequests(entry.Entry, func(data []byte) { visit(index, data) }); err != nil {
				return err
			}
			index++
		}
	}
	return nil
}
