package lease

// SuspendExpiryWhile keeps leases from expiring while isSuspended reports that clients cannot renew them. It must precede Start.
func (t *Timers) SuspendExpiryWhile(isSuspended func() bool) { t.isSuspended = isSuspended }

// updateSuspensionLocked reports whether expiry is suspended. At the end of a suspension, it restarts the timers as a new term does.
func (t *Timers) updateSuspensionLocked() bool {
	isSuspended := t.isSuspended != nil && t.isSuspended()
	if t.wasSuspended && !isSuspended {
		startMilliseconds := t.getNowMilliseconds() + t.graceMilliseconds
		t.table.updateTimers(func(timer *timer) {
			if timer.removal != expiring {
				timer.restartCountdown(startMilliseconds)
			}
		})
	}
	t.wasSuspended = isSuspended
	return isSuspended
}
