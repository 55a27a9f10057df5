package client

import (
	"context"
	"slices"
	"sync"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc"
	"google.golang.org/grpc/connectivity"
)

// endpointCheckInterval is how often a renewal stream that waits for a connection looks for new endpoints.
const endpointCheckInterval = 250 * time.Millisecond

// renewalRouter opens renewal streams on connections of their own. gRPC sends one message of each stream in turn,
// so on a shared connection, large requests or responses can delay renewals until their leases expire.
type renewalRouter struct {
	// LeaseClient makes the other lease calls, on the connections of base.
	pb.LeaseClient
	base, renewer *clientv3.Client
	// connectMutex orders SetEndpoints and Connect, because clientv3's resolver has no lock.
	connectMutex sync.Mutex
}

// routeRenewals makes the KeepAlive and KeepAliveOnce of base use the connections of renewer.
func routeRenewals(base, renewer *clientv3.Client, dialTimeout time.Duration) *renewalRouter {
	_ = base.Lease.Close() // It is unused, and its Close cannot fail.
	router := &renewalRouter{LeaseClient: clientv3.RetryLeaseClient(base), base: base, renewer: renewer}
	// The timeout of a lease's first renewal is that of clientv3.NewLease.
	base.Lease = clientv3.NewLeaseFromLeaseClient(router, base, dialTimeout+time.Second)
	return router
}

// LeaseKeepAlive waits for a connection itself, because gRPC would wait for the present endpoints forever.
func (r *renewalRouter) LeaseKeepAlive(ctx context.Context, options ...grpc.CallOption) (pb.Lease_LeaseKeepAliveClient, error) {
	options = append(slices.Clip(options), grpc.WaitForReady(false))
	for {
		state := r.connectToCurrentEndpoints()
		// A full member refuses new connections, but has reserved a renewal stream for each existing one.
		if state == connectivity.TransientFailure && r.base.ActiveConnection().GetState() == connectivity.Ready {
			return r.LeaseClient.LeaseKeepAlive(ctx, options...)
		}
		if state == connectivity.Ready || state == connectivity.Shutdown || ctx.Err() != nil {
			return clientv3.RetryLeaseClient(r.renewer).LeaseKeepAlive(ctx, options...)
		}
		waitContext, cancel := context.WithTimeout(ctx, endpointCheckInterval)
		r.renewer.ActiveConnection().WaitForStateChange(waitContext, state)
		cancel()
	}
}

// adoptEndpoints adopts the endpoints of base, which AutoSyncInterval changes without a notification.
func (r *renewalRouter) adoptEndpoints() {
	r.connectMutex.Lock()
	defer r.connectMutex.Unlock()
	if endpoints := r.base.Endpoints(); !slices.Equal(endpoints, r.renewer.Endpoints()) {
		r.renewer.SetEndpoints(endpoints...)
	}
}

func (r *renewalRouter) connectToCurrentEndpoints() connectivity.State {
	r.adoptEndpoints()
	r.connectMutex.Lock()
	defer r.connectMutex.Unlock()
	r.renewer.ActiveConnection().Connect()
	return r.renewer.ActiveConnection().GetState()
}
