package clients

import (
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc/metadata"

	"levee.example/levee/internal/base/wait"
)

// startLeaseRenewal returns when client has a lease, or g.ctx ends. The lease is
// renewed as that of a concurrency.Session is, and counts as expired when a Session would end.
func (g *readerGroup) startLeaseRenewal(client *clientv3.Client) {
	// With the metadata of WithRequireLeader, clientv3 would stop renewing during an election.
	ctx := metadata.NewOutgoingContext(g.ctx, nil)
	for ; ctx.Err() == nil; _ = wait.SleepFor(ctx, time.Second) {
		var renewals <-chan *clientv3.LeaseKeepAliveResponse
		lease, err := client.Grant(ctx, int64(g.config.Traffic.WatcherLeaseTTL/time.Second))
		if err == nil {
			renewals, err = client.KeepAlive(ctx, lease.ID)
		}
		if err != nil {
			g.problems.AddError("grant a lease", err)
			continue
		}
		g.tasks.Go(func() {
			for range renewals {
			}
			if ctx.Err() == nil {
				g.expiredLeaseCount.Add(1)
			}
		})
		return
	}
}
