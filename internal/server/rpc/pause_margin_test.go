package rpc

import (
	"testing"

	"github.com/stretchr/testify/require"

	"levee.example/levee/internal/resource/budget"
)

func TestReaderCanPauseAfterItsDeferredCallsHaveFilledAShrinkingShare(t *testing.T) {
	const payloadBytes = 1 << 10
	server := startServerOfKind(t, Unary, nil, echoMessage)
	server.dialRaw(t)
	waitUntil(t, func() bool { return len(server.server.getConnections()) > 0 })
	pool := budget.NewPool("paused_input", 4<<20)
	method := &servedMethod{Method: Method{Pools: budget.RequestPools{PausedInput: pool}}}
	reader := &frameReader{connection: &connection{
		server: server.server, clientID: 1, rawSocket: server.server.getConnections()[0].rawSocket, prefix: make([]byte, pool.GetLimitBytes()),
		pause: pauseState{method: method}, requestWindows: requestWindows{isConnectionExtended: true},
	}}
	reader.pause.deferred.nextHeader = frameHeader{1: payloadBytes >> 8}
	for outcome := frameIsDeferred; outcome == frameIsDeferred; {
		var err error
		outcome, err = reader.deferFrame(0)
		require.NoError(t, err)
	}
	_, isReserved := pool.TryReserve(0, pool.GetAvailableBytes()/16)
	require.True(t, isReserved)
	_, canPause := reader.tryReserveSocketInput(method, 0)
	require.True(t, canPause)
}
