package mvcc

import "slices"

// maxChangedRangeCount limits ChangedKeys.Ranges.
const maxChangedRangeCount = 16

// ChangedKeys bounds the keys of a revision that has a large deletion, so that a reader of other keys need not read its events. It is immutable.
type ChangedKeys struct {
	// Ranges ascend, and contain the keys of all events of the revision.
	Ranges []KeyRange
	spans  []DeletionSpan
}

// DeletionSpan is one large deletion. The events in [First, End) have ascending keys in Keys.
type DeletionSpan struct {
	First, End Sequence
	Keys       KeyRange
}

// Contains reports whether sequence is in [s.First, s.End).
func (s *DeletionSpan) Contains(sequence Sequence) bool {
	return s.First.Compare(sequence) <= 0 && sequence.Compare(s.End) < 0
}

// Overlaps returns false only if the revision has no event in r.
func (c *ChangedKeys) Overlaps(r KeyRange) bool { return slices.ContainsFunc(c.Ranges, r.Overlaps) }

// FindSpan returns the span that contains sequence, or nil.
func (c *ChangedKeys) FindSpan(sequence Sequence) *DeletionSpan {
	for index := range c.spans {
		if span := &c.spans[index]; span.Contains(sequence) {
			return span
		}
	}
	return nil
}

// addRange retains added. Above maxChangedRangeCount it joins the two neighbors with the longest common prefix.
func (c *ChangedKeys) addRange(added KeyRange) {
	if c.Ranges = MergeRanges(append(c.Ranges, added)); len(c.Ranges) <= maxChangedRangeCount {
		return
	}
	joinedIndex, longestPrefixBytes := 0, 0
	for index := range len(c.Ranges) - 1 {
		if prefixBytes := countCommonPrefixBytes(c.Ranges[index].End, c.Ranges[index+1].Start); prefixBytes > longestPrefixBytes {
			joinedIndex, longestPrefixBytes = index, prefixBytes
		}
	}
	c.Ranges[joinedIndex].End = c.Ranges[joinedIndex+1].End
	c.Ranges = slices.Delete(c.Ranges, joinedIndex+1, joinedIndex+2)
}

func countCommonPrefixBytes(a, b []byte) (count int) {
	for count < min(len(a), len(b)) && a[count] == b[count] {
		count++
	}
	return count
}

// getKeyBytes omits the ranges that are those of a span, whose pendingDeletion counts them.
func (c *ChangedKeys) getKeyBytes() (keyBytes int) {
	if c == nil {
		return 0
	}
	for _, r := range c.Ranges {
		if !slices.ContainsFunc(c.spans, func(span DeletionSpan) bool { return span.Keys.ContainsRange(r) }) {
			keyBytes += len(r.Start) + len(r.End)
		}
	}
	return keyBytes
}

// recordChangedKeys precedes the end of a revision with w.openDeletions. It reads only events that w itself has written.
func (w *Writer) recordChangedKeys() {
	deletions, changed := w.openDeletions, new(ChangedKeys)
	w.openDeletions = nil
	// Import can leave a revision without ending it.
	if deletions[0].start.Revision != w.state.revision+1 {
		return
	}
	from := Sequence{Revision: w.state.revision + 1}
	addEventsBefore := func(end Sequence) {
		if from.Compare(end) < 0 && w.flushBatch() == nil {
			_ = w.recordError(w.engine.walkStoredEvents(from, end.GetPredecessor(), nil, func(event *storedEvent) bool {
				changed.addRange(NewKeyRange(event.Version.Key, nil).Clone())
				return true
			}))
		}
	}
	for _, d := range deletions {
		addEventsBefore(d.span.First)
		changed.addRange(d.span.Keys)
		from, changed.spans = d.span.End, append(changed.spans, d.span)
	}
	addEventsBefore(w.getNextSequence())
	for _, d := range deletions {
		d.changedKeys.Store(changed)
	}
}
