// Package peer carries opaque messages between members, as length-prefixed
// frames on TCP or TLS connections. docs/internals/formats/peer.md has the format.
//
// Each member dials one connection per lane to each peer, and sends only on
// connections that it has dialed. A message is delivered at most once. It is
// dropped if its lane is not connected, so no queue grows while a peer is away.
package peer

import (
	"container/list"
	"context"
	"crypto/tls"
	"encoding/json"
	"errors"
	"log/slog"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/time/rate"

	"levee.example/levee/internal/base/version"
	"levee.example/levee/internal/resource/budget"
)

// Lane selects one of a peer's connections. Messages are ordered only within a lane.
type Lane int

const (
	// LaneControl carries small messages that must not wait behind entries.
	LaneControl Lane = iota
	// LaneReplication carries entries and proposals.
	LaneReplication
	// LaneProbe carries the probes that test whether large messages arrive. A lost one blocks only this lane.
	LaneProbe
	laneCount
)

// Credentials identifies a member and its cluster. NodeID is zero until the member has an identity.
type Credentials struct {
	NodeID, ClusterID, BootstrapID uint64
	HasLeader                      bool
	// MaxFormat is the highest cluster format version that the member supports.
	MaxFormat version.Format
	// MaxProposalBytes is the largest request of another member that fits into this member's memory.
	MaxProposalBytes int `json:",omitempty"`
	// History is opaque to the transport.
	History json.RawMessage `json:",omitempty"`
	// Target is set only in a dialer's credentials, by the acceptor's transport.
	Target Target `json:"-"`
}

// Handler is called from the transport's goroutines. Its methods may call the Transport.
type Handler interface {
	GetCredentials() Credentials
	// Authorize returns nil if this member may be connected to the peer, which advertises urls. Both ends call it.
	Authorize(peer Credentials, urls []string) *Refusal
	// MayAdvertise reports whether peers may dial this member at one of Options.AdvertiseURLs.
	MayAdvertise(url string) bool
	// Describe returns the answer to Transport.Query.
	Describe() []byte
	// HandleRefusal reports that member id has refused a connection.
	HandleRefusal(id uint64, refusal *Refusal)
	// SetIncarnation reports that a round trip has confirmed a process of member id.
	// Messages of its earlier processes may still be delivered, and must be dropped.
	SetIncarnation(id, incarnation uint64)
	HandleConnected(id uint64, lane Lane)
	HandleDisconnected(id uint64, lane Lane)
	// HandleRoundTrip reports the echo of a ping on any lane of member id, with the lowest recent round-trip time of all lanes.
	HandleRoundTrip(id uint64, minRoundTrip time.Duration)
	// HandleMessages owns each message, but not the slice. An error closes the connection.
	HandleMessages(sender Credentials, incarnation uint64, messages [][]byte) error
	// HandleStream serves the other end of OpenStream. The stream is closed when it returns.
	HandleStream(ctx context.Context, id, incarnation uint64, stream net.Conn)
}

// LinkObserver asks for measurements of the outgoing network queue, and takes the results.
type LinkObserver interface {
	// GetLinkProbeRequests returns a channel on which each value causes a ping on one connection.
	GetLinkProbeRequests() <-chan struct{}
	// ObserveLinkDelay takes the time by which a ping's way out exceeded its recent minimum.
	ObserveLinkDelay(delay, roundTrip time.Duration)
}

// Options configures a Transport.
type Options struct {
	// Listeners are closed by Close. Each may be the result of NewTLSListener.
	Listeners []net.Listener
	// OnTLSError, if not nil, receives the error of each failed incoming TLS handshake.
	OnTLSError func(remoteAddress net.Addr, err error)
	// MaxHandshakeCount limits the accepted connections that have not identified themselves. Zero means the default.
	MaxHandshakeCount int
	// GetClientTLS is called for each dial of an https URL. Nil means the system's roots.
	GetClientTLS func() (*tls.Config, error)
	// AdvertiseURLs lets a peer whose member list is out of date connect back.
	AdvertiseURLs []string
	// Incarnation is random and non-zero, and identifies this process.
	Incarnation uint64
	// Timeout limits a dial, a handshake and the silence on a connection.
	Timeout time.Duration
	// RetryInterval is the longest wait between two dials.
	RetryInterval time.Duration
	// MaxMessageBytes limits a received message.
	MaxMessageBytes int
	// DataLimit refuses the messages for which this member has no memory.
	DataLimit budget.DataLimit
	// MaxQueuedBytes limits the send queue of one connection, apart from its largest message. Exceeding it closes the connection.
	MaxQueuedBytes int
	Handler        Handler
	// LinkObserver, which may be nil, learns of queues on the way to other machines.
	LinkObserver LinkObserver
	Logger       *slog.Logger
	Registerer   prometheus.Registerer
}

// Transport is safe for concurrent use.
type Transport struct {
	// sizeRefusalLog limits the log lines about Options.DataLimit, because the leader repeats its message.
	sizeRefusalLog rate.Sometimes

	options Options
	metrics *metrics
	ctx     context.Context
	cancel  context.CancelFunc
	group   sync.WaitGroup
	// handshakeMutex protects handshakes, which holds each accepted net.Conn that has not identified itself, oldest first.
	handshakeMutex sync.Mutex
	handshakes     list.List

	// mutex protects remotes and their urls. No Handler method is called under it.
	mutex   sync.RWMutex
	remotes map[uint64]*remote
}

