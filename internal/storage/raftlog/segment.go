package raftlog

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"slices"
	"sort"
	"strconv"
	"strings"

	"levee.example/levee/internal/base/diskio"
)

const (
	segmentSuffix   = ".log"
	temporarySuffix = ".tmp"

	// seekPointsPerSegment fixes the memory of a segment's summary. A read that
	// does not continue an earlier one skips at most this fraction of a segment.
	seekPointsPerSegment = 32
)

func formatSegmentName(id SegmentID) string { return fmt.Sprintf("%010d%s", id, segmentSuffix) }

func parseSegmentName(name string) (SegmentID, bool) {
	number, err := strconv.ParseUint(strings.TrimSuffix(name, segmentSuffix), 10, 32)
	return SegmentID(number), err == nil && number > 0 && name == formatSegmentName(SegmentID(number))
}

// seekPoint states that exactly EntryCount entries of a segment precede the record at Offset.
type seekPoint struct{ EntryCount, Offset uint32 }

// summary describes the complete batches of a segment, void entries included.
// Its slices only grow, so a copy stays valid while the segment is appended to.
type summary struct {
	sizeBytes  int64
	entryCount uint32
	// seekPoints ascends, and starts at the first entry.
	seekPoints []seekPoint
	// termStarts has the first entry of the segment and of each later term.
	termStarts []EntryID
}

// addEntry records the entry whose record is at offset.
func (s *summary) addEntry(id EntryID, offset, segmentSizeBytes int64) {
	if s.entryCount == 0 || offset-int64(s.seekPoints[len(s.seekPoints)-1].Offset) >= segmentSizeBytes/seekPointsPerSegment {
		s.seekPoints = append(s.seekPoints, seekPoint{EntryCount: s.entryCount, Offset: uint32(offset)})
	}
	if s.entryCount == 0 || s.termStarts[len(s.termStarts)-1].Term != id.Term {
		s.termStarts = append(s.termStarts, id)
	}
	s.entryCount++
}

// findSeekPoint returns the last seek point that at most entryCount entries precede.
func (s *summary) findSeekPoint(entryCount uint32) seekPoint {
	return s.seekPoints[sort.Search(len(s.seekPoints), func(i int) bool { return s.seekPoints[i].EntryCount > entryCount })-1]
}

// segment is what memory holds about one segment file.
type segment struct {
	id   SegmentID
	path string
	salt salt
	// previous is the entry that precedes the segment's first entry.
	previous EntryID

	// cacheEntry is retired once the Log no longer contains the segment.
	cacheEntry diskio.CacheEntry
	// isExported means that the file can have another name. Log.deletionMutex guards it.
	isExported bool

	// The remaining fields are guarded by Log.mutex.
	summary
	// lastIndex is the highest index that this or an earlier segment holds and
	// that no later segment voids. It does not decrease from one segment to the next.
	lastIndex uint64
	// startBytes is the total size of the earlier segments, from an arbitrary origin.
	startBytes int64
}

// wrapReadError classifies a missing or truncated file, and an invalid record in the durable part of s, as corruption.
func (s *segment) wrapReadError(err error) error {
	if errors.Is(err, errInvalidRecord) || errors.Is(err, fs.ErrNotExist) || errors.Is(err, io.EOF) {
		return fmt.Errorf("%w: %s: %w", ErrCorrupt, s.path, err)
	}
	return fmt.Errorf("read %s: %w", s.path, err)
}

// catalog maps entry indexes to segments and terms.
type catalog struct {
	// segments has consecutive IDs. Only the last one can grow.
	segments []*segment
	// termStarts[0] is the entry before the first one. Each later element is the
	// first entry of a term. It is never empty.
	termStarts []EntryID
}

func newCatalog() catalog { return catalog{termStarts: []EntryID{{}}} }

func (c *catalog) getFirstIndex() uint64 { return c.termStarts[0].Index + 1 }

func (c *catalog) getLastIndex() uint64 {
	if last := c.getLastSegment(); last != nil {
		return last.lastIndex
	}
	return 0
}

// getLastSegment returns nil for a log that has never been appended to.
func (c *catalog) getLastSegment() *segment {
	if len(c.segments) == 0 {
		return nil
	}
	return c.segments[len(c.segments)-1]
}

// getSegment returns nil if the log has no segment id.
func (c *catalog) getSegment(id SegmentID) *segment {
	if len(c.segments) == 0 || id < c.segments[0].id || id > c.getLastSegment().id {
		return nil
	}
	return c.segments[id-c.segments[0].id]
}

// findSegment returns the segment that holds index. It returns the first
// segment for a deleted index and the last segment for a future one.
func (c *catalog) findSegment(index uint64) *segment {
	if len(c.segments) == 0 {
		return nil
	}
	return c.segments[sort.Search(len(c.segments)-1, func(i int) bool { return c.segments[i].lastIndex >= index })]
}

// countTermStarts returns how many elements of termStarts are at or below index.
func (c *catalog) countTermStarts(index uint64) int {
	count, isFound := slices.BinarySearchFunc(c.termStarts, index, func(id EntryID, index uint64) int { return cmp.Compare(id.Index, index) })
	if isFound {
		count++
	}
	return count
}

// getTerm requires getFirstIndex()-1 <= index <= getLastIndex().
func (c *catalog) getTerm(index uint64) uint64 { return c.termStarts[c.countTermStarts(index)-1].Term }

// addSegment appends s, which has no entries yet, and voids the entries after
// s.previous. If s.previous is beyond the log, all earlier entries become compacted.
func (c *catalog) addSegment(s *segment) {
	if last := c.getLastSegment(); last != nil {
		s.startBytes = last.startBytes + last.sizeBytes
	}
	if count := c.countTermStarts(s.previous.Index); count > 0 && s.previous.Index <= c.getLastIndex() {
		c.termStarts = c.termStarts[:count]
	} else {
		c.termStarts = []EntryID{s.previous}
	}
	for i := len(c.segments) - 1; i >= 0 && c.segments[i].lastIndex > s.previous.Index; i-- {
		c.segments[i].lastIndex = s.previous.Index
	}
	s.lastIndex = s.previous.Index
	c.segments = append(c.segments, s)
}

// extendLastSegment replaces the last segment's summary by one that extends it.
func (c *catalog) extendLastSegment(extended summary) {
	last := c.getLastSegment()
	for _, start := range extended.termStarts[len(last.termStarts):] {
		if start.Term != c.termStarts[len(c.termStarts)-1].Term {
			c.termStarts = append(c.termStarts, start)
		}
	}
	last.summary = extended
	last.lastIndex = last.previous.Index + uint64(extended.entryCount)
}

// removeFirstSegment requires at least two segments.
func (c *catalog) removeFirstSegment() {
	lastIndex := max(c.segments[0].lastIndex, c.termStarts[0].Index)
	c.termStarts = c.termStarts[c.countTermStarts(lastIndex)-1:]
	c.termStarts[0].Index = lastIndex
	c.segments[0] = nil
	c.segments = c.segments[1:]
}

// getSizeBytes returns the total size of the segments with first <= ID < end.
func (c *catalog) getSizeBytes(first, end SegmentID) int64 {
	if len(c.segments) == 0 || end == 0 {
		return 0
	}
	low, high := c.getSegment(max(first, c.segments[0].id)), c.getSegment(min(end-1, c.getLastSegment().id))
	if low == nil || high == nil || low.id > high.id {
		return 0
	}
	return high.startBytes + high.sizeBytes - low.startBytes
}
