package watch

import (
	"levee.example/levee/internal/read/watch/history"
	"levee.example/levee/internal/storage/mvcc"
)

// eventTypes is the set of event types that pass a filter.
type eventTypes uint8

const (
	putEvents eventTypes = 1 << iota
	deleteEvents
	allEvents = putEvents | deleteEvents
)

func getEventTypes(filter history.Filter) eventTypes {
	types := allEvents
	if filter.OmitsPuts {
		types &^= putEvents
	}
	if filter.OmitsDeletes {
		types &^= deleteEvents
	}
	return types
}

func (t eventTypes) contains(event *mvcc.Event) bool {
	if event.IsDelete {
		return t&deleteEvents != 0
	}
	return t&putEvents != 0
}

// watcherIndex has one intervalIndex for each eventTypes, so that an event costs nothing for the watchers that filter it out.
type watcherIndex [allEvents + 1]intervalIndex

func (x *watcherIndex) add(w *watcher, keyRange mvcc.KeyRange) {
	x[getEventTypes(w.filter)].add(w, keyRange)
}

func (x *watcherIndex) remove(w *watcher) { x[getEventTypes(w.filter)].remove(w) }

func (x *watcherIndex) isEmpty() bool {
	for types := range x {
		if !x[types].isEmpty() {
			return false
		}
	}
	return true
}

// hasPreviousWatcher reports whether a watcher needs previous values.
func (x *watcherIndex) hasPreviousWatcher() bool {
	for types := range x {
		if x[types].previousWatcherCount > 0 {
			return true
		}
	}
	return false
}

func (x *watcherIndex) visitAll(visit func(*watcherGroup)) {
	for types := range x {
		x[types].visitAll(visit)
	}
}
