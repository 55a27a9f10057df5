package check

import (
	"cmp"
	"hash/maphash"
	"maps"
	"slices"
	"time"

	"levee.example/levee/internal/bench/verify/history"
)

// maxTailStateCount limits the searches from all revisions together. If they reach it, the check fails.
const maxTailStateCount = 20_000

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

// findLogTailStart returns the last revision from lowestRevision on that a sequence of pending writes turns into recovered.
func (c *checker) findLogTailStart(recovered *recoveredState, lowestRevision int64) (revision int64, isFound bool) {
	revision = c.model.revision
	for _, keyValue := range recovered.keyValues {
		if keyValue != c.model.readKey(keyValue.Key, keyValue.ModRevision) {
			revision = min(revision, keyValue.ModRevision-1)
		}
	}
	visitedStates := map[uint64]bool{}
	for ; revision >= lowestRevision && c.model.hasRevision(revision) && len(visitedStates) < maxTailStateCount; revision-- {
		if !recovered.hasCurrentVersions(c.model, revision) {
			continue
		}
		if search := c.newTailSearch(recovered, revision, visitedStates); search.extendSequence(maphash.Comparable(search.seed, revision)) {
			return revision, true
		}
	}
	return 0, false
}

func (c *checker) newTailSearch(recovered *recoveredState, revision int64, visitedStates map[uint64]bool) *tailSearch {
	search := &tailSearch{
		recovered: recovered, pending: c.findPendingWrites(revision),
		branch: newModel(&history.History{InitialRevision: revision, InitialState: c.model.readRange(recovered.allKeys, revision)}),
		isUsed: map[*history.Write]bool{}, visitedStates: visitedStates, seed: maphash.MakeSeed(),
	}
	for _, write := range search.pending {
		for _, action := range slices.Concat(write.Then, write.Else) {
			search.branch.keys = append(search.branch.keys, action.Keys.Start)
		}
	}
	slices.Sort(search.branch.keys)
	search.branch.keys = slices.Compact(search.branch.keys)
	return search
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
	return slices.ContainsFunc(s.findSteps(current), func(step tailStep) bool { return s.tryStep(step, stateHash) })
}

// tailStep is a possible next revision of the tail.
type tailStep struct {
	// write is nil for the removal of a lease.
	write            *history.Write
	events           []history.Event
	deadlineRevision int64
}

// findSteps returns the steps that can follow the keys current, with the earliest deadlineRevision first.
// In that order, the search rarely has to backtrack.
func (s *tailSearch) findSteps(current []history.KeyValue) (steps []tailStep) {
	addStep := func(write *history.Write, events []history.Event) {
		if len(events) == 0 || !s.recovered.permitsEvents(events) {
			return
		}
		step := tailStep{write: write, events: events, deadlineRevision: optionalStepDeadline}
		for _, event := range events {
			if s.recovered.requiresRemoval(event.KeyValue) && !s.canRemoveKey(event.KeyValue.Key) {
				return
			}
			step.deadlineRevision = min(step.deadlineRevision, s.recovered.getDeadlineRevision(event))
		}
		steps = append(steps, step)
	}
	for _, write := range s.pending {
		if !s.isUsed[write] {
			addStep(write, s.branch.executeTransaction(write.Transaction, s.branch.revision).events)
		}
	}
	removals := map[int64][]history.Event{}
	for _, keyValue := range current {
		if s.recovered.hasEndedLease(keyValue) {
			removals[keyValue.Lease] = append(removals[keyValue.Lease], newDeleteEvent(keyValue.Key, s.branch.revision+1))
		}
	}
	writeStepCount := len(steps)
	for _, lease := range slices.Sorted(maps.Keys(removals)) {
		addStep(nil, removals[lease])
	}
	// The removals stay last, because a lease can also have ended after the tail.
	slices.SortStableFunc(steps[:writeStepCount], func(a, b tailStep) int { return cmp.Compare(a.deadlineRevision, b.deadlineRevision) })
	return steps
}

// tryStep searches from the current sequence followed by step.
func (s *tailSearch) tryStep(step tailStep, stateHash uint64) bool {
	for _, event := range step.events {
		if previous := s.branch.readKey(event.KeyValue.Key, s.branch.revision); previous.Version != 0 {
			stateHash ^= maphash.Comparable(s.seed, previous)
		}
		if !event.IsDelete {
			stateHash ^= maphash.Comparable(s.seed, event.KeyValue)
		}
	}
	s.isUsed[step.write] = true
	defer delete(s.isUsed, step.write)
	s.branch.appendRevision(step.events)
	defer s.branch.removeLastRevision(step.events)
	return s.extendSequence(stateHash ^ maphash.Comparable(s.seed, step.write) ^ maphash.Comparable(s.seed, s.branch.revision))
}

// canRemoveKey reports whether an unused write deletes key, or attaches it to a lease.
func (s *tailSearch) canRemoveKey(key string) bool {
	removesKey := func(action history.Action) bool {
		return (action.Kind == history.ActionDelete || action.Lease != 0) && action.Keys.Contains(key)
	}
	return slices.ContainsFunc(s.pending, func(write *history.Write) bool {
		return (slices.ContainsFunc(write.Then, removesKey) || slices.ContainsFunc(write.Else, removesKey)) && !s.isUsed[write]
	})
}
