package history

import (
	"math/bits"
	"sort"
	"sync"
	"sync/atomic"
	"unsafe"

	"levee.example/levee/internal/base/compress"
	"levee.example/levee/internal/base/wire"
	"levee.example/levee/internal/storage/mvcc"
)

// segmentOverheadBytes is the memory of a segment, of its entries in a segmentCache and of the watcher group that its selection retains, apart from its slices and keys.
const segmentOverheadBytes = 896

// selection identifies the queries that select the same bytes. The watchers of one range share its pointer.
type selection struct {
	keys         *mvcc.KeyRange
	filter       Filter
	isCompressed bool
}

func (q *Query) getSelection(isCompressed bool) selection {
	selected := selection{q.Keys, q.Filter, isCompressed}
	if q.CompactedRevision < q.From.Revision {
		selected.filter.CompactedRevision = 0
	}
	return selected
}

// segment holds the events of a selection in the revisions [first, end), as consecutive fields of a WatchResponse.
type segment struct {
	selection selection
	// segmentCache.mutex protects first, which decreases when the revisions before it turn out to have no event.
	first, end mvcc.Revision
	data       []byte
	// compressed, if not nil, has overwritten data.
	compressed     *compress.Segment
	events         []segmentEvent
	referenceCount atomic.Int32
}

type segmentEvent struct {
	revision    mvcc.Revision
	offsetBytes int
}

// segmentPools[i] recycles the segments whose data has a capacity of 1<<i.
var segmentPools [bits.UintSize]sync.Pool

func getCapacityShift(sizeBytes int) int { return bits.Len(uint(sizeBytes - 1)) }

// newSegment copies batch, the result of ReadRevisions for query, and returns one reference.
func newSegment(selected selection, query Query, batch *Batch) *segment {
	shift := getCapacityShift(batch.SizeBytes)
	s, _ := segmentPools[shift].Get().(*segment)
	if s == nil {
		s = &segment{data: make([]byte, 1<<shift)}
	}
	s.selection, s.first, s.end, s.data = selected, query.From.Revision, batch.Next.Revision, s.data[:batch.SizeBytes]
	if batch.Stop == StopAtEnd {
		s.end = query.Last.Revision + 1
	}
	batch.CopyTo(s.data, 0)
	if selected.isCompressed {
		s.compressed = compress.Compress(compress.Masked, [][]byte{s.data}, compress.StoreIn(s.data))
	}
	offsetBytes := 0
	for index := range batch.events {
		event := &batch.events[index]
		s.events = append(s.events, segmentEvent{event.sequence.Revision, offsetBytes})
		offsetBytes += wire.GetFieldSizeBytes(event.getBodyBytes())
	}
	s.referenceCount.Store(1)
	return s
}

func (s *segment) releaseReference() {
	if s.referenceCount.Add(-1) == 0 {
		s.selection, s.compressed, s.events = selection{}, nil, s.events[:0]
		segmentPools[getCapacityShift(cap(s.data))].Put(s)
	}
}

func (s *segment) getMemoryBytes() int {
	return segmentOverheadBytes + len(s.selection.keys.Start) + len(s.selection.keys.End) + cap(s.data) + cap(s.events)*int(unsafe.Sizeof(segmentEvent{}))
}

// findRevision returns the index and the offset of the first event at or after revision.
func (s *segment) findRevision(revision mvcc.Revision) (index, offsetBytes int) {
	index = sort.Search(len(s.events), func(index int) bool { return s.events[index].revision >= revision })
	if index == len(s.events) {
		return index, len(s.data)
	}
	return index, s.events[index].offsetBytes
}
