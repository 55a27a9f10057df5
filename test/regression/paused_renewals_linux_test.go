package regression

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
)

func TestResumedLeaderReadsRenewalsBeforeItExpiresLeases(t *testing.T) {
	const ttlSeconds = 8
	f := startMember(t, 256, "--election-timeout=5000")
	client := f.newClient(f.address)
	stream, err := pb.NewLeaseClient(client.ActiveConnection()).LeaseKeepAlive(t.Context())
	require.NoError(t, err)
	long, err := client.Grant(t.Context(), 3600)
	require.NoError(t, err)
	short, err := client.Grant(t.Context(), ttlSeconds)
	require.NoError(t, err)

	require.NoError(t, f.Pause())
	time.Sleep(ttlSeconds * time.Second / 2)
	// The renewals of the long lease fill the member's first batch.
	const requestCount = 300
	for range requestCount - 1 {
		require.NoError(t, stream.Send(&pb.LeaseKeepAliveRequest{ID: int64(long.ID)}))
	}
	require.NoError(t, stream.Send(&pb.LeaseKeepAliveRequest{ID: int64(short.ID)}))
	time.Sleep(ttlSeconds*time.Second/2 + 100*time.Millisecond)
	require.NoError(t, f.Resume())

	for range requestCount {
		response, err := stream.Recv()
		require.NoError(t, err)
		require.Positive(t, response.TTL, "lease %d expired although its renewal was sent in time", response.ID)
	}
}
