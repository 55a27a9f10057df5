package mvcc

import (
	"sort"
	"unsafe"
)

// supersededSet has one bit for each of consecutive events, which says whether a later event supersedes its version.
// The zero value is empty.
type supersededSet struct {
	// spans ascend, and map sequences to ordinals. Revisions with one event each share a span.
	spans []eventSpan
	// words holds the bits from firstOrdinal, a multiple of 64, to nextOrdinal.
	words                     []uint64
	firstOrdinal, nextOrdinal int64
}

// eventSpan starts with the event first, which has the given ordinal.
type eventSpan struct {
	first   Sequence
	ordinal int64
}

func (s eventSpan) getOrdinal(event Sequence) int64 {
	if event.Revision == s.first.Revision {
		return s.ordinal + int64(event.SubRevision-s.first.SubRevision)
	}
	return s.ordinal + int64(event.Revision-s.first.Revision) + int64(event.SubRevision)
}

// addEvent requires that event follows all earlier ones.
func (s *supersededSet) addEvent(event Sequence) {
	if len(s.spans) == 0 || s.spans[len(s.spans)-1].getOrdinal(event) != s.nextOrdinal {
		s.spans = append(s.spans, eventSpan{event, s.nextOrdinal})
	}
	if s.nextOrdinal%64 == 0 {
		s.words = append(s.words, 0)
	}
	s.nextOrdinal++
}

// findSpanIndex returns -1 for an event before the first span.
func (s *supersededSet) findSpanIndex(event Sequence) int {
	return sort.Search(len(s.spans), func(index int) bool { return s.spans[index].first.Compare(event) > 0 }) - 1
}

// findBit requires an event that was added and not removed, as the next two methods do.
func (s *supersededSet) findBit(event Sequence) (word *uint64, mask uint64) {
	ordinal := s.spans[s.findSpanIndex(event)].getOrdinal(event)
	return &s.words[(ordinal-s.firstOrdinal)/64], 1 << (ordinal % 64)
}

func (s *supersededSet) markSuperseded(event Sequence) {
	word, mask := s.findBit(event)
	*word |= mask
}

func (s *supersededSet) isSuperseded(event Sequence) bool {
	word, mask := s.findBit(event)
	return *word&mask != 0
}

// removeBefore frees the memory of the events before event, which was added.
func (s *supersededSet) removeBefore(event Sequence) {
	s.spans = s.spans[s.findSpanIndex(event):]
	wordCount := (s.spans[0].getOrdinal(event) - s.firstOrdinal) / 64
	s.words, s.firstOrdinal = s.words[wordCount:], s.firstOrdinal+64*wordCount
}

func (s *supersededSet) getSizeBytes() int64 {
	return int64(8*len(s.words) + int(unsafe.Sizeof(eventSpan{}))*len(s.spans))
}
