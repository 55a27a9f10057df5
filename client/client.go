// Package client keeps a controller's view of a key range current. It lists and then watches, continues on another
// member after a failure, and after a compaction fetches only what changed. It also works with etcd.
// docs/client.md is its manual.
package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"
	"google.golang.org/grpc"
)

const (
	// defaultKeepAliveInterval is the shortest that gRPC allows. Without keepalives, a connection to a lost machine is never replaced.
	defaultKeepAliveInterval = 10 * time.Second
	discoveryTimeout         = 5 * time.Second
)

// Config configures a Client.
type Config struct {
	// Config has clientv3's meaning, except that DialKeepAliveTime and DialKeepAliveTimeout default to 10 s,
	// and that AutoSyncInterval also discovers read replicas for List and Mirror.
	clientv3.Config
	// PreferredEndpoint is the one of Endpoints on which List and Mirror start. The default is a random one.
	PreferredEndpoint string
	// DisablesCompression stops List and Mirror from requesting compressed responses.
	DisablesCompression bool
}

// Client is a clientv3.Client with List and Mirror, which avoids silent members and renews leases on separate connections. It is safe for concurrent use.
type Client struct {
	*clientv3.Client
	config Config
	// dialer opens the connections. Its endpoints never change, because clientv3's Dial reads them without a lock.
	dialer *clientv3.Client
	// renewer carries only renewal streams.
	renewer  *clientv3.Client
	renewals *renewalRouter
	// token is nil if the next call must authenticate, and empty while Auth is disabled.
	token atomic.Pointer[string]
	// isConstructed is false during the calls that clientv3.New makes.
	isConstructed atomic.Bool
	// lastRoutedMove is nil until a routedCall has moved.
	lastRoutedMove atomic.Pointer[routedMove]
	// monitors counts the goroutines of the connections.
	monitors sync.WaitGroup

	// mutex protects the fields below.
	mutex sync.Mutex
	// endpoints is in the order in which this client prefers them.
	endpoints     []string
	discoveryTime time.Time
	// connections has one connection for each endpoint that was used. It is nil after Close.
	connections map[string]*memberConnection
}

// New returns a client. It connects to a member when it first needs that member.
func New(config Config) (*Client, error) {
	if config.PreferredEndpoint != "" && !slices.Contains(config.Endpoints, config.PreferredEndpoint) {
		return nil, fmt.Errorf("PreferredEndpoint %q is not one of Endpoints %q", config.PreferredEndpoint, config.Endpoints)
	}
	config.DialKeepAliveTime = cmp.Or(config.DialKeepAliveTime, defaultKeepAliveInterval)
	config.DialKeepAliveTimeout = cmp.Or(config.DialKeepAliveTimeout, defaultKeepAliveInterval)
	config.MaxCallRecvMsgSize = cmp.Or(config.MaxCallRecvMsgSize, math.MaxInt32)
	//nolint:staticcheck // The replacement copies each message, and changes every gRPC client of the process.
	config.DialOptions = append(slices.Clip(config.DialOptions), grpc.WithDecompressor(decompressor{config.MaxCallRecvMsgSize}))
	c := &Client{config: config, connections: map[string]*memberConnection{}}
	routedConfig := config.Config
	routedConfig.DialOptions = slices.Concat(c.getRoutingOptions(), config.DialOptions)
	base, err := clientv3.New(routedConfig)
	if err != nil {
		return nil, err
	}
	// With these settings, a client's own connection stays idle until its first call.
	dialerConfig := routedConfig
	dialerConfig.AutoSyncInterval, dialerConfig.DialTimeout, dialerConfig.RejectOldCluster, dialerConfig.Logger = 0, 0, false, base.GetLogger()
	// callWithToken authenticates the calls on the dialer's connections.
	anonymousConfig := dialerConfig
	anonymousConfig.Username, anonymousConfig.Password, anonymousConfig.DialOptions = "", "", config.DialOptions
	// clientv3 would log each canceled health check. Request.OnRetry receives the errors that matter.
	anonymousConfig.Logger = zap.NewNop()
	dialer, err := clientv3.New(anonymousConfig)
	if err != nil {
		return nil, errors.Join(err, base.Close())
	}
	if config.Username != "" {
		// clientv3.New then connects to authenticate, and only DialTimeout limits that.
		dialerConfig.DialTimeout = config.DialTimeout
	}
	renewer, err := clientv3.New(dialerConfig)
	if err != nil {
		return nil, errors.Join(err, base.Close(), dialer.Close())
	}
	c.renewals = routeRenewals(base, renewer, config.DialTimeout)
	c.Client, c.dialer, c.renewer = base, dialer, renewer
	c.replaceEndpoints(config.Endpoints)
	c.isConstructed.Store(true)
	return c, nil
}

