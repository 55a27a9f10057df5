package socketio

import (
	"bytes"
	"io"
	"math/rand/v2"
	"net"
	"os"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
)

func connectPair(t *testing.T) (client, server *net.TCPConn) {
	listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	require.NoError(t, err)
	client, err = net.DialTCP("tcp", nil, listener.Addr().(*net.TCPAddr))
	require.NoError(t, err)
	server, err = listener.AcceptTCP()
	require.NoError(t, err)
	require.NoError(t, listener.Close())
	t.Cleanup(func() { _, _ = client.Close(), server.Close() })
	return client, server
}

func generateBytes(sizeBytes int) []byte {
	data := make([]byte, sizeBytes)
	_, _ = rand.NewChaCha8([32]byte{}).Read(data) // It never fails.
	return data
}

func TestTransfersOfEverySizeArriveIntact(t *testing.T) {
	expected := generateBytes(8 << 20)
	for _, sizeBytes := range []int{1000, maxSmallTransferBytes, maxSmallTransferBytes + 1, len(expected)} {
		client, server := connectPair(t)
		// A small socket buffer forces partial writes.
		require.NoError(t, client.SetWriteBuffer(128<<10))
		var sender errgroup.Group
		sender.Go(func() error {
			writer := newWriter(t, client)
			for chunk := range slices.Chunk(expected, sizeBytes) {
				if _, err := writer.Write(chunk); err != nil {
					return err
				}
			}
			return client.CloseWrite()
		})
		var received bytes.Buffer
		_, err := io.CopyBuffer(struct{ io.Writer }{&received}, NewReader(server), make([]byte, sizeBytes))
		require.NoError(t, err)
		require.NoError(t, sender.Wait())
		require.True(t, bytes.Equal(expected, received.Bytes()), "sizeBytes=%d", sizeBytes)
	}
}

func TestWriteVectorKeepsOrderAtEveryLength(t *testing.T) {
	client, server := connectPair(t)
	socket, _ := getSocket(client)
	for length := 1; length < 20; length++ {
		expected := generateBytes(3 * length)
		buffers := slices.Insert(slices.Collect(slices.Chunk(expected, 3)), 1, nil)
		require.NoError(t, socket.Control(func(descriptor uintptr) {
			count, err := WriteVector(descriptor, buffers)
			require.NoError(t, err)
			require.Equal(t, len(expected), count)
		}))
		received := make([]byte, len(expected))
		_, err := io.ReadFull(server, received)
		require.NoError(t, err)
		require.Equal(t, expected, received)
	}
}

func TestDeadlineEndsBlockedCalls(t *testing.T) {
	client, server := connectPair(t)
	require.NoError(t, client.SetDeadline(time.Now().Add(50*time.Millisecond)))
	data := make([]byte, 64<<20)
	writtenCount, err := newWriter(t, client).Write(data)
	require.ErrorIs(t, err, os.ErrDeadlineExceeded)
	_, err = NewReader(client).Read(data)
	require.ErrorIs(t, err, os.ErrDeadlineExceeded)
	require.NoError(t, client.CloseWrite())
	receivedCount, err := io.Copy(io.Discard, server)
	require.NoError(t, err)
	require.EqualValues(t, writtenCount, receivedCount)
}

func newWriter(t *testing.T, socket *net.TCPConn) *Writer {
	rawSocket, err := socket.SyscallConn()
	require.NoError(t, err)
	return NewWriter(rawSocket)
}

func TestResetAndCloseAreErrors(t *testing.T) {
	client, server := connectPair(t)
	reader, writer, buffer := NewReader(client), newWriter(t, client), make([]byte, 1)
	require.NoError(t, server.SetLinger(0))
	require.NoError(t, server.Close())
	_, err := reader.Read(buffer)
	require.ErrorIs(t, err, syscall.ECONNRESET)
	_, err = writer.Write(buffer)
	require.ErrorIs(t, err, syscall.EPIPE)
	require.NoError(t, client.Close())
	_, err = reader.Read(buffer)
	require.ErrorIs(t, err, net.ErrClosed)
	_, err = writer.Write(buffer)
	require.ErrorIs(t, err, net.ErrClosed)
}
