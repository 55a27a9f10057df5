package rpc

import (
	"context"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus/testutil"
	"github.com/stretchr/testify/require"
	"golang.org/x/net/http2"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/types/known/wrapperspb"

	"levee.example/levee/internal/resource/budget"
)

func TestSelectLongestStalled(t *testing.T) {
	progressing, short, long := stalledHolder{heldBytes: 100}, stalledHolder{nil, time.Second, 100}, stalledHolder{nil, time.Minute, 100}
	holders := []stalledHolder{progressing, short, long, {stallDuration: time.Hour}}
	require.Empty(t, selectLongestStalled(holders, 0))
	require.Equal(t, []stalledHolder{long}, selectLongestStalled(holders, 50))
	require.Equal(t, []stalledHolder{long, short}, selectLongestStalled(holders, 300))
}

func sendUntilError(stream *Stream, sizeBytes int) (err error) {
	for message := wrapperspb.Bytes(make([]byte, sizeBytes)); err == nil; {
		err = stream.Send(message)
	}
	return err
}

func TestOnlyTheUnreadStreamOfAConnectionStalls(t *testing.T) {
	t.Parallel()
	stalledNames := make(chan string, 2)
	client := startServer(t, func(stream *Stream) error {
		stream.OnStall(2*time.Second, func() { stalledNames <- stream.GetMetadata("name")[0] })
		return sendUntilError(stream, 20<<10)
	}).dial(t)
	openStream(metadata.AppendToOutgoingContext(t.Context(), "name", "unread"), t, client)
	read := openStream(metadata.AppendToOutgoingContext(t.Context(), "name", "read"), t, client)
	waitUntil(t, func() bool { return read.RecvMsg(&wrapperspb.BytesValue{}) == nil && len(stalledNames) > 0 })
	require.Equal(t, "unread", <-stalledNames)
	require.Empty(t, stalledNames)
}

func TestUnreadSocketStallsAStreamThatHasWindow(t *testing.T) {
	t.Parallel()
	stalled := make(chan struct{})
	server := startServer(t, func(stream *Stream) error {
		stream.OnStall(time.Second, func() { close(stalled) })
		return sendUntilError(stream, 200<<10)
	})
	client := newUnreadClient(t, server.dialTCP(t))
	require.NoError(t, client.WriteSettings(http2.Setting{ID: http2.SettingInitialWindowSize, Val: 1 << 30}))
	require.NoError(t, client.WriteWindowUpdate(0, 1<<30))
	client.openStream()
	select {
	case <-stalled:
	case <-time.After(time.Minute):
		require.FailNow(t, "no stall was reported within 1 minute")
	}
}

func TestStalledStreamIsResetOnlyWhenOthersNeedItsMemory(t *testing.T) {
	t.Parallel()
	server := startServer(t, func(stream *Stream) error {
		reservation, err := stream.ReservePiece(stream.method.Pools.Responses.GetLimitBytes() * 3 / 4)
		if err != nil {
			return err
		}
		defer reservation.Release()
		return writeValue(stream, make([]byte, 100<<10), 10, nil)
	})
	stalled := openStream(t.Context(), t, server.dial(t))
	stalled.Context() // It disables the retries of grpc-go.
	startTime := server.server.getRunningTime()
	waitUntil(t, func() bool { return server.server.getRunningTime()-startTime > 2*server.server.options.StallTimeout })
	require.Zero(t, testutil.ToFloat64(server.server.metrics.resetStreams))
	require.NoError(t, openStream(t.Context(), t, server.dial(t)).RecvMsg(&wrapperspb.BytesValue{}))
	require.Equal(t, codes.Unavailable, status.Code(stalled.RecvMsg(&wrapperspb.BytesValue{})))
}

// The reservation stands for the buffers that the connection needs when its paused client resumes, together with thousands of others.
func TestStalledEventStreamIsNotResetForTheBuffersOfItsConnection(t *testing.T) {
	t.Parallel()
	stalled := make(chan struct{})
	server := startServer(t, func(stream *Stream) error {
		stream.OnStall(time.Second, func() { close(stalled) })
		return sendUntilError(stream, 20<<10)
	})
	server.server.methodsByName[methodName].SendsEvents = true
	openStream(t.Context(), t, server.dial(t))
	<-stalled
	pool := server.plan.WriteBuffers
	buffers, isReserved := pool.TryReserve(server.waitForConnection(t).clientID, 96<<10)
	require.True(t, isReserved)
	defer buffers.Release()
	startTime, otherClient := server.server.getRunningTime(), budget.ClientID(1<<32)
	waitUntil(t, func() bool {
		for ; ; otherClient++ {
			other, isReserved := pool.TryReserve(otherClient, 96<<10)
			if !isReserved {
				return server.server.isNeededByOthers(pool) && server.server.getRunningTime()-startTime > 2*server.server.options.StallTimeout
			}
			t.Cleanup(other.Release)
		}
	})
	require.Zero(t, testutil.ToFloat64(server.server.metrics.resetStreams))
}

func TestOnlyAStalledStreamWithoutEventsIsResetAfterTheDrainTimeout(t *testing.T) {
	for _, sendsEvents := range []bool{false, true} {
		stream := &Stream{method: &servedMethod{Method: Method{SendsEvents: sendsEvents}}, state: streamIdle, stall: stallState{isReported: true}}
		require.Equal(t, !sendsEvents, stream.isDrainingLocked())
		stream.state = streamFinished
		require.True(t, stream.isDrainingLocked())
	}
}

// The client has no timer of its own here, so it reports what the server sends: a reset, or trailers after a truncated message.
func TestDeadlineInsideAMessageResetsTheStream(t *testing.T) {
	server := startServer(t, func(stream *Stream) error {
		stream.BeginMessage(100)
		if err := stream.WritePiece([][]byte{make([]byte, 50)}, nil, nil); err != nil {
			return err
		}
		return waitForEnd(stream)
	})
	client := newUnreadClient(t, server.dialTCP(t))
	for range 200 {
		streamID := client.openStream("grpc-timeout", "2m")
		for hasData, hasEnded := false, false; !hasEnded; {
			frame, err := client.ReadFrame()
			require.NoError(t, err)
			if header := frame.Header(); header.StreamID == streamID {
				hasTrailers := header.Type == http2.FrameHeaders && header.Flags.Has(http2.FlagHeadersEndStream)
				require.False(t, hasData && hasTrailers, "trailers follow a truncated message")
				hasData, hasEnded = hasData || header.Type == http2.FrameData, hasTrailers || header.Type == http2.FrameRSTStream
			}
		}
	}
}

func TestNotifyWritableRunsWhenTheClientReads(t *testing.T) {
	writable, isBlocked := make(chan struct{}), make(chan bool, 1)
	server := startServer(t, func(stream *Stream) error {
		err := stream.Send(wrapperspb.Bytes(make([]byte, 1<<20)))
		stream.NotifyWritable(func() { close(writable) })
		ctx, cancel := context.WithTimeout(stream.Context(), 50*time.Millisecond)
		defer cancel()
		_, isReserved := stream.TryReservePiece(1)
		isBlocked <- stream.WaitWritable(ctx) != nil && !isReserved && !stream.IsWritable()
		return err
	})
	stream := openStream(t.Context(), t, server.dial(t))
	require.True(t, <-isBlocked)
	require.NoError(t, stream.RecvMsg(&wrapperspb.BytesValue{}))
	<-writable
}
