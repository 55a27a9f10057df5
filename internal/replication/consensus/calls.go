package consensus

import (
	"context"
	"encoding/binary"
	"fmt"
	"sync"

	"levee.example/levee/internal/replication/consensus/protocol"
)

const (
	// maxConcurrentCallCount limits the leader calls of other members that run at once.
	maxConcurrentCallCount = 256
	maxCallBytes           = 1 << 20
)

// The first byte of a call's payload selects its handler.
const (
	callApplication byte = iota + 1
	callMoveLeader
)

// LeaderCallHandler answers a CallLeader request. Calls run concurrently.
// The caller receives an error's text, and can match the sentinels of this package.
type LeaderCallHandler = func(ctx context.Context, request []byte) ([]byte, error)

type callState struct {
	lastID  uint64
	pending map[uint64]chan protocol.CallResponse
	// logReadMutex limits the memory of all handlers' reads of the log to that of one. It is never held with Node.mutex.
	logReadMutex sync.Mutex
}

// HandleLeaderCalls sets the handler that runs while this member is the leader.
func (n *Node) HandleLeaderCalls(handler LeaderCallHandler) { n.callHandler.Store(&handler) }

// CallLeader runs the leader's handler at most once, bypassing the log. It waits
// for a leader to be known, and returns ErrLeaderChanged or ErrNotLeader if that leader is deposed.
func (n *Node) CallLeader(ctx context.Context, request []byte) ([]byte, error) {
	if len(request) > maxCallBytes {
		return nil, fmt.Errorf("%w: a leader call of %d bytes exceeds the limit of %d", ErrRequestTooLarge, len(request), maxCallBytes)
	}
	return n.callLeader(ctx, append([]byte{callApplication}, request...))
}

func (n *Node) callLeader(ctx context.Context, payload []byte) ([]byte, error) {
	ctx, cancel := context.WithTimeout(ctx, n.options.RequestTimeout)
	defer cancel()
	if err := n.waitForLeader(ctx, 0); err != nil {
		return nil, err
	}
	if n.lockForClient(); !n.keepLockIfRunning() {
		return nil, ErrStopped
	}
	current := n.view.Load()
	if current.leader == current.id {
		n.unlock()
		return n.runCall(ctx, payload)
	}
	n.calls.lastID++
	id, responses := n.calls.lastID, make(chan protocol.CallResponse, 1)
	n.calls.pending[id] = responses
	isSent := n.sendMessage(current.leader, protocol.CallRequest{ID: id, Payload: payload})
	n.unlock()
	defer func() {
		n.lockForClient()
		defer n.mutex.Unlock()
		delete(n.calls.pending, id)
	}()
	if !isSent {
		return nil, fmt.Errorf("%w: the leader %s is not connected", ErrNoLeader, current.leader)
	}
	select {
	case response := <-responses:
		if response.Error != nil {
			return nil, response.Error
		}
		return response.Payload, nil
	case <-current.leadershipChanged:
		return nil, ErrLeaderChanged
	case <-n.ctx.Done():
		return nil, ErrStopped
	case <-ctx.Done():
		return nil, fmt.Errorf("%w: %w", ErrTimeout, ctx.Err())
	}
}

// waitForLeader waits until expected is the leader, or any member if expected is zero.
func (n *Node) waitForLeader(ctx context.Context, expected NodeID) error {
	for {
		leader, _, changed := n.GetLeadership()
		if leader != 0 && (expected == 0 || leader == expected) {
			return nil
		}
		select {
		case <-changed:
		case <-n.ctx.Done():
			return ErrStopped
		case <-ctx.Done():
			if expected == 0 {
				return fmt.Errorf("%w: %w", ErrNoLeader, ctx.Err())
			}
			return fmt.Errorf("%w: member %s has not become the leader: %w", ErrTimeout, expected, ctx.Err())
		}
	}
}

// serveCallLocked answers a peer's call on a goroutine of its own.
func (n *Node) serveCallLocked(from NodeID, request protocol.CallRequest) {
	select {
	case n.callSlots <- struct{}{}:
	default:
		n.sendMessage(from, protocol.CallResponse{ID: request.ID, Error: protocol.NewRemoteError(ErrOverloaded)})
		return
	}
	n.workers.Go(func() {
		defer func() { <-n.callSlots }()
		ctx, cancel := context.WithTimeout(n.ctx, n.options.RequestTimeout)
		defer cancel()
		payload, err := n.runCall(ctx, request.Payload)
		response := protocol.CallResponse{ID: request.ID, Payload: payload}
		if err != nil {
			response.Error = protocol.NewRemoteError(err)
		}
		if n.lockCore() {
			n.sendMessage(from, response)
			n.unlock()
		}
	})
}

func (n *Node) runCall(ctx context.Context, payload []byte) ([]byte, error) {
	current, handler := n.view.Load(), n.callHandler.Load()
	switch {
	case current.leader != current.id:
		return nil, ErrNotLeader
	case len(payload) == 9 && payload[0] == callMoveLeader:
		_, err := n.startTransfer(NodeID(binary.LittleEndian.Uint64(payload[1:])))
		return nil, err
	case len(payload) > 0 && payload[0] == callApplication && handler != nil:
		return (*handler)(ctx, payload[1:])
	default:
		return nil, fmt.Errorf("%w: it has no handler for the call", ErrNotLeader)
	}
}

// MoveLeader returns once transferee is the leader. It works through any member.
func (n *Node) MoveLeader(ctx context.Context, transferee NodeID) error {
	if !n.view.Load().known.IsVoter(transferee) {
		return fmt.Errorf("%w: ID %s", ErrBadTransferee, transferee)
	}
	ctx, cancel := context.WithTimeout(ctx, n.options.RequestTimeout)
	defer cancel()
	// A transfer lapses after an election timeout, and a new leader needs a moment to hear from the transferee.
	for attempt := 0; ; attempt++ {
		_, err := n.callLeader(ctx, binary.LittleEndian.AppendUint64([]byte{callMoveLeader}, uint64(transferee)))
		waitTime := n.options.ElectionTimeout
		if err != nil {
			waitTime = n.options.HeartbeatInterval
		}
		attemptContext, cancelAttempt := context.WithTimeout(ctx, waitTime)
		waitErr := n.waitForLeader(attemptContext, transferee)
		cancelAttempt()
		switch {
		case waitErr == nil || ctx.Err() != nil || n.ctx.Err() != nil:
			return waitErr
		case err != nil && attempt >= 2:
			return err
		}
	}
}

func (n *Node) startTransfer(transferee NodeID) (NodeID, error) {
	if !n.lockCore() {
		return 0, ErrStopped
	}
	defer n.unlock()
	return n.core.TransferLeadership(transferee)
}
