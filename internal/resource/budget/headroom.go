package budget

// The headroom is 1/shareHeadroomDivisor of what a client holds, and 1/poolHeadroomDivisor of what all hold.
const shareHeadroomDivisor, poolHeadroomDivisor = 4, 16

// HasHeadroom reports whether both client and the other clients can still reserve memory after client has reserved addedBytes.
func (p *Pool) HasHeadroom(client ClientID, addedBytes int64) bool {
	p.ledger.mutex.Lock()
	defer p.ledger.mutex.Unlock()
	heldBytes, availableBytes := p.heldBytes[client]+addedBytes, p.getAvailableBytesLocked()-addedBytes
	return availableBytes >= max(heldBytes+heldBytes/shareHeadroomDivisor, p.usedBytes/poolHeadroomDivisor)
}
