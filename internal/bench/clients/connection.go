package clients

import (
	"sync"

	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc"

	"levee.example/levee/internal/bench/workload"
)

// listReadBufferBytes is the size of a controller's socket reads.
const listReadBufferBytes = 256 << 10

// connection is a client, and the readers whose watches share its one stream.
type connection struct {
	readers []*reader
	dial    func(preferredIndex int) (*clientv3.Client, error)
	// keepsClient leaves failover to gRPC, so a failed request does not end the client's other requests.
	keepsClient bool

	mutex          sync.Mutex
	client         *clientv3.Client
	preferredIndex int
}

func (c Config) newStockConnection() *connection {
	return &connection{keepsClient: true, dial: func(int) (*clientv3.Client, error) { return c.dialMembers(clientv3.Config{}) }}
}

func (c Config) newWatcherConnection() *connection {
	if c.Traffic.UsesStockWatchers {
		return c.newStockConnection()
	}
	return &connection{dial: func(preferredIndex int) (*clientv3.Client, error) {
		return c.DialOneMember(preferredIndex, NewWindowOptions(defaultWindowBytes)...)
	}}
}

func (c Config) newControllerConnection(controller workload.Controller) *connection {
	if c.Traffic.UsesStockControllers {
		return c.newStockConnection()
	}
	return &connection{keepsClient: len(controller) > 1, dial: func(preferredIndex int) (*clientv3.Client, error) {
		options := append(NewWindowOptions(c.Traffic.ControllerWindowBytes), grpc.WithReadBufferSize(listReadBufferBytes))
		if controller[0].PageSize > 0 {
			// Pages go to the members in turn, as they do from kube-apiserver.
			return c.DialAllMembers(options...)
		}
		return c.DialOneMember(preferredIndex, options...)
	}}
}

func (c *connection) getClient() *clientv3.Client {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.client
}

// replaceClient moves to the next member, unless c.keepsClient is set or another
// reader has already replaced failedClient.
func (c *connection) replaceClient(failedClient *clientv3.Client) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.client != failedClient || c.keepsClient && c.client != nil {
		return nil
	}
	client, err := c.dial(c.preferredIndex)
	if err != nil {
		return err
	}
	if failedClient != nil {
		_ = failedClient.Close() // The error is only the cancellation.
	}
	c.client = client
	c.preferredIndex++
	return nil
}
