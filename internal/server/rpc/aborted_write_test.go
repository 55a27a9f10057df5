package rpc

import (
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/types/known/wrapperspb"
)

func TestAbortedWriteHasAnUnknownOutcome(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		windowBytes     uint32
		losesConnection bool
	}{
		"no data was sent": {},
		"a part was sent":  {windowBytes: 10, losesConnection: true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			streams := make(chan *Stream, 1)
			socket := startServerOfKind(t, Unary, nil, func(stream *Stream) error {
				defer func() { streams <- stream }()
				return stream.Send(wrapperspb.Bytes(make([]byte, 100)))
			}).dialTCP(t)
			require.NoError(t, socket.SetDeadline(time.Now().Add(testTimeout)))
			client := newUnreadClient(t, socket)
			client.ReadMetaHeaders = hpack.NewDecoder(4096, nil)
			require.NoError(t, client.WriteSettings(http2.Setting{ID: http2.SettingInitialWindowSize, Val: test.windowBytes}))
			require.NoError(t, client.WriteData(client.openStream(), true, nil))
			stream := <-streams
			waitUntil(t, func() bool { return test.windowBytes == 0 || stream.getQueuedBytes() < 100 })
			stream.Abort()
			for {
				frame, err := client.ReadFrame()
				if err != nil {
					require.True(t, test.losesConnection, err)
					waitUntil(t, func() bool { return len(stream.connection.server.getConnections()) == 0 })
					return
				}
				require.NotEqual(t, http2.FrameRSTStream, frame.Header().Type)
				if trailers, isHeaders := frame.(*http2.MetaHeadersFrame); isHeaders && trailers.StreamEnded() {
					require.False(t, test.losesConnection)
					require.Contains(t, trailers.Fields, hpack.HeaderField{Name: "grpc-status", Value: strconv.Itoa(int(codes.Unavailable))})
					require.Contains(t, trailers.Fields, hpack.HeaderField{Name: "grpc-message", Value: rpctypes.ErrTimeout.Error()})
					return
				}
			}
		})
	}
}

func TestWriteThatEndsInsideItsResponseIsUnavailable(t *testing.T) {
	t.Parallel()
	for _, test := range []struct{ waitsForClient, truncates bool }{{false, false}, {true, false}, {true, true}} {
		server := startServerOfKind(t, Unary, nil, func(stream *Stream) error {
			stream.BeginMessage(100)
			if _ = stream.WritePiece([][]byte{make([]byte, 50)}, nil, nil); test.waitsForClient {
				_ = stream.WaitQueuedAtMost(stream.Context(), 0)
			}
			if test.truncates {
				stream.TruncateMessage()
			}
			return rpctypes.ErrGRPCTimeout
		})
		err := echoBytes(t, server.dial(t), 0)
		require.Equal(t, codes.Unavailable, status.Code(err), err)
	}
}

func TestStalledWriteIsPreemptedOnlyAfterTheStallTimeout(t *testing.T) {
	t.Parallel()
	c := &connection{server: &Server{options: Options{StallTimeout: 5 * time.Second}}}
	stream := &Stream{connection: c, method: &servedMethod{Method: Method{Kind: Unary}}, stall: stallState{duration: 4 * time.Second}}
	require.False(t, stream.isAbortableLocked())
	stream.isReadOnly = true
	require.True(t, stream.isAbortableLocked())
	stream.isReadOnly, stream.stall.duration = false, 5*time.Second
	require.True(t, stream.isAbortableLocked())
}
