package gateway_test

import (
	"encoding/json"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"levee.example/levee/internal/server/member/membertest"
)

func (c *client) postAsPatroni(path, body string) (*http.Response, error) {
	request, err := http.NewRequestWithContext(c.ctx, http.MethodPost, c.url+path, strings.NewReader(body))
	require.NoError(c.t, err)
	request.Header.Set("User-Agent", "Patroni/3.0.2 Python/3.11.2 Linux")
	return c.transport.RoundTrip(request)
}

// requireIncompleteResponse requires a header, which an HTTP proxy forwards, and then a transport error.
func (c *client) requireIncompleteResponse(path, body string) {
	response, err := c.postAsPatroni(path, body)
	require.NoError(c.t, err, path)
	defer func() { _ = response.Body.Close() }()
	require.Equal(c.t, http.StatusServiceUnavailable, response.StatusCode, path)
	_, err = io.ReadAll(response.Body)
	require.ErrorIs(c.t, err, io.ErrUnexpectedEOF, path)
}

func TestMemberWithoutALeaderEndsTheConnectionsOfItsCallers(t *testing.T) {
	t.Parallel()
	const serializableRange = `{"serializable": true, ` + allKeys + "}"
	members := membertest.StartCluster(t, 2, "--heartbeat-interval", "50", "--election-timeout", "500")
	c := newClient(t, members[0])
	c.postJSON("/v3/lease/grant", `{"ID": 7, "TTL": 600}`, http.StatusOK)
	watch, err := c.postAsPatroni("/v3/watch", `{"create_request": {`+allKeys+"}}")
	require.NoError(t, err)
	defer func() { _ = watch.Body.Close() }()
	events := json.NewDecoder(watch.Body)
	require.Empty(t, c.receiveResult(events, new(pb.WatchResponse)))

	members[1].Stop()
	for path, body := range map[string]string{"/v3/lease/keepalive": `{"ID": 7}`, "/v3/kv/put": formatPut(1)} {
		c.requireIncompleteResponse(path, body)
	}
	require.Contains(t, c.receiveResult(events, new(pb.WatchResponse)), "use another member")
	c.requireIncompleteResponse("/v3/kv/range", serializableRange)

	c.postJSON("/v3/kv/range", serializableRange, http.StatusOK)
	response := c.sendRequest(http.MethodPost, "/v3/kv/put", strings.NewReader(formatPut(1)))
	defer func() { _ = response.Body.Close() }()
	require.Equal(t, http.StatusServiceUnavailable, response.StatusCode)
	require.Contains(t, c.readBody(response.Body), "no leader")
	require.True(t, response.Close)
}

func TestCanceledWatchOfPatroniEndsItsResponse(t *testing.T) {
	t.Parallel()
	c := newClient(t, membertest.StartCluster(t, 1)[0])
	c.putValues(3, 1)
	c.postJSON("/v3/kv/compaction", `{"revision": 4}`, http.StatusOK)
	for _, startRevision := range []string{"2", "-1"} {
		watch, err := c.postAsPatroni("/v3/watch", `{"create_request": {"start_revision": `+startRevision+", "+allKeys+"}}")
		require.NoError(t, err)
		require.Regexp(t, `(?s)"canceled":\s*true.*"error":.*compacted`, c.readBody(watch.Body))
		require.NoError(t, watch.Body.Close())
	}
}

func TestRenewalOfPatroniWithAnInvalidTokenCanBeRepeated(t *testing.T) {
	t.Parallel()
	c := newClient(t, membertest.StartCluster(t, 1, "--bcrypt-cost=4")[0])
	c.postJSON("/v3/auth/user/add", `{"name": "root", "password": "password"}`, http.StatusOK)
	c.postJSON("/v3/auth/user/grant", `{"user": "root", "role": "root"}`, http.StatusOK)
	c.postJSON("/v3/auth/enable", `{}`, http.StatusOK)
	for userAgent, expected := range map[string]string{"Patroni/3.0.2": `^{"code":\s*14,`, "curl/8": `^{"error":{"code":\s*16,`} {
		request, err := http.NewRequestWithContext(c.ctx, http.MethodPost, c.url+"/v3/lease/keepalive", strings.NewReader(`{"ID": 7}`))
		require.NoError(t, err)
		request.Header = http.Header{"User-Agent": {userAgent}, "Authorization": {"invalid"}}
		response, err := c.transport.RoundTrip(request)
		require.NoError(t, err)
		require.Regexp(t, expected, c.readBody(response.Body))
		require.NoError(t, response.Body.Close())
	}
	response, err := c.postAsPatroni("/v3/lease/keepalive", `{"ID": 7}`)
	require.NoError(t, err)
	require.Regexp(t, `^{"code":\s*14,`, c.readBody(response.Body))
	require.NoError(t, response.Body.Close())
}

func TestWatchOfPatroniEndsWhenItsJWTExpires(t *testing.T) {
	t.Parallel()
	keyPath := filepath.Join(t.TempDir(), "key")
	require.NoError(t, os.WriteFile(keyPath, []byte("secret"), 0o600))
	c := newClient(t, membertest.StartCluster(t, 1, "--bcrypt-cost=4", "--auth-token=jwt,sign-method=HS256,ttl=3s,priv-key="+keyPath)[0])
	c.postJSON("/v3/auth/user/add", `{"name": "root", "password": "password"}`, http.StatusOK)
	c.postJSON("/v3/auth/user/grant", `{"user": "root", "role": "root"}`, http.StatusOK)
	c.postJSON("/v3/auth/enable", `{}`, http.StatusOK)
	var login struct{ Token string }
	require.NoError(t, json.Unmarshal([]byte(c.postJSON("/v3/auth/authenticate", `{"name": "root", "password": "password"}`, http.StatusOK)), &login))
	postWithToken := func(path, body string) string {
		request, err := http.NewRequestWithContext(c.ctx, http.MethodPost, c.url+path, strings.NewReader(body))
		require.NoError(t, err)
		request.Header = http.Header{"User-Agent": {"Patroni/3.0.2"}, "Authorization": {login.Token}}
		response, err := c.transport.RoundTrip(request)
		require.NoError(t, err)
		defer func() { _ = response.Body.Close() }()
		return c.readBody(response.Body)
	}
	require.Regexp(t, `(?s)"created":\s*true.*invalid auth token`, postWithToken("/v3/watch", `{"create_request": {`+allKeys+"}}"))
	// Patroni lists its keys next, and logs in after this error.
	require.Contains(t, postWithToken("/v3/kv/range", "{"+allKeys+"}"), "invalid auth token")
}
