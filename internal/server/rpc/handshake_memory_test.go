package rpc

import (
	"testing"

	"github.com/stretchr/testify/require"

	"levee.example/levee/internal/resource/budget"
)

func TestInputOfAllLargeHandshakesIsLimited(t *testing.T) {
	const chainBytes = 240 << 10
	server := startServer(t, echoMessage)
	var admittedBytes int64
	for clientID := range budget.ClientID(100) {
		meter, releaseInput := server.server.newHandshakeMeter(clientID)
		defer releaseInput()
		if meter.RecordInput(chainBytes) == nil {
			admittedBytes += chainBytes
		}
	}
	require.Positive(t, admittedBytes)
	// A parsed chain takes about 15 times its size.
	require.Less(t, 15*admittedBytes, server.plan.TotalBytes/15)
}
