package rpc

import (
	"context"
	"net"
	"sync"
	"time"

	"levee.example/levee/internal/base/wait"
	"levee.example/levee/internal/server/http2/grpccall"
)

// This file sends the calls that Method.GetDiversionError selects to a gRPC client's other endpoints, which it uses in a round robin.
// See journal/bugs/clients-of-both-clusters.md.

const (
	// minDrainedConnectionAge limits the handshakes that the watches of a client without another endpoint cause.
	minDrainedConnectionAge = 400 * time.Millisecond
	// watchRequestTimeout limits the wait of a refused watch for its first request. The stream of a client without a watch has none.
	watchRequestTimeout = time.Second
	// clientv3 opens a renewal stream every 500 ms, so reconnectionDelay lasts until it has tried five members and then the other cluster.
	reconnectionDelay = 3 * time.Second
	// maxReconnectionTime is the time from GOAWAY to the client's next connection preface.
	maxReconnectionTime   = time.Second
	diversionPollInterval = 20 * time.Millisecond
	maxExpectedHostCount  = 4096
	// A client has no other endpoint if it makes only one unary call, at least minRepetitionCount times in at least minRepetitionDuration,
	// and pauses for maxRepetitionInterval only between attempts with one deadline. clientv3 makes 100 attempts, and pauses for 25 ms after a majority of its endpoints.
	minRepetitionCount    = 16
	minRepetitionDuration = 300 * time.Millisecond
	maxRepetitionInterval = 500 * time.Millisecond
	// maxClusterRepetitionCount limits the attempts of a client that lists every member, and so lowers minRepetitionCount in a large cluster.
	maxClusterRepetitionCount = 48
)

// repetitions counts the consecutive streams of a connection that were diverted unary calls.
type repetitions struct {
	count, lastStreamID uint32
	// The times are ages of the connection.
	firstTime, lastTime time.Duration
	// commonTimeout is that of the last call. It is 0 once a call has had none, or a longer one than its predecessor, and so another deadline.
	commonTimeout time.Duration
}

// repetitionRule says which repetitions show that a client has no other endpoint.
type repetitionRule struct {
	memberCount      int
	allowsOtherCalls bool
}

func (r repetitionRule) getMinCount() uint32 {
	return uint32(min(minRepetitionCount, maxClusterRepetitionCount/max(r.memberCount, 1)))
}

// MarkLocalReader records that the client reads the data of this cluster while it diverts calls.
// The connection's other calls then no longer interrupt its repetitions, because a busy reader never pauses them.
func (s *Stream) MarkLocalReader() { s.connection.transport.Load().isLocalReader.Store(true) }

// addCall reports whether the client has shown that it has no other endpoint.
func (r *repetitions) addCall(streamID uint32, now, timeout time.Duration, rule repetitionRule) (isOnlyEndpoint bool) {
	isPaused, hasSameDeadline := now-r.lastTime >= maxRepetitionInterval, timeout > 0 && timeout < r.commonTimeout
	switch {
	// The streams of a client have odd IDs.
	case r.count == 0, streamID != r.lastStreamID+2 && !rule.allowsOtherCalls, isPaused && !hasSameDeadline:
		*r = repetitions{count: 1, firstTime: now, commonTimeout: timeout}
	case isPaused:
		// This does not count, because a client with other endpoints can make separate calls with one context.
	default:
		r.count++
	}
	if timeout > r.commonTimeout {
		timeout = 0
	}
	r.lastStreamID, r.lastTime, r.commonTimeout = streamID, now, timeout
	return r.count >= rule.getMinCount() && now-r.firstTime >= minRepetitionDuration
}

