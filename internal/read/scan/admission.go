package scan

import (
	"context"
	"sync"

	"levee.example/levee/internal/read/scan/sharing"
	"levee.example/levee/internal/resource/admission"
)

// priority orders the lists that wait for a slot; lower values go first.
type priority int

const (
	// priorityFixedRevision is for lists whose revision ages while they wait.
	priorityFixedRevision priority = iota
	priorityNewList
	priorityCount
)

// A listSemaphore limits the number of lists in progress.
type listSemaphore struct {
	metrics *metrics

	// mutex protects the fields below.
	mutex sync.Mutex
	// freeSlotCount > 0 implies that all queues are empty. Only takeSlot makes it negative.
	freeSlotCount int
	// queues hold channels that are closed to grant a slot.
	queues [priorityCount]sharing.Queue[chan struct{}]
}

// acquireSlot waits, in circular order of startKey within a priority, until ctx ends. There is
// no other timeout, because no client retries a refused RangeStream.
func (s *listSemaphore) acquireSlot(ctx context.Context, priority priority, startKey []byte) error {
	s.mutex.Lock()
	if s.freeSlotCount > 0 {
		s.freeSlotCount--
		s.metrics.admittedLists.Inc()
		s.mutex.Unlock()
		return nil
	}
	granted := make(chan struct{})
	entry := s.queues[priority].PushReader(granted, startKey)
	s.mutex.Unlock()

	s.metrics.queuedLists.Inc()
	defer s.metrics.queuedLists.Dec()
	select {
	case <-granted:
		return nil
	case <-ctx.Done():
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if !s.queues[priority].RemoveEntry(entry) {
		s.releaseSlotLocked()
	}
	return ctx.Err()
}

// takeSlot does not wait, even if no slot is free. It is for the later pages of a
// list that was admitted at its first page: they delay new lists, but if they
// queued behind streams, each page would wait for a whole stream to end.
func (s *listSemaphore) takeSlot() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.freeSlotCount--
	s.metrics.admittedLists.Inc()
}

func (s *listSemaphore) releaseSlot() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.releaseSlotLocked()
}

func (s *listSemaphore) releaseSlotLocked() {
	for priority := range s.queues {
		if queue := &s.queues[priority]; queue.GetLength() > 0 && s.freeSlotCount == 0 {
			close(queue.PopReader())
			return
		}
	}
	s.freeSlotCount++
	s.metrics.admittedLists.Dec()
}

// Lists have two semaphores, so that a short list never waits for a long one to end.
//
// Without a limit on long lists all of them would be slow, and one compaction would end them all.
// A long list keeps its slot unless its client is blocked, and then waits for a slot again.
//
// The limit on short lists makes them run beside their neighbors, with whom they share blocks. A short
// list gives its slot up for good as soon as it waits for its client while the member has capacity.

func getListClass(isLong bool) admission.Class {
	if isLong {
		return admission.List
	}
	return admission.ShortList
}

func (r *Response) acquireSlot(slots *listSemaphore, priority priority) error {
	if err := slots.acquireSlot(r.ctx, priority, r.startKey); err != nil {
		return err
	}
	r.heldSlots = slots
	return nil
}

func (r *Response) admitLongList(priority priority) error {
	// A list that starts again may have been short.
	r.releaseSlot()
	r.isLong = true
	return r.acquireSlot(r.scanner.longLists, priority)
}

// admitResponse waits for a slot if a response of sizeBytes, which begins with first, needs one.
func (r *Response) admitResponse(first *selection, sizeBytes int64) error {
	if r.heldSlots != nil {
		return nil
	}
	isPage := first.usesCache && first.limit != noLimit
	if r.startKey = first.keyRange.Start; isPage && first.isContinuation {
		sizeBytes = max(sizeBytes, first.estimateRangeBytes())
	}
	slots := r.scanner.shortLists
	if r.isLong = r.isLong || sizeBytes > r.scanner.longListBytes; r.isLong {
		slots = r.scanner.longLists
	}
	switch {
	case !r.isLong && sizeBytes <= int64(r.scanner.cache.blockSizeBytes):
		return nil
	case isPage && first.isContinuation:
		slots.takeSlot()
		r.heldSlots = slots
		return nil
	}
	return r.acquireSlot(slots, priorityFixedRevision)
}

func (r *Response) releaseSlot() {
	if r.heldSlots != nil {
		r.heldSlots.releaseSlot()
		r.heldSlots = nil
	}
}
