package http2_test

import (
	"context"
	"errors"
	"io"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
	frames "golang.org/x/net/http2"

	"levee.example/levee/internal/server/http2"
	"levee.example/levee/internal/server/http2/http2test"
)

const (
	defaultWindowBytes = 65535
	largeWindowBytes   = 1 << 30
)

var (
	successHeaders = http2test.EncodeFields(":status", "200")
	refusalHeaders = http2test.EncodeFields(":status", "503")
	trailers       = http2test.EncodeFields("result", "complete")
)

// fixture is a server whose accepted streams the test operates.
type fixture struct {
	*http2test.Server
	t       *testing.T
	streams chan *http2.Stream
	aborts  chan struct{}
}

func newFixture(t *testing.T) *fixture {
	t.Parallel()
	f := &fixture{Server: http2test.NewServer(), t: t, streams: make(chan *http2.Stream, 4096), aborts: make(chan struct{}, 4096)}
	f.Handler = func(stream *http2.Stream) {
		if !stream.Accept(f.NewStreamMemory(), func() { f.aborts <- struct{}{} }) {
			stream.Refuse(refusalHeaders)
			return
		}
		context.AfterFunc(t.Context(), func() { stream.Finish(trailers) })
		f.streams <- stream
	}
	return f
}

// connectClient starts the server, and connects a client that grants it the given windows.
func (f *fixture) connectClient(streamWindowBytes, connectionWindowBytes uint32) *http2test.Client {
	client := http2test.ConnectClient(f.t, f.StartOnLoopback(f.t), frames.Setting{ID: frames.SettingInitialWindowSize, Val: streamWindowBytes})
	if connectionWindowBytes > defaultWindowBytes {
		require.NoError(f.t, client.WriteWindowUpdate(0, connectionWindowBytes-defaultWindowBytes))
	}
	return client
}

func (f *fixture) connectDefaultClient() *http2test.Client {
	return f.connectClient(defaultWindowBytes, defaultWindowBytes)
}

// openStream returns a stream whose response headers are queued.
func (f *fixture) openStream(client *http2test.Client, streamID uint32) *http2.Stream {
	client.OpenStream(streamID, "/")
	stream := http2test.ReceiveValue(f.t, f.streams)
	require.NoError(f.t, stream.WriteHeaders(successHeaders))
	return stream
}

// writeZeros returns a channel that is closed at the release of the data.
func writeZeros(t *testing.T, stream *http2.Stream, sizeBytes int) <-chan struct{} {
	released := make(chan struct{})
	require.NoError(t, stream.WriteData(nil, http2.Data{Buffers: [][]byte{make([]byte, sizeBytes)}, Release: func() { close(released) }}))
	return released
}

func newRandomBytes(seed byte, sizeBytes int) []byte {
	data := make([]byte, sizeBytes)
	_, _ = rand.NewChaCha8([32]byte{seed}).Read(data)
	return data
}

func requireReset(t *testing.T, client *http2test.Client, streamID uint32, code frames.ErrCode) {
	t.Helper()
	reset := http2test.SkipToFrame[*frames.RSTStreamFrame](client)
	require.Equal(t, streamID, reset.StreamID)
	require.Equal(t, code, reset.ErrCode)
}

// respondAfterRequest discards the input of an accepted stream, and then sends a short response.
func respondAfterRequest(stream *http2.Stream) {
	var err error
	for err == nil {
		err = stream.ReadFull(context.Background(), make([]byte, 100))
	}
	if errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
		_ = stream.WriteHeaders(successHeaders)
		_ = stream.WriteData([]byte("response"), http2.Data{})
	}
	stream.Finish(trailers)
}
