package scan

import (
	"bytes"
	"container/heap"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"levee.example/levee/internal/resource/budget"
	"levee.example/levee/internal/storage/mvcc"
)

const (
	// sortShare is the inverse of the fraction of its client's available memory that one sort takes.
	// Half would be the client's whole share of the pool.
	sortShare = 3
	// sortItemOverheadBytes is the size of a sortItem and its pointer, without the Version.
	sortItemOverheadBytes = 48
	// popRowCount is the cost of taking an item from a heap.
	popRowCount = 8
)

type sortItem struct {
	version mvcc.Version
	// value is set only when sorting by value.
	value []byte
}

func (i *sortItem) getSizeBytes() int64 {
	return int64(getVersionSizeBytes(&i.version) + len(i.value) + sortItemOverheadBytes)
}

// sortedSource sorts in bounded memory. Each pass reads all candidates, and keeps
// the lowest of those after the previous pass's last item.
type sortedSource struct {
	response  *Response
	selection *selection
	// remainingCount versions are not yet accepted.
	remainingCount int64
	reservation    *budget.Reservation
	limitBytes     int64
	// lowest holds the items of the current pass that are not yet accepted, and last is the highest item of the latest complete pass.
	lowest *boundedHeap
	last   *sortItem
	// candidates is nil unless the current pass is incomplete.
	candidates *candidateSource
}

// newSortedSource reserves the memory of the sort. Other sorts hold such memory
// while they wait for a slot or a piece, so this must wait with neither.
func (r *Response) newSortedSource(selected *selection) (*sortedSource, error) {
	pool := r.scanner.sortPool
	source := &sortedSource{response: r, selection: selected, lowest: &boundedHeap{}, remainingCount: min(selected.candidateCount, selected.limit)}
	totalBytes := selected.versionBytes + selected.candidateCount*sortItemOverheadBytes
	largestBytes := int64(versionStructBytes + selected.longestKeyBytes + sortItemOverheadBytes)
	if selected.order.target == pb.RangeRequest_VALUE {
		totalBytes, largestBytes = totalBytes+selected.valueBytes, largestBytes+int64(selected.largestValueBytes)
	}
	// A pass holds at least one item, and its bounds are two more.
	boundBytes := 2 * largestBytes
	shareBytes := max(pool.GetFloorBytes(), pool.GetAvailableBytes()-pool.GetHeldBytes(r.client)) / sortShare
	sizeBytes := min(totalBytes, source.remainingCount*largestBytes+boundBytes, max(shareBytes, largestBytes+boundBytes))
	if source.limitBytes = sizeBytes; sizeBytes < totalBytes {
		source.limitBytes -= boundBytes
	}
	var err error
	source.reservation, err = r.reserveSortMemory(sizeBytes)
	return source, err
}

// reserveSortMemory returns nil if the stream's fixed cost covers sizeBytes.
func (r *Response) reserveSortMemory(sizeBytes int64) (*budget.Reservation, error) {
	if sizeBytes <= coveredStateBytes {
		return nil, nil
	}
	pool := r.scanner.sortPool
	if reservation, isReserved := pool.TryReserve(r.client, sizeBytes); isReserved {
		return reservation, nil
	}
	// A small sort must not wait for sorted lists, whose clients may wait for it.
	if sizeBytes <= 2*int64(r.scanner.chunkSizeBytes) {
		if reservation, isReserved := r.scanner.statePool.TryReserve(r.client, sizeBytes); isReserved {
			return reservation, nil
		}
	}
	r.ticket.Release()
	r.releaseSlot()
	if sizeBytes > pool.GetFloorBytes() || pool.GetHeldBytes(r.client) > 0 {
		// Neither shared memory nor the client's own sorts need ever be released.
		return pool.Reserve(r.ctx, r.client, sizeBytes)
	}
	return pool.ReserveWithoutTimeout(r.ctx, r.client, sizeBytes)
}

