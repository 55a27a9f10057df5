package regression

import (
	"context"
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"levee.example/levee/internal/tools/expectedfailure"
)

func TestRenewalOvertakesTheQueuedPutsOfItsConnection(t *testing.T) {
	t.Parallel()
	expectedfailure.RunIntermittent(t, "the renewal waited for the Puts", func(t *testing.T) {
		// clientv3 can leave a lease with the minimum TTL this much time for its renewal.
		const maxRenewalDuration = 800 * time.Millisecond
		f := startMember(t, 256)
		client := f.newClient(f.address)
		granted, err := client.Grant(t.Context(), 3600)
		require.NoError(t, err)
		stream, err := pb.NewLeaseClient(client.ActiveConnection()).LeaseKeepAlive(t.Context())
		require.NoError(t, err)
		renewLease := func() error {
			_ = stream.Send(&pb.LeaseKeepAliveRequest{ID: int64(granted.ID)}) // Recv returns the error.
			_, err := stream.Recv()
			return err
		}
		require.NoError(t, renewLease())

		var writers sync.WaitGroup
		defer writers.Wait()
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		for index := range 10_000 {
			writers.Go(func() { _, _ = client.Put(ctx, fmt.Sprint(index), "") }) // The member may refuse it.
		}
		startTime := time.Now()
		require.NoError(t, renewLease(), "the renewal waited for the Puts")
		require.Less(t, time.Since(startTime), maxRenewalDuration, "the renewal waited for the Puts")
	})
}
