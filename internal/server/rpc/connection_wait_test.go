package rpc

import (
	"log/slog"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"levee.example/levee/internal/resource/budget"
)

// startServerWithoutListener has the pools of the smallest budget.
func startServerWithoutListener(t *testing.T) (*Server, *budget.Plan) {
	plan, err := budget.NewPlan(budget.MinimumBytes, maxMessageBytes)
	require.NoError(t, err)
	server := NewServer(Options{Plan: plan, Logger: slog.New(slog.DiscardHandler)}, nil)
	t.Cleanup(func() { server.Stop(t.Context()) })
	return server, plan
}

// fillPool is exhaustPool for a pool that may be in use.
func fillPool(t *testing.T, pool *budget.Pool) {
	for client := budget.ClientID(1 << 33); ; client++ {
		reservation, isReserved := pool.TryReserve(client, streamBytes)
		if !isReserved {
			return
		}
		t.Cleanup(reservation.Release)
	}
}

func TestNewConnectionWaitsForTheEvictionOfCaches(t *testing.T) {
	t.Parallel()
	server, plan := startServerWithoutListener(t)
	server.evictionTimeout = testTimeout
	// The cache keeps all shared memory until a connection waits for it.
	heldBytes := plan.ScanCache.GetFloorBytes() + plan.GetStatus().SharedBytes
	defer plan.ScanCache.Attach(func(limitBytes int64) int64 {
		if plan.Connections.HasWaiters() {
			heldBytes = limitBytes
		}
		return heldBytes
	})()
	fillPool(t, plan.Connections)
	require.Greater(t, plan.Connections.GetAvailableBytes(), int64(connectionBytes), "the pool is below its limit")
	go plan.ResizeCaches(t.Context())
	require.NotNil(t, server.reserveConnection(1, connectionBytes))
	require.Zero(t, plan.Connections.GetStatus().RefusalCount)
}

func TestAcceptorsDoNotKeepWaitingForCachesThatCannotShrink(t *testing.T) {
	t.Parallel()
	server, plan := startServerWithoutListener(t)
	heldBytes := plan.ScanCache.GetFloorBytes() + plan.GetStatus().SharedBytes
	defer plan.ScanCache.Attach(func(int64) int64 { return heldBytes })()
	fillPool(t, plan.Connections)
	startTime := time.Now()
	for range 2 * testTimeout / evictionTimeout {
		require.Nil(t, server.reserveConnection(1, connectionBytes))
	}
	require.Less(t, time.Since(startTime), testTimeout)
}

func TestStalledListsYieldToConnectionsOnlyIfThatMakesRoom(t *testing.T) {
	t.Parallel()
	for _, hasListsFirst := range []bool{true, false} {
		server, plan := startServerWithoutListener(t)
		if !hasListsFirst {
			fillPool(t, plan.Connections)
		}
		// Another list would still get memory.
		_, isReserved := plan.ListSend.TryReserve(1, plan.ListSend.GetAvailableBytes()*9/10)
		require.True(t, isReserved)
		require.False(t, server.isNeededByOthers(plan.ListSend))
		fillPool(t, plan.Connections)
		require.Nil(t, server.reserveConnection(2, connectionBytes))
		require.Equal(t, hasListsFirst, server.isNeededByOthers(plan.ListSend))
		require.False(t, server.isNeededByOthers(plan.WatchSend))
	}
}
