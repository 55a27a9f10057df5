package gateway_test

import (
	"bufio"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/textproto"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"levee.example/levee/internal/server/member/membertest"
)

func TestInvalidRequestsGetClearErrorsAndChangeNothing(t *testing.T) {
	t.Parallel()
	runWithEachProtocol(t, func(t *testing.T, c *client) {
		// On a new connection, this body precedes the server's HTTP/2 SETTINGS.
		c.postJSON("/v3/kv/put", formatPut(250_000), http.StatusOK)
		nestTxn := func(depth int) string {
			return strings.Repeat(`{"success": [{"request_txn": `, depth) + "{}" + strings.Repeat("}]}", depth)
		}
		c.postJSON("/v3/kv/txn", nestTxn(100), http.StatusOK)
		for _, test := range []struct {
			path, body, expectedMessage string
			expectedStatusCode          int
		}{
			{"/v3/kv/put", formatPut(1 << 20), "--max-request-bytes", http.StatusTooManyRequests},
			{"/v3/kv/put", `{"key": "YQ=="`, "unexpected EOF", http.StatusBadRequest},
			{"/v3/kv/put", `{"key": "` + strings.Repeat("!", 100_000) + `"}`, "invalid value for bytes", http.StatusBadRequest},
			{"/v3/kv/put", "{\"key\": \xff}", "syntax error", http.StatusBadRequest},
			{"/v3/kv/put", `{"unknown": ` + strings.Repeat("[", 2000), "nested deeper", http.StatusBadRequest},
			{"/v3/kv/txn", nestTxn(400), "nested deeper", http.StatusBadRequest},
			{"/v3/kv/txn", `{"compare": [` + strings.Repeat("{},", 50_000) + "{}]}", "too many elements", http.StatusBadRequest},
			{"/v3/watch", "key=a", "expected a JSON object", http.StatusBadRequest},
			{"/v3/lease/keepalive", `{"ID": "x"}`, "invalid value for int64", http.StatusBadRequest},
		} {
			// The second body has no Content-Length.
			for _, body := range []io.Reader{strings.NewReader(test.body), io.MultiReader(strings.NewReader(test.body))} {
				response := c.readBody(c.startCall(test.path, body, test.expectedStatusCode))
				require.Contains(t, response, test.expectedMessage)
				require.True(t, len(response) < 1000 && json.Valid([]byte(response)), response)
			}
		}
		require.Contains(t, c.postJSON("/v3/kv/range", `{"key": "YQ=="}`, http.StatusOK), `"revision":"2"`)
		c.waitForMemoryRelease()
	}, "--max-request-bytes=256KiB")
}

func TestStreamsAnswerBeforeTheBodyEndsAndEndWithTheMember(t *testing.T) {
	t.Parallel()
	runWithEachProtocol(t, func(t *testing.T, c *client) {
		c.postJSON("/v3/lease/grant", `{"ID": 7, "TTL": 600}`, http.StatusOK)
		body, requests := io.Pipe()
		defer func() { _ = requests.Close() }()
		renewals := json.NewDecoder(c.startCall("/v3/lease/keepalive", io.MultiReader(strings.NewReader(`{"ID": 7}`), body), http.StatusOK))
		var renewal pb.LeaseKeepAliveResponse
		require.Empty(t, c.receiveResult(renewals, &renewal))
		require.EqualValues(t, 600, renewal.TTL)
		_, err := io.WriteString(requests, "\r\n{\"ID\": 8}{\"ID\": 7}\n")
		require.NoError(t, err)
		ttlByID := map[int64]int64{}
		for range 2 {
			require.Empty(t, c.receiveResult(renewals, &renewal))
			ttlByID[renewal.ID] = renewal.TTL
		}
		require.Equal(t, map[int64]int64{7: 600, 8: 0}, ttlByID)

		watch := c.startCall("/v3/watch", strings.NewReader(`{"create_request": {`+allKeys+`}}`), http.StatusOK)
		c.member.Stop()
		require.Contains(t, c.receiveResult(renewals, &renewal), "server stopped")
		events := json.NewDecoder(watch)
		require.Empty(t, c.receiveResult(events, &pb.WatchResponse{}))
		require.Contains(t, c.receiveResult(events, &pb.WatchResponse{}), "server stopped")
	})
}

func TestEachWatchResponseIsOneChunk(t *testing.T) {
	t.Parallel()
	c := newClient(t, membertest.StartCluster(t, 1)[0])
	c.putValues(1, 600_000)
	checkWatchChunks(t, c, `{"create_request": {"start_revision": 1, `+allKeys+`}}`)
}

func TestWatchResponseAboveTheMemoryLimitIsOneChunk(t *testing.T) {
	t.Parallel()
	c := newClient(t, membertest.StartCluster(t, 1, "--max-request-bytes=200000")[0])
	c.putValues(24, 150_000)
	c.postJSON("/v3/kv/deleterange", "{"+allKeys+"}", http.StatusOK)
	checkWatchChunks(t, c, `{"create_request": {"start_revision": 26, "prev_kv": true, `+allKeys+`}}`)
}

// checkWatchChunks requires that the created response and the first events of a watch are one HTTP chunk each.
func checkWatchChunks(t *testing.T, c *client, request string) {
	connection := c.sendRawRequest("/v3/watch", request, len(request))
	input := textproto.NewReader(bufio.NewReader(connection))
	_, err := input.ReadLine()
	require.NoError(t, err)
	_, err = input.ReadMIMEHeader()
	require.NoError(t, err)
	for _, expectedField := range []string{`"created"`, `"events"`} {
		var sizeBytes int
		_, err := fmt.Fscanf(input.R, "%x\r\n", &sizeBytes)
		require.NoError(t, err)
		chunk := c.readBody(io.LimitReader(input.R, int64(sizeBytes+len("\r\n"))))
		require.True(t, json.Valid([]byte(chunk)) && strings.Contains(chunk, expectedField), "%.200s", chunk)
	}
	require.NoError(t, connection.Close())
	c.waitForMemoryRelease()
}

func TestFlagsSelectTheGatewayListener(t *testing.T) {
	t.Parallel()
	newClient(t, membertest.StartCluster(t, 1, "--enable-grpc-gateway=false")[0]).postJSON("/v3/kv/put", formatPut(1), http.StatusNotFound)

	httpURL := membertest.New(t, "unused").ClientURL
	member := membertest.StartCluster(t, 1)[0]
	member.Stop()
	member.Arguments = append(member.Arguments, "--listen-client-http-urls="+httpURL)
	member.Start()
	c := newClient(t, member)
	c.putValues(1, 1)
	c.postJSON("/v3/kv/put", formatPut(1), http.StatusNotFound)
	c.url = httpURL
	c.postJSON("/v3/kv/put", formatPut(1), http.StatusOK)
}
