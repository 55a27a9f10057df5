package backup_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"

	"levee.example/levee/internal/transfer/backup"
)

func TestRestoredLeaseDoesNotGetTheTTLOfALaterGrant(t *testing.T) {
	t.Parallel()
	const leaseID, expectedTTLSeconds = 7, 3600
	f := newFixture(t)
	grantLease := func(ttlSeconds int64) {
		_, err := pb.NewLeaseClient(f.client.ActiveConnection()).LeaseGrant(t.Context(), &pb.LeaseGrantRequest{ID: leaseID, TTL: ttlSeconds})
		require.NoError(t, err)
		f.putKey("key", "", clientv3.WithLease(leaseID))
		f.waitForPolls()
	}
	f.startRecording()()
	// One segment has both grants.
	f.options.Interval = time.Hour
	stopRecording := f.startRecorder()
	f.waitForPolls()
	grantLease(expectedTTLSeconds)
	point := backup.Point{Time: time.Now()}
	_, err := f.client.Revoke(t.Context(), leaseID)
	require.NoError(t, err)
	f.waitForPolls()
	grantLease(600)
	stopRecording()

	lease, err := restorePoint(t, f.options.Store, point).NewClient().TimeToLive(t.Context(), leaseID)
	require.NoError(t, err)
	require.EqualValues(t, expectedTTLSeconds, lease.GrantedTTL)
}
