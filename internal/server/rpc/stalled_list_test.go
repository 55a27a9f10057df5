package rpc

import (
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/metadata"
	"google.golang.org/protobuf/types/known/wrapperspb"
)

func TestStalledListEndsAloneWhenOthersNeedItsMemory(t *testing.T) {
	t.Parallel()
	server := startServer(t, func(stream *Stream) error {
		if len(stream.GetMetadata("echoes")) > 0 {
			return stream.ServeRequests(func() error { return echoMessage(stream) }, func(err error) error { return err })
		}
		reservation, err := stream.ReservePiece(stream.method.Pools.Responses.GetLimitBytes() * 3 / 4)
		if err != nil {
			return err
		}
		defer reservation.Release()
		return writeValue(stream, make([]byte, 100<<10), 10, nil)
	})
	client := server.dial(t)
	sibling, stalled := openStream(metadata.AppendToOutgoingContext(t.Context(), "echoes", "true"), t, client), openStream(t.Context(), t, client)
	stalled.Context() // It disables the retries of grpc-go.
	waitUntil(t, func() bool { return server.plan.Writes.Responses.GetUsedBytes() > 0 })
	require.NoError(t, openStream(t.Context(), t, server.dial(t)).RecvMsg(&wrapperspb.BytesValue{}))
	require.Error(t, stalled.RecvMsg(&wrapperspb.BytesValue{}))
	_ = sibling.SendMsg(wrapperspb.Bytes(nil)) // RecvMsg returns the stream's error.
	require.NoError(t, sibling.RecvMsg(&wrapperspb.BytesValue{}), "another stream of the connection ended too")
}
