// Package budget keeps all memory of a member on one ledger, and delays or refuses
// work that does not fit.
//
// Each Pool and each Cache has a floor of its own. The rest of the ledger is shared:
// pools borrow from it on demand, and caches use what the pools do not.
package budget

import (
	"errors"
	"sync"
	"sync/atomic"

	"levee.example/levee/internal/base/wait"
)

// ErrExhausted reports a reservation that was refused. Nothing was reserved,
// and the same request may succeed later.
var ErrExhausted = errors.New("memory budget exhausted")

// ClientID identifies one client connection, the unit of fairness.
type ClientID uint64

// PoolKind says how much of the shared memory a pool may borrow.
type PoolKind int

const (
	// Transient memory is released when a call ends. A pool borrows at most as
	// much as it leaves free, so a flood of one class leaves room for the others.
	Transient PoolKind = iota
	// ResidentConnection memory stays with a client for as long as that client chooses. It leaves
	// 1/residentReserveDivisor of the shared memory to the kinds that do not stay.
	ResidentConnection
	// Resident memory also stays, and leaves another 1/connectionReserveDivisor, so
	// that the streams and watches of a few clients cannot keep the others from connecting.
	Resident
	// Essential memory serves what the member has already granted. Clients that hold up to
	// maxEssentialBytes may take all shared memory, and for the others it is Transient.
	Essential
)

const residentReserveDivisor, connectionReserveDivisor = 8, 32

const maxEssentialBytes = 64 << 10

// Ledger is the shared memory of a set of pools and caches.
type Ledger struct {
	// sharedBytes changes only under mutex.
	sharedBytes atomic.Int64
	// demandRose wakes ResizeCaches.
	demandRose wait.Signal

	// mutex protects the fields below, and those of the pools, reservations and caches.
	mutex  sync.Mutex
	pools  []*Pool
	caches []*Cache
	// overdraftBytes is how far pools may borrow ahead of the caches' evictions.
	overdraftBytes int64
	// essentialOverdraftBytes is how far Essential pools may borrow beyond sharedBytes, because clients still hold memory of a larger ledger.
	essentialOverdraftBytes int64
	// cacheScale >= 1 multiplies the maximum of each cache that can grow.
	cacheScale float64
	// borrowedBytes and cachedBytes are what the pools and the caches hold above their floors.
	borrowedBytes, cachedBytes int64
	// residentBytes is the part of borrowedBytes that is Resident or ResidentConnection.
	residentBytes int64
	// withheldBytes of sharedBytes are not lent, because the process uses memory that is not on the ledger.
	withheldBytes int64
	// plannedDemandBytes is the borrowedBytes for which the caches were last sized.
	plannedDemandBytes int64
	waiterCount        int
	// nextPoolIndex is the pool that is offered released memory first.
	nextPoolIndex int
}

// NewLedger returns a ledger without pools or caches. Their floors come on top of sharedBytes.
func NewLedger(sharedBytes, overdraftBytes int64) *Ledger {
	ledger := &Ledger{overdraftBytes: overdraftBytes, cacheScale: 1, demandRose: wait.NewSignal()}
	ledger.sharedBytes.Store(sharedBytes)
	return ledger
}

// setSharedBytes resizes the ledger. Caches evict at once, and pools keep their reservations, but get no more until those fit.
func (l *Ledger) setSharedBytes(sharedBytes, overdraftBytes int64, cacheScale float64) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	previousBytes := l.sharedBytes.Swap(sharedBytes)
	if sharedBytes < previousBytes {
		l.demandRose.Notify()
	}
	l.essentialOverdraftBytes = max(min(previousBytes+l.essentialOverdraftBytes, l.borrowedBytes+sharedBytes/residentReserveDivisor)-sharedBytes, 0)
	l.overdraftBytes, l.cacheScale = overdraftBytes, max(cacheScale, 1)
	l.grantWaitersLocked()
}

