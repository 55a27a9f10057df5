package budget

import "fmt"

// GetMaxLeaseBytes returns the limit of the lease timers in a budget. Beyond Plan.LeaseBytes
// they take shared memory, of which a budget of MinimumBytes has none to spare.
func GetMaxLeaseBytes(totalBytes int64) int64 {
	return totalBytes/100 + max(totalBytes-MinimumBytes, 0)/100*6
}

// AdmitLeaseTimers returns ErrExhausted if timers of sizeBytes need shared memory that connections and watches hold.
func (p *Plan) AdmitLeaseTimers(sizeBytes int64) error {
	if sizeBytes <= p.LeaseBytes {
		return nil
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if freeBytes, _ := p.getBorrowableBytesLocked(Resident, 0); sizeBytes > p.LeaseBytes+p.ExcessLeases.usedBytes+freeBytes {
		return fmt.Errorf("%w: no shared memory for lease timers of %d bytes", ErrExhausted, sizeBytes)
	}
	return nil
}
