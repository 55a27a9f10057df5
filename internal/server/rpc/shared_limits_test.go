package rpc

import (
	"testing"

	"github.com/stretchr/testify/require"

	"levee.example/levee/internal/resource/budget"
	"levee.example/levee/internal/tools/expectedfailure"
)

// The data of the first write follows the headers of all others. See journal/bugs/burst-cannot-wait.md.
func TestBurstAboveThePausedInputWaits(t *testing.T) {
	t.Parallel()
	expectedfailure.Run(t, "calls of the burst were refused", func(t *testing.T) {
		server, intactCount := startSmallPoolServer(t, nil, 2*maxIncompleteWriteCount)
		server.setPauseTimeout(testTimeout)
		callCount := server.plan.Writes.PausedInput.GetLimitBytes() / queuedWriteBytes
		sendBurst(t, server.dialTCP(t), int(callCount), 10, maxFramePayloadBytes)
		requireNoRefusal(t, server, intactCount, callCount)
	})
}

func TestIdleStreamsOfAFewClientsLeaveRoomForConnections(t *testing.T) {
	t.Parallel()
	expectedfailure.Run(t, "the idle streams have taken most of the room", func(t *testing.T) {
		server, plan := startServerWithoutListener(t)
		emptyCount := plan.Connections.GetAvailableBytes() / connectionBytes
		for client := range budget.ClientID(4) {
			for isReserved := true; isReserved; {
				_, isReserved = plan.Watches.IdleStreams.TryReserve(1<<32+client, streamBytes)
			}
		}
		for client := range budget.ClientID(emptyCount / 2) {
			require.NotNil(t, server.reserveConnection(client, connectionBytes), "the idle streams have taken most of the room")
		}
	})
}
