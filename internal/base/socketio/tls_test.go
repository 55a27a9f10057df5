package socketio_test

import (
	"bytes"
	"crypto/tls"
	"io"
	"math/rand/v2"
	"net"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"levee.example/levee/internal/base/socketio"
	"levee.example/levee/internal/server/member/membertest"
)

type writeCountingConn struct {
	net.Conn
	writeCount atomic.Int64
}

func (c *writeCountingConn) Write(data []byte) (int, error) {
	c.writeCount.Add(1)
	return c.Conn.Write(data)
}

func TestTLSWriteBatchesRecordsInOrder(t *testing.T) {
	const batchBytes = 64 << 10
	files := membertest.NewAuthority(t).Issue("member")
	serverConfig, err := files.ServerConfig()
	require.NoError(t, err)
	clientConfig, err := files.ClientConfig()
	require.NoError(t, err)
	clientConfig.ServerName = "127.0.0.1"
	serverSocket, clientSocket := net.Pipe()
	counter := &writeCountingConn{Conn: serverSocket}
	server := socketio.NewTLSServer(counter, counter, serverConfig, batchBytes)
	expected := make([]byte, 8*batchBytes)
	_, _ = rand.NewChaCha8([32]byte{}).Read(expected)
	received := make(chan []byte)
	go func() {
		actual := make([]byte, len(expected))
		_, _ = io.ReadFull(tls.Client(clientSocket, clientConfig), actual) // An error leaves actual incomplete.
		_ = clientSocket.Close()
		received <- actual
	}()

	// The first Write also makes the handshake.
	_, err = server.Write(expected[:batchBytes])
	require.NoError(t, err)
	counter.writeCount.Store(0)
	for _, data := range [][]byte{expected[batchBytes:][:10], expected[batchBytes+10:]} {
		count, err := server.Write(data)
		require.NoError(t, err)
		require.Equal(t, len(data), count)
	}
	require.Equal(t, expected, <-received)
	require.EqualValues(t, 1+7, counter.writeCount.Load())
	_, err = server.Write(expected)
	require.ErrorIs(t, err, io.ErrClosedPipe)
}

func TestReleasedTLSConnectionReadsEverythingWithoutCertificates(t *testing.T) {
	require.True(t, socketio.CanReleaseTLSMemory(), "the fields of tls.Conn have changed")
	files := membertest.NewAuthority(t).Issue("member")
	serverConfig, err := files.ServerConfig()
	require.NoError(t, err)
	listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	require.NoError(t, err)
	defer func() { _ = listener.Close() }()
	expected := make([]byte, 4<<20)
	_, _ = rand.NewChaCha8([32]byte{}).Read(expected)
	for _, version := range []uint16{tls.VersionTLS12, tls.VersionTLS13} {
		clientConfig, err := files.ClientConfig()
		require.NoError(t, err)
		clientConfig.MaxVersion = version
		go func() {
			// An error leaves the server's input incomplete.
			client, err := tls.Dial("tcp", listener.Addr().String(), clientConfig)
			for unsent, random := expected, rand.New(rand.NewPCG(1, 2)); err == nil; {
				var count int
				count, err = client.Write(unsent[:min(len(unsent), 1+random.IntN(1<<random.IntN(18)))])
				if unsent = unsent[count:]; len(unsent) == 0 {
					_ = client.Close()
				}
			}
		}()
		socket, err := listener.AcceptTCP()
		require.NoError(t, err)
		rawSocket, err := socket.SyscallConn()
		require.NoError(t, err)
		server := socketio.NewTLSServer(socket, socketio.NewWriter(rawSocket), serverConfig, 64<<10)
		require.NoError(t, server.Handshake())
		require.NotEmpty(t, server.ConnectionState().PeerCertificates)
		random := rand.New(rand.NewPCG(3, 4))
		server.ReleaseMemory(socketio.NewPooledReader(rawSocket, func() int64 { return random.Int64N(2 * socketio.SmallBufferBytes) }))
		require.Empty(t, server.ConnectionState().PeerCertificates)
		actual, err := io.ReadAll(server)
		require.NoError(t, err)
		require.True(t, bytes.Equal(expected, actual))
		require.NoError(t, socket.Close())
	}
}

func TestSmallReadBufferGrowsToOneTLSRecord(t *testing.T) {
	const chunkBytes, chunkCount, maxCapacityBytes = 1 << 10, 1 << 10, 18 << 10
	files := membertest.NewAuthority(t).Issue("member")
	serverConfig, err := files.ServerConfig()
	require.NoError(t, err)
	clientConfig, err := files.ClientConfig()
	require.NoError(t, err)
	clientConfig.DynamicRecordSizingDisabled = true
	listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	require.NoError(t, err)
	defer func() { _ = listener.Close() }()
	go func() {
		// An error leaves the server's input incomplete.
		if client, err := tls.Dial("tcp", listener.Addr().String(), clientConfig); err == nil {
			_, _ = client.Write(make([]byte, chunkBytes*chunkCount))
			_, _ = io.Copy(io.Discard, client)
			_ = client.Close()
		}
	}()
	socket, err := listener.AcceptTCP()
	require.NoError(t, err)
	defer func() { _ = socket.Close() }()
	rawSocket, err := socket.SyscallConn()
	require.NoError(t, err)
	server := socketio.NewTLSServer(socket, socketio.NewWriter(rawSocket), serverConfig, 64<<10)
	require.NoError(t, server.Handshake())
	server.ReleaseMemory(socketio.NewPooledReader(rawSocket, func() int64 { return socketio.SmallBufferBytes }))
	for range chunkCount {
		_, err := io.CopyN(io.Discard, server, chunkBytes)
		require.NoError(t, err)
		require.LessOrEqual(t, server.GetInputCapacityBytes(), maxCapacityBytes)
	}
}
