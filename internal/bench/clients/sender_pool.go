package clients

import "sync"

// maxIdleSenderCount lets the goroutines of a latency spike exit afterwards,
// because the garbage collector scans every stack.
const maxIdleSenderCount = 1000

// senderPool runs writes on reused goroutines, because a new goroutine must first
// grow its stack. Each has its own channel: with tens of thousands of goroutines
// waiting on one, the runtime's stack shrinking dominated the process.
type senderPool struct {
	send           func(scheduledWrite)
	maxSenderCount int
	senders        sync.WaitGroup

	mutex       sync.Mutex
	senderCount int
	// idleSenders is a stack, so that the most recently used goroutine runs next.
	idleSenders []chan scheduledWrite
	isClosed    bool
}

// trySend reports false if maxSenderCount writes are pending. It never waits.
func (p *senderPool) trySend(write scheduledWrite) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if last := len(p.idleSenders) - 1; last >= 0 {
		p.idleSenders[last] <- write
		p.idleSenders = p.idleSenders[:last]
		return true
	}
	if p.senderCount == p.maxSenderCount {
		return false
	}
	p.senderCount++
	p.senders.Go(func() {
		writes := make(chan scheduledWrite, 1)
		for isOpen := true; isOpen; write, isOpen = <-writes {
			p.send(write)
			p.releaseSender(writes)
		}
	})
	return true
}

// releaseSender makes a sender idle, or closes its channel so that it exits.
func (p *senderPool) releaseSender(writes chan scheduledWrite) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.isClosed || len(p.idleSenders) == maxIdleSenderCount {
		p.senderCount--
		close(writes)
		return
	}
	p.idleSenders = append(p.idleSenders, writes)
}

// close waits for the pending writes. It must follow the last trySend.
func (p *senderPool) close() {
	p.mutex.Lock()
	p.isClosed = true
	for _, writes := range p.idleSenders {
		close(writes)
	}
	p.mutex.Unlock()
	p.senders.Wait()
}
