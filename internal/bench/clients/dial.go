package clients

import (
	"slices"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"
	"google.golang.org/grpc"
)

const (
	// keepAliveInterval is the shortest that gRPC allows. With the equal timeout,
	// a client leaves a paused member after 20 s.
	keepAliveInterval = 10 * time.Second
	// defaultWindowBytes is the stream window of the writers and the watchers.
	defaultWindowBytes    = 1 << 20
	connectionWindowBytes = 16 << 20
)

// NewWindowOptions fixes the HTTP/2 flow-control windows, which spares both ends
// gRPC's bandwidth probes. With zero, gRPC sizes the windows dynamically.
func NewWindowOptions(streamWindowBytes int) []grpc.DialOption {
	if streamWindowBytes == 0 {
		return nil
	}
	return []grpc.DialOption{grpc.WithStaticStreamWindowSize(int32(streamWindowBytes)), grpc.WithStaticConnWindowSize(connectionWindowBytes)}
}

// DialAllMembers returns a client that sends consecutive requests to different
// members, which is clientv3's default.
func (c Config) DialAllMembers(options ...grpc.DialOption) (*clientv3.Client, error) {
	return c.DialAsUser("", "", options...)
}

// DialAsUser is DialAllMembers with a password, unless name is empty.
func (c Config) DialAsUser(name, password string, options ...grpc.DialOption) (*clientv3.Client, error) {
	return c.dialMembers(clientv3.Config{Username: name, Password: password, DialKeepAliveTime: keepAliveInterval, DialKeepAliveTimeout: keepAliveInterval, DialOptions: options})
}

func (c Config) dialMembers(clientConfig clientv3.Config) (*clientv3.Client, error) {
	clientConfig, err := c.completeClientConfig(clientConfig)
	if err != nil {
		return nil, err
	}
	return clientv3.New(clientConfig)
}

// completeClientConfig sets the endpoints, the certificate and the logger.
func (c Config) completeClientConfig(clientConfig clientv3.Config) (_ clientv3.Config, err error) {
	clientConfig.Endpoints, clientConfig.Logger = c.Endpoints, zap.NewNop()
	clientConfig.TLS, err = c.Certificate.NewClientTLS()
	return clientConfig, err
}

// DialOneMember returns a client that uses one connection, to the first
// reachable member from index preferredIndex on. clientv3's default would put a
// new client's stream on whichever member accepts its connection first.
func (c Config) DialOneMember(preferredIndex int, options ...grpc.DialOption) (*clientv3.Client, error) {
	preferredIndex %= len(c.Endpoints)
	c.Endpoints = slices.Concat(c.Endpoints[preferredIndex:], c.Endpoints[:preferredIndex])
	return c.DialAllMembers(append(options,
		grpc.WithDisableServiceConfig(),
		grpc.WithDefaultServiceConfig(`{"loadBalancingPolicy": "pick_first"}`))...)
}
