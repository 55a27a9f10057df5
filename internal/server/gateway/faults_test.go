package gateway_test

import (
	"bufio"
	"encoding/json"
	"fmt"
	"io"
	"net"
	"net/http"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/protobuf/encoding/protojson"

	"levee.example/levee/internal/server/member/membertest"
)

func TestPausedRangeHoldsLittleMemoryAndIsNeverShortened(t *testing.T) {
	t.Parallel()
	runWithEachProtocol(t, func(t *testing.T, c *client) {
		const keyCount, valueBytes = 64, 128 << 10
		c.putValues(keyCount, valueBytes)
		startRange := func() io.Reader {
			return c.startCall("/v3/kv/range", strings.NewReader("{"+allKeys+"}"), http.StatusOK)
		}
		body := startRange()
		require.Less(t, c.getMetricSum(callMemoryPattern), float64(keyCount*valueBytes/3))
		var response pb.RangeResponse
		require.NoError(t, protojson.Unmarshal([]byte(c.readBody(body)), &response))
		require.Len(t, response.Kvs, keyCount)
		for index, keyValue := range response.Kvs {
			require.Equal(t, newValue(index, valueBytes), keyValue.Value)
		}

		// Enabling Auth revokes the permit of the paused call.
		body = startRange()
		c.postJSON("/v3/auth/user/add", `{"name": "root", "password": "secret"}`, http.StatusOK)
		c.postJSON("/v3/auth/user/grant", `{"user": "root", "role": "root"}`, http.StatusOK)
		c.postJSON("/v3/auth/enable", "", http.StatusOK)
		content, err := io.ReadAll(body)
		require.Error(t, err)
		require.False(t, json.Valid(content))
		c.waitForMemoryRelease()
	}, "--bcrypt-cost=4")
}

func TestStalledWatchIsEvictedWithItsLastRevision(t *testing.T) {
	t.Parallel()
	runWithEachProtocol(t, func(t *testing.T, c *client) {
		c.putValues(48, 128<<10)
		events := json.NewDecoder(c.startCall("/v3/watch", strings.NewReader(`{"create_request": {"start_revision": 1, `+allKeys+`}}`), http.StatusOK))
		c.waitForMetric(`levee_watch_evict\S*`, isPositive)
		var response pb.WatchResponse
		lastRevision := int64(1)
		errorJSON := c.receiveResult(events, &response)
		for ; errorJSON == ""; errorJSON = c.receiveResult(events, &response) {
			for _, event := range response.Events {
				lastRevision++
				require.Equal(t, lastRevision, event.Kv.ModRevision)
			}
		}
		require.Contains(t, errorJSON, "WATCH_EVICTED")
		require.Contains(t, errorJSON, fmt.Sprintf(`{"0":"%d"}`, lastRevision))
		c.waitForMemoryRelease()
	}, "--watch-stall-timeout=1s")
}

func closeConnections(t *testing.T, connections []net.Conn) {
	for _, connection := range connections {
		require.NoError(t, connection.Close())
	}
}

func TestStalledRangesLoseTheirMemoryToOtherClients(t *testing.T) {
	t.Parallel()
	c := newClient(t, membertest.StartCluster(t, 1, "--memory-budget=128MiB", "--list-stall-timeout=1s")[0])
	c.putValues(16, 128<<10)
	// This opens the connection of c, because the stalled clients also reach the limit of connections.
	c.postJSON("/v3/kv/range", `{"key": "YQ=="}`, http.StatusOK)
	var connections []net.Conn
	for range 150 {
		connections = append(connections, c.sendRawRequest("/v3/kv/range", "{"+allKeys+"}", len(allKeys)+2))
	}
	require.Equal(t, "ok\n", newClient(t, c.member).getPage("/livez"))
	c.waitForMetric("levee_stalled_connections_closed_total", isPositive)
	require.Contains(t, c.postJSON("/v3/kv/range", `{"limit": 1, `+allKeys+"}", http.StatusOK), `"count":"16"`)
	closeConnections(t, connections)
	c.waitForMemoryRelease()
}

func TestProbesAndRenewalsSucceedWhenWatchesFillTheMember(t *testing.T) {
	t.Parallel()
	c := newClient(t, membertest.StartCluster(t, 1, "--memory-budget=128MiB")[0])
	c.postJSON("/v3/lease/grant", `{"ID": 7, "TTL": 600}`, http.StatusOK)
	var connections []net.Conn
	// Watches exhaust their pool, and idle connections then the rest.
	for _, path := range []string{"/v3/watch", "/v3/kv/range"} {
		const request = `{"key": "YQ==", "create_request": {"key": "YQ=="}}`
		for statusLine := ""; !strings.Contains(statusLine, "503"); {
			connections = append(connections, c.sendRawRequest(path, request, len(request)))
			var err error
			statusLine, err = bufio.NewReader(connections[len(connections)-1]).ReadString('\n')
			require.NoError(t, err)
			require.Less(t, len(connections), 2000)
		}
	}
	require.Equal(t, "ok\n", newClient(t, c.member).getPage("/readyz"))
	require.Contains(t, c.postJSON("/v3/lease/keepalive", `{"ID": 7}`, http.StatusOK), `"TTL":"600"`)
	closeConnections(t, connections)
	c.waitForMemoryRelease()
}

func TestWithheldBodyTimesOutAndAnIdleWatchDoesNot(t *testing.T) {
	t.Parallel()
	c := newClient(t, membertest.StartCluster(t, 1)[0])
	events := json.NewDecoder(c.startCall("/v3/watch", strings.NewReader(`{"create_request": {`+allKeys+`}}`), http.StatusOK))
	for _, connection := range []net.Conn{
		c.sendRawRequest("/v3/kv/put", formatPut(1 << 20)[:200_000], 2<<20), c.sendRawRequest("/v3/lease/keepalive", "", 10), c.sendRawRequest("/v3/watch", "{", 10),
	} {
		require.Contains(t, c.readBody(connection), "the request body did not arrive in 10s")
	}
	c.putValues(1, 1)
	var response pb.WatchResponse
	for len(response.Events) == 0 {
		require.Empty(t, c.receiveResult(events, &response))
	}
	require.Zero(t, c.getMetricSum(`levee_pool_used_bytes.*large_messages"}`))
}

func TestWatchContinuesAfterTheLeaderStops(t *testing.T) {
	t.Parallel()
	members := membertest.StartCluster(t, 3)
	leaderIndex := max(0, slices.IndexFunc(members, func(member *membertest.Member) bool {
		return newClient(t, member).getMetricSum("etcd_server_is_leader") == 1
	}))
	c := newClient(t, members[(leaderIndex+1)%len(members)])
	events := json.NewDecoder(c.startCall("/v3/watch", strings.NewReader(`{"create_request": {`+allKeys+`}}`), http.StatusOK))
	c.postJSON("/v3/kv/put", formatPut(1), http.StatusOK)
	members[leaderIndex].Stop()
	c.member.WaitUntilReady()
	c.postJSON("/v3/kv/put", formatPut(2), http.StatusOK)
	var valueSizes []int
	for len(valueSizes) < 2 {
		var response pb.WatchResponse
		require.Empty(t, c.receiveResult(events, &response))
		for _, event := range response.Events {
			valueSizes = append(valueSizes, len(event.Kv.Value))
		}
	}
	require.Equal(t, []int{1, 2}, valueSizes)
}
