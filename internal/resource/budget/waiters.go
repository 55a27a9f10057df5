package budget

import (
	"container/heap"
	"container/list"
	"context"
	"time"
)

// QueueTimeout is how long Reserve waits before it returns ErrExhausted.
const QueueTimeout = 30 * time.Second

// clientQueue holds one client's waiters in arrival order.
//
// Clients that hold nothing are served first, in arrival order, and only express memory
// overtakes them, so a large reservation cannot starve. The other clients follow in the order
// of neededBytes. Each of them joins the first group once it has released what it holds.
type clientQueue struct {
	client  ClientID
	waiters list.List
	// neededBytes is what the client would hold with its first waiter granted.
	neededBytes int64
	heapIndex   int
	// unservedElement is the queue's element of Pool.unservedQueues, or nil.
	unservedElement *list.Element
}

type waiter struct {
	reservation *Reservation
	sizeBytes   int64
	granted     chan struct{}
}

// Reserve waits for sizeBytes. It returns ErrExhausted if sizeBytes exceeds what the resident
// pools leave of GetLimitBytes or QueueTimeout passes, and the context's error if ctx ends first.
func (p *Pool) Reserve(ctx context.Context, client ClientID, sizeBytes int64) (*Reservation, error) {
	return p.waitForReservation(ctx, client, sizeBytes, true)
}

// ReserveWithoutTimeout is Reserve for a response that has begun, and can no longer be refused. Above GetFloorBytes
// it still has the timeout, because shared memory need never become free, and the other clients wait behind it.
func (p *Pool) ReserveWithoutTimeout(ctx context.Context, client ClientID, sizeBytes int64) (*Reservation, error) {
	return p.waitForReservation(ctx, client, sizeBytes, sizeBytes > p.floorBytes && !p.IsResident())
}

func (p *Pool) waitForReservation(ctx context.Context, client ClientID, sizeBytes int64, hasTimeout bool) (*Reservation, error) {
	reservation, ledger := p.NewReservation(client), p.ledger
	ledger.mutex.Lock()
	if reservation.tryStartLocked(sizeBytes) {
		ledger.mutex.Unlock()
		return reservation, nil
	}
	if sizeBytes > p.getAttainableBytesLocked() {
		ledger.mutex.Unlock()
		return nil, p.Refuse(sizeBytes)
	}
	request := &waiter{reservation: reservation, sizeBytes: sizeBytes, granted: make(chan struct{})}
	queue, element := p.addWaiterLocked(request)
	if queue == p.getNextQueueLocked() && queue.neededBytes <= p.getAvailableBytesLocked() {
		// Only the caches are in the way.
		ledger.demandRose.Notify()
	}
	ledger.mutex.Unlock()

	var timeout <-chan time.Time
	if hasTimeout {
		timeout = time.After(QueueTimeout)
	}
	var err error
	select {
	case <-request.granted:
		return reservation, nil
	case <-ctx.Done():
		err = ctx.Err()
	case <-timeout:
		err = p.Refuse(sizeBytes)
	}

	defer reservation.Release()
	ledger.mutex.Lock()
	defer ledger.mutex.Unlock()
	select {
	case <-request.granted:
	default:
		p.removeWaiterLocked(queue, element)
		ledger.grantWaitersLocked()
	}
	return nil, err
}

func (p *Pool) addWaiterLocked(request *waiter) (*clientQueue, *list.Element) {
	client := request.reservation.client
	queue := p.queues[client]
	if queue == nil {
		queue = &clientQueue{client: client}
		p.queues[client] = queue
		heap.Push(&p.queuesByNeed, queue)
	}
	element := queue.waiters.PushBack(request)
	p.waiterCount++
	p.ledger.waiterCount++
	p.reorderQueueLocked(queue)
	return queue, element
}

func (p *Pool) removeWaiterLocked(queue *clientQueue, element *list.Element) {
	queue.waiters.Remove(element)
	p.waiterCount--
	p.ledger.waiterCount--
	p.reorderQueueLocked(queue)
}

// reorderQueueLocked follows a change in the queue's first waiter, or in what its client holds.
func (p *Pool) reorderQueueLocked(queue *clientQueue) {
	heldBytes, first := p.heldBytes[queue.client], queue.waiters.Front()
	if isUnserved := heldBytes == 0 && first != nil; isUnserved && queue.unservedElement == nil {
		queue.unservedElement = p.unservedQueues.PushBack(queue)
	} else if !isUnserved && queue.unservedElement != nil {
		p.unservedQueues.Remove(queue.unservedElement)
		queue.unservedElement = nil
	}
	if first == nil {
		heap.Remove(&p.queuesByNeed, queue.heapIndex)
		delete(p.queues, queue.client)
		return
	}
	queue.neededBytes = heldBytes + first.Value.(*waiter).sizeBytes
	heap.Fix(&p.queuesByNeed, queue.heapIndex)
}

// getNextQueueLocked returns the queue that is entitled to the pool's next free memory. It requires a waiter.
func (p *Pool) getNextQueueLocked() *clientQueue {
	if first := p.unservedQueues.Front(); first != nil {
		return first.Value.(*clientQueue)
	}
	return p.queuesByNeed[0]
}

// grantNextWaiterLocked reports whether it has granted a reservation.
func (p *Pool) grantNextWaiterLocked() bool {
	return p.waiterCount > 0 && (p.tryGrantLocked(p.getNextQueueLocked(), true) || p.tryGrantLocked(p.queuesByNeed[0], false))
}

func (p *Pool) tryGrantLocked(queue *clientQueue, isNextInOrder bool) bool {
	element := queue.waiters.Front()
	request := element.Value.(*waiter)
	if !request.reservation.tryGrowLocked(request.sizeBytes, isNextInOrder) {
		return false
	}
	p.removeWaiterLocked(queue, element)
	close(request.granted)
	return true
}

// queueHeap implements heap.Interface, with the smallest neededBytes first.
type queueHeap []*clientQueue

func (h queueHeap) Len() int           { return len(h) }
func (h queueHeap) Less(i, j int) bool { return h[i].neededBytes < h[j].neededBytes }

func (h queueHeap) Swap(i, j int) {
	h[i], h[j] = h[j], h[i]
	h[i].heapIndex, h[j].heapIndex = i, j
}

func (h *queueHeap) Push(value any) {
	queue := value.(*clientQueue)
	queue.heapIndex = len(*h)
	*h = append(*h, queue)
}

func (h *queueHeap) Pop() any {
	lastIndex := len(*h) - 1
	queue := (*h)[lastIndex]
	(*h)[lastIndex], *h = nil, (*h)[:lastIndex]
	return queue
}
