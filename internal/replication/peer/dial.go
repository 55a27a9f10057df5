package peer

import (
	"context"
	"crypto/tls"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net"
	"net/url"
	"os"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"
)

const (
	minRetryInterval = 5 * time.Millisecond
	// failureLogInterval limits the warnings about one unreachable peer.
	failureLogInterval = 30 * time.Second
	// streamIdleTimeout covers the pauses in which either end of a stream flushes or verifies files.
	streamIdleTimeout = 2 * time.Minute
)

// Target is the member that a dialer expects, and the URL that it has dialed.
type Target struct{ ID, urlHash uint64 }

// HasURL reports whether rawURL was dialed.
func (t Target) HasURL(rawURL string) bool { return xxhash.Sum64String(rawURL) == t.urlHash }

// dialURL connects to rawURL, sends request and returns the answer. The connection closes when ctx ends.
func (t *Transport) dialURL(ctx context.Context, rawURL string, request hello) (_ *dialedConnection, answer welcome, err error) {
	parsed, err := url.Parse(rawURL)
	if err != nil {
		return nil, answer, err
	}
	dialer := &net.Dialer{Timeout: t.options.Timeout}
	dialContext := dialer.DialContext
	if UsesTLS(parsed) {
		tlsDialer := &tls.Dialer{NetDialer: dialer}
		if t.options.GetClientTLS != nil {
			if tlsDialer.Config, err = t.options.GetClientTLS(); err != nil {
				return nil, answer, err
			}
		}
		dialContext = tlsDialer.DialContext
	}
	network, socketAddress := GetSocketAddress(parsed)
	connection, err := dialContext(ctx, network, socketAddress)
	if err != nil {
		return nil, answer, err
	}
	dialed := &dialedConnection{Conn: connection, stop: context.AfterFunc(ctx, func() { closeConnection(connection) })}
	request.Credentials, request.Incarnation = t.options.Handler.GetCredentials(), t.options.Incarnation
	request.TargetURLHash = xxhash.Sum64String(rawURL)
	request.URLs = slices.DeleteFunc(slices.Clone(t.options.AdvertiseURLs), func(url string) bool { return !t.options.Handler.MayAdvertise(url) })
	if err = errors.Join(connection.SetDeadline(time.Now().Add(t.options.Timeout)), writeHandshake(connection, request)); err == nil {
		err = readHandshake(connection, &answer)
	}
	if err == nil && answer.Refusal != nil {
		err = answer.Refusal
	}
	if err != nil {
		return nil, answer, errors.Join(fmt.Errorf("handshake with %q: %w", rawURL, err), dialed.Close())
	}
	return dialed, answer, nil
}

// dialedConnection releases its registrations when it is closed.
type dialedConnection struct {
	net.Conn
	stop       func() bool
	unregister func()
}

func (c *dialedConnection) Close() error {
	c.stop()
	closeConnection(c.Conn)
	if c.unregister != nil {
		c.unregister()
	}
	return nil
}

// dialRemote tries each URL of r and completes the handshake on the first that answers.
func (t *Transport) dialRemote(ctx context.Context, r *remote, purpose purpose) (*dialedConnection, error) {
	failures := []error{fmt.Errorf("connect to member %x", r.id)}
	for _, rawURL := range t.getURLs(r) {
		connection, answer, err := t.dialURL(ctx, rawURL, hello{Purpose: purpose, TargetID: r.id})
		refusal, isRefusal := errors.AsType[*Refusal](err)
		if isRefusal && (refusal.Code == RefusalReplaced || refusal.Code == RefusalRestored || refusal.Credentials != nil) && !t.isListedURL(r, rawURL) {
			// A copy of the member has once advertised this URL. Its cluster does not replace the original.
			refusal.Code, refusal.Credentials = RefusalOtherCluster, nil
		}
		if err != nil {
			failures = append(failures, err)
			continue
		}
		// The error is not a *Refusal, which would be taken for the peer's verdict on this member.
		if refusal := t.options.Handler.Authorize(answer.Credentials, []string{rawURL}); refusal != nil {
			failures = append(failures, errors.New(refusal.Reason), connection.Close())
			continue
		}
		connection.unregister = r.registerConnection(connection.Conn, answer.Incarnation, true)
		if err := errors.Join(writeHandshake(connection, confirmation{answer.Nonce}), connection.SetDeadline(time.Time{})); err != nil {
			return nil, errors.Join(err, connection.Close())
		}
		return connection, nil
	}
	return nil, errors.Join(failures...)
}

func (t *Transport) isListedURL(r *remote, rawURL string) bool {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	return slices.Contains(r.urls, rawURL)
}

// Query returns the result of Handler.Describe on the member at one of urls. The caller needs no identity.
func (t *Transport) Query(ctx context.Context, urls []string) (description []byte, err error) {
	for _, rawURL := range urls {
		connection, answer, dialErr := t.dialURL(ctx, rawURL, hello{Purpose: purposeQuery})
		if dialErr == nil {
			return answer.Description, connection.Close()
		}
		err = errors.Join(err, dialErr)
	}
	return nil, err
}

