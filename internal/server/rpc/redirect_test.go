package rpc

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/connectivity"
	"google.golang.org/protobuf/types/known/wrapperspb"
)

func TestRedirectedConnectionKeepsItsCallsAndIsNotReplacedAtOnce(t *testing.T) {
	t.Parallel()
	const duration = time.Second
	client := startServer(t, func(stream *Stream) error {
		stream.RedirectConnection(duration)
		return echoMessage(stream)
	}).dial(t)
	// gRPC can open a stream before it reports the state in which the next change is awaited.
	client.Connect()
	waitUntil(t, func() bool { return client.GetState() == connectivity.Ready })
	startTime := time.Now()
	stream := openStream(t.Context(), t, client)
	require.True(t, client.WaitForStateChange(t.Context(), connectivity.Ready))
	require.NoError(t, stream.SendMsg(wrapperspb.Bytes([]byte("value"))))
	require.NoError(t, stream.RecvMsg(&wrapperspb.BytesValue{}))
	client.Connect()
	waitUntil(t, func() bool { return client.GetState() == connectivity.Ready })
	require.GreaterOrEqual(t, time.Since(startTime), duration)
}
