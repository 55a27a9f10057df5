package gateway_test

import (
	"encoding/json"
	"io"
	"net/http"
	"net/http/httptrace"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"levee.example/levee/internal/server/member/membertest"
)

// net/http opens another connection at the stream limit. A client with one connection waits instead.
func TestRequestSharesTheHTTP2ConnectionOfAWatch(t *testing.T) {
	t.Parallel()
	c, isReused := newClient(t, startMemberWithTLS(t)), false
	c.startCall("/v3/watch", strings.NewReader(`{"create_request": {`+allKeys+`}}`), http.StatusOK)
	c.ctx = httptrace.WithClientTrace(c.ctx, &httptrace.ClientTrace{GotConn: func(info httptrace.GotConnInfo) { isReused = info.Reused }})
	c.postJSON("/v3/kv/range", "{"+allKeys+"}", http.StatusOK)
	require.True(t, isReused, "the connection of the watch admits no second request")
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

func TestConcurrentWritesShareAnHTTP2ConnectionWithTheirWatch(t *testing.T) {
	t.Parallel()
	const writeCount = 20
	c := newClient(t, startMemberWithTLS(t))
	events := json.NewDecoder(c.startCall("/v3/watch", strings.NewReader(`{"create_request": {`+allKeys+`}}`), http.StatusOK))
	var writers sync.WaitGroup
	for range writeCount {
		writers.Go(func() { c.postJSON("/v3/kv/put", formatPut(100<<10), http.StatusOK) })
	}
	for eventCount := 0; eventCount < writeCount; {
		var response pb.WatchResponse
		require.Empty(t, c.receiveResult(events, &response))
		eventCount += len(response.Events)
	}
	writers.Wait()
	c.waitForMetric("levee_client_connections", func(connectionCount float64) bool { return connectionCount == 1 })
}

func TestStalledRangesLoseOnlyTheirStreamsOfAnHTTP2Connection(t *testing.T) {
	t.Parallel()
	c := newClient(t, startMemberWithTLS(t, "--memory-budget=128MiB", "--list-stall-timeout=1s"))
	c.putValues(4, 128<<10)
	events := json.NewDecoder(c.startCall("/v3/watch", strings.NewReader(`{"create_request": {"key": "a2V5"}}`), http.StatusOK))
	require.Empty(t, c.receiveResult(events, new(pb.WatchResponse)))
	// The last Range gets the memory of earlier ones.
	for c.getMetricSum("levee_stalled_streams_reset_total") == 0 {
		response := c.sendRequest(http.MethodPost, "/v3/kv/range", strings.NewReader("{"+allKeys+"}"))
		defer func() { _ = response.Body.Close() }()
		if response.StatusCode != http.StatusOK {
			require.Contains(t, c.readBody(io.LimitReader(response.Body, 500)), "overloaded")
		}
	}
	_, err := c.member.NewClient().Put(c.ctx, "key", "value")
	require.NoError(t, err)
	var response pb.WatchResponse
	require.Empty(t, c.receiveResult(events, &response))
	require.Len(t, response.Events, 1)
}
