package scan

import "levee.example/levee/internal/resource/budget"

const (
	// coveredStateBytes of a response's state are part of its stream's fixed cost.
	coveredStateBytes = 2 << 10
	// keyCopyCount is the most copies of stored keys that a response needs to continue.
	keyCopyCount = 3
)

// A stateAccount charges the ledger for what a response keeps between two steps, beyond its request.
// It never waits, because a waiting response would hold that memory uncharged.
type stateAccount struct {
	pool   *budget.Pool
	client budget.ClientID
	// reservation holds sizeBytes-coveredStateBytes. It is nil until that is positive.
	reservation     *budget.Reservation
	sizeBytes       int64
	longestKeyBytes int
}

// tryReserve is for state that only saves work.
func (a *stateAccount) tryReserve(sizeBytes int64) bool {
	if addedBytes := min(sizeBytes, a.sizeBytes+sizeBytes-coveredStateBytes); addedBytes > 0 {
		if a.reservation == nil {
			a.reservation = a.pool.NewReservation(a.client)
		}
		if !a.reservation.TryGrow(addedBytes) {
			return false
		}
	}
	a.sizeBytes += sizeBytes
	return true
}

// reserveBytes is for state that the response needs. It may return budget.ErrExhausted.
func (a *stateAccount) reserveBytes(sizeBytes int64) error {
	if !a.tryReserve(sizeBytes) {
		return a.pool.Refuse(sizeBytes)
	}
	return nil
}

// reserveKey lets the response keep its position at a key of keyBytes.
func (a *stateAccount) reserveKey(keyBytes int) error {
	if keyBytes <= a.longestKeyBytes {
		return nil
	}
	err := a.reserveBytes(int64(keyCopyCount * (keyBytes - a.longestKeyBytes)))
	if err == nil {
		a.longestKeyBytes = keyBytes
	}
	return err
}

func (a *stateAccount) releaseBytes(sizeBytes int64) {
	a.sizeBytes -= sizeBytes
	a.reservation.Shrink(max(a.sizeBytes-coveredStateBytes, 0))
}

func (a *stateAccount) releaseAll() {
	a.longestKeyBytes = 0
	a.releaseBytes(a.sizeBytes)
}
