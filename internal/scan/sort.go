package scan

import (
	"bytes"
	"container/heap"
	"slices"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"levee.example/levee/internal/budget"
	"levee.example/levee/internal/mvcc"
)

const (
	// concurrentSortCount sorts of any size fit in the sort pool.
	concurrentSortCount = 2
	// sortItemOverheadBytes is the size of a sortItem and its pointer, without the Version.
	sortItemOverheadBytes = 48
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
	// items is the sorted, not yet accepted result of the current pass, and last was its highest item.
	items []*sortItem
	last  *sortItem
}

// newSortedSource reserves the memory of the sort. Other sorts hold such memory
// while they wait for a slot or a piece, so this must wait with neither.
func (r *Response) newSortedSource(selected *selection) (*sortedSource, error) {
	pool := r.scanner.sortPool
	source := &sortedSource{response: r, selection: selected, remainingCount: min(selected.pairCount, selected.limit)}
	totalBytes, largestBytes := selected.versionBytes, selected.largestVersionBytes
	if selected.order.target == pb.RangeRequest_VALUE {
		totalBytes, largestBytes = totalBytes+selected.valueBytes, largestBytes+selected.largestValueBytes
	}
	source.limitBytes = min(totalBytes+selected.pairCount*sortItemOverheadBytes,
		source.remainingCount*(largestBytes+sortItemOverheadBytes), pool.GetLimitBytes()/concurrentSortCount)
	if source.limitBytes <= maxUnreservedBytes {
		return source, nil
	}
	var isReserved bool
	if source.reservation, isReserved = pool.TryReserve(r.stream.GetClientID(), source.limitBytes); isReserved {
		return source, nil
	}
	r.releaseSlot()
	var err error
	source.reservation, err = r.reserveWithoutTimeout(pool, source.limitBytes)
	return source, err
}

func (s *sortedSource) visitRemaining(accept func(*mvcc.Version) bool) (bool, error) {
	for ; s.remainingCount > 0; s.remainingCount-- {
		if len(s.items) == 0 {
			if err := s.runPass(); err != nil {
				return false, err
			}
		}
		if !accept(&s.items[0].version) {
			return false, nil
		}
		s.items[0], s.items = nil, s.items[1:]
	}
	return true, nil
}

func (s *sortedSource) releaseMemory() { s.reservation.Release() }

func (s *sortedSource) runPass() error {
	selected := s.selection
	lowest := &boundedHeap{order: selected.order, after: s.last, limitCount: s.remainingCount, limitBytes: s.limitBytes}
	candidates := s.response.newCandidateSource(selected)
	var err error
	if selected.order.target == pb.RangeRequest_VALUE {
		err = s.offerWithValues(candidates, lowest)
	} else {
		_, err = candidates.visitRemaining(func(version *mvcc.Version) bool {
			lowest.offerVersion(version, nil)
			return true
		})
	}
	if err != nil {
		return err
	}
	if len(lowest.items) == 0 {
		return errResultChanged
	}
	slices.SortFunc(lowest.items, func(a, b *sortItem) int { return lowest.compareWithItem(&a.version, a.value, b) })
	s.items, s.last = lowest.items, lowest.items[len(lowest.items)-1]
	return nil
}

func (s *sortedSource) offerWithValues(candidates versionSource, lowest *boundedHeap) error {
	scanner := s.response.scanner
	for isDone := false; !isDone; {
		var batch versionBatch
		var sizeBytes int
		var err error
		isDone, err = candidates.visitRemaining(func(version *mvcc.Version) bool {
			if sizeBytes >= scanner.chunkSizeBytes {
				return false
			}
			sizeBytes += getVersionSizeBytes(version) + version.ValueSizeBytes
			batch.addVersion(version)
			return true
		})
		if err != nil {
			return err
		}
		if err := s.response.runPaced(func() error {
			return scanner.store.ReadValues(batch.versions, func(index int, value []byte) { lowest.offerVersion(&batch.versions[index], value) })
		}); err != nil {
			return err
		}
	}
	return nil
}

// A boundedHeap keeps the lowest items above after, within its limits, but at least one.
type boundedHeap struct {
	order                  sortOrder
	after                  *sortItem
	limitCount, limitBytes int64
	// items is a max-heap. It holds every offered item in (after, lowestDropped).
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
	return h.compareWithItem(&h.items[i].version, h.items[i].value, h.items[j]) > 0
}

func (h *boundedHeap) Pop() any {
	lastIndex := len(h.items) - 1
	item := h.items[lastIndex]
	h.items[lastIndex], h.items = nil, h.items[:lastIndex]
	return item
}
