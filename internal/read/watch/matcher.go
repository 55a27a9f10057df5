package watch

import (
	"bytes"
	"slices"
	"sort"

	"levee.example/levee/internal/storage/mvcc"
)

// eventSpan summarizes a set of the events of one step by their indexes. The zero value is the empty set.
type eventSpan struct{ eventCount, firstIndex, lastIndex uint16 }

func newEventSpan(index int) eventSpan { return eventSpan{1, uint16(index), uint16(index)} }

func mergeSpans(a, b eventSpan) eventSpan {
	if a.eventCount == 0 {
		return b
	}
	return eventSpan{a.eventCount + b.eventCount, min(a.firstIndex, b.firstIndex), max(a.lastIndex, b.lastIndex)}
}

// matcher finds the groups that the events of one step concern. It sorts the events by key, and visits
// each range once. So its work follows the sum of the events and the matching ranges, not their product.
// Its slices are kept for their capacity.
type matcher struct {
	events []mvcc.Event
	// groups holds the groups whose matches are not empty.
	groups []*watcherGroup
	// matched has the events of all groups, and previousMatched those of the groups that need previous values.
	matched, previousMatched eventSet

	// sortedIndexes has the indexes of the events that the current intervalIndex selects, in key order. A rank is an index into it.
	sortedIndexes []int
	// spans is a segment tree: the leaf of a rank is spans[len(sortedIndexes)+rank], and spans[i] merges spans[2*i] and spans[2*i+1].
	spans []eventSpan
	// The ranges that remain to be visited contain no rank below startRank.
	startRank int
}

// eventSet is a subset of the events of one step.
type eventSet struct {
	// isMember is parallel to the events.
	isMember []bool
	// The ranges that were added contain no rank from coveredRank on.
	coveredRank int
	indexes     []int
}

func (s *eventSet) resetEvents(eventCount int) {
	s.isMember = slices.Grow(s.isMember[:0], eventCount)[:eventCount]
	clear(s.isMember)
}

// addRanks requires that startRank does not decrease between calls.
func (s *eventSet) addRanks(sortedIndexes []int, startRank, endRank int) {
	for s.coveredRank = max(s.coveredRank, startRank); s.coveredRank < endRank; s.coveredRank++ {
		s.isMember[sortedIndexes[s.coveredRank]] = true
	}
}

// getIndexes returns the members in ascending order. The result is valid until the next call.
func (s *eventSet) getIndexes() []int {
	s.indexes = s.indexes[:0]
	for index, isMember := range s.isMember {
		if isMember {
			s.indexes = append(s.indexes, index)
		}
	}
	return s.indexes
}

// matchGroups calls visit once for each group of index that selects one of events, and sets matched and previousMatched.
func (m *matcher) matchGroups(index *watcherIndex, events []mvcc.Event, visit func(*watcherGroup, eventSpan)) {
	m.events = events
	m.matched.resetEvents(len(events))
	m.previousMatched.resetEvents(len(events))
	for types := range index {
		if !index[types].isEmpty() {
			m.matchIntervals(&index[types], eventTypes(types))
		}
	}
	for _, group := range m.groups {
		visit(group, group.matches)
		group.matches = eventSpan{}
	}
	clear(m.groups)
	m.events, m.groups = nil, m.groups[:0]
}

// matchIntervals adds the matches of the groups of index with the events that have one of types.
func (m *matcher) matchIntervals(index *intervalIndex, types eventTypes) {
	m.sortedIndexes = m.sortedIndexes[:0]
	for i := range m.events {
		if !types.contains(&m.events[i]) {
			continue
		}
		m.sortedIndexes = append(m.sortedIndexes, i)
		if group := index.keys[string(m.events[i].Version.Key)]; group != nil {
			m.matched.isMember[i], m.previousMatched.isMember[i] = true, m.previousMatched.isMember[i] || group.needsPreviousValues()
			m.addMatches(group, newEventSpan(i))
		}
	}
	if index.root != nil {
		m.sortEvents()
		m.matchSubtree(index.root)
	}
}

func (m *matcher) addMatches(group *watcherGroup, span eventSpan) {
	if group.matches.eventCount == 0 {
		m.groups = append(m.groups, group)
	}
	group.matches = mergeSpans(group.matches, span)
}

func (m *matcher) sortEvents() {
	eventCount := len(m.sortedIndexes)
	m.startRank, m.matched.coveredRank, m.previousMatched.coveredRank = 0, 0, 0
	slices.SortFunc(m.sortedIndexes, func(a, b int) int { return bytes.Compare(m.events[a].Version.Key, m.events[b].Version.Key) })
	m.spans = slices.Grow(m.spans[:0], 2*eventCount)[:2*eventCount]
	for rank, index := range m.sortedIndexes {
		m.spans[eventCount+rank] = newEventSpan(index)
	}
	for i := eventCount - 1; i > 0; i-- {
		m.spans[i] = mergeSpans(m.spans[2*i], m.spans[2*i+1])
	}
}

func (m *matcher) getKey(rank int) []byte { return m.events[m.sortedIndexes[rank]].Version.Key }

// findRank returns the first rank from startRank on for whose key isBefore is false.
func (m *matcher) findRank(isBefore func(key []byte) bool) int {
	return m.startRank + sort.Search(len(m.sortedIndexes)-m.startRank, func(offset int) bool { return !isBefore(m.getKey(m.startRank + offset)) })
}

// matchSubtree visits the ranges in the order of their starts.
func (m *matcher) matchSubtree(g *watcherGroup) {
	for ; g != nil && m.startRank < len(m.sortedIndexes) && mvcc.IsBeforeEnd(m.getKey(m.startRank), g.farthest.keyRange.End); g = g.right {
		m.matchSubtree(g.left)
		m.startRank = m.findRank(func(key []byte) bool { return bytes.Compare(key, g.keyRange.Start) < 0 })
		endRank := m.findRank(func(key []byte) bool { return mvcc.IsBeforeEnd(key, g.keyRange.End) })
		if endRank == m.startRank {
			continue
		}
		m.addMatches(g, m.computeSpan(m.startRank, endRank))
		m.matched.addRanks(m.sortedIndexes, m.startRank, endRank)
		if g.needsPreviousValues() {
			m.previousMatched.addRanks(m.sortedIndexes, m.startRank, endRank)
		}
	}
}

// computeSpan returns the span of the ranks [startRank, endRank).
func (m *matcher) computeSpan(startRank, endRank int) (span eventSpan) {
	for low, high := len(m.sortedIndexes)+startRank, len(m.sortedIndexes)+endRank; low < high; low, high = (low+1)/2, high/2 {
		if low%2 == 1 {
			span = mergeSpans(span, m.spans[low])
		}
		if high%2 == 1 {
			span = mergeSpans(span, m.spans[high-1])
		}
	}
	return span
}
