package budget

import (
	"container/list"
	"fmt"
	"time"
)

const (
	// expressDivisor limits a client to this fraction of the free express memory.
	expressDivisor = 4
	// contentionDuration is how long a refusal keeps a pool contended.
	contentionDuration = time.Second
)

// Pool is one class of memory on a Ledger. Every reservation counts against a client.
//
// A client may hold at most as much as it leaves available, so n greedy clients get
// 1/(n+1) of the pool each, and past that share a client waits only for itself. When
// many clients have filled the pool, its express memory still admits those that hold
// and request little.
type Pool struct {
	ledger *Ledger
	name   string
	kind   PoolKind
	// expressBytes come on top of floorBytes.
	floorBytes, expressBytes int64

	// ledger.mutex protects the fields below. The part of usedBytes above floorBytes is borrowed.
	usedBytes int64
	// expressUsedBytes <= expressBytes.
	expressUsedBytes int64
	// heldBytes has an entry for each client with a reservation that is not empty.
	heldBytes    map[ClientID]int64
	refusalCount uint64
	// contentionTime is when a client that held nothing was last denied memory.
	contentionTime time.Time

	waiterCount int
	// queues and queuesByNeed hold one queue for each client that has waiters.
	queues       map[ClientID]*clientQueue
	queuesByNeed queueHeap
	// unservedQueues holds those of the clients that hold nothing, in arrival order.
	unservedQueues list.List
}

// PoolStatus is a consistent view of a Pool.
type PoolStatus struct {
	Name string
	// LimitBytes is UsedBytes plus GetAvailableBytes.
	LimitBytes   int64
	UsedBytes    int64
	WaiterCount  int
	RefusalCount uint64
}

