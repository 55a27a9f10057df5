package follow

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"slices"
	"strconv"
	"strings"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"

	"levee.example/levee/internal/base/wait"
)

// This file proves that the members of etcd have exited. Their client ports cannot: after SIGTERM, etcd drains one client listener after
// another, each for 5 s and two election timeouts, and a listener that drains refuses connections while it serves its streams.
// etcd closes its peer listeners only after those, and after its Raft node.

const (
	// minDrainDuration exceeds the drain of two client listeners with the default election timeout.
	minDrainDuration = 15 * time.Second
	// peerConnectionDuration is how long one connection to a peer listener is kept.
	peerConnectionDuration = time.Second
	// maxPeerConnectionAge is below the 5 s after which a running etcd closes an idle connection.
	maxPeerConnectionAge = 4 * time.Second
)

// peerListener is one advertised peer URL at which a member has accepted a connection before the fence.
type peerListener struct {
	memberID uint64
	url      string
	// hasExited means that the listener has closed a connection with a FIN after hasStopBegun, and that the last attempt to connect has failed.
	// A firewall sends no FIN, and a proxy that resets its connections accepts new ones.
	hasExited bool
	// exitTime is when hasExited last became true.
	exitTime time.Time
}

// startPeerMonitors sets m.peerListeners. Their goroutines end with ctx.
// It omits targetPeerURLs, because both clusters can advertise localhost, and TLS hides which one answers.
func (m *memberMonitor) startPeerMonitors(ctx context.Context, targetPeerURLs []string) {
	listeners := make(chan *peerListener)
	urlCount := 0
	for _, member := range m.members {
		for _, url := range member.PeerURLs {
			urlCount++
			m.goroutines.Go(func() {
				if slices.Contains(targetPeerURLs, url) || !isPeerListenerOf(ctx, url, m.source.getClusterID()) {
					listeners <- nil
					return
				}
				listener := &peerListener{memberID: member.ID, url: url}
				socket, _ := dialPeerListener(ctx, url) // monitorPeerListener tries again.
				listeners <- listener
				m.monitorPeerListener(ctx, listener, socket)
			})
		}
	}
	for range urlCount {
		if listener := <-listeners; listener != nil {
			m.peerListeners = append(m.peerListeners, listener)
		}
	}
}

// readPeerURLs returns those of all members. It also works on a cluster that follows another.
func (c *connection) readPeerURLs(ctx context.Context) (urls []string, _ error) {
	ctx, cancel := context.WithTimeoutCause(ctx, connectTimeout, errConnectTimeout)
	defer cancel()
	response, err := callUnary(ctx, c, func(ctx context.Context, member *grpc.ClientConn) (*pb.MemberListResponse, error) {
		return pb.NewClusterClient(member).MemberList(ctx, &pb.MemberListRequest{})
	})
	for _, member := range response.GetMembers() {
		urls = append(urls, member.PeerURLs...)
	}
	return urls, err
}

// isPeerListenerOf reports whether url accepts connections. Without TLS it also compares clusterID, because
// etcd's default, http://localhost:2380, names another program on another machine. With TLS it excludes a listener without TLS.
func isPeerListenerOf(ctx context.Context, url string, clusterID uint64) bool {
	if !strings.HasPrefix(url, "http://") {
		socket, err := dialEndpoint(ctx, url)
		if err != nil {
			return false
		} else if strings.HasPrefix(url, "https://") {
			ctx, cancel := context.WithTimeout(ctx, refusalTimeout)
			defer cancel()
			// The command has no peer certificates, so the handshake fails with etcd too.
			err = tls.Client(socket, &tls.Config{ServerName: "localhost", MinVersion: tls.VersionTLS12}).HandshakeContext(ctx)
		}
		_ = socket.Close() // A canceled handshake has closed it.
		_, isPlaintext := errors.AsType[tls.RecordHeaderError](err)
		return !isPlaintext
	}
	header, err := readHTTP(ctx, url, "/members", nil, func(response *http.Response) (http.Header, error) { return response.Header, nil })
	return err == nil && header.Get("X-Etcd-Cluster-ID") == strconv.FormatUint(clusterID, 16)
}

// dialPeerListener sends a request without TLS. A silent connection would block the protocol detection of etcd 3.5, and so delay its exit by 5 s.
func dialPeerListener(ctx context.Context, url string) (net.Conn, error) {
	socket, err := dialEndpoint(ctx, url)
	if host, isPlaintext := strings.CutPrefix(url, "http://"); err == nil && isPlaintext {
		_, _ = fmt.Fprintf(socket, "GET /version HTTP/1.1\r\nHost: %s\r\n\r\n", host) // The next read reports a failed connection.
	}
	return socket, err
}

