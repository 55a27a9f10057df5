package gateway_test

import (
	"net/http"
	"net/http/httptrace"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"levee.example/levee/internal/server/member/membertest"
	"levee.example/levee/internal/tools/expectedfailure"
)

// net/http opens another connection at the stream limit. A client with one connection waits instead.
func TestRequestSharesTheHTTP2ConnectionOfAWatch(t *testing.T) {
	t.Parallel()
	expectedfailure.Run(t, "the connection of the watch admits no second request", func(t *testing.T) {
		c, isReused := newClient(t, startMemberWithTLS(t)), false
		c.startCall("/v3/watch", strings.NewReader(`{"create_request": {`+allKeys+`}}`), http.StatusOK)
		c.ctx = httptrace.WithClientTrace(c.ctx, &httptrace.ClientTrace{GotConn: func(info httptrace.GotConnInfo) { isReused = info.Reused }})
		c.postJSON("/v3/kv/range", "{"+allKeys+"}", http.StatusOK)
		require.True(t, isReused, "the connection of the watch admits no second request")
	})
}

// This is TestStalledRangesLoseTheirMemoryToOtherClients for a client that connects after the stalled ones.
func TestNewClientIsServedBesideStalledRanges(t *testing.T) {
	t.Parallel()
	c := newClient(t, membertest.StartCluster(t, 1, "--memory-budget=128MiB", "--list-stall-timeout=1s")[0])
	c.putValues(16, 128<<10)
	for range 150 {
		c.sendRawRequest("/v3/kv/range", "{"+allKeys+"}", len(allKeys)+2)
	}
	request, err := http.NewRequestWithContext(c.ctx, http.MethodPost, c.url+"/v3/kv/range", strings.NewReader(`{"limit": 1, `+allKeys+"}"))
	require.NoError(t, err)
	response, err := c.transport.RoundTrip(request)
	require.NoError(t, err, "the new client is refused")
	require.NoError(t, response.Body.Close())
	require.Equal(t, http.StatusOK, response.StatusCode, "the new client is refused")
}