// AddPool adds an empty pool. The name appears in errors and metrics.
func (l *Ledger) AddPool(name string, kind PoolKind, floorBytes, expressBytes int64) *Pool {
	pool := &Pool{
		ledger: l, name: name, kind: kind, floorBytes: floorBytes, expressBytes: expressBytes,
		heldBytes: map[ClientID]int64{}, queues: map[ClientID]*clientQueue{},
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.pools = append(l.pools, pool)
	return pool
}

// NewPool returns a pool of a fixed size, on a ledger of its own.
func NewPool(name string, limitBytes int64) *Pool {
	return NewLedger(0, 0).AddPool(name, Transient, limitBytes, 0)
}

// TryReserve reserves sizeBytes if the client need not wait for them.
func (p *Pool) TryReserve(client ClientID, sizeBytes int64) (*Reservation, bool) {
	reservation := p.NewReservation(client)
	p.ledger.mutex.Lock()
	defer p.ledger.mutex.Unlock()
	if !reservation.tryStartLocked(sizeBytes) {
		return nil, false
	}
	return reservation, true
}

// Refuse counts a refusal of sizeBytes and returns its ErrExhausted. A caller
// uses it when it gives up after TryReserve.
func (p *Pool) Refuse(sizeBytes int64) error {
	p.ledger.mutex.Lock()
	p.refusalCount++
	status := p.getStatusLocked()
	p.ledger.mutex.Unlock()
	return fmt.Errorf("%w: pool %s has %d of %d bytes in use and cannot reserve %d",
		ErrExhausted, p.name, status.UsedBytes, status.LimitBytes, sizeBytes)
}

// RefuseCall is Refuse with a constant text, so that a connection can store the unsent refusals of a burst as one.
func (p *Pool) RefuseCall() error {
	p.ledger.mutex.Lock()
	defer p.ledger.mutex.Unlock()
	p.refusalCount++
	return fmt.Errorf("%w: pool %s has no memory for another call", ErrExhausted, p.name)
}

// IsContended reports whether a client that holds nothing of the pool waits for it,
// or was denied memory within contentionDuration. Only then do stalled clients harm others.
func (p *Pool) IsContended() bool {
	p.ledger.mutex.Lock()
	defer p.ledger.mutex.Unlock()
	return p.unservedQueues.Len() > 0 || !p.contentionTime.IsZero() && time.Since(p.contentionTime) < contentionDuration
}

// HasBlockedWaiter reports whether the first client that holds nothing waits for more than GetAvailableBytes. All others wait behind it.
func (p *Pool) HasBlockedWaiter() bool {
	p.ledger.mutex.Lock()
	defer p.ledger.mutex.Unlock()
	return p.unservedQueues.Len() > 0 && p.getNextQueueLocked().neededBytes > p.getAvailableBytesLocked()
}

// HasRoomBesideResidents reports whether a client that holds nothing could reserve sizeBytes once all memory that is not resident is released.
func (p *Pool) HasRoomBesideResidents(sizeBytes int64) bool {
	l := p.ledger
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return sizeBytes <= max(p.floorBytes-p.usedBytes, 0)+max(l.applyKindLimit(p.kind, l.sharedBytes.Load()-l.residentBytes-l.withheldBytes, 0, 0), 0)
}

// IsResident reports whether clients keep the pool's memory for as long as they choose.
func (p *Pool) IsResident() bool { return p.kind == Resident || p.kind == ResidentConnection }

// HasWaiters reports whether any reservation is waiting.
func (p *Pool) HasWaiters() bool { return p.GetStatus().WaiterCount > 0 }

// GetFloorBytes returns the size up to which a reservation needs no shared memory.
func (p *Pool) GetFloorBytes() int64 { return p.floorBytes }

// GetLimitBytes returns the size of the largest reservation, which an otherwise empty ledger grants.
func (p *Pool) GetLimitBytes() int64 {
	return p.floorBytes + p.ledger.applyKindLimit(p.kind, p.ledger.sharedBytes.Load(), 0, 0)
}

// GetUsedBytes returns the sum of all reservations.
func (p *Pool) GetUsedBytes() int64 { return p.GetStatus().UsedBytes }

// GetAvailableBytes returns what a client that holds nothing could reserve, if nobody waits and the caches shrink.
func (p *Pool) GetAvailableBytes() int64 {
	p.ledger.mutex.Lock()
	defer p.ledger.mutex.Unlock()
	return p.getAvailableBytesLocked()
}

// GetHeldBytes returns the sum of one client's reservations.
func (p *Pool) GetHeldBytes(client ClientID) int64 {
	p.ledger.mutex.Lock()
	defer p.ledger.mutex.Unlock()
	return p.heldBytes[client]
}

// GetStatus returns the pool's counters.
func (p *Pool) GetStatus() PoolStatus {
	p.ledger.mutex.Lock()
	defer p.ledger.mutex.Unlock()
	return p.getStatusLocked()
}

func (p *Pool) getStatusLocked() PoolStatus {
	usedBytes := p.usedBytes + p.expressUsedBytes
	return PoolStatus{p.name, usedBytes + p.getAvailableBytesLocked(), usedBytes, p.waiterCount, p.refusalCount}
}

func (p *Pool) getBorrowedBytesLocked() int64 { return max(p.usedBytes-p.floorBytes, 0) }

// getAttainableBytesLocked is GetLimitBytes beside the resident memory, which need never be released.
func (p *Pool) getAttainableBytesLocked() int64 {
	if p.kind != Transient {
		return p.GetLimitBytes()
	}
	return p.floorBytes + max(p.ledger.applyKindLimit(p.kind, p.ledger.sharedBytes.Load()-p.ledger.residentBytes, 0, 0), 0)
}

func (p *Pool) getAvailableBytesLocked() int64 {
	eventualBytes, _ := p.ledger.getBorrowableBytesLocked(p.kind, p.getBorrowedBytesLocked())
	return max(p.floorBytes-p.usedBytes, 0) + eventualBytes
}

// canGrantLocked reports whether a client that holds heldBytes may have addedBytes more. Memory
// of the caches counts toward its share, but addedBytes must be free now.
func (p *Pool) canGrantLocked(heldBytes, addedBytes int64) bool {
	floorBytes := max(p.floorBytes-p.usedBytes, 0)
	kind := p.kind
	if kind == Essential && heldBytes+addedBytes > maxEssentialBytes {
		kind = Transient
	}
	eventualBytes, immediateBytes := p.ledger.getBorrowableBytesLocked(kind, p.getBorrowedBytesLocked())
	return heldBytes+addedBytes <= floorBytes+eventualBytes && addedBytes <= floorBytes+immediateBytes
}

// addUsageLocked changes a client's usage by regularBytes + expressBytes, which may be negative.
func (p *Pool) addUsageLocked(client ClientID, regularBytes, expressBytes int64) {
	borrowedBytes := p.getBorrowedBytesLocked()
	p.usedBytes += regularBytes
	p.expressUsedBytes += expressBytes
	p.ledger.addBorrowedBytesLocked(p.getBorrowedBytesLocked()-borrowedBytes, p.IsResident())
	if heldBytes := p.heldBytes[client] + regularBytes + expressBytes; heldBytes == 0 {
		delete(p.heldBytes, client)
	} else {
		p.heldBytes[client] = heldBytes
	}
	if queue := p.queues[client]; queue != nil {
		p.reorderQueueLocked(queue)
	}
}