// LedgerStatus is a consistent view of a Ledger.
type LedgerStatus struct {
	SharedBytes, BorrowedBytes, WithheldBytes int64
	// UsedBytes is the sum of all reservations and of the caches' contents.
	UsedBytes int64
	// UnusedSharedBytes is the part of SharedBytes that holds neither.
	UnusedSharedBytes int64
}

// GetStatus returns the ledger's totals.
func (l *Ledger) GetStatus() LedgerStatus {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	status := LedgerStatus{
		SharedBytes: l.sharedBytes.Load(), BorrowedBytes: l.borrowedBytes, WithheldBytes: l.withheldBytes,
		UnusedSharedBytes: l.sharedBytes.Load() - l.borrowedBytes,
	}
	for _, pool := range l.pools {
		status.UsedBytes += pool.usedBytes + pool.expressUsedBytes
	}
	for _, cache := range l.caches {
		status.UsedBytes += cache.getHeldBytesLocked()
		status.UnusedSharedBytes -= max(cache.getHeldBytesLocked()-cache.floorBytes, 0)
	}
	return status
}

// GetPools returns the pools in the order in which they were added.
func (l *Ledger) GetPools() []*Pool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.pools
}

// SetWithheldBytes takes sizeBytes out of the shared memory: from the caches first,
// and then from the pools that are not Essential.
func (l *Ledger) SetWithheldBytes(sizeBytes int64) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if sizeBytes > l.withheldBytes {
		l.demandRose.Notify()
	}
	l.withheldBytes = sizeBytes
	l.grantWaitersLocked()
}

// getBorrowableBytesLocked returns how much more a pool may borrow that has borrowed
// poolBorrowedBytes: once the caches have shrunk, and before they have.
func (l *Ledger) getBorrowableBytesLocked(kind PoolKind, poolBorrowedBytes int64) (eventualBytes, immediateBytes int64) {
	freeBytes := l.sharedBytes.Load() - l.borrowedBytes
	if kind == Essential {
		freeBytes = max(freeBytes+l.essentialOverdraftBytes, 0)
		return freeBytes, freeBytes
	}
	freeBytes -= l.withheldBytes
	return max(l.applyKindLimit(kind, freeBytes, poolBorrowedBytes, l.borrowedBytes-l.residentBytes), 0), max(freeBytes-l.cachedBytes+l.overdraftBytes, 0)
}

func (l *Ledger) applyKindLimit(kind PoolKind, freeBytes, poolBorrowedBytes, transientBytes int64) int64 {
	stepBytes := l.sharedBytes.Load() / connectionReserveDivisor
	reserveBytes := max(l.sharedBytes.Load()/residentReserveDivisor-transientBytes, stepBytes)
	switch kind {
	case Transient:
		return (freeBytes - poolBorrowedBytes) / 2
	case ResidentConnection:
		return freeBytes - reserveBytes
	case Resident:
		return freeBytes - reserveBytes - stepBytes
	default:
		return freeBytes
	}
}

func (l *Ledger) addBorrowedBytesLocked(addedBytes int64, isResident bool) {
	if isResident {
		l.residentBytes += addedBytes
	}
	l.borrowedBytes += addedBytes
	if addedBytes > 0 && l.borrowedBytes > l.plannedDemandBytes+l.sharedBytes.Load()/slackDivisor/2 {
		l.demandRose.Notify()
	}
}

// grantWaitersLocked offers the free memory to the waiters of each pool in turn.
func (l *Ledger) grantWaitersLocked() {
	for refusedCount := 0; l.waiterCount > 0 && refusedCount < len(l.pools); {
		pool := l.pools[l.nextPoolIndex]
		l.nextPoolIndex = (l.nextPoolIndex + 1) % len(l.pools)
		if refusedCount++; pool.grantNextWaiterLocked() {
			refusedCount = 0
		}
	}
}
