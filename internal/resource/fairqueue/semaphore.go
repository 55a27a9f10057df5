package fairqueue

import (
	"context"
	"fmt"
	"sync"
)

// Semaphore limits the total cost of the requests in progress. The others wait in a Queue. It is safe for concurrent use.
type Semaphore struct {
	capacity int64

	// mutex protects the fields below.
	mutex    sync.Mutex
	heldCost int64
	// waiters holds channels that are closed to grant a request. Its next entry does not fit.
	waiters *Queue[chan struct{}]
	// overdraftCount counts the calls of Overdraw that have overtaken a waiter.
	overdraftCount uint64
}

// NewSemaphore returns a semaphore with the order of NewQueue.
func NewSemaphore(capacity int64) *Semaphore {
	return &Semaphore{capacity: capacity, waiters: NewQueue[chan struct{}]()}
}

// NewKeyOrderedSemaphore returns a semaphore with the order of NewKeyOrderedQueue.
func NewKeyOrderedSemaphore(capacity int64) *Semaphore {
	return &Semaphore{capacity: capacity, waiters: NewKeyOrderedQueue[chan struct{}]()}
}

// PrioritySemaphores has one semaphore for each priority. It is for slots whose holders work at their own priority, and so can keep them for long.
type PrioritySemaphores map[Priority]*Semaphore

// NewPrioritySemaphores calls newSemaphore with capacity for each priority.
func NewPrioritySemaphores(capacity int64, newSemaphore func(capacity int64) *Semaphore) PrioritySemaphores {
	semaphores := PrioritySemaphores{}
	for priority := Low; priority <= High; priority++ {
		semaphores[priority] = newSemaphore(capacity)
	}
	return semaphores
}

// Acquire waits, as the tenant of ctx, until the caller holds request.Cost or ctx ends. The cost must not exceed the capacity.
func (s *Semaphore) Acquire(ctx context.Context, request Request) error {
	return s.Exchange(ctx, 0, request)
}

// Exchange is Release and Acquire in one step, so that request competes for releasedCost. After an error the caller holds neither.
func (s *Semaphore) Exchange(ctx context.Context, releasedCost int64, request Request) error {
	s.mutex.Lock()
	if heldCost := s.heldCost - releasedCost + request.Cost; heldCost <= s.capacity && s.waiters.GetLength() == 0 {
		s.heldCost = heldCost
		s.mutex.Unlock()
		return nil
	}
	entry := s.waiters.PushRequest(GetTenant(ctx), request, make(chan struct{}))
	s.releaseLocked(releasedCost)
	s.mutex.Unlock()
	select {
	case <-entry.Value:
		return nil
	case <-ctx.Done():
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.waiters.CancelEntry(entry) {
		// A smaller request may now be the next.
		s.releaseLocked(0)
	} else {
		s.releaseLocked(request.Cost)
	}
	return ctx.Err()
}

// Overdraw acquires cost at once, even above the capacity. So that it starves no waiter, one in resumedWeight calls also grants the next one.
func (s *Semaphore) Overdraw(cost int64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.heldCost += cost; s.waiters.GetLength() > 0 {
		if s.overdraftCount++; s.overdraftCount%resumedWeight == 0 {
			s.grantNextLocked()
			s.releaseLocked(0)
		}
	}
}

func (s *Semaphore) grantNextLocked() {
	next := s.waiters.PopEntry()
	s.heldCost += next.Cost
	close(next.Value)
}

// Release returns all or part of the cost that the caller holds.
func (s *Semaphore) Release(cost int64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.releaseLocked(cost)
}

func (s *Semaphore) releaseLocked(cost int64) {
	if cost > s.heldCost {
		panic(fmt.Sprintf("released cost %d > held cost %d", cost, s.heldCost))
	}
	s.heldCost -= cost
	for next := s.waiters.PeekEntry(); next != nil && s.heldCost+next.Cost <= s.capacity; next = s.waiters.PeekEntry() {
		s.grantNextLocked()
	}
}

// GetUsage returns the total cost of the requests in progress, and the number of waiting ones.
func (s *Semaphore) GetUsage() (heldCost int64, waiterCount int) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.heldCost, s.waiters.GetLength()
}
