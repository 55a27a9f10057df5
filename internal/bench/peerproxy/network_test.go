package peerproxy

import (
	"io"
	"net"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// dialThroughProxy connects the test process, as member 0, to a listener that
// is member 1. It returns both ends.
func dialThroughProxy(t *testing.T, roundTrips string) (network *Network, dialed, accepted net.Conn) {
	t.Helper()
	network = NewNetwork(func(memberIndex int) int { return map[int]int{0: os.Getpid()}[memberIndex] })
	require.NoError(t, network.topology.Set(roundTrips))
	t.Cleanup(network.Close)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	t.Cleanup(func() { _ = listener.Close() })
	_, err = network.AddMember(0, listener.Addr().String())
	require.NoError(t, err)
	address, err := network.AddMember(1, listener.Addr().String())
	require.NoError(t, err)
	dialed, err = net.Dial("tcp", address)
	require.NoError(t, err)
	accepted, err = listener.Accept()
	require.NoError(t, err)
	t.Cleanup(func() { _, _ = dialed.Close(), accepted.Close() })
	return network, dialed, accepted
}

func writeAndClose(t *testing.T, connection net.Conn, data []byte) {
	t.Helper()
	_, err := connection.Write(data)
	require.NoError(t, err)
	require.NoError(t, connection.Close())
}

func readAll(t *testing.T, connection net.Conn) string {
	t.Helper()
	require.NoError(t, connection.SetReadDeadline(time.Now().Add(time.Minute)))
	data, err := io.ReadAll(connection)
	require.NoError(t, err)
	return string(data)
}

func TestHealDeliversBytesOfClosedSender(t *testing.T) {
	network, dialed, accepted := dialThroughProxy(t, "0")
	network.Isolate(0)
	writeAndClose(t, dialed, []byte("held"))
	require.NoError(t, accepted.SetReadDeadline(time.Now().Add(100*time.Millisecond)))
	_, err := accepted.Read(make([]byte, 1))
	require.ErrorIs(t, err, os.ErrDeadlineExceeded)
	network.Heal()
	require.Equal(t, "held", readAll(t, accepted))
}

func TestResetDiscardsHeldBytes(t *testing.T) {
	network, dialed, accepted := dialThroughProxy(t, "0")
	network.Partition([]int{0}, []int{1})
	writeAndClose(t, dialed, []byte("held"))
	network.ResetConnections()
	network.Heal()
	require.Empty(t, readAll(t, accepted))
}

func TestOppositeLinkDoesNotBlockConnection(t *testing.T) {
	network, dialed, accepted := dialThroughProxy(t, "0")
	network.SetCondition(Link{From: 1, To: 0}, Condition{IsBlocked: true})
	writeAndClose(t, accepted, []byte("response"))
	require.Equal(t, "response", readAll(t, dialed))
}

func TestConditionSlowsTransfer(t *testing.T) {
	const minimumDuration = 200 * time.Millisecond
	for name, condition := range map[string]Condition{
		"delay":     {Delay: minimumDuration},
		"bandwidth": {BytesPerSecond: 4 * chunkSizeBytes},
	} {
		t.Run(name, func(t *testing.T) {
			network, dialed, accepted := dialThroughProxy(t, "0")
			network.SetCondition(Link{From: 0, To: 1}, condition)
			startTime := time.Now()
			writeAndClose(t, dialed, make([]byte, 2*chunkSizeBytes))
			require.Len(t, readAll(t, accepted), 2*chunkSizeBytes)
			require.GreaterOrEqual(t, time.Since(startTime), minimumDuration)
		})
	}
}

func TestTopologyDelayOutlastsHeal(t *testing.T) {
	network, dialed, accepted := dialThroughProxy(t, "400ms")
	network.Heal()
	startTime := time.Now()
	writeAndClose(t, dialed, []byte("delayed"))
	require.Equal(t, "delayed", readAll(t, accepted))
	require.GreaterOrEqual(t, time.Since(startTime), 200*time.Millisecond)
}

func TestTopologyParsesRoundTrips(t *testing.T) {
	var topology Topology
	require.False(t, topology.HasDelay())
	require.NoError(t, topology.Set("30ms, 50ms,70ms"))
	require.Equal(t, "30ms,50ms,70ms", topology.String())
	for link, milliseconds := range map[Link]time.Duration{{0, 3}: 0, {0, 1}: 30, {4, 3}: 30, {2, 0}: 50, {1, 2}: 70} {
		require.Equal(t, milliseconds*time.Millisecond, topology.GetRoundTrip(link.From, link.To), link)
	}
	require.NoError(t, topology.Set("2ms"))
	require.Equal(t, 2*time.Millisecond, topology.GetRoundTrip(0, 3))
	require.Zero(t, topology.GetRoundTrip(3, 3))
	for _, text := range []string{"", "30", "-1ms", "1h", "1ms,2ms"} {
		require.Error(t, topology.Set(text), text)
	}
}
