package consensus

import (
	"net"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestMaxPacketSizeIsThatOfTheRunningExternalInterfaces(t *testing.T) {
	t.Parallel()
	interfaces := []net.Interface{{MTU: 65536, Flags: net.FlagUp | net.FlagLoopback}, {MTU: 64000}, {MTU: 60000, Flags: net.FlagUp}, {MTU: 1500, Flags: net.FlagUp}}
	require.Equal(t, 60000, findMaxPacketBytes(interfaces))
	require.Equal(t, maxIPPacketBytes, findMaxPacketBytes([]net.Interface{{MTU: 1 << 20, Flags: net.FlagUp}}))
}
