package check

import (
	"math"
	"slices"

	"levee.example/levee/internal/bench/verify/history"
)

const (
	// tailEndDeadline is the deadline of a change that must occur somewhere in the tail.
	tailEndDeadline = math.MaxInt64 - 1
	// optionalStepDeadline is the deadline of a change that no recovered key needs.
	optionalStepDeadline = math.MaxInt64
)

// recoveredState indexes the first read after a recovery.
type recoveredState struct {
	allKeys   history.KeyRange
	keyValues []history.KeyValue
	byKey     map[string]history.KeyValue
	// countByRevision counts keyValues by ModRevision.
	countByRevision map[int64]int
	hasLease        map[int64]bool
}

func newRecoveredState(allKeys history.KeyRange, keyValues []history.KeyValue) *recoveredState {
	state := &recoveredState{allKeys: allKeys, keyValues: keyValues, byKey: map[string]history.KeyValue{}, countByRevision: map[int64]int{}, hasLease: map[int64]bool{}}
	for _, keyValue := range keyValues {
		state.byKey[keyValue.Key], state.hasLease[keyValue.Lease] = keyValue, true
		state.countByRevision[keyValue.ModRevision]++
	}
	return state
}

// hasEndedLease reports whether keyValue has a lease without recovered keys, which may have expired before the first read.
func (s *recoveredState) hasEndedLease(keyValue history.KeyValue) bool {
	return keyValue.Lease != 0 && !s.hasLease[keyValue.Lease]
}

// matchesKeyValues reports whether expected, without the keys of ended leases, equals the recovered keys.
func (s *recoveredState) matchesKeyValues(expected []history.KeyValue) bool {
	return slices.Equal(s.keyValues, slices.DeleteFunc(slices.Clone(expected), s.hasEndedLease))
}

// hasCurrentVersions reports whether each recovered version up to revision is current at that revision of reference.
func (s *recoveredState) hasCurrentVersions(reference *model, revision int64) bool {
	return !slices.ContainsFunc(s.keyValues, func(keyValue history.KeyValue) bool {
		return keyValue.ModRevision <= revision && keyValue != reference.readKey(keyValue.Key, revision)
	})
}

// permitsEvents reports whether the events of one revision write every recovered version of that revision, and contradict no other.
func (s *recoveredState) permitsEvents(events []history.Event) bool {
	revision, matchCount := events[0].KeyValue.ModRevision, 0
	for _, event := range events {
		recovered, isRecovered := s.byKey[event.KeyValue.Key]
		if recovered == event.KeyValue {
			matchCount++
		} else if isRecovered && !canPrecedeVersion(event.KeyValue, recovered) {
			return false
		}
	}
	return matchCount == s.countByRevision[revision]
}

// canPrecedeVersion reports whether a key can have the version or deletion earlier before the version later.
func canPrecedeVersion(earlier, later history.KeyValue) bool {
	return earlier.ModRevision < later.ModRevision && earlier.ValueHash != later.ValueHash &&
		(earlier.ModRevision < later.CreateRevision || earlier.CreateRevision == later.CreateRevision && earlier.Version < later.Version)
}

// requiresRemoval reports whether written is a version whose key a later revision must delete.
func (s *recoveredState) requiresRemoval(written history.KeyValue) bool {
	return written.Version != 0 && !s.hasEndedLease(written) && written.CreateRevision != s.byKey[written.Key].CreateRevision
}

// getDeadlineRevision returns the revision by which the key needs a change like event, which permitsEvents has accepted.
func (s *recoveredState) getDeadlineRevision(event history.Event) int64 {
	recovered, isRecovered := s.byKey[event.KeyValue.Key]
	switch {
	case event.IsDelete && !isRecovered:
		return tailEndDeadline
	case event.IsDelete || event.KeyValue.ModRevision == recovered.CreateRevision:
		return recovered.CreateRevision
	case event.KeyValue.CreateRevision == recovered.CreateRevision:
		return recovered.ModRevision
	}
	return optionalStepDeadline
}
