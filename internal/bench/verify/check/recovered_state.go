package check

import (
	"slices"

	"levee.example/levee/internal/bench/verify/history"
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

// permitsEvents reports whether the events of one revision write every recovered version of that revision, and replace no earlier one.
func (s *recoveredState) permitsEvents(events []history.Event) bool {
	revision, matchCount := events[0].KeyValue.ModRevision, 0
	for _, event := range events {
		recovered, isRecovered := s.byKey[event.KeyValue.Key]
		if recovered == event.KeyValue {
			matchCount++
		} else if isRecovered && recovered.ModRevision <= revision {
			return false
		}
	}
	return matchCount == s.countByRevision[revision]
}
