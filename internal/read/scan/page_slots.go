package scan

import (
	"sync"

	"levee.example/levee/internal/resource/fairqueue"
)

type pageSlotsID struct {
	tenant fairqueue.Tenant
	isLong bool
}

// pageSlots holds the semaphores of paginated lists. A later page overdraws its semaphore, and so delays
// the first pages of new lists. Each tenant has its own, so that this delays no other tenant, and no list without pages.
type pageSlots struct {
	longSlotCount, shortSlotCount int

	mutex sync.Mutex
	// semaphores has no entry without users.
	semaphores map[pageSlotsID]*pageSemaphore
}

type pageSemaphore struct {
	*fairqueue.Semaphore
	userCount int
}

// openSemaphore returns the semaphore of id. The caller calls closeSemaphore once it holds none of it.
func (p *pageSlots) openSemaphore(id pageSlotsID) (_ *fairqueue.Semaphore, closeSemaphore func()) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	opened := p.semaphores[id]
	if opened == nil {
		slotCount := p.shortSlotCount
		if id.isLong {
			slotCount = p.longSlotCount
		}
		opened = &pageSemaphore{Semaphore: fairqueue.NewKeyOrderedSemaphore(int64(slotCount) * slotCost)}
		p.semaphores[id] = opened
	}
	opened.userCount++
	return opened.Semaphore, func() {
		p.mutex.Lock()
		defer p.mutex.Unlock()
		if opened.userCount--; opened.userCount == 0 {
			delete(p.semaphores, id)
		}
	}
}