// ProbePeer makes one handshake with member id, and passes a refusal to Handler.HandleRefusal. Any other failure is left to the regular dials.
func (t *Transport) ProbePeer(ctx context.Context, id uint64) {
	r := t.getRemote(id)
	if r == nil {
		return
	}
	connection, err := t.dialRemote(ctx, r, purposeMessages)
	if refusal, isRefusal := errors.AsType[*Refusal](err); isRefusal {
		t.options.Handler.HandleRefusal(id, refusal)
	} else if err == nil {
		_ = connection.Close() // It returns no error.
	}
}

// IsPeerHung reports whether the last regular dial or connection to member id has failed for lack of any answer.
func (t *Transport) IsPeerHung(id uint64) bool {
	r := t.getRemote(id)
	return r != nil && r.isHung.Load()
}

// OpenStream returns a connection of its own to Handler.HandleStream on member id. It closes when ctx ends.
func (t *Transport) OpenStream(ctx context.Context, id uint64) (net.Conn, error) {
	r := t.getRemote(id)
	if r == nil {
		return nil, fmt.Errorf("member %x is not a peer", id)
	}
	connection, err := t.dialRemote(ctx, r, purposeStream)
	if err != nil {
		return nil, err
	}
	return &stream{Conn: connection, metrics: r.metrics}, nil
}

// stream counts its bytes, and fails a read or write that makes no progress.
type stream struct {
	net.Conn
	metrics *peerMetrics
}

func (s *stream) Read(buffer []byte) (int, error) {
	if err := s.SetReadDeadline(time.Now().Add(streamIdleTimeout)); err != nil {
		return 0, err
	}
	sizeBytes, err := s.Conn.Read(buffer)
	s.metrics.receivedBytes.Add(float64(sizeBytes))
	return sizeBytes, err
}

func (s *stream) Write(buffer []byte) (int, error) {
	if err := s.SetWriteDeadline(time.Now().Add(streamIdleTimeout)); err != nil {
		return 0, err
	}
	sizeBytes, err := s.Conn.Write(buffer)
	s.metrics.sentBytes.Add(float64(sizeBytes))
	return sizeBytes, err
}

// keepConnected dials one lane of r until the peer is removed.
func (t *Transport) keepConnected(r *remote, lane Lane) {
	retryInterval := minRetryInterval
	// The first failures are expected while the members start.
	nextLogTime := time.Now().Add(t.options.Timeout)
	// A refusal names the cause, so an earlier network error does not suppress it.
	hasLoggedNetworkError := false
	for {
		dialTime := time.Now()
		connection, err := t.dialRemote(r.ctx, r, purposeMessages)
		// The kernel may report an unreachable host shortly before the timeout.
		r.isHung.Store(err != nil && time.Since(dialTime) > t.options.Timeout/2)
		if err == nil {
			startTime := time.Now()
			err = t.serveLink(r, lane, connection)
			r.isHung.Store(errors.Is(err, os.ErrDeadlineExceeded))
			if time.Since(startTime) > t.options.RetryInterval {
				retryInterval = minRetryInterval
			}
		}
		if r.ctx.Err() != nil {
			return
		}
		refusal, isRefusal := errors.AsType[*Refusal](err)
		if isRefusal {
			t.options.Handler.HandleRefusal(r.id, refusal)
		}
		if lane == LaneControl && (time.Now().After(nextLogTime) || isRefusal && hasLoggedNetworkError) {
			t.options.Logger.Warn("a peer is unreachable", "member", formatID(r.id), "error", err)
			nextLogTime, hasLoggedNetworkError = time.Now().Add(failureLogInterval), !isRefusal
		}
		select {
		case <-r.ctx.Done():
			return
		case <-r.links[lane].redial:
		case <-time.After(retryInterval):
		}
		retryInterval = min(2*retryInterval, t.options.RetryInterval)
	}
}

// serveLink returns the acceptor's pings until the connection fails or falls silent.
func (t *Transport) serveLink(r *remote, lane Lane, connection *dialedConnection) (err error) {
	link, s, done := r.links[lane], newSession(connection.Conn), make(chan struct{})
	t.group.Go(func() { link.runWriter(s, done) })
	link.setSession(s)
	t.options.Handler.HandleConnected(r.id, lane)
	ping, startTime := make([]byte, pingSizeBytes, echoSizeBytes), time.Now()
	for err == nil {
		if err = connection.SetReadDeadline(time.Now().Add(t.options.Timeout)); err == nil {
			_, err = io.ReadFull(connection, ping)
		}
		if err == nil {
			link.enqueueFrame(echoFlag, []Piece{{Data: binary.LittleEndian.AppendUint64(ping, uint64(time.Since(startTime)))}})
			link.Flush()
		}
	}
	link.setSession(nil)
	close(done)
	t.options.Handler.HandleDisconnected(r.id, lane)
	return errors.Join(err, connection.Close())
}
