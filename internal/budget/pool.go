// Package budget divides a member's memory budget between its components, and
// delays or refuses work that does not fit.
package budget

import (
	"container/list"
	"context"
	"errors"
	"fmt"
	"sync"
	"time"
)

// ErrExhausted reports a reservation that was refused. Nothing was reserved,
// and the same request may succeed later.
var ErrExhausted = errors.New("memory budget exhausted")

// QueueTimeout is how long Reserve waits before it returns ErrExhausted.
const QueueTimeout = 30 * time.Second

// ClientID identifies one client connection, the unit of fair queueing.
type ClientID uint64

// Pool hands out byte reservations up to a limit. Waiting reservations are
// granted in FIFO order within a client and round-robin between clients. The
// next reservation in that order is never overtaken, so a large one cannot starve.
type Pool struct {
	name       string
	limitBytes int64

	// mutex protects the fields below.
	mutex sync.Mutex
	// usedBytes <= limitBytes.
	usedBytes int64
	// isShedding lowers the limit for new reservations; see SetShedding.
	isShedding   bool
	waiterCount  int
	refusalCount uint64
	// rotation holds one *clientQueue for each client that has waiters.
	rotation list.List
	queues   map[ClientID]*clientQueue
}

type clientQueue struct {
	client          ClientID
	waiters         list.List
	rotationElement *list.Element
}

type waiter struct {
	sizeBytes int64
	granted   chan struct{}
}

// Reservation is a claim on bytes of a Pool. It is safe for concurrent use.
type Reservation struct {
	pool *Pool
	// sizeBytes is protected by pool.mutex.
	sizeBytes int64
}

// PoolStatus is a consistent view of a Pool.
type PoolStatus struct {
	Name         string
	LimitBytes   int64
	UsedBytes    int64
	WaiterCount  int
	RefusalCount uint64
}

// NewPool returns an empty pool. The name appears in errors and metrics.
func NewPool(name string, limitBytes int64) *Pool {
	return &Pool{name: name, limitBytes: limitBytes, queues: map[ClientID]*clientQueue{}}
}

// Reserve waits for sizeBytes. It returns ErrExhausted if sizeBytes exceeds the
// limit or QueueTimeout passes, and the context's error if ctx ends first.
func (p *Pool) Reserve(ctx context.Context, client ClientID, sizeBytes int64) (*Reservation, error) {
	p.mutex.Lock()
	if p.tryAddLocked(sizeBytes) {
		p.mutex.Unlock()
		return &Reservation{pool: p, sizeBytes: sizeBytes}, nil
	}
	if sizeBytes > p.limitBytes {
		p.mutex.Unlock()
		return nil, p.Refuse(sizeBytes)
	}
	queue := p.queues[client]
	if queue == nil {
		queue = &clientQueue{client: client}
		queue.rotationElement = p.rotation.PushBack(queue)
		p.queues[client] = queue
	}
	request := &waiter{sizeBytes: sizeBytes, granted: make(chan struct{})}
	element := queue.waiters.PushBack(request)
	p.waiterCount++
	p.mutex.Unlock()

	timer := time.NewTimer(QueueTimeout)
	defer timer.Stop()
	var err error
	select {
	case <-request.granted:
		return &Reservation{pool: p, sizeBytes: sizeBytes}, nil
	case <-ctx.Done():
		err = ctx.Err()
	case <-timer.C:
		err = p.Refuse(sizeBytes)
	}

	p.mutex.Lock()
	defer p.mutex.Unlock()
	select {
	case <-request.granted:
		p.usedBytes -= sizeBytes
	default:
		p.removeWaiterLocked(queue, element)
	}
	p.grantWaitersLocked()
	return nil, err
}

// TryReserve reserves sizeBytes if they are free and nobody is waiting.
func (p *Pool) TryReserve(sizeBytes int64) (*Reservation, bool) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if !p.tryAddLocked(sizeBytes) {
		return nil, false
	}
	return &Reservation{pool: p, sizeBytes: sizeBytes}, true
}

// Refuse counts a refusal of sizeBytes and returns its ErrExhausted. A caller
// uses it when it gives up after TryReserve.
func (p *Pool) Refuse(sizeBytes int64) error {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.refusalCount++
	return fmt.Errorf("%w: pool %s has %d of %d bytes in use and cannot reserve %d",
		ErrExhausted, p.name, p.usedBytes, p.limitBytes, sizeBytes)
}

// SetShedding limits new reservations to a quarter of the pool while the
// process uses more memory than its accounting predicts.
func (p *Pool) SetShedding(isShedding bool) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.isShedding = isShedding
	p.grantWaitersLocked()
}

// HasWaiters reports whether any Reserve call is waiting.
func (p *Pool) HasWaiters() bool { return p.GetStatus().WaiterCount > 0 }

// GetLimitBytes returns the pool's size.
func (p *Pool) GetLimitBytes() int64 { return p.limitBytes }

// GetUsedBytes returns the sum of all reservations.
func (p *Pool) GetUsedBytes() int64 { return p.GetStatus().UsedBytes }

// GetStatus returns the pool's counters.
func (p *Pool) GetStatus() PoolStatus {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return PoolStatus{p.name, p.limitBytes, p.usedBytes, p.waiterCount, p.refusalCount}
}

func (p *Pool) hasCapacityLocked(sizeBytes int64) bool {
	if p.isShedding && p.usedBytes > 0 {
		return p.usedBytes+sizeBytes <= p.limitBytes/4
	}
	return p.usedBytes+sizeBytes <= p.limitBytes
}

func (p *Pool) tryAddLocked(sizeBytes int64) bool {
	if p.waiterCount > 0 || !p.hasCapacityLocked(sizeBytes) {
		return false
	}
	p.usedBytes += sizeBytes
	return true
}

func (p *Pool) removeWaiterLocked(queue *clientQueue, element *list.Element) {
	queue.waiters.Remove(element)
	p.waiterCount--
	if queue.waiters.Len() == 0 {
		p.rotation.Remove(queue.rotationElement)
		delete(p.queues, queue.client)
	}
}

func (p *Pool) grantWaitersLocked() {
	for p.waiterCount > 0 {
		queue := p.rotation.Front().Value.(*clientQueue)
		element := queue.waiters.Front()
		request := element.Value.(*waiter)
		if !p.hasCapacityLocked(request.sizeBytes) {
			return
		}
		p.usedBytes += request.sizeBytes
		close(request.granted)
		p.rotation.MoveToBack(queue.rotationElement)
		p.removeWaiterLocked(queue, element)
	}
}

// Release returns all bytes to the pool. It may be called repeatedly, and on nil.
func (r *Reservation) Release() { r.Shrink(0) }

// Shrink lowers the reservation to at most sizeBytes.
func (r *Reservation) Shrink(sizeBytes int64) {
	if r == nil {
		return
	}
	r.pool.mutex.Lock()
	defer r.pool.mutex.Unlock()
	if sizeBytes < r.sizeBytes {
		r.pool.usedBytes -= r.sizeBytes - sizeBytes
		r.sizeBytes = sizeBytes
		r.pool.grantWaitersLocked()
	}
}
