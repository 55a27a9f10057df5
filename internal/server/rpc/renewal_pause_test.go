package rpc

import (
	"log/slog"
	"net"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"levee.example/levee/internal/resource/budget"
)

func TestWaitingWritesDelayRenewalsOnlyBriefly(t *testing.T) {
	rawSocket, err := startServer(t, echoMessage).dialTCP(t).(*net.TCPConn).SyscallConn()
	require.NoError(t, err)
	synctest.Test(t, func(t *testing.T) {
		plan, err := budget.NewPlan(budget.MinimumBytes, maxMessageBytes)
		require.NoError(t, err)
		plan.Writes.Streams = budget.NewPool("full", 0)
		server := NewServer(Options{Plan: plan, Logger: slog.New(slog.DiscardHandler)}, []Method{{FullName: methodName, Kind: Unary, Pools: plan.Writes}})
		defer server.Stop(t.Context())
		for pools, expectedDelay := range map[budget.RequestPools]time.Duration{plan.Watches: time.Second, plan.Renewals: 100 * time.Millisecond} {
			reader, startTime := &frameReader{connection: &connection{
				server: server, rawSocket: rawSocket, usedPrepayments: []*servedMethod{{Method: Method{Pools: pools}}},
				pause: pauseState{method: server.methodsByName[methodName]}, callDurations: make([]atomic.Int64, 1),
			}}, time.Now()
			if pools == plan.Renewals {
				reader.renewalStreamCount = 1
			}
			reader.waitForStream()
			require.Equal(t, expectedDelay, time.Since(startTime))
		}
	})
}
