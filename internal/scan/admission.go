package scan

import (
	"container/list"
	"context"
	"sync"
)

// priority orders the lists that wait for admission; lower values go first.
type priority int

const (
	// priorityFixedRevision is for lists whose revision ages while they wait.
	priorityFixedRevision priority = iota
	priorityNewList
	priorityCount
)

// slotQueue limits the number of large responses in progress. Without a limit
// they would all be slow, and one compaction would end all of them.
type slotQueue struct {
	metrics *metrics

	// mutex protects the fields below.
	mutex sync.Mutex
	// freeSlotCount > 0 implies that all queues are empty. Only takeSlot makes it negative.
	freeSlotCount int
	// queues hold channels that are closed to grant a slot.
	queues [priorityCount]list.List
}

func newAdmission(slotCount int, metrics *metrics) *slotQueue {
	return &slotQueue{freeSlotCount: slotCount, metrics: metrics}
}

// acquireSlot waits, in FIFO order within a priority, until ctx ends. There is
// no other timeout, because no client retries a refused RangeStream.
func (a *slotQueue) acquireSlot(ctx context.Context, priority priority) error {
	a.mutex.Lock()
	if a.freeSlotCount > 0 {
		a.freeSlotCount--
		a.metrics.admittedLists.Inc()
		a.mutex.Unlock()
		return nil
	}
	granted := make(chan struct{})
	element := a.queues[priority].PushBack(granted)
	a.mutex.Unlock()

	a.metrics.queuedLists.Inc()
	defer a.metrics.queuedLists.Dec()
	select {
	case <-granted:
		return nil
	case <-ctx.Done():
	}
	a.mutex.Lock()
	defer a.mutex.Unlock()
	select {
	case <-granted:
		a.releaseSlotLocked()
	default:
		a.queues[priority].Remove(element)
	}
	return ctx.Err()
}

// takeSlot does not wait, even if no slot is free. It is for the later pages of a
// list that was admitted at its first page: they delay new lists, but if they
// queued behind streams, each page would wait for a whole stream to end.
func (a *slotQueue) takeSlot() {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.freeSlotCount--
	a.metrics.admittedLists.Inc()
}

func (a *slotQueue) releaseSlot() {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.releaseSlotLocked()
}

func (a *slotQueue) releaseSlotLocked() {
	for priority := range a.queues {
		if queue := &a.queues[priority]; queue.Len() > 0 && a.freeSlotCount == 0 {
			close(queue.Remove(queue.Front()).(chan struct{}))
			return
		}
	}
	a.freeSlotCount++
	a.metrics.admittedLists.Dec()
}
