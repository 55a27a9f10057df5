package gateway_test

import (
	"bufio"
	"context"
	"crypto/tls"
	"fmt"
	"net"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
)

// fillConnections opens HTTP/1.1 connections over TLS until the member refuses one.
func (c *client) fillConnections() {
	const request = `{"key": "YQ==", "create_request": {"key": "YQ=="}}`
	dialer := tls.Dialer{Config: c.member.ClientTLS.Clone()}
	dialer.Config.NextProtos = []string{"http/1.1"}
	// Watches exhaust their pool, and idle connections then the rest.
	for _, path := range []string{"/v3/watch", "/v3/kv/range"} {
		for count, statusLine := 0, ""; !strings.Contains(statusLine, "503"); count++ {
			require.Less(c.t, count, 2000)
			connection, err := dialer.DialContext(c.ctx, "tcp", strings.TrimPrefix(c.url, "https://"))
			require.NoError(c.t, err)
			context.AfterFunc(c.ctx, func() { _ = connection.Close() })
			_, err = fmt.Fprintf(connection, "POST %s HTTP/1.1\r\nHost: a\r\nContent-Length: %d\r\n\r\n%s", path, len(request), request)
			require.NoError(c.t, err)
			statusLine, err = bufio.NewReader(connection).ReadString('\n')
			require.NoError(c.t, err)
		}
	}
}

func TestFullMemberServesCallsOnTheHTTP2ConnectionOfAWatch(t *testing.T) {
	t.Parallel()
	c := newClient(t, startMemberWithTLS(t, "--memory-budget=128MiB"))
	c.startCall("/v3/watch", strings.NewReader(`{"create_request": {"key": "YQ=="}}`), http.StatusOK)
	c.postJSON("/v3/lease/grant", `{"ID": 7, "TTL": 600}`, http.StatusOK)
	c.fillConnections()
	// With this padding, a request exceeds the memory that was too little for a connection.
	padding := strings.Repeat(" ", 60<<10)
	for range 3 {
		require.Contains(t, c.postJSON("/v3/lease/keepalive", padding+`{"ID": 7}`, http.StatusOK), `"TTL":"600"`)
		c.postJSON("/v3/kv/put", padding+formatPut(1), http.StatusOK)
	}
}

func TestCallThatItsClientEndsLeavesItsHTTP2ConnectionOpen(t *testing.T) {
	t.Parallel()
	c := newClient(t, startMemberWithTLS(t))
	var dialCount atomic.Int64
	dialSocket := c.transport.DialContext
	c.transport.DialContext = func(ctx context.Context, network, address string) (net.Conn, error) {
		dialCount.Add(1)
		return dialSocket(ctx, network, address)
	}
	c.postJSON("/v3/lease/grant", `{"ID": 7, "TTL": 600}`, http.StatusOK)
	c.postJSON("/v3/lease/grant", `{"ID": 8, "TTL": 600}`, http.StatusOK)
	c.postJSON("/v3/lock/lock", `{"name": "YQ==", "lease": 7}`, http.StatusOK)
	waitForKeyCount := func(expectedCount int) {
		for !strings.Contains(c.postJSON("/v3/kv/range", "{"+allKeys+"}", http.StatusOK), fmt.Sprintf(`"count":"%d"`, expectedCount)) {
			require.NoError(t, c.ctx.Err())
		}
	}
	newLockRequest := func(ctx context.Context) *http.Request {
		request, err := http.NewRequestWithContext(ctx, http.MethodPost, c.url+"/v3/lock/lock", strings.NewReader(`{"name": "YQ==", "lease": 8}`))
		require.NoError(t, err)
		return request
	}

	ctx, cancel := context.WithCancel(c.ctx)
	defer cancel()
	canceled, results := newLockRequest(ctx), make(chan error, 1)
	go func() {
		response, err := c.transport.RoundTrip(canceled)
		if err == nil {
			err = response.Body.Close()
		}
		results <- err
	}()
	waitForKeyCount(2)
	cancel()
	require.ErrorIs(t, <-results, context.Canceled)
	waitForKeyCount(1)

	request := newLockRequest(c.ctx)
	request.Header.Set("Grpc-Timeout", "200m")
	response, err := c.transport.RoundTrip(request)
	require.NoError(t, err)
	require.Equal(t, http.StatusGatewayTimeout, response.StatusCode, c.readBody(response.Body))
	require.NoError(t, response.Body.Close())
	waitForKeyCount(1)
	require.EqualValues(t, 1, dialCount.Load())
}
