package budget

// GetClientBytes returns what client holds of all pools.
func (l *Ledger) GetClientBytes(client ClientID) (heldBytes int64) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for _, pool := range l.pools {
		heldBytes += pool.heldBytes[client]
	}
	return heldBytes
}
