package authenticate

import (
	"context"
	"fmt"
	"runtime"
	"time"

	"levee.example/levee/internal/resource/budget"
)

const (
	// threadsPerBcryptSlot leaves most threads to other work, however many passwords arrive.
	threadsPerBcryptSlot = 4
	bcryptQueueTimeout   = 5 * time.Second
	clientGroupCount     = 256
)

var errBcryptQueueTimeout = fmt.Errorf("%w: waited %s for other password checks", budget.ErrExhausted, bcryptQueueTimeout)

// bcryptQueue limits the processor time of password checks. Only one call of a
// connection waits for a slot at a time, so connections are served in turn.
type bcryptQueue struct {
	// clientSlots is indexed by the client's ID, modulo its length.
	clientSlots [clientGroupCount]chan struct{}
	slots       chan struct{}
}

func newBcryptQueue() *bcryptQueue {
	queue := &bcryptQueue{slots: make(chan struct{}, max(1, runtime.GOMAXPROCS(0)/threadsPerBcryptSlot))}
	for index := range queue.clientSlots {
		queue.clientSlots[index] = make(chan struct{}, 1)
	}
	return queue
}

func (q *bcryptQueue) runInSlot(ctx context.Context, client budget.ClientID, compute func() error) error {
	timeout := time.After(bcryptQueueTimeout)
	for _, slots := range [...]chan struct{}{q.clientSlots[client%clientGroupCount], q.slots} {
		select {
		case slots <- struct{}{}:
			defer func() { <-slots }()
		case <-ctx.Done():
			return ctx.Err()
		case <-timeout:
			return errBcryptQueueTimeout
		}
	}
	return compute()
}