// divertCall runs on the reader. If it reports false, the handler answers call.
func (c *connection) divertCall(call *grpccall.Call, streamID uint32, method *servedMethod) (isDiverted bool) {
	if method.GetDiversionError == nil || method.isDivertedByHandler() {
		return false
	}
	refusal := method.GetDiversionError(call)
	if refusal == nil {
		return false
	}
	t := c.transport.Load()
	if method.Kind == Unary {
		rule := repetitionRule{memberCount: c.server.options.GetMemberCount(), allowsOtherCalls: t.isLocalReader.Load()}
		if t.repetitions.addCall(streamID, time.Since(t.startTime), call.GetTimeout(), rule) {
			return false
		}
		call.Refuse(refusal)
		c.recordRefusal()
		return true
	}
	// gRPC does not repeat a renewal stream, so this member stays unusable during the next attempts.
	c.server.reconnections.expectConnection(c.RemoteAddr(), time.Now())
	t.Drain()
	return true
}

func (m *servedMethod) isDivertedByHandler() bool {
	return m.GetDiversionError != nil && m.Kind != Unary && !m.isRenewal
}

// WaitForWatchRequest returns once HasInput, or after watchRequestTimeout. It precedes the refusal of a new watch stream:
// if a repeated stream ends before gRPC has written its request again, clientv3 gets io.EOF and ends its watches.
func (s *Stream) WaitForWatchRequest() {
	ctx, cancel := context.WithTimeout(s.Context(), watchRequestTimeout)
	defer cancel()
	isReadable := wait.NewSignal()
	s.transport.GetStream().NotifyReadable(isReadable.Notify)
	select {
	case <-isReadable:
	case <-ctx.Done():
	}
}

// divertWatch precedes the handler, which answers s if the result is nil.
func (s *Stream) divertWatch() (refusal error) {
	if !s.method.isDivertedByHandler() || s.method.GetDiversionError(s) == nil {
		return nil
	}
	s.WaitForWatchRequest()
	t := s.connection.transport.Load()
	if refusal = s.method.GetDiversionError(s); refusal == nil || time.Since(t.startTime) < minDrainedConnectionAge {
		return nil
	}
	// After a status, each later attempt could reach this member again. After GOAWAY and REFUSED_STREAM, gRPC repeats a watch at once on another connection.
	t.Drain()
	s.Refuse()
	return refusal
}

// expectedReconnections counts the connections that each host will open in place of drained ones. Unlike Stream.RedirectConnection,
// it delays no others, because the member must stay reachable for a cutover. It is safe for concurrent use.
type expectedReconnections struct {
	mutex  sync.Mutex
	byHost map[string]expectedReconnection
}

type expectedReconnection struct {
	count    int
	deadline time.Time
}

// getHost returns "" for a Unix socket.
func getHost(address net.Addr) string {
	host, _, _ := net.SplitHostPort(address.String())
	return host
}

func (e *expectedReconnections) expectConnection(address net.Addr, now time.Time) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	// Only hosts that have not reconnected yet are in the map.
	if e.byHost == nil || len(e.byHost) >= maxExpectedHostCount {
		e.byHost = map[string]expectedReconnection{}
	}
	expected := e.byHost[getHost(address)]
	if now.After(expected.deadline) {
		expected.count = 0
	}
	e.byHost[getHost(address)] = expectedReconnection{count: expected.count + 1, deadline: now.Add(maxReconnectionTime)}
}

// takeConnection reports whether a connection from address was expected.
func (e *expectedReconnections) takeConnection(address net.Addr, now time.Time) bool {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if len(e.byHost) == 0 {
		return false
	}
	host := getHost(address)
	expected := e.byHost[host]
	if expected.count--; expected.count > 0 {
		e.byHost[host] = expected
	} else {
		delete(e.byHost, host)
	}
	return expected.count >= 0 && !now.After(expected.deadline)
}

// delayReconnection precedes the server's preface, without which the client sends no call on the connection.
func (c *connection) delayReconnection(ctx context.Context) {
	if !c.server.reconnections.takeConnection(c.RemoteAddr(), time.Now()) {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, reconnectionDelay)
	defer cancel()
	for c.server.options.IsDiverting() && ctx.Err() == nil {
		_ = wait.SleepFor(ctx, diversionPollInterval) // The loop's condition checks ctx.
	}
}

// Metadata is that of a request.
type Metadata interface {
	// GetMetadata returns the values for a lower-case key.
	GetMetadata(key string) []string
}
