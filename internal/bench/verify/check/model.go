package check

import (
	"fmt"
	"slices"
	"sort"

	"levee.example/levee/internal/bench/verify/history"
)

// model is a store that keeps every version since the initial revision.
type model struct {
	initialRevision, revision int64
	// keys is sorted, and holds every key that the history mentions in a put.
	keys []string
	// versions is in revision order. A deletion has Version 0.
	versions map[string][]history.KeyValue
	// events is in revision order, with Previous.
	events []history.Event
	// eventsByKey holds the same events, so that a watch of one key does not scan all of them.
	eventsByKey map[string][]history.Event
}

func newModel(recorded *history.History) *model {
	m := &model{
		initialRevision: recorded.InitialRevision,
		revision:        recorded.InitialRevision,
		versions:        map[string][]history.KeyValue{},
		eventsByKey:     map[string][]history.Event{},
	}
	for _, keyValue := range recorded.InitialState {
		m.versions[keyValue.Key] = []history.KeyValue{keyValue}
		m.keys = append(m.keys, keyValue.Key)
	}
	for _, revision := range recorded.Revisions {
		for _, event := range revision.Events {
			m.keys = append(m.keys, event.KeyValue.Key)
		}
	}
	slices.Sort(m.keys)
	m.keys = slices.Clone(slices.Compact(m.keys))
	return m
}

func (m *model) hasRevision(revision int64) bool {
	return m.initialRevision <= revision && revision <= m.revision
}

// readKey returns the zero KeyValue if key does not exist at revision.
func (m *model) readKey(key string, revision int64) history.KeyValue {
	versions := m.versions[key]
	count := sort.Search(len(versions), func(i int) bool { return versions[i].ModRevision > revision })
	if count == 0 || versions[count-1].Version == 0 {
		return history.KeyValue{}
	}
	return versions[count-1]
}

func (m *model) getKeys(keys history.KeyRange) []string {
	if keys.End == "" {
		return []string{keys.Start}
	}
	return m.keys[sort.SearchStrings(m.keys, keys.Start):sort.SearchStrings(m.keys, keys.End)]
}

func (m *model) readRange(keys history.KeyRange, revision int64) []history.KeyValue {
	var keyValues []history.KeyValue
	for _, key := range m.getKeys(keys) {
		if keyValue := m.readKey(key, revision); keyValue.Version != 0 {
			keyValues = append(keyValues, keyValue)
		}
	}
	return keyValues
}

// getEventsFrom returns the events of revision and all later ones. It may omit those outside keys.
func (m *model) getEventsFrom(keys history.KeyRange, revision int64) []history.Event {
	events := m.events
	if keys.End == "" {
		events = m.eventsByKey[keys.Start]
	}
	return events[sort.Search(len(events), func(i int) bool { return events[i].KeyValue.ModRevision >= revision }):]
}

// appendRevision applies the events as the next revision.
func (m *model) appendRevision(events []history.Event) {
	for _, event := range events {
		key := event.KeyValue.Key
		event.Previous = m.readKey(key, m.revision)
		m.versions[key] = append(m.versions[key], event.KeyValue)
		m.events, m.eventsByKey[key] = append(m.events, event), append(m.eventsByKey[key], event)
	}
	m.revision++
}

// removeLastRevision undoes appendRevision(events).
func (m *model) removeLastRevision(events []history.Event) {
	for _, event := range events {
		key := event.KeyValue.Key
		m.versions[key], m.eventsByKey[key] = m.versions[key][:len(m.versions[key])-1], m.eventsByKey[key][:len(m.eventsByKey[key])-1]
	}
	m.events = m.events[:len(m.events)-len(events)]
	m.revision--
}

// outcome is what a transaction must return and change.
type outcome struct {
	isSucceeded bool
	results     []history.Result
	events      []history.Event
}

// executeTransaction computes the outcome of a transaction on the state at
// revision, without changing the model.
func (m *model) executeTransaction(transaction history.Transaction, revision int64) outcome {
	result := outcome{isSucceeded: true}
	actions := transaction.Then
	for _, condition := range transaction.Conditions {
		if m.readKey(condition.Key, revision).ModRevision != condition.ModRevision {
			result.isSucceeded, actions = false, transaction.Else
		}
	}
	changes := map[string]history.KeyValue{}
	for _, action := range actions {
		var existing []history.KeyValue
		for _, key := range m.getKeys(action.Keys) {
			keyValue, isChanged := changes[key]
			if !isChanged {
				keyValue = m.readKey(key, revision)
			}
			if keyValue.Version != 0 {
				existing = append(existing, keyValue)
			}
		}
		actionResult := history.Result{Count: int64(len(existing))}
		if action.Kind == history.ActionGet || action.ReturnsPrevious {
			actionResult.KeyValues = existing
		}
		switch action.Kind {
		case history.ActionPut:
			actionResult.Count = 0
			written := history.KeyValue{
				Key: action.Keys.Start, ValueHash: action.ValueHash, Lease: action.Lease,
				CreateRevision: revision + 1, ModRevision: revision + 1, Version: 1,
			}
			if len(existing) > 0 {
				written.CreateRevision, written.Version = existing[0].CreateRevision, existing[0].Version+1
			}
			changes[written.Key] = written
			result.events = append(result.events, history.Event{KeyValue: written})
		case history.ActionDelete:
			for _, keyValue := range existing {
				changes[keyValue.Key] = history.KeyValue{}
				result.events = append(result.events, newDeleteEvent(keyValue.Key, revision+1))
			}
		}
		result.results = append(result.results, actionResult)
	}
	return result
}

func newDeleteEvent(key string, revision int64) history.Event {
	return history.Event{IsDelete: true, KeyValue: history.KeyValue{Key: key, ModRevision: revision}}
}

// describeDifference returns the first difference between two lists, or "".
func describeDifference[T comparable](expected, actual []T) string {
	for i := range max(len(expected), len(actual)) {
		switch {
		case i >= len(actual):
			return fmt.Sprintf("element %d of %d is missing: expected %+v", i, len(expected), expected[i])
		case i >= len(expected):
			return fmt.Sprintf("element %d is unexpected: %+v", i, actual[i])
		case expected[i] != actual[i]:
			return fmt.Sprintf("element %d: expected %+v, actual %+v", i, expected[i], actual[i])
		}
	}
	return ""
}
