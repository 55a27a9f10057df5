// Package peerproxy partitions, delays and throttles the peer traffic of member
// processes on one Linux machine, with no help from the server.
//
// Each member advertises the address of its proxy instead of its own. The proxy
// finds the member that dialed a connection from the owner of the source port.
package peerproxy

import (
	"context"
	"fmt"
	"maps"
	"net"
	"slices"
	"sync"
	"time"

	"golang.org/x/time/rate"
)

// Link is the set of connections that member From dialed to member To. Members
// are identified by their index.
type Link struct{ From, To int }

// Condition describes a link. It applies to both directions of the link's
// connections. The zero value is a healthy link.
type Condition struct {
	// IsBlocked holds all bytes and closes no connection, like a network that
	// drops packets. Held bytes arrive when the link is unblocked, even if their
	// sender has exited, unless ResetConnections discards them first.
	IsBlocked bool
	// Delay is added to each direction, beyond that of the Topology.
	Delay time.Duration
	// BytesPerSecond is shared by the link's connections. Zero is unlimited.
	BytesPerSecond int
}

// linkState is immutable. SetCondition replaces it and closes replaced.
type linkState struct {
	Condition
	limiter  *rate.Limiter
	replaced chan struct{}
}

// Network is the set of proxies of one cluster. It is safe for concurrent use.
type Network struct {
	getProcessID func(memberIndex int) int
	// topology applies beside every Condition, and outlasts Heal.
	topology   Topology
	ctx        context.Context
	cancel     context.CancelFunc
	goroutines sync.WaitGroup

	mutex       sync.Mutex
	listeners   map[int]net.Listener // By member index.
	addresses   map[int]string       // By member index.
	redirects   map[Link]int
	links       map[Link]*linkState
	connections map[*connection]struct{}
}

// NewNetwork returns a network without members. getProcessID returns a member's
// current process ID, or 0 if it is not running; it is called concurrently.
func NewNetwork(getProcessID func(memberIndex int) int) *Network {
	ctx, cancel := context.WithCancel(context.Background())
	return &Network{
		getProcessID: getProcessID,
		ctx:          ctx,
		cancel:       cancel,
		listeners:    map[int]net.Listener{},
		addresses:    map[int]string{},
		redirects:    map[Link]int{},
		links:        map[Link]*linkState{},
		connections:  map[*connection]struct{}{},
	}
}

// AddMember starts the proxy of a member that listens on targetAddress, and
// returns the address that the member must advertise. Both are host:port.
func (n *Network) AddMember(memberIndex int, targetAddress string) (string, error) {
	listener, err := net.Listen("tcp4", "127.0.0.1:0")
	if err != nil {
		return "", fmt.Errorf("listen for the peer proxy of member %d: %w", memberIndex, err)
	}
	n.mutex.Lock()
	n.listeners[memberIndex], n.addresses[memberIndex] = listener, targetAddress
	n.mutex.Unlock()
	n.goroutines.Go(func() {
		for {
			source, err := listener.Accept()
			if err != nil {
				return
			}
			n.goroutines.Go(func() { n.serveConnection(source, memberIndex) })
		}
	})
	return listener.Addr().String(), nil
}

// RedirectLink makes later dials of link reach member targetIndex, under the condition of the link to that member.
func (n *Network) RedirectLink(link Link, targetIndex int) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.redirects[link] = targetIndex
}

// SetCondition replaces the condition of one link.
func (n *Network) SetCondition(link Link, condition Condition) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if previous := n.links[link]; previous != nil {
		close(previous.replaced)
	}
	n.links[link] = newLinkState(condition)
}

// SetConditionBetween replaces the condition of every link between the two sets
// of members, whichever of them dials.
func (n *Network) SetConditionBetween(left, right []int, condition Condition) {
	for _, leftIndex := range left {
		for _, rightIndex := range right {
			if leftIndex != rightIndex {
				n.SetCondition(Link{From: leftIndex, To: rightIndex}, condition)
				n.SetCondition(Link{From: rightIndex, To: leftIndex}, condition)
			}
		}
	}
}

// Partition blocks every link between the two sets of members.
func (n *Network) Partition(left, right []int) {
	n.SetConditionBetween(left, right, Condition{IsBlocked: true})
}

// Isolate blocks every link between the member and the members added so far.
func (n *Network) Isolate(memberIndex int) {
	n.Partition([]int{memberIndex}, n.getMemberIndexes())
}

// Heal makes every link healthy, which delivers the held bytes.
func (n *Network) Heal() {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	for _, state := range n.links {
		close(state.replaced)
	}
	clear(n.links)
}

// ResetConnections closes the connections of blocked links and discards their
// held bytes, as a TCP timeout would.
func (n *Network) ResetConnections() {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	for connection := range n.connections {
		if state := n.links[connection.link]; state != nil && state.IsBlocked {
			connection.cancel()
		}
	}
}

// Close closes all listeners and connections and waits for their goroutines.
func (n *Network) Close() {
	n.cancel()
	n.mutex.Lock()
	for _, listener := range n.listeners {
		_ = listener.Close()
	}
	n.mutex.Unlock()
	n.goroutines.Wait()
}

func newLinkState(condition Condition) *linkState {
	limit := rate.Inf
	if condition.BytesPerSecond > 0 {
		limit = rate.Limit(condition.BytesPerSecond)
	}
	return &linkState{
		Condition: condition,
		limiter:   rate.NewLimiter(limit, chunkSizeBytes),
		replaced:  make(chan struct{}),
	}
}

func (n *Network) getLinkState(link Link) *linkState {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if n.links[link] == nil {
		n.links[link] = newLinkState(Condition{})
	}
	return n.links[link]
}

func (n *Network) getMemberIndexes() []int {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	return slices.Collect(maps.Keys(n.listeners))
}