func (s *sortedSource) visitNext(batch *versionBatch, accept func(*mvcc.Version) bool) (bool, error) {
	if s.candidates != nil || s.lowest.Len() == 0 && s.remainingCount > 0 {
		return false, s.advancePass(batch)
	}
	for r := s.response; s.lowest.Len() > 0 && r.rowCount < r.rowLimit && accept(&s.lowest.items[0].version); r.rowCount += popRowCount {
		heap.Pop(s.lowest)
		s.remainingCount--
	}
	return s.remainingCount == 0, nil
}

func (s *sortedSource) releaseMemory() { s.reservation.Release() }

// advancePass runs one step of a pass.
func (s *sortedSource) advancePass(batch *versionBatch) error {
	if s.candidates == nil {
		s.lowest = &boundedHeap{order: s.selection.order, after: s.last, limitCount: s.remainingCount, limitBytes: s.limitBytes}
		s.candidates = s.response.newCandidateSource(s.selection)
	}
	lowest := s.lowest
	isDone, err := s.candidates.visitNext(nil, func(version *mvcc.Version) bool {
		switch {
		case lowest.order.target != pb.RangeRequest_VALUE:
			lowest.offerVersion(version, nil)
		case batch.isFull():
			return false
		default:
			s.response.rowCount += version.ValueSizeBytes / bytesPerRow
			batch.addVersion(version)
		}
		return true
	})
	if err == nil && len(batch.versions) > 0 {
		err = s.response.scanner.store.ReadValues(batch.versions, func(index int, value []byte) { lowest.offerVersion(&batch.versions[index], value) })
	}
	if err != nil || !isDone {
		return err
	}
	if len(lowest.items) == 0 {
		return errResultChanged
	}
	s.last, s.candidates, lowest.isComplete = lowest.items[0], nil, true
	heap.Init(lowest)
	return nil
}

// A boundedHeap keeps the lowest items above after, within its limits, but at least one.
type boundedHeap struct {
	order                  sortOrder
	after                  *sortItem
	limitCount, limitBytes int64
	// items holds every offered item in (after, lowestDropped). It is a max-heap, and a min-heap once isComplete.
	isComplete    bool
	items         []*sortItem
	sizeBytes     int64
	lowestDropped *sortItem
}

func (h *boundedHeap) compareWithItem(version *mvcc.Version, value []byte, item *sortItem) int {
	return h.order.compareVersions(version, &item.version, value, item.value)
}

func (h *boundedHeap) offerVersion(version *mvcc.Version, value []byte) {
	if h.after != nil && h.compareWithItem(version, value, h.after) <= 0 ||
		h.lowestDropped != nil && h.compareWithItem(version, value, h.lowestDropped) > 0 {
		return
	}
	added := &sortItem{version: version.Clone(), value: bytes.Clone(value)}
	heap.Push(h, added)
	h.sizeBytes += added.getSizeBytes()
	for int64(len(h.items)) > h.limitCount || h.sizeBytes > h.limitBytes && len(h.items) > 1 {
		h.lowestDropped = heap.Pop(h).(*sortItem)
		h.sizeBytes -= h.lowestDropped.getSizeBytes()
	}
}

func (h *boundedHeap) Len() int      { return len(h.items) }
func (h *boundedHeap) Swap(i, j int) { h.items[i], h.items[j] = h.items[j], h.items[i] }
func (h *boundedHeap) Push(item any) { h.items = append(h.items, item.(*sortItem)) }

func (h *boundedHeap) Less(i, j int) bool {
	return h.compareWithItem(&h.items[i].version, h.items[i].value, h.items[j]) > 0 != h.isComplete
}

func (h *boundedHeap) Pop() any {
	lastIndex := len(h.items) - 1
	item := h.items[lastIndex]
	h.items[lastIndex], h.items = nil, h.items[:lastIndex]
	return item
}
