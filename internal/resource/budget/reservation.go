package budget

import "time"

// Reservation is one client's claim on bytes of a Pool. It is safe for concurrent use.
type Reservation struct {
	pool   *Pool
	client ClientID
	// The ledger's mutex protects both sizes. Their sum is the size of the reservation.
	regularBytes, expressBytes int64
}

// NewReservation returns an empty reservation.
func (p *Pool) NewReservation(client ClientID) *Reservation {
	return &Reservation{pool: p, client: client}
}

// GetPool returns the reservation's pool.
func (r *Reservation) GetPool() *Pool { return r.pool }

// TryGrow adds addedBytes if the client may have them, ahead of the pool's waiters.
func (r *Reservation) TryGrow(addedBytes int64) bool {
	r.pool.ledger.mutex.Lock()
	defer r.pool.ledger.mutex.Unlock()
	return r.recordOutcomeLocked(r.tryGrowLocked(addedBytes, true))
}

// tryStartLocked adds sizeBytes unless that would overtake a waiter that is entitled to them.
func (r *Reservation) tryStartLocked(sizeBytes int64) bool {
	pool := r.pool
	return r.recordOutcomeLocked(r.tryGrowLocked(sizeBytes, pool.unservedQueues.Len() == 0 && pool.queues[r.client] == nil))
}

func (r *Reservation) recordOutcomeLocked(isGranted bool) bool {
	if !isGranted && r.pool.heldBytes[r.client] == 0 {
		r.pool.contentionTime = time.Now()
	}
	return isGranted
}

// tryGrowLocked is the admission rule. Without isNextInOrder it uses only express memory.
func (r *Reservation) tryGrowLocked(addedBytes int64, isNextInOrder bool) bool {
	pool := r.pool
	switch heldBytes := pool.heldBytes[r.client]; {
	case addedBytes == 0:
	case isNextInOrder && pool.canGrantLocked(heldBytes, addedBytes):
		r.regularBytes += addedBytes
		pool.addUsageLocked(r.client, addedBytes, 0)
	case heldBytes+addedBytes <= (pool.expressBytes-pool.expressUsedBytes)/expressDivisor:
		r.expressBytes += addedBytes
		pool.addUsageLocked(r.client, 0, addedBytes)
	default:
		return false
	}
	return true
}

// TakeOver moves all bytes of another client's reservation of the same pool to r, and returns their number.
// Neither the client's share nor the pool's waiters apply, because the pool does not grow.
func (r *Reservation) TakeOver(other *Reservation) int64 {
	r.pool.ledger.mutex.Lock()
	defer r.pool.ledger.mutex.Unlock()
	regularBytes, expressBytes := other.regularBytes, other.expressBytes
	other.regularBytes, other.expressBytes = 0, 0
	r.regularBytes, r.expressBytes = r.regularBytes+regularBytes, r.expressBytes+expressBytes
	r.pool.addUsageLocked(other.client, -regularBytes, -expressBytes)
	r.pool.addUsageLocked(r.client, regularBytes, expressBytes)
	return regularBytes + expressBytes
}

// Split moves at most sizeBytes to a new reservation of the same client.
func (r *Reservation) Split(sizeBytes int64) *Reservation {
	r.pool.ledger.mutex.Lock()
	defer r.pool.ledger.mutex.Unlock()
	part := r.pool.NewReservation(r.client)
	part.regularBytes = min(sizeBytes, r.regularBytes)
	part.expressBytes = min(sizeBytes-part.regularBytes, r.expressBytes)
	r.regularBytes, r.expressBytes = r.regularBytes-part.regularBytes, r.expressBytes-part.expressBytes
	return part
}

// Release returns all bytes to the pool. It may be called repeatedly, and on nil.
func (r *Reservation) Release() { r.Shrink(0) }

// Shrink lowers the reservation to at most sizeBytes.
func (r *Reservation) Shrink(sizeBytes int64) {
	if r == nil {
		return
	}
	r.pool.ledger.mutex.Lock()
	defer r.pool.ledger.mutex.Unlock()
	releasedBytes := r.regularBytes + r.expressBytes - sizeBytes
	if releasedBytes <= 0 {
		return
	}
	expressBytes := min(releasedBytes, r.expressBytes)
	r.expressBytes -= expressBytes
	r.regularBytes -= releasedBytes - expressBytes
	r.pool.addUsageLocked(r.client, expressBytes-releasedBytes, -expressBytes)
	r.pool.ledger.grantWaitersLocked()
}
