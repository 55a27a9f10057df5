package check

import (
	"hash/maphash"
	"maps"
	"slices"
	"time"

	"levee.example/levee/internal/bench/verify/history"
)

// maxTailStateCount limits the search from one revision. A search that reaches it explains nothing, so the check fails.
const maxTailStateCount = 100_000

// findPendingWrites returns the writes that can follow revision in a log whose tail the cluster has replaced.
// Such a write began before the cluster's next revision, and had no outcome up to revision. A member proposes a
// replaced write again, so the cluster can later have applied it, refused it, or failed its conditions.
func (c *checker) findPendingWrites(revision int64) (pending []*history.Write) {
	var earliestCommitTime time.Duration
	for write, applied := range c.appliedWrites {
		if applied.Number <= revision {
			earliestCommitTime = max(earliestCommitTime, write.StartTime)
		}
	}
	nextIndex := slices.IndexFunc(c.history.Revisions, func(next history.Revision) bool { return next.Number > revision })
	for index := range c.history.Writes {
		write := &c.history.Writes[index]
		var isPending bool
		switch applied := c.appliedWrites[write]; {
		case nextIndex >= 0 && write.StartTime >= c.history.Revisions[nextIndex].ReceiveTime:
		case applied != nil:
			isPending = applied.Number > revision
		case write.Error == nil:
			isPending = write.HeaderRevision >= revision
		default:
			isPending = isOutcomeUnknown(write) || write.EndTime > earliestCommitTime
		}
		if isPending {
			pending = append(pending, write)
		}
	}
	return pending
}

// tailSearch looks for the uncommitted tail of a survivor's log: a sequence of pending writes, each
// executed at most once, and of lease removals, that turns the keys of a revision into the recovered keys.
type tailSearch struct {
	recovered *recoveredState
	// branch is the initial state with the current sequence applied.
	branch  *model
	pending []*history.Write
	isUsed  map[*history.Write]bool
	// visitedStates holds the stateHash of each sequence that was extended without success.
	visitedStates map[uint64]bool
	seed          maphash.Seed
}

// isExplainedByLogTail reports whether recovered results from revision and a sequence of the writes that were pending then.
func (c *checker) isExplainedByLogTail(recovered *recoveredState, revision int64) bool {
	if slices.ContainsFunc(recovered.keyValues, func(keyValue history.KeyValue) bool {
		return keyValue.ModRevision <= revision && keyValue != c.model.readKey(keyValue.Key, revision)
	}) {
		return false
	}
	search := tailSearch{
		recovered: recovered, pending: c.findPendingWrites(revision),
		branch: newModel(&history.History{InitialRevision: revision, InitialState: c.model.readRange(recovered.allKeys, revision)}),
		isUsed: map[*history.Write]bool{}, visitedStates: map[uint64]bool{}, seed: maphash.MakeSeed(),
	}
	for _, write := range search.pending {
		for _, action := range slices.Concat(write.Then, write.Else) {
			search.branch.keys = append(search.branch.keys, action.Keys.Start)
		}
	}
	slices.Sort(search.branch.keys)
	search.branch.keys = slices.Compact(search.branch.keys)
	return search.extendSequence(0)
}

// extendSequence reports whether the current sequence, or an extension of it, gives the recovered keys.
// stateHash identifies the used writes and the live keys, so that commuting orders are searched once.
func (s *tailSearch) extendSequence(stateHash uint64) bool {
	if s.visitedStates[stateHash] || len(s.visitedStates) >= maxTailStateCount {
		return false
	}
	s.visitedStates[stateHash] = true
	current := s.branch.readRange(s.recovered.allKeys, s.branch.revision)
	if s.recovered.matchesKeyValues(current) {
		return true
	}
	for _, write := range s.pending {
		if s.isUsed[write] {
			continue
		}
		s.isUsed[write] = true
		if s.tryRevision(s.branch.executeTransaction(write.Transaction, s.branch.revision).events, stateHash^maphash.Comparable(s.seed, write)) {
			return true
		}
		s.isUsed[write] = false
	}
	removals := map[int64][]history.Event{}
	for _, keyValue := range current {
		if s.recovered.hasEndedLease(keyValue) {
			removals[keyValue.Lease] = append(removals[keyValue.Lease], newDeleteEvent(keyValue.Key, s.branch.revision+1))
		}
	}
	return slices.ContainsFunc(slices.Sorted(maps.Keys(removals)), func(lease int64) bool { return s.tryRevision(removals[lease], stateHash) })
}

// tryRevision extends the sequence by events, and restores branch if that fails.
func (s *tailSearch) tryRevision(events []history.Event, stateHash uint64) bool {
	if len(events) == 0 || !s.recovered.permitsEvents(events) || slices.ContainsFunc(events, s.isUnremovablePut) {
		return false
	}
	for _, event := range events {
		if previous := s.branch.readKey(event.KeyValue.Key, s.branch.revision); previous.Version != 0 {
			stateHash ^= maphash.Comparable(s.seed, previous)
		}
		if !event.IsDelete {
			stateHash ^= maphash.Comparable(s.seed, event.KeyValue)
		}
	}
	s.branch.appendRevision(events)
	defer s.branch.removeLastRevision(events)
	return s.extendSequence(stateHash ^ maphash.Comparable(s.seed, s.branch.revision))
}

// isUnremovablePut reports whether event writes a version that was not recovered, and that no unused write or lease can replace.
func (s *tailSearch) isUnremovablePut(event history.Event) bool {
	written := event.KeyValue
	changesKey := func(action history.Action) bool {
		return action.Kind != history.ActionGet && action.Keys.Contains(written.Key)
	}
	return !event.IsDelete && written != s.recovered.byKey[written.Key] && !s.recovered.hasEndedLease(written) &&
		!slices.ContainsFunc(s.pending, func(write *history.Write) bool {
			return !s.isUsed[write] && (slices.ContainsFunc(write.Then, changesKey) || slices.ContainsFunc(write.Else, changesKey))
		})
}
