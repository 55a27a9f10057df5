package history

import (
	"errors"
	"hash/maphash"
	"slices"

	"levee.example/levee/internal/base/invariants"
	"levee.example/levee/internal/read/watch/history/sealed"
	"levee.example/levee/internal/storage/mvcc"
)

const (
	// A range block takes no further segment once it has rangeTargetBytes, about one response, or has read maxRangeReadCount of them.
	rangeTargetBytes, maxRangeReadCount = 192 << 10, 32
	// A range is sparse in a segment if it has at most 1/sparseDivisor of its bytes. Each reader of
	// a dense range decodes it several times, so several of them share a pass over the store instead.
	sparseDivisor = 8
	// The rangeCache holds minRangeBlockCount of the largest range blocks: one that is sent, one that is read ahead, and those of sparse ranges.
	minRangeBlockCount = 3
	maxRangeBlockBytes = 2 * maxBlockBytes
)

var errRangeTooLarge = errors.New("the events exceed a block")

// findExtent returns the part of the segment at revision that has the events of query. It returns a nil segment if the store should be read instead.
func (r *Reader) findExtent(query *Query, revision mvcc.Revision, allowsDense bool) (*sealed.Segment, sealed.Extent) {
	s := r.sealed.FindSegment(revision)
	if s == nil {
		return nil, sealed.Extent{}
	}
	extent := s.FindExtent(query.Keys)
	isSparse := extent.BlockCount <= 2 || extent.CurrentBytes <= s.Total.CurrentBytes/sparseDivisor
	if !isSparse && !allowsDense && (!query.IncludesPrevious || extent.StoredPreviousBytes <= extent.PreviousBytes/2) {
		return nil, sealed.Extent{}
	}
	return s, extent
}

// rangeBuilder fills a block, which is not in the cache yet, with the events that query selects in consecutive segments.
type rangeBuilder struct {
	*Reader
	encoder *encoder
	query   *Query
	block   *block
	// limitBytes limits block.fullSizeBytes.
	limitBytes int
	// isCharged means that the cache counts limitBytes for block. A small one is part of the working memory of its worker.
	isCharged bool
}

// pinOrReadRangeBlock returns a pinned range block that contains query.From, or nil if the store must be read there.
func (r *Reader) pinOrReadRangeBlock(e *encoder, query *Query) (b *block, err error) {
	selected := query.getRangeSelection()
	mutex := &r.rangeMutexes[maphash.Comparable(r.hashSeed, selected)%uint64(len(r.rangeMutexes))]
	mutex.Lock()
	defer mutex.Unlock()
	if b = r.cache.pinRangeBlock(query); b == nil {
		if b, err = r.readRangeBlock(e, query); b != nil && len(b.events) > 0 {
			r.cache.insertRangeBlock(selected, b)
		}
	}
	return b, err
}

func (r *Reader) readRangeBlock(e *encoder, query *Query) (*block, error) {
	b := newBlock(mvcc.Sequence{Revision: query.From.Revision})
	b.isRange = true
	builder := rangeBuilder{Reader: r, encoder: e, query: query, block: b}
	builder.limitBytes = max(r.blockLimitBytes, int(min(r.cache.getLimitBytes()/(rangeShareDivisor*minRangeBlockCount), maxRangeBlockBytes)))
	defer func() {
		if builder.isCharged {
			r.cache.chargeRangeBytes(-builder.limitBytes)
		}
	}()
	for readCount := 0; b.end.Compare(query.Last) <= 0 && b.fullSizeBytes < min(rangeTargetBytes, builder.limitBytes/2+1) && readCount < maxRangeReadCount; {
		s, extent := r.findExtent(query, b.end.Revision, b.end == b.first)
		if s == nil || !builder.addSegment(s, extent) {
			break
		}
		readCount += min(extent.BlockCount, 1)
	}
	if b.end == b.first {
		b.recycle()
		return nil, nil
	}
	builder.sortEvents()
	// The block also serves the watchers with another CompactedRevision.
	filter := query.getRangeSelection().filter
	for index := range b.events {
		e.selectParts(b, index, &filter)
	}
	if err := e.encodeSelectedParts(r, b, true); err != nil {
		b.recycle()
		return nil, err
	}
	for index := 0; invariants.Enabled && index < len(b.parts); index++ {
		state := b.parts[index].state
		invariants.Assert(state == partEncoded || state == partCompacted, "part %d of the range block at %s has state %d", index, b.first, state)
	}
	return b, nil
}

