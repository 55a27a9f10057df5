package budget

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"
)

const (
	// slackDivisor leaves a fraction of the shared memory to neither pools nor caches,
	// so that small changes in demand evict nothing.
	slackDivisor = 32
	// resizeInterval is how often caches grow, by the size of the slack. They shrink at once.
	resizeInterval = 200 * time.Millisecond
)

// ResizeFunc makes a cache evict down to limitBytes and stay there. It returns what the cache still holds.
type ResizeFunc func(limitBytes int64) (usedBytes int64)

// Cache is the ledger's entry for memory that its owner can give up at any time.
type Cache struct {
	ledger               *Ledger
	name                 string
	floorBytes, maxBytes int64
	weight               int64
	// isBorrower charges the contents like those of a Resident pool, so that no pool waits for their eviction.
	isBorrower bool
	// hasFixedMax keeps maxBytes when the budget rises, for an owner that cannot grow beyond its first size.
	hasFixedMax bool

	// resizeMutex protects resize, and is held during its calls. It precedes ledger.mutex.
	resizeMutex sync.Mutex
	resize      ResizeFunc

	// ledger.mutex protects the fields below. floorBytes <= limitBytes.
	limitBytes, usedBytes int64
	// residentBytes is the measured size of a cache outside the Go heap, where the allocator may keep what was evicted.
	residentBytes int64
}

// AddCache adds a cache at its floor. Caches divide the memory above their floors by weight.
func (l *Ledger) AddCache(name string, floorBytes, maxBytes, weight int64) *Cache {
	cache := &Cache{ledger: l, name: name, floorBytes: floorBytes, maxBytes: maxBytes, weight: weight, limitBytes: floorBytes}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.caches = append(l.caches, cache)
	// computeCacheLimits needs the caches in the order in which they reach their maximum.
	slices.SortFunc(l.caches, func(a, b *Cache) int {
		return cmp.Compare((a.maxBytes-a.floorBytes)/a.weight, (b.maxBytes-b.floorBytes)/b.weight)
	})
	return cache
}

// NewFixedCache returns a cache of a constant size, on a ledger of its own.
func NewFixedCache(sizeBytes int64) *Cache {
	return NewLedger(0, 0).AddCache("fixed", sizeBytes, sizeBytes, 1)
}

// GetFloorBytes returns the smallest limit that the cache is ever given.
func (c *Cache) GetFloorBytes() int64 { return c.floorBytes }

// GetMaxBytes returns the largest limit that the cache is given while the budget does not rise.
func (c *Cache) GetMaxBytes() int64 { return c.maxBytes }

// Attach calls resize once, and from then on lets ResizeCaches call it: when the limit
// changes, and periodically. No call is in progress or follows once detach has returned.
func (c *Cache) Attach(resize ResizeFunc) (detach func()) {
	c.resizeMutex.Lock()
	defer c.resizeMutex.Unlock()
	c.resize = resize
	c.applyLimitLocked(c.getStatus().limitBytes)
	return func() {
		c.resizeMutex.Lock()
		defer c.resizeMutex.Unlock()
		c.resize = nil
	}
}

// applyLimitLocked requires resizeMutex. The ledger counts memory as released only after the eviction.
func (c *Cache) applyLimitLocked(limitBytes int64) {
	var usedBytes int64
	if c.resize != nil {
		usedBytes = c.resize(limitBytes)
	}
	c.updateCharge(func() { c.limitBytes, c.usedBytes = limitBytes, usedBytes })
}

func (c *Cache) setResidentBytes(sizeBytes int64) {
	c.updateCharge(func() { c.residentBytes = min(sizeBytes, c.maxBytes) })
}

func (c *Cache) updateCharge(updateLocked func()) {
	c.ledger.mutex.Lock()
	defer c.ledger.mutex.Unlock()
	earlierBytes := c.getChargeLocked()
	updateLocked()
	if addedBytes := c.getChargeLocked() - earlierBytes; c.isBorrower {
		c.ledger.addBorrowedBytesLocked(addedBytes, true)
	} else {
		c.ledger.cachedBytes += addedBytes
	}
	c.ledger.grantWaitersLocked()
}

func (c *Cache) getHeldBytesLocked() int64 { return max(c.usedBytes, c.residentBytes) }

func (c *Cache) getChargeLocked() int64 { return max(c.limitBytes, c.getHeldBytesLocked()) }

type cacheStatus struct{ limitBytes, heldBytes int64 }

func (c *Cache) getStatus() cacheStatus {
	c.ledger.mutex.Lock()
	defer c.ledger.mutex.Unlock()
	return cacheStatus{c.limitBytes, c.getHeldBytesLocked()}
}

// ResizeCaches gives the caches the shared memory that the pools do not need, until ctx ends.
// All caches have been added before.
func (l *Ledger) ResizeCaches(ctx context.Context) {
	ticker := time.NewTicker(resizeInterval)
	defer ticker.Stop()
	for growthBytes := int64(0); ; {
		for index, limitBytes := range l.computeCacheLimits(growthBytes) {
			cache := l.caches[index]
			cache.resizeMutex.Lock()
			cache.applyLimitLocked(limitBytes)
			cache.resizeMutex.Unlock()
		}
		select {
		case <-ticker.C:
			growthBytes = l.sharedBytes.Load() / slackDivisor
		case <-l.demandRose:
			growthBytes = 0
		case <-ctx.Done():
			return
		}
	}
}

// computeCacheLimits returns a limit for each cache. The planned demand falls by at most growthBytes.
func (l *Ledger) computeCacheLimits(growthBytes int64) []int64 {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	demandBytes := l.borrowedBytes
	for _, pool := range l.pools {
		if pool.waiterCount > 0 {
			demandBytes += pool.getNextQueueLocked().waiters.Front().Value.(*waiter).sizeBytes
		}
	}
	l.plannedDemandBytes = max(demandBytes, l.plannedDemandBytes-growthBytes)

	spareBytes, totalWeight := l.sharedBytes.Load()-l.sharedBytes.Load()/slackDivisor-l.withheldBytes-l.plannedDemandBytes, int64(0)
	for _, cache := range l.caches {
		// What one cache has failed to release comes out of the others.
		spareBytes -= max(cache.getHeldBytesLocked()-cache.limitBytes, 0)
		totalWeight += cache.weight
	}
	limits := make([]int64, len(l.caches))
	for index, cache := range l.caches {
		maxBytes := cache.maxBytes
		if !cache.hasFixedMax && maxBytes > cache.floorBytes {
			maxBytes = int64(float64(maxBytes) * l.cacheScale)
		}
		addedBytes := min(max(spareBytes, 0)*cache.weight/totalWeight, maxBytes-cache.floorBytes)
		limits[index] = cache.floorBytes + addedBytes
		// Growth is charged before the cache may use it.
		l.cachedBytes += max(limits[index]-cache.getChargeLocked(), 0)
		cache.limitBytes = max(cache.limitBytes, limits[index])
		spareBytes -= addedBytes
		totalWeight -= cache.weight
	}
	return limits
}
