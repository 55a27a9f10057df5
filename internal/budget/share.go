package budget

// Share is one client's standing in a pool whose reservations cannot wait.
type Share struct {
	HeldBytes int64
	// EarnedBytes is what the client may hold in a nearly full pool. A client earns
	// it by releasing reservations, so those that only hold memory have none.
	EarnedBytes int64
	// ExcludedBytes of the pool count as used.
	ExcludedBytes int64
}

// isShareAdmitted is the policy of TryGrowShare. Anybody may fill three quarters
// of a pool. Up to seven eighths, a client that holds nothing may start. The rest is
// for clients that have earned it, and each of them leaves four times its part free.
// While the member sheds load, only earned reservations pass a quarter of the pool.
func isShareAdmitted(limitBytes, usedBytes, addedBytes int64, share Share, isShedding bool) bool {
	openBytes, firstBytes := limitBytes/4*3, limitBytes/8*7
	if isShedding {
		openBytes, firstBytes = limitBytes/4, 0
	}
	usedBytes += addedBytes + share.ExcludedBytes
	return usedBytes <= openBytes || share.HeldBytes == 0 && usedBytes <= firstBytes ||
		share.HeldBytes+addedBytes <= min(share.EarnedBytes, (limitBytes-usedBytes)/4)
}

// IsNearlyFull reports whether the pool refuses, or soon will refuse, clients that have earned nothing.
func (p *Pool) IsNearlyFull() bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return !isShareAdmitted(p.limitBytes, p.usedBytes, p.limitBytes/8, Share{HeldBytes: 1}, p.isShedding)
}

// NewReservation returns an empty reservation.
func (p *Pool) NewReservation() *Reservation { return &Reservation{pool: p} }

// TryGrowShare adds addedBytes if a client with this share may have them. It never
// waits, and no number of clients that hold memory can exclude one that uses it briefly.
func (r *Reservation) TryGrowShare(addedBytes int64, share Share) bool {
	return r.growIf(addedBytes, func(p *Pool) bool { return isShareAdmitted(p.limitBytes, p.usedBytes, addedBytes, share, p.isShedding) })
}

// TryGrow adds addedBytes if they are free, ahead of the pool's waiters.
func (r *Reservation) TryGrow(addedBytes int64) bool {
	return r.growIf(addedBytes, func(p *Pool) bool { return p.hasCapacityLocked(addedBytes) })
}

func (r *Reservation) growIf(addedBytes int64, isAdmittedLocked func(*Pool) bool) bool {
	r.pool.mutex.Lock()
	defer r.pool.mutex.Unlock()
	if !isAdmittedLocked(r.pool) {
		return false
	}
	r.pool.usedBytes += addedBytes
	r.sizeBytes += addedBytes
	return true
}
