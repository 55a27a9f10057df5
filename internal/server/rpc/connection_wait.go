package rpc

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"levee.example/levee/internal/resource/budget"
)

// A new connection waits for memory that only caches or calls hold. That of other connections and of watches need never become free.
const (
	// evictionTimeout limits an acceptor's wait for the caches. After a timeout, none waits for evictionRetryInterval, because probes are in the same backlog.
	evictionTimeout       = sweepInterval
	evictionRetryInterval = 20 * evictionTimeout
)

var errNoConnectionMemory = fmt.Errorf("%w: the member has reached its limit of client connections", budget.ErrExhausted)

// reserveAfterEviction follows a failure of TryReserve on Plan.Connections. It returns nil unless the caches release sizeBytes.
func (s *Server) reserveAfterEviction(clientID budget.ClientID, sizeBytes int64) *budget.Reservation {
	pool := s.options.Plan.Connections
	if s.getRunningTime() < time.Duration(s.evictionRetryTime.Load()) || pool.GetAvailableBytes() < sizeBytes {
		return nil
	}
	ctx, cancel := context.WithTimeout(s.ctx, s.evictionTimeout)
	defer cancel()
	reservation, err := pool.Reserve(ctx, clientID, sizeBytes)
	if err != nil {
		s.evictionRetryTime.Store(int64(s.getRunningTime() + evictionRetryInterval))
	}
	return reservation
}

// areConnectionsBlockedByCalls reports whether a new connection has found no memory, and would once the calls have released theirs.
func (s *Server) areConnectionsBlockedByCalls() bool {
	pool := s.options.Plan.Connections
	return pool.IsContended() && pool.HasRoomBesideResidents(connectionBytes) &&
		(pool.HasBlockedWaiter() || pool.GetAvailableBytes() < connectionBytes+s.methodReservationBytes+tlsBytes)
}

// LeaveReserve moves the call's connection from the reserve for probes to Plan.Connections, and must precede the
// call's work. After an error, the handler must close the connection.
func (h *HTTPCall) LeaveReserve(ctx context.Context) error {
	c, server := h.connection, h.connection.server
	if !c.isOnReserve.Load() {
		return nil
	}
	c.mutex.Lock()
	pool, sizeBytes := server.options.Plan.Connections, c.memory.resident.reservedBytes
	c.mutex.Unlock()
	// The charge for the output of a Unix socket would stay on the reserve.
	if _, isUnix := c.socket.(*unixSocket); isUnix || sizeBytes == 0 || !pool.HasRoomBesideResidents(sizeBytes) {
		return errNoConnectionMemory
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(server.ctx, cancel)()
	defer server.addReserveWaiter(&reserveWaiter{c.clientID, cancel}, sizeBytes)()
	reservation, err := pool.Reserve(ctx, c.clientID, sizeBytes)
	if err != nil || !server.tryRemoveFromReserve(c) {
		reservation.Release()
		return errNoConnectionMemory
	}
	c.mutex.Lock()
	if !c.memory.resident.isReleased {
		c.memory.resident.reservation, reservation = reservation, c.memory.resident.reservation
	}
	c.mutex.Unlock()
	reservation.Release()
	return nil
}

// reserveWaiter is a call in LeaveReserve.
type reserveWaiter struct {
	clientID budget.ClientID
	cancel   context.CancelFunc
}

// addReserveWaiter cancels the waiter of the oldest connection if they take over half of the reserve, at sizeBytes each. A probe would have to reset them.
func (s *Server) addReserveWaiter(waiter *reserveWaiter, sizeBytes int64) (remove func()) {
	plan := s.options.Plan
	maxCount := max(min(int(plan.ProbeConnections.GetFloorBytes()/sizeBytes), plan.Descriptors.ProbeConnectionCount)/2, 1)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.reserveWaiters = append(s.reserveWaiters, waiter); len(s.reserveWaiters) > maxCount {
		slices.SortFunc(s.reserveWaiters, func(a, b *reserveWaiter) int { return cmp.Compare(a.clientID, b.clientID) })
		s.reserveWaiters[0].cancel()
		s.reserveWaiters = slices.Delete(s.reserveWaiters, 0, 1)
	}
	return func() {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		s.reserveWaiters = slices.DeleteFunc(s.reserveWaiters, func(other *reserveWaiter) bool { return other == waiter })
	}
}

// tryRemoveFromReserve reports false if clients have no descriptor left for c.
func (s *Server) tryRemoveFromReserve(c *connection) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.countClientConnectionsLocked() >= s.options.Plan.Descriptors.ClientConnectionCount {
		return false
	}
	s.removeFromReserveLocked(c)
	c.isOnReserve.Store(false)
	return true
}
