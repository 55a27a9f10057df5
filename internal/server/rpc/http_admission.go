package rpc

import (
	"context"

	"levee.example/levee/internal/resource/budget"
)

// ReserveCall reserves sizeBytes of RequestPools.Streams for the call. It tries the sources
// that a gRPC call has before it waits, because gRPC calls overtake the pool's waiters.
func (h *HTTPCall) ReserveCall(ctx context.Context, sizeBytes int64) (*budget.Reservation, error) {
	c, pool := h.connection, h.method.Pools.Streams
	if reservation, isReserved := pool.TryReserve(h.clientID, sizeBytes); isReserved {
		return reservation, nil
	}
	target := charge{reservation: pool.NewReservation(h.clientID)}
	c.mutex.Lock()
	isReserved := c.tryReserveSmallCallLocked(h.method, &target, sizeBytes) ||
		// Memory that is free belongs to the waiters, so only a preemption starts the charge.
		c.reserveOrPreemptLocked(pool, &target, func() bool { return target.reservedBytes > 0 && target.tryResize(sizeBytes) })
	c.mutex.Unlock()
	if isReserved {
		return target.reservation, nil
	}
	target.reservation.Release()
	return pool.Reserve(ctx, h.clientID, sizeBytes)
}