const (
	defaultMaxHandshakeCount = 256
	maxRemoteCount           = 256
)

// New returns a transport. It accepts connections after Serve is called.
func New(options Options) *Transport {
	t := &Transport{
		options: options, metrics: newMetrics(options.Registerer),
		remotes: map[uint64]*remote{}, sizeRefusalLog: rate.Sometimes{Interval: time.Minute},
	}
	t.ctx, t.cancel = context.WithCancel(context.Background())
	return t
}

// Serve starts to accept connections.
func (t *Transport) Serve() {
	for _, listener := range t.options.Listeners {
		t.group.Go(func() { t.acceptConnections(listener) })
	}
}

// Close closes the listeners and connections, and waits until no Handler method runs.
func (t *Transport) Close() {
	t.mutex.Lock()
	t.cancel()
	t.mutex.Unlock()
	for _, listener := range t.options.Listeners {
		_ = listener.Close() // The owner may have closed it already.
	}
	t.group.Wait()
}

// SetPeer connects to member id at urls, and keeps it connected. It does not block.
func (t *Transport) SetPeer(id uint64, urls []string) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if remote := t.addRemoteLocked(id); remote != nil {
		remote.urls = urls
	}
}

// RemovePeer disconnects from member id. It does not block.
func (t *Transport) RemovePeer(id uint64) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if remote := t.remotes[id]; remote != nil {
		remote.cancel()
		delete(t.remotes, id)
		t.metrics.deletePeer(id)
	}
}

// GetLink returns the outgoing connection to member id, or nil if the member is unknown.
func (t *Transport) GetLink(id uint64, lane Lane) *Link {
	if remote := t.getRemote(id); remote != nil {
		return remote.links[lane]
	}
	return nil
}

func (t *Transport) getRemote(id uint64) *remote {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	return t.remotes[id]
}

// addRemoteLocked returns nil if the transport is closed or has too many peers.
func (t *Transport) addRemoteLocked(id uint64) *remote {
	if existing := t.remotes[id]; existing != nil || t.ctx.Err() != nil || len(t.remotes) >= maxRemoteCount {
		return existing
	}
	r := &remote{id: id, metrics: t.metrics.addPeer(id), connections: map[net.Conn]struct{}{}}
	r.ctx, r.cancel = context.WithCancel(t.ctx)
	for lane := range laneCount {
		r.links[lane] = newLink(t.options.MaxQueuedBytes, r.metrics)
		t.group.Go(func() { t.keepConnected(r, lane) })
	}
	t.remotes[id] = r
	return r
}

func (t *Transport) getURLs(r *remote) []string {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	urls := slices.Clone(r.urls)
	for _, url := range r.advertisedURLs {
		if !slices.Contains(urls, url) {
			urls = append(urls, url)
		}
	}
	return urls
}

// remote is one peer.
type remote struct {
	minRoundTrip sharedMinimum
	id           uint64
	links        [laneCount]*Link
	metrics      *peerMetrics
	// ctx ends when the peer is removed.
	ctx    context.Context
	cancel context.CancelFunc
	// urls come from the member list, and advertisedURLs from the peer's last handshake.
	urls, advertisedURLs []string
	// isHung is the result of IsPeerHung.
	isHung atomic.Bool

	// mutex protects the fields below. It is held during Handler.SetIncarnation.
	mutex sync.Mutex
	// connections all belong to incarnation. They include those that are not confirmed yet.
	incarnation uint64
	connections map[net.Conn]struct{}
	// isEstablished is true once incarnation has answered a dial or completed a round trip.
	isEstablished bool
}

var errSuperseded = errors.New("another process of the peer has connected")

// registerConnection closes the connections of the peer's other processes, and returns a function that unregisters connection.
// Only a process that answers at the peer's URL displaces one that is still connected. For any other it returns nil.
func (r *remote) registerConnection(connection net.Conn, incarnation uint64, isDialed bool) (unregister func()) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if incarnation != r.incarnation {
		if !isDialed && r.isEstablished && len(r.connections) > 0 {
			return nil
		}
		for obsolete := range r.connections {
			closeConnection(obsolete)
		}
		clear(r.connections)
		r.incarnation, r.isEstablished = incarnation, false
	}
	r.isEstablished = r.isEstablished || isDialed
	r.connections[connection] = struct{}{}
	return func() {
		r.mutex.Lock()
		defer r.mutex.Unlock()
		delete(r.connections, connection)
	}
}

// confirmIncarnation reports the incarnation of a connection that has completed a round trip since it was registered.
// A delayed handshake of a dead process cannot get here: it either lacks the round trip or was unregistered.
func (r *remote) confirmIncarnation(connection net.Conn, handler Handler) error {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if _, isRegistered := r.connections[connection]; !isRegistered {
		return errSuperseded
	}
	r.isEstablished = true
	handler.SetIncarnation(r.id, r.incarnation)
	return nil
}

// closeConnection never blocks. It skips the TLS close notification, which can wait for the peer.
func closeConnection(connection net.Conn) {
	if secure, isTLS := connection.(*tls.Conn); isTLS {
		connection = secure.NetConn()
	}
	_ = connection.Close() // Several goroutines may close one connection.
}