// monitorPeerListener maintains listener.hasExited. It opens each connection before it closes the previous one, which is socket or nil at first.
func (m *memberMonitor) monitorPeerListener(ctx context.Context, listener *peerListener, socket net.Conn) {
	openTime, hasClosed := time.Now(), false
	closeSocket := func() {
		if socket != nil {
			_ = socket.Close() // No result depends on what was written.
			socket = nil
		}
	}
	defer closeSocket()
	for ctx.Err() == nil {
		if socket == nil {
			_ = wait.SleepFor(ctx, retryInterval) // The loop's condition checks ctx.
		} else if err := readUntilClosed(ctx, socket, peerConnectionDuration); errors.Is(err, os.ErrDeadlineExceeded) {
			hasClosed = false
		} else {
			// The listener of a killed process can outlast its connections, and then resets the next one.
			hasClosed = hasClosed || errors.Is(err, io.EOF) && m.hasStopBegun.Load() && time.Since(openTime) < maxPeerConnectionAge
			closeSocket()
		}
		dialTime := time.Now()
		next, err := dialPeerListener(ctx, listener.url)
		if err == nil {
			closeSocket()
			socket, openTime = next, dialTime
		}
		m.mutex.Lock()
		if !listener.hasExited {
			listener.exitTime = time.Now()
		}
		listener.hasExited = hasClosed && err != nil && ctx.Err() == nil
		m.mutex.Unlock()
		m.changed.Notify()
		if err == nil && hasClosed {
			_ = wait.SleepFor(ctx, pollInterval) // A proxy without a backend closes each connection at once.
		}
	}
}

// readUntilClosed returns os.ErrDeadlineExceeded if socket is still open after duration, or at the end of ctx.
func readUntilClosed(ctx context.Context, socket net.Conn, duration time.Duration) error {
	err := socket.SetReadDeadline(time.Now().Add(duration))
	defer context.AfterFunc(ctx, func() { _ = socket.SetReadDeadline(time.Now()) })() // It fails only for a closed socket.
	for buffer := make([]byte, 1024); err == nil; {
		_, err = socket.Read(buffer)
	}
	return err
}

// findMemberWithoutListenerLocked returns a member that has no peer listener for which isMatch, or nil.
func (m *memberMonitor) findMemberWithoutListenerLocked(isMatch func(*peerListener) bool) *pb.Member {
	for _, member := range m.members {
		if !m.hasListenerLocked(member, isMatch) {
			return member
		}
	}
	return nil
}

func (m *memberMonitor) hasListenerLocked(member *pb.Member, isMatch func(*peerListener) bool) bool {
	return slices.ContainsFunc(m.peerListeners, func(listener *peerListener) bool { return listener.memberID == member.ID && isMatch(listener) })
}

// waitUntilExited follows waitUntilStopped. Without a proof of every exit, it waits for timeout, and at least minDrainDuration.
// It then returns an error if a member still has its peer listener, or has started again.
func (m *memberMonitor) waitUntilExited(ctx context.Context, timeout time.Duration, reporter *reporter) error {
	timeout = max(timeout, minDrainDuration)
	checkExitedLocked := func() error {
		if member := m.findMemberWithoutListenerLocked(func(listener *peerListener) bool { return listener.hasExited }); member != nil {
			return fmt.Errorf("the exit of member %s is not confirmed at its peer URLs, %s", member.Name, strings.Join(member.PeerURLs, ","))
		}
		return nil
	}
	err := m.waitUntil(ctx, refusalTimeout, checkExitedLocked)
	if err != nil && ctx.Err() == nil {
		reporter.reportStepf("waiting up to %s for etcd to close its clients' streams, because %v; if every member has exited, `levee migrate promote` ends the wait", timeout, err)
		err = m.waitUntil(ctx, timeout-refusalTimeout, checkExitedLocked)
	}
	for _, listener := range m.peerListeners {
		// HAProxy keeps a connection for 3 s while it retries a backend that has exited.
		if err != nil && !isRefusingConnections(ctx, listener.url, true, maxPeerConnectionAge) && ctx.Err() == nil {
			return fmt.Errorf("the source still keeps connections to its peer URL %s open, %s after it has closed those of this command", listener.url, timeout)
		}
	}
	if ctx.Err() != nil {
		return context.Cause(ctx)
	}
	return m.waitUntil(ctx, refusalTimeout, func() error { return m.checkStoppedLocked(timeout) })
}
