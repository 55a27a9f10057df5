package rpc

import (
	"context"
	"net"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// serveHTTPCalls returns a function that makes a call on one HTTP connection, and reports whether it was admitted.
func (f fixture) serveHTTPCalls(t *testing.T) (tryCall func() bool) {
	listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	require.NoError(t, err)
	f.server.Serve(listener, Endpoint{ServesHTTPCalls: true, HTTPHandler: http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		call, err := StartHTTPCall(request, methodName)
		if err == nil {
			defer call.End(writer)
			ctx, cancel := context.WithTimeout(call.Context(), time.Millisecond)
			defer cancel()
			reservation, reserveErr := call.ReserveCall(ctx, 56<<10)
			reservation.Release()
			err = call.RecordResult(reserveErr)
		}
		if err != nil {
			writer.WriteHeader(http.StatusServiceUnavailable)
		}
	})})
	client := &http.Client{Transport: &http.Transport{MaxConnsPerHost: 1}}
	return func() bool {
		response, err := client.Get("http://" + listener.Addr().String())
		return err == nil && response.Body.Close() == nil && response.StatusCode == http.StatusOK
	}
}

func TestFullPoolAdmitsAnHTTPClientWithSmallCalls(t *testing.T) {
	t.Parallel()
	server := startServerOfKind(t, Unary, nil, echoMessage)
	tryCall := server.serveHTTPCalls(t)
	for range minSmallCallCount {
		require.True(t, tryCall())
	}
	exhaustPool(t, server.plan.Writes.Streams)
	require.True(t, tryCall())
	require.False(t, server.serveHTTPCalls(t)())
}

func TestHTTPCallPreemptsCallsWithoutAnEffect(t *testing.T) {
	t.Parallel()
	const callCount = 20
	server := startServerOfKind(t, ServerStreaming, nil, waitForEnd)
	client, pool := server.dialRaw(t), server.plan.Writes.Streams
	for range callCount {
		client.openStream()
	}
	waitUntil(t, func() bool { return pool.GetUsedBytes() == callCount*callBytes })
	remainder, _ := pool.TryReserve(0, pool.GetAvailableBytes())
	defer remainder.Release()
	require.Eventually(t, server.serveHTTPCalls(t), receiveTimeout/2, time.Millisecond)
}
