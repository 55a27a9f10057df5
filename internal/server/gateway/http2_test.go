package gateway_test

import (
	"context"
	"crypto/tls"
	"encoding/json"
	"net"
	"net/http"
	"net/http/httptrace"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"levee.example/levee/internal/server/member/membertest"
)

func startMemberWithTLS(t *testing.T, arguments ...string) *membertest.Member {
	member := membertest.New(t, "a")
	member.RequireTLS(membertest.NewAuthority(t).Issue("a"))
	membertest.StartMembers([]*membertest.Member{member}, arguments...)
	return member
}

// gatedConnection calls beforeRead and afterRead around each read.
type gatedConnection struct {
	net.Conn
	beforeRead, afterRead func()
}

func (g gatedConnection) Read(buffer []byte) (int, error) {
	g.beforeRead()
	defer g.afterRead()
	return g.Conn.Read(buffer)
}

// useGatedHTTP2 makes c offer only HTTP/2, with large windows, and gates the decrypted input of its connections.
func (c *client) useGatedHTTP2(beforeRead, afterRead func()) {
	dialSocket, config := c.transport.DialContext, c.member.ClientTLS.Clone()
	config.NextProtos, config.ServerName = []string{"h2"}, "127.0.0.1"
	c.url, c.transport.HTTP2, c.transport.Protocols = strings.Replace(c.url, "https", "http", 1), nil, new(http.Protocols)
	c.transport.Protocols.SetUnencryptedHTTP2(true)
	c.transport.DialContext = func(ctx context.Context, network, address string) (net.Conn, error) {
		socket, err := dialSocket(ctx, network, address)
		return gatedConnection{tls.Client(socket, config), beforeRead, afterRead}, err
	}
}

func TestLateFirstRequestOfHTTP2IsRepeatedOnANewConnection(t *testing.T) {
	t.Parallel()
	c, received := newClient(t, startMemberWithTLS(t)), make(chan struct{})
	c.useGatedHTTP2(func() {}, sync.OnceFunc(func() { close(received) }))
	// The member sends its SETTINGS once protocol detection has timed out.
	trace := &httptrace.ClientTrace{GotConn: func(httptrace.GotConnInfo) { <-received }}
	c.ctx = httptrace.WithClientTrace(c.ctx, trace)
	c.postJSON("/v3/kv/range", "{"+allKeys+"}", http.StatusOK)
}

func TestHTTP2WatchThatStopsReadingItsSocketIsEvictedWithItsLastRevision(t *testing.T) {
	t.Parallel()
	// net/http closes the connection after one or two periods of WriteByteTimeout, which was 10 s.
	const pauseDuration = 22 * time.Second
	c, resumed := newClient(t, startMemberWithTLS(t, "--watch-stall-timeout=1s")), make(chan struct{})
	var isPaused atomic.Bool
	paused := newClient(t, c.member)
	paused.useGatedHTTP2(func() {
		if isPaused.Load() {
			<-resumed
		}
	}, func() {})
	body := paused.startCall("/v3/watch", strings.NewReader(`{"create_request": {`+allKeys+`}}`), http.StatusOK)
	isPaused.Store(true)
	c.putValues(32, 128<<10)
	c.waitForMetric(`levee_watch_evict\S*`, isPositive)
	time.Sleep(pauseDuration)
	close(resumed)

	events, errorJSON := json.NewDecoder(body), ""
	for errorJSON == "" {
		errorJSON = c.receiveResult(events, new(pb.WatchResponse))
	}
	require.Contains(t, errorJSON, "last_delivered_revision=")
}
