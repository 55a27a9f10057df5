package scan

import (
	"bytes"
	"context"
	"math"
	"time"

	"levee.example/levee/internal/base/compress"
	"levee.example/levee/internal/resource/budget"
	"levee.example/levee/internal/resource/fairqueue"
	"levee.example/levee/internal/storage/mvcc"
)

const (
	// The cache expects the next page of a list for this long. A short list has often ended on another member.
	longHintTimeout  = 10 * time.Second
	shortHintTimeout = time.Second
	// noCohort is the cohort of a list that no other waits for.
	noCohort  = math.MaxInt64
	anyCohort = -1
	// hintSizeBytes is the largest size of a hint; a list with longer keys gets none.
	hintSizeBytes = 512
	// hintOverheadBytes is the size of a hint without its keys.
	hintOverheadBytes = 128
)

// A cursor sends one selection from the cache. It refers to no block between two pieces.
type cursor struct {
	ctx    context.Context
	client budget.ClientID
	tenant fairqueue.Tenant
	rank   listRank
	cache  *cache
	point  mvcc.Sequence
	// remaining is the part of the selection that is not yet in a piece. The cursor owns remaining.Start.
	remaining mvcc.KeyRange
	// encoding is that of the current piece.
	encoding   compress.Encoding
	rangeStart []byte
	// rangeEnd is the end of the request's range, which is after remaining.End if a limit applies.
	rangeEnd      []byte
	readAheadEnd  []byte
	hasNextPage   bool
	hasLargePages bool
	// unsentCount key-values of a measured selection are not yet in a piece. It is noLimit for any other.
	unsentCount int64

	// The cache's mutex protects the fields below. position.remaining starts at the cache's copy of remaining.Start.
	position listPosition
	// slotStart identifies the slot from which the cursor last read ahead.
	slotStart []byte
	// sharerCount lists, at least one, requested the last load that the cursor did.
	sharerCount int
	// queuedSlots have the queued loads of which the cursor is a requester.
	queuedSlots []*slot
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
	encoding  compress.Encoding
	// isRemote means that the next page of the list probably goes to another member.
	isRemote bool
	// isUncertain means that a remote list may already have ended, or be far past its position.
	isUncertain bool
	// isLong means that the loads of the list may be deferred for other lists of its cohort, and theirs for it.
	isLong bool
	// wasLong means that isLong held for an earlier page. The last pages of a long list have only a short range left.
	wasLong  bool
	cohort   int64
	priority fairqueue.Priority
}

func (c *cache) openCursor(ctx context.Context, client budget.ClientID, selected *selection, rank listRank) *cursor {
	opened := &cursor{
		ctx: ctx, client: client, tenant: fairqueue.GetTenant(ctx), cache: c, point: selected.point, rangeStart: selected.keyRange.Start, rangeEnd: selected.keyRange.End, hasNextPage: selected.hasMore,
		remaining: mvcc.KeyRange{Start: bytes.Clone(selected.keyRange.Start), End: selected.stopKey}, readAheadEnd: selected.stopKey,
		unsentCount: selected.candidateCount, sharerCount: 1, hasLargePages: selected.sizeBytes > c.scanner.longListBytes/2,
		position: listPosition{
			point: selected.point, remaining: mvcc.KeyRange{End: selected.keyRange.End},
			cohort: noCohort, priority: fairqueue.GetTenant(ctx).Priority,
			isLong: !selected.isShort && (!selected.isMeasured || selected.estimateRangeBytes() > c.scanner.longListBytes),
		},
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if opened.position.isLong {
		opened.position.cohort = rank.adjustCohort(c.cohorts.AssignCohort(int64(opened.point.Revision), time.Now()))
		opened.rank = rank
	}
	id := hintID{opened.point, string(opened.rangeEnd)}
	previous, isFound := c.hints[id]
	opened.position.wasLong = isFound && (previous.isLong || previous.wasLong)
	if isFound && bytes.Compare(opened.remaining.Start, previous.remaining.Start) <= 0 {
		// No page went to another member, so the next one is expected here too.
		opened.readAheadEnd = opened.rangeEnd
	}
	delete(c.hints, id)
	return opened
}

// visitPositionsLocked is an iterator over the cursors and the hints. It removes expired hints.
func (c *cache) visitPositionsLocked(visit func(*listPosition) bool) {
	for reader := range c.cursors {
		if !visit(&reader.position) {
			return
		}
	}
	now := time.Now()
	for id, paginated := range c.hints {
		if now.After(paginated.expiryTime) {
			delete(c.hints, id)
		} else if !visit(&paginated.listPosition) {
			return
		}
	}
}

func (c *cursor) fillPiece(output *piece) (isLast bool, err error) {
	defer func() {
		c.cache.scanner.metrics.sharedBytes.Add(float64(output.sizeBytes))
		if c.unsentCount != noLimit {
			c.unsentCount -= output.pairCount
		}
	}()
	for c.encoding = output.encoding; ; {
		current, err := c.cache.acquireBlock(c.ctx, c, c.remaining.Start)
		if err != nil {
			return false, err
		}
		if !output.tryReserve() {
			current.removeReference()
			return false, nil
		}
		var nextKey []byte
		if c.encoding == compress.Identity {
			nextKey = current.fillPiece(output, c.remaining, c.point)
		} else {
			nextKey = current.fillCompressedPiece(output, c)
		}
		current.removeReference()
		if nextKey != nil {
			c.remaining.Start = append(c.remaining.Start[:0], nextKey...)
			return false, nil
		}
		if mvcc.CompareEnds(current.keyRange.End, c.remaining.End) >= 0 || output.pairCount == c.unsentCount {
			return true, nil
		}
		c.remaining.Start = append(c.remaining.Start[:0], current.keyRange.End...)
		// Without a count, only the next block tells whether this piece is the last.
		if c.unsentCount != noLimit && output.pairCount > 0 && c.cache.getCachedBlock(c.remaining.Start, c.point) == nil {
			return false, nil
		}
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
		added := &hint{listPosition: c.position, expiryTime: time.Now().Add(shortHintTimeout)}
		added.remaining = mvcc.KeyRange{Start: c.remaining.End, End: bytes.Clone(c.rangeEnd)}
		if added.isRemote = mvcc.CompareEnds(c.readAheadEnd, c.rangeEnd) != 0; added.isLong {
			added.expiryTime = time.Now().Add(longHintTimeout)
		}
		added.isUncertain = added.isRemote && (!added.isLong || c.hasLargePages)
		c.cache.hints[hintID{c.point, string(c.rangeEnd)}] = added
		// The queued loads read ahead for the next page.
		return
	}
	c.cache.cancelRequestsLocked(c)
}