// addSegment extends the block into s, as far as it can hold the events. It reports whether it has reached the end of s.
func (c *rangeBuilder) addSegment(s *sealed.Segment, extent sealed.Extent) (isComplete bool) {
	b := c.block
	expectedBytes := extent.EventCount*metadataBytesPerEvent + extent.CurrentBytes
	if c.query.IncludesPrevious {
		expectedBytes += extent.PreviousBytes
	}
	if expectedBytes > rangeTargetBytes && !c.isCharged {
		c.isCharged = true
		c.cache.chargeRangeBytes(c.limitBytes)
	}
	// The segment is read in parts of equal numbers of revisions, each of which is expected to fill at most three quarters of a block.
	partCount := mvcc.Revision(1 + max(expectedBytes/max(c.limitBytes*3/4, 1), extent.EventCount/(maxBlockEventCount*3/4)))
	if extent.BlockCount <= 2 {
		partCount = 1
	}
	isFirst := b.end == b.first
	for revisionCount := (s.End - s.First + partCount - 1) / partCount; ; {
		end := min(b.end.Revision+revisionCount, s.End)
		err := c.addRevisions(s, extent, end)
		if revisionCount = (end - b.end.Revision) / 2; !errors.Is(err, errRangeTooLarge) || !isFirst || revisionCount == 0 {
			return err == nil && end == s.End
		}
	}
}

// addRevisions extends the block to the revision end, or else leaves its events as they were.
func (c *rangeBuilder) addRevisions(s *sealed.Segment, extent sealed.Extent, end mvcc.Revision) (err error) {
	b := c.block
	eventCount, allocatedBytes, fullSizeBytes := len(b.events), b.allocatedBytes, b.fullSizeBytes
	readErr := c.sealed.VisitRecords(s, extent, b.end.Revision, end, func(record *sealed.Record) bool {
		event := &record.Event
		if !c.query.passesFilter(event) || !c.query.Keys.Contains(event.Version.Key) {
			return true
		}
		if !c.query.IncludesPrevious {
			event.HasPrevious = false
		}
		if b.fullSizeBytes += computeFullSizeBytes(event); b.fullSizeBytes > c.limitBytes || len(b.events) == maxBlockEventCount {
			err = errRangeTooLarge
			return false
		}
		c.addRecord(record)
		return true
	})
	if err = errors.Join(err, readErr); err != nil {
		b.events, b.parts, b.allocatedBytes, b.fullSizeBytes = b.events[:eventCount], b.parts[:eventCount*partsPerEvent], allocatedBytes, fullSizeBytes
	} else {
		b.end.Revision = end
	}
	return err
}

// addRecord encodes the parts whose values record has.
func (c *rangeBuilder) addRecord(record *sealed.Record) {
	b, eventIndex := c.block, len(c.block.events)
	b.appendEvent(&record.Event)
	b.appendParts(&record.Event)
	for kind, value := range [partsPerEvent][]byte{record.Value, record.PreviousValue} {
		if index := getPartIndex(eventIndex, kind); value != nil && b.parts[index].state == partUnallocated {
			b.allocatePartLocked(index)
			c.encoder.encodePart(b.events, b.pages, index, &b.parts[index], value)
		}
	}
	if c.query.IncludesPrevious && record.Value != nil && !record.Event.IsDelete {
		c.encoder.previousValues.addValue(record.Event.Version.Sequence, record.Value)
	}
}

// sortEvents brings the events, which are in key order within each segment, into the order of their sequences.
func (c *rangeBuilder) sortEvents() {
	b := c.block
	order := make([]uint16, len(b.events))
	for index := range order {
		order[index] = uint16(index)
	}
	slices.SortFunc(order, func(i, j uint16) int { return b.events[i].Version.Sequence.Compare(b.events[j].Version.Sequence) })
	getParts := func(index int) *[partsPerEvent]part { return (*[partsPerEvent]part)(b.parts[getPartIndex(index, 0):]) }
	// The event that belongs at index i is at order[i]. Each cycle of that permutation is rotated by swaps.
	for start := range order {
		index := start
		for source := int(order[index]); source != start; index, source = source, int(order[source]) {
			b.events[index], b.events[source] = b.events[source], b.events[index]
			*getParts(index), *getParts(source) = *getParts(source), *getParts(index)
			order[index] = uint16(index)
		}
		order[index] = uint16(index)
	}
}
