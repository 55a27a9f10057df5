package rpc

import (
	"bufio"
	"io"
	"net"
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/types/known/wrapperspb"
)

// admitWithProtocolPreface passes a connection to the server once protocolPreface has arrived. A listener of Serve would delay a silent one.
func admitWithProtocolPreface(t *testing.T, server fixture, protocolPreface string) (client net.Conn) {
	listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	require.NoError(t, err)
	defer func() { require.NoError(t, listener.Close()) }()
	server.address = listener.Addr().String()
	client = server.dialTCP(t)
	_, err = io.WriteString(client, protocolPreface)
	require.NoError(t, err)
	socket, err := listener.AcceptTCP()
	require.NoError(t, err)
	rawSocket, err := socket.SyscallConn()
	require.NoError(t, err)
	waitUntil(t, func() bool { return peekInput(rawSocket) == protocolPreface })
	server.server.admitConnection(socket, &Endpoint{ServesGRPC: true, HTTPHandler: http.NotFoundHandler()})
	return client
}

const probeRequestLine = "GET /livez HTTP/1.1\r\n"

func requireProbeCompletes(t *testing.T, probe net.Conn) {
	_, err := io.WriteString(probe, "Host: member\r\n\r\n")
	require.NoError(t, err)
	response, err := http.ReadResponse(bufio.NewReader(probe), nil)
	require.NoError(t, err)
	require.NoError(t, response.Body.Close())
}

func TestSilentConnectionsDoNotDisplaceAProbeThatHasBegun(t *testing.T) {
	server := startServer(t, echoMessage)
	everything, _ := server.plan.Connections.TryReserve(0, server.plan.Connections.GetLimitBytes())
	defer everything.Release()
	remainder, _ := server.plan.ProbeConnections.TryReserve(0, server.plan.ProbeConnections.GetLimitBytes()-2*connectionBytes)
	defer remainder.Release()
	probe := admitWithProtocolPreface(t, server, probeRequestLine)
	for range 3 {
		admitWithProtocolPreface(t, server, "")
	}
	require.EqualValues(t, 2, server.plan.ProbeConnections.GetStatus().RefusalCount)
	requireProbeCompletes(t, probe)
}

func TestProbeThatHasBegunIsIdleOnlyAfterTheProbeDuration(t *testing.T) {
	server := startServer(t, echoMessage)
	admitWithProtocolPreface(t, server, probeRequestLine)
	waitUntil(t, server.server.getConnections()[0].isProbe)
	server.server.sweepCount.Add(int64(unusedTimeout/sweepInterval) + 1)
	server.server.closeIdleConnections()
	require.Len(t, server.server.getConnections(), 1)
	server.server.sweepCount.Add(int64(probeDuration / sweepInterval))
	server.server.closeIdleConnections()
	require.Empty(t, server.server.getConnections())
}

func TestProbeThatWaitsForTheMemberIsEvictedOnlyAfterItsStartTimeout(t *testing.T) {
	probe := &connection{server: &Server{}}
	probe.markProbe()
	require.Nil(t, selectEvictedConnection([]*connection{probe}))
	probe.server.sweepCount.Add(int64(probeStartTimeout / sweepInterval))
	require.Same(t, probe, selectEvictedConnection([]*connection{probe}))
}

func TestHealthCheckGetsFreedMemoryBeforeAFloodOfChecks(t *testing.T) {
	server := startServerOfKind(t, Unary, nil, echoMessage)
	pool := server.plan.Writes.Streams
	server.plan.Health.Streams, server.server.methodsByName[methodName].Pools.PausedInput = pool, nil
	server.setPauseTimeout(testTimeout)
	flood, _ := pool.TryReserve(0, pool.GetLimitBytes())
	defer flood.Release()
	client, result := server.dial(t), make(chan error, 1)
	go func() {
		result <- client.Invoke(t.Context(), methodName, wrapperspb.Bytes(nil), &wrapperspb.BytesValue{})
	}()
	waitUntil(t, func() bool { return pool.HasWaiters() || len(result) > 0 })
	flood.Shrink(pool.GetLimitBytes() - callBytes)
	flood.TryGrow(callBytes)
	require.NoError(t, <-result)
}
