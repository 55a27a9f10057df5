package history

import (
	"hash/maphash"

	"levee.example/levee/internal/base/compress"
	"levee.example/levee/internal/storage/mvcc"
)

// SharedBatch is a series of encoded events in segments, which any number of streams send without a copy.
// It pins no block, and stays valid until Release. The zero value is empty.
type SharedBatch struct {
	Result
	// LastRevision is that of the last event.
	LastRevision mvcc.Revision
	// Buffers are the events, as fields of a WatchResponse. They must not be modified.
	Buffers [][]byte
	// If the caller has set Message, which is Masked, it receives the events instead of Buffers.
	// The caller then also reserves the scratch memory of the compression.
	Message *compress.Message
	// MemoryBytes is what the batch retains once the cache has evicted its segments.
	MemoryBytes int
	segments    []*segment
}

// Release empties the batch, and keeps its capacity. It never blocks.
func (b *SharedBatch) Release() {
	for _, s := range b.segments {
		s.releaseReference()
	}
	clear(b.segments)
	clear(b.Buffers)
	*b = SharedBatch{Buffers: b.Buffers[:0], segments: b.segments[:0]}
}

// ReadSharedRevisions is ReadRevisions for a range that several watchers follow. The first of them copies each event from its block to a segment.
// The first and the last revision of query must have no selected event outside it. MemoryBytes stays within twice limitBytes,
// so after StopAtSizeLimit without an event, ReadRevisions may still return some. scratch is empty before and afterwards.
func (r *Reader) ReadSharedRevisions(batch *SharedBatch, scratch *Batch, query Query, limitBytes int) {
	for batch.Next = query.From; !query.IsEmpty() && batch.Stop == StopAtEnd; query.From = batch.Next {
		s, _ := r.cache.segments.acquireSegment(query.getSelection(batch.Message != nil), query.From.Revision)
		if s == nil {
			s = r.buildSegment(batch, scratch, query, limitBytes)
		}
		if s != nil && !batch.appendSegment(s, query, limitBytes) {
			s.releaseReference()
		}
	}
}

// buildSegment returns a reference to a segment that contains query.From. If there is no event to build one of, it advances or stops batch.
func (r *Reader) buildSegment(batch *SharedBatch, scratch *Batch, query Query, limitBytes int) *segment {
	selected := query.getSelection(batch.Message != nil)
	mutex := &r.segmentMutexes[maphash.Comparable(r.hashSeed, selected)%uint64(len(r.segmentMutexes))]
	mutex.Lock()
	defer mutex.Unlock()
	s, gapEnd := r.cache.segments.acquireSegment(selected, query.From.Revision)
	if s != nil {
		return s
	}
	if gapEnd <= query.Last.Revision {
		query.Last = mvcc.AtRevision(gapEnd - 1)
	}
	defer scratch.Release()
	if r.ReadRevisions(scratch, query, limitBytes); scratch.EventCount > 0 {
		s = newSegment(selected, query, scratch)
		r.cache.insertSegment(s)
		return s
	}
	if batch.Next, batch.Stop = scratch.Next, scratch.Stop; batch.Stop == StopAtEnd {
		r.cache.segments.recordEmptyGap(selected, query.From.Revision, query.Last.Revision+1)
	}
	return nil
}

// appendSegment advances the batch over the part of query that s contains, or stops it. It reports whether the batch has taken the reference.
func (b *SharedBatch) appendSegment(s *segment, query Query, limitBytes int) bool {
	end := min(s.end, query.Last.Revision+1)
	startIndex, startBytes := s.findRevision(query.From.Revision)
	endIndex, endBytes := s.findRevision(end)
	if b.SizeBytes+endBytes-startBytes > limitBytes || b.MemoryBytes+s.getMemoryBytes() > 2*limitBytes {
		b.Stop = StopAtSizeLimit
		return false
	}
	if b.Next = (mvcc.Sequence{Revision: end}); startIndex == endIndex {
		return false
	}
	b.EventCount += endIndex - startIndex
	b.SizeBytes += endBytes - startBytes
	b.MemoryBytes += s.getMemoryBytes()
	b.LastRevision, b.segments = s.events[endIndex-1].revision, append(b.segments, s)
	switch {
	case s.compressed != nil:
		b.Message.AppendRange(s.compressed, startBytes, endBytes)
	case b.Message != nil:
		b.Message.AppendLiteral(s.data[startBytes:endBytes])
	default:
		b.Buffers = append(b.Buffers, s.data[startBytes:endBytes])
	}
	return true
}