// Close ends all calls, and closes the connections.
func (c *Client) Close() error {
	err := errors.Join(c.Client.Close(), c.dialer.Close(), c.renewer.Close())
	c.mutex.Lock()
	connections := c.connections
	c.connections = nil
	c.mutex.Unlock()
	for _, member := range connections {
		err = errors.Join(err, member.connection.Close())
	}
	c.monitors.Wait()
	return err
}

// SetEndpoints replaces the endpoints, unless the list is empty. A running list or watch stays on its member until that fails.
func (c *Client) SetEndpoints(endpoints ...string) {
	if len(endpoints) == 0 {
		return
	}
	c.Client.SetEndpoints(endpoints...)
	c.replaceEndpoints(endpoints)
}

// Sync replaces the endpoints with those of the cluster's voters.
func (c *Client) Sync(ctx context.Context) error {
	if err := c.Client.Sync(ctx); err != nil {
		return err
	}
	c.replaceEndpoints(c.removePlaintextEndpoints(c.Endpoints()))
	return nil
}

// replaceEndpoints ignores an empty list. Each client has its own random order, which spreads clients over the members.
func (c *Client) replaceEndpoints(endpoints []string) {
	if len(endpoints) == 0 {
		return
	}
	endpoints = slices.Compact(slices.Sorted(slices.Values(endpoints)))
	swap := func(i, j int) { endpoints[i], endpoints[j] = endpoints[j], endpoints[i] }
	rand.Shuffle(len(endpoints), swap)
	swap(0, max(0, slices.IndexFunc(endpoints, func(endpoint string) bool { return trimScheme(endpoint) == trimScheme(c.config.PreferredEndpoint) })))
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.endpoints = endpoints
}

// adoptSynchronizedEndpoints adds the endpoints that clientv3's AutoSyncInterval has found, which happens without a notification.
func (c *Client) adoptSynchronizedEndpoints() {
	c.renewals.adoptEndpoints()
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, endpoint := range c.removePlaintextEndpoints(c.Endpoints()) {
		if !slices.ContainsFunc(c.endpoints, func(known string) bool { return trimScheme(known) == trimScheme(endpoint) }) {
			c.endpoints = append(c.endpoints, endpoint)
		}
	}
}

// removePlaintextEndpoints keeps the advertised URLs that are as secure as the first configured endpoint, which decides for clientv3 too.
func (c *Client) removePlaintextEndpoints(advertised []string) []string {
	isPlaintext := func(endpoint string) bool {
		scheme, _, _ := strings.Cut(endpoint, ":")
		return scheme == "http" || scheme == "unix" || scheme != "https" && scheme != "unixs" && c.config.TLS == nil
	}
	return slices.DeleteFunc(advertised, func(endpoint string) bool { return isPlaintext(endpoint) && !isPlaintext(c.config.Endpoints[0]) })
}

// trimScheme makes an advertised URL comparable with an endpoint of the form HOST:PORT, and with gRPC's address of it.
func trimScheme(endpoint string) string {
	if _, address, hasScheme := strings.Cut(endpoint, "://"); hasScheme {
		return address
	}
	return strings.TrimPrefix(strings.TrimPrefix(endpoint, "unixs:"), "unix:")
}

// discoverEndpoints reads the member list, at most once in AutoSyncInterval. After a failure the endpoints stay as they are.
func (c *Client) discoverEndpoints(ctx context.Context) {
	c.mutex.Lock()
	isDue := c.config.AutoSyncInterval > 0 && time.Since(c.discoveryTime) >= c.config.AutoSyncInterval
	if isDue {
		c.discoveryTime = time.Now()
	}
	c.mutex.Unlock()
	if !isDue {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, discoveryTimeout)
	defer cancel()
	if response, err := c.MemberList(ctx); err == nil {
		var endpoints []string
		for _, member := range response.Members {
			endpoints = append(endpoints, member.ClientURLs...)
		}
		c.replaceEndpoints(c.removePlaintextEndpoints(endpoints))
	}
}

// getNextEndpoint returns the endpoint after previous, or the first if previous is none of them.
// It skips those that are silent or cannot be connected to, unless that leaves none.
func (c *Client) getNextEndpoint(previous string) string {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	firstIndex := slices.Index(c.endpoints, previous) + 1
	for offset := range c.endpoints {
		endpoint := c.endpoints[(firstIndex+offset)%len(c.endpoints)]
		if connection := c.connections[endpoint]; connection == nil || connection.isUsable() {
			return endpoint
		}
	}
	return c.endpoints[firstIndex%len(c.endpoints)]
}

// getOtherEndpoint is getNextEndpoint, and skips excluded unless that leaves none.
func (c *Client) getOtherEndpoint(previous, excluded string) string {
	if endpoint := c.getNextEndpoint(previous); endpoint != excluded {
		return endpoint
	}
	return c.getNextEndpoint(excluded)
}
