package scan

import (
	"bytes"
	"context"
	"time"

	"levee.example/levee/internal/mvcc"
)

const (
	// hintTimeout is how long the cache expects the next page of a list.
	hintTimeout = 10 * time.Second
	// hintSizeBytes is the largest size of a hint; a list with longer keys gets none.
	hintSizeBytes = 512
	// hintOverheadBytes is the size of a hint without its keys.
	hintOverheadBytes = 128
)

// A cursor sends one selection from the cache. It refers to no block between two pieces.
type cursor struct {
	ctx   context.Context
	cache *cache
	point mvcc.Sequence
	// remaining is the part of the selection that is not yet in a piece. The cursor owns remaining.Start.
	remaining mvcc.KeyRange
	// rangeEnd is the end of the request's range, which is after remaining.End if a limit applies.
	rangeEnd     []byte
	readAheadEnd []byte
	hasNextPage  bool
	// isLarge means that the loads of the cursor may be deferred for other lists, and theirs for it.
	isLarge    bool
	generation mvcc.Revision
	// position is the cache's copy of remaining.Start, and slotStart identifies the
	// slot from which the cursor last read ahead. The cache's mutex protects both.
	position, slotStart []byte
}

// A hintID identifies a paginated list. It omits the next key, because clients
// send consecutive pages to different members.
type hintID struct {
	point    mvcc.Sequence
	rangeEnd string
}

// A hint stands for a paginated list between two pages: blocks ahead of it are
// loaded for its revision too, and are retained unless it is remote.
type hint struct {
	listPosition
	expiryTime time.Time
}

// A listPosition is the range that a cursor or a hint has yet to read.
type listPosition struct {
	point     mvcc.Sequence
	remaining mvcc.KeyRange
	// isRemote means that the next page of the list probably goes to another member.
	isRemote bool
}

func (c *cache) openCursor(ctx context.Context, selected *selection) *cursor {
	opened := &cursor{
		ctx: ctx, cache: c, point: selected.point, rangeEnd: selected.keyRange.End, hasNextPage: selected.hasMore,
		remaining: mvcc.KeyRange{Start: bytes.Clone(selected.keyRange.Start), End: selected.stopKey}, readAheadEnd: selected.stopKey,
		isLarge: !selected.isMeasured || selected.estimateRangeBytes() > c.scanner.admissionThresholdBytes,
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if opened.isLarge {
		opened.generation = c.generations.assignGeneration(opened.point.Revision, time.Now())
	}
	id := hintID{opened.point, string(opened.rangeEnd)}
	if previous, isFound := c.hints[id]; isFound && bytes.Compare(opened.remaining.Start, previous.remaining.Start) <= 0 {
		// No page went to another member, so the next one is expected here too.
		opened.readAheadEnd = opened.rangeEnd
	}
	delete(c.hints, id)
	return opened
}

// getUnreadRangeLocked includes the later pages. The result is valid while the mutex is held.
func (c *cursor) getUnreadRangeLocked() mvcc.KeyRange {
	return mvcc.KeyRange{Start: c.position, End: c.rangeEnd}
}

// getPositionsLocked also removes expired hints. The result is valid while the mutex is held.
func (c *cache) getPositionsLocked() []listPosition {
	positions := make([]listPosition, 0, len(c.cursors)+len(c.hints))
	for reader := range c.cursors {
		positions = append(positions, listPosition{point: reader.point, remaining: reader.getUnreadRangeLocked()})
	}
	now := time.Now()
	for id, paginated := range c.hints {
		if now.After(paginated.expiryTime) {
			delete(c.hints, id)
		} else {
			positions = append(positions, paginated.listPosition)
		}
	}
	return positions
}

func (c *cursor) fillPiece(output *piece) (isLast bool, err error) {
	defer func() { c.cache.scanner.metrics.sharedBytes.Add(float64(output.sizeBytes)) }()
	for {
		current, err := c.cache.acquireBlock(c.ctx, c, c.remaining.Start)
		if err != nil {
			return false, err
		}
		if !output.tryReserve() {
			current.removeReference()
			return false, nil
		}
		nextKey := current.fillPiece(output, c.remaining, c.point)
		current.removeReference()
		if nextKey != nil {
			c.remaining.Start = append(c.remaining.Start[:0], nextKey...)
			return false, nil
		}
		if mvcc.CompareEnds(current.keyRange.End, c.remaining.End) >= 0 {
			return true, nil
		}
		c.remaining.Start = append(c.remaining.Start[:0], current.keyRange.End...)
	}
}

// suspendReading ends the cursor's effect on loads and eviction until its next piece.
func (c *cursor) suspendReading() {
	c.cache.mutex.Lock()
	defer c.cache.mutex.Unlock()
	delete(c.cache.cursors, c)
}

func (c *cursor) closeSource(isComplete bool) {
	c.cache.mutex.Lock()
	defer c.cache.mutex.Unlock()
	delete(c.cache.cursors, c)
	if isComplete && c.hasNextPage && hintOverheadBytes+len(c.remaining.End)+2*len(c.rangeEnd) <= hintSizeBytes &&
		int64(len(c.cache.hints)) < c.cache.limitBytes/metadataShare/2/hintSizeBytes {
		c.cache.hints[hintID{c.point, string(c.rangeEnd)}] = hint{
			listPosition: listPosition{
				point: c.point, remaining: mvcc.KeyRange{Start: c.remaining.End, End: bytes.Clone(c.rangeEnd)},
				isRemote: mvcc.CompareEnds(c.readAheadEnd, c.rangeEnd) != 0,
			},
			expiryTime: time.Now().Add(hintTimeout),
		}
	}
}
