package gateway_test

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net"
	"net/http"
	"regexp"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	"levee.example/levee/internal/server/member/membertest"
)

const (
	testTimeout = 2 * time.Minute
	allKeys     = `"key": "AA==", "range_end": "AA=="`
)

// client sends HTTP requests to one member.
type client struct {
	t         *testing.T
	ctx       context.Context
	member    *membertest.Member
	url       string
	transport *http.Transport
}

func newClient(t *testing.T, member *membertest.Member) *client {
	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	t.Cleanup(cancel)
	// Small buffers make a response that is not read stall early.
	const bufferBytes = 128 << 10
	transport := &http.Transport{
		TLSClientConfig: member.ClientTLS.Clone(), ForceAttemptHTTP2: true, HTTP2: &http.HTTP2Config{MaxReceiveBufferPerStream: bufferBytes},
		DialContext: func(ctx context.Context, network, address string) (net.Conn, error) {
			connection, err := (&net.Dialer{}).DialContext(ctx, network, address)
			if err != nil {
				return nil, err
			}
			return connection, connection.(*net.TCPConn).SetReadBuffer(bufferBytes)
		},
	}
	t.Cleanup(transport.CloseIdleConnections)
	return &client{t: t, ctx: ctx, member: member, url: member.ClientURL, transport: transport}
}

// runWithEachProtocol runs test on new members, with HTTP/1.1, and with HTTP/2 over TLS.
func runWithEachProtocol(t *testing.T, test func(*testing.T, *client), arguments ...string) {
	for _, protocol := range []string{"HTTP/1.1", "HTTP/2.0"} {
		t.Run(protocol, func(t *testing.T) {
			t.Parallel()
			member := membertest.New(t, "a")
			if protocol == "HTTP/2.0" {
				member.RequireTLS(membertest.NewAuthority(t).Issue("a"))
				member.Arguments = append(member.Arguments, "--peer-cert-allowed-cn=a")
			}
			membertest.StartMembers([]*membertest.Member{member}, arguments...)
			c := newClient(t, member)
			response := c.sendRequest(http.MethodGet, "/version", nil)
			require.NoError(t, response.Body.Close())
			require.Equal(t, protocol, response.Proto)
			test(t, newClient(t, member))
		})
	}
}

func (c *client) sendRequest(method, path string, body io.Reader) *http.Response {
	request, err := http.NewRequestWithContext(c.ctx, method, c.url+path, body)
	require.NoError(c.t, err)
	response, err := c.transport.RoundTrip(request)
	require.NoError(c.t, err)
	return response
}

// startCall returns the unread body of a response, which is closed with the test.
func (c *client) startCall(path string, body io.Reader, expectedStatusCode int) io.ReadCloser {
	response := c.sendRequest(http.MethodPost, path, body)
	c.t.Cleanup(func() { _ = response.Body.Close() })
	if response.StatusCode != expectedStatusCode {
		c.t.Fatalf("%s has status %d, expected %d: %s", path, response.StatusCode, expectedStatusCode, c.readBody(io.LimitReader(response.Body, 500)))
	}
	return response.Body
}

func (c *client) readBody(body io.Reader) string {
	content, err := io.ReadAll(body)
	require.NoError(c.t, err)
	return string(content)
}

func (c *client) postJSON(path, body string, expectedStatusCode int) string {
	return c.readBody(c.startCall(path, strings.NewReader(body), expectedStatusCode))
}

func (c *client) getPage(path string) string {
	response := c.sendRequest(http.MethodGet, path, nil)
	defer func() { _ = response.Body.Close() }()
	require.Equal(c.t, http.StatusOK, response.StatusCode)
	return c.readBody(response.Body)
}

// getMetricSum adds the series whose names, with their labels, match seriesPattern.
func (c *client) getMetricSum(seriesPattern string) (sum float64) {
	matches := regexp.MustCompile(`(?m)^`+seriesPattern+` (\S+)$`).FindAllStringSubmatch(c.getPage("/metrics"), -1)
	require.NotEmpty(c.t, matches, seriesPattern)
	for _, match := range matches {
		value, err := strconv.ParseFloat(match[len(match)-1], 64)
		require.NoError(c.t, err)
		sum += value
	}
	return sum
}

// waitForMetric fails when c.ctx ends.
func (c *client) waitForMetric(seriesPattern string, isExpected func(float64) bool) {
	for !isExpected(c.getMetricSum(seriesPattern)) {
		time.Sleep(50 * time.Millisecond)
	}
}

func isPositive(value float64) bool { return value > 0 }

const callMemoryPattern = `levee_pool_used_bytes.*(_streams|_messages|_send|write_buffers|watchers|lease_renewals)"}`

func (c *client) waitForMemoryRelease() {
	c.waitForMetric(callMemoryPattern, func(sizeBytes float64) bool { return sizeBytes == 0 })
}

func newValue(index, sizeBytes int) []byte { return bytes.Repeat([]byte{byte(index)}, sizeBytes) }

func (c *client) putValues(keyCount, valueBytes int) {
	etcdClient := c.member.NewClient()
	for index := range keyCount {
		_, err := etcdClient.Put(c.ctx, fmt.Sprintf("%04d", index), string(newValue(index, valueBytes)))
		require.NoError(c.t, err)
	}
}

func formatPut(valueBytes int) string {
	return protojson.Format(&pb.PutRequest{Key: []byte("key"), Value: newValue(1, valueBytes)})
}

// receiveResult decodes the next message of a stream into result, or returns the JSON of the stream's error.
func (c *client) receiveResult(stream *json.Decoder, result proto.Message) (errorJSON string) {
	var response struct{ Result, Error json.RawMessage }
	require.NoError(c.t, stream.Decode(&response))
	if response.Error == nil {
		require.NoError(c.t, protojson.Unmarshal(response.Result, result))
	}
	return string(response.Error)
}

// sendRawRequest writes an HTTP/1.1 request, whose body may be shorter than contentLength, to a new connection.
func (c *client) sendRawRequest(path, body string, contentLength int) net.Conn {
	connection, err := c.transport.DialContext(c.ctx, "tcp", strings.TrimPrefix(c.url, "http://"))
	require.NoError(c.t, err)
	context.AfterFunc(c.ctx, func() { _ = connection.Close() })
	_, err = fmt.Fprintf(connection, "POST %s HTTP/1.1\r\nHost: a\r\nContent-Length: %d\r\n\r\n%s", path, contentLength, body)
	require.NoError(c.t, err)
	return connection
}
