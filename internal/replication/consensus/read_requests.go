package consensus

import (
	"context"

	"levee.example/levee/internal/replication/consensus/protocol"
)

// sharedRead is one call of Core.RequestRead for all reads that arrive before it. With a turn at the mutex for each,
// a read would wait for one pass through the Go scheduler's queue for every read before it.
type sharedRead struct {
	// requested is closed once batch is set, or stays nil because the Core has stopped.
	requested chan struct{}
	batch     *protocol.ReadBatch
}

func (n *Node) requestRead(ctx context.Context) (*protocol.ReadBatch, error) {
	if err := n.WaitServing(ctx); err != nil {
		return nil, err
	}
	read := n.nextRead.Load()
	for ; read == nil; read = n.nextRead.Load() {
		if own := (&sharedRead{requested: make(chan struct{})}); n.nextRead.CompareAndSwap(nil, own) {
			n.startSharedRead(own)
			read = own
			break
		}
	}
	if err := waitUntilClosed(ctx, read.requested); err != nil {
		return nil, err
	}
	if read.batch == nil {
		return nil, ErrStopped
	}
	return read.batch, nil
}

func (n *Node) startSharedRead(read *sharedRead) {
	defer close(read.requested)
	n.lockForClient()
	// A read that begins after the batch was requested must not join it.
	n.nextRead.Store(nil)
	if n.keepLockIfRunning() {
		read.batch = n.core.RequestRead()
		n.unlock()
	}
}
