package rpc

import "levee.example/levee/internal/server/activity"

// Calls whose responses have begun, and writes that are applied, cannot be preempted. They can fill
// a pool for as long as their clients read slowly. See journal/bugs/small-client-starved.md.

// A connection may use RequestPools.SmallCallStreams once minSmallCallCount of its
// calls have succeeded since the last one whose messages exceeded maxSmallCallBytes.
const (
	minSmallCallCount = 16
	maxSmallCallBytes = 16 << 10
	// maxSmallCallStreamCount excludes a connection that is itself a flood.
	maxSmallCallStreamCount = 32
)

// recordCallSizeLocked runs when the handler has returned err.
func (c *connection) recordCallSizeLocked(method *servedMethod, call *activity.Call, err error) {
	if method.Pools.SmallCallStreams == nil {
		return
	}
	if call.GetMessageBytes() > maxSmallCallBytes {
		c.smallCallCount = 0
	} else if err == nil {
		c.smallCallCount = min(c.smallCallCount+1, minSmallCallCount)
	}
}

// tryReserveSmallCallLocked replaces target, the charge of a new call of method, with sizeBytes of RequestPools.SmallCallStreams.
func (c *connection) tryReserveSmallCallLocked(method *servedMethod, target *charge, sizeBytes int64) bool {
	pool := method.Pools.SmallCallStreams
	if pool == nil || method.Kind != Unary || c.smallCallCount < minSmallCallCount || len(c.streams)+len(c.httpCalls) >= maxSmallCallStreamCount {
		return false
	}
	reservation, isReserved := pool.TryReserve(c.clientID, sizeBytes)
	if isReserved {
		target.reservation.Release()
		target.reservation, target.reservedBytes = reservation, sizeBytes
	}
	return isReserved
}
