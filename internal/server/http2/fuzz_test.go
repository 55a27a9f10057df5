package http2_test

import (
	"io"
	"net"
	"os"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	frames "golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
	"golang.org/x/sys/unix"

	"levee.example/levee/internal/server/http2"
	"levee.example/levee/internal/server/http2/http2test"
)

func newSocketPair(t *testing.T) (sockets [2]*net.UnixConn) {
	descriptors, err := unix.Socketpair(unix.AF_UNIX, unix.SOCK_STREAM, 0)
	require.NoError(t, err)
	for index, descriptor := range descriptors {
		file := os.NewFile(uintptr(descriptor), "socket")
		socket, err := net.FileConn(file)
		require.NoError(t, err)
		require.NoError(t, file.Close())
		require.NoError(t, socket.SetDeadline(time.Now().Add(http2test.Timeout)))
		t.Cleanup(func() { _ = socket.Close() })
		sockets[index] = socket.(*net.UnixConn)
	}
	return sockets
}

// FuzzConnection checks that any input leads to valid frames, ends, and releases all memory.
func FuzzConnection(f *testing.F) {
	f.Add(encodeFrame(frames.FrameData, frames.FlagDataEndStream|frames.FlagDataPadded, 1, 1, 2, 0))
	f.Add(encodeFrame(frames.FrameSettings, 0, 0, 0, 4, 0, 0, 0, 1))
	for _, inputs := range []map[string]invalidInput{connectionViolations, streamViolations} {
		for _, input := range inputs {
			f.Add(input.encoded[:min(len(input.encoded), 5000)])
		}
	}
	preface := slices.Concat([]byte(frames.ClientPreface), encodeFrame(frames.FrameSettings, 0, 0), encodeRequestFrame(1, "/"))
	f.Fuzz(func(t *testing.T, input []byte) {
		server, sockets := http2test.NewServer(), newSocketPair(t)
		server.Options.StreamWindowBytes = 64
		socket, err := http2.NewSocket(sockets[0], slices.Concat(preface, input))
		require.NoError(t, err)
		var goroutines sync.WaitGroup
		connection, err := http2.NewConnection(socket, &server.Options, http2.NewPoolMemory(server.Connections, 1), func(stream *http2.Stream) {
			if stream.Accept(server.NewStreamMemory(), nil) {
				goroutines.Go(func() { respondAfterRequest(stream) })
			}
		})
		require.NoError(t, err)
		var serveError error
		goroutines.Go(func() { serveError = connection.Serve() })
		require.NoError(t, sockets[1].CloseWrite())
		framer := frames.NewFramer(nil, sockets[1])
		for framer.ReadMetaHeaders = hpack.NewDecoder(0, nil); err == nil; {
			_, err = framer.ReadFrame()
		}
		require.Contains(t, []error{io.EOF, io.ErrUnexpectedEOF}, err)
		goroutines.Wait()
		require.NotErrorIs(t, serveError, os.ErrDeadlineExceeded)
		require.Zero(t, server.Connections.GetUsedBytes()+server.Streams.GetUsedBytes())
	})
}
