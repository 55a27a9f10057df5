package backup_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"

	"levee.example/levee/internal/server/member/membertest"
	"levee.example/levee/internal/storage/mvcc"
	"levee.example/levee/internal/tools/expectedfailure"
	"levee.example/levee/internal/transfer/backup"
)

const repeatedLeaseID, firstTTLSeconds, secondTTLSeconds = 7, 3600, 600

func (f *fixture) grantRepeatedLease(ttlSeconds int64) {
	_, err := pb.NewLeaseClient(f.client.ActiveConnection()).LeaseGrant(f.t.Context(), &pb.LeaseGrantRequest{ID: repeatedLeaseID, TTL: ttlSeconds})
	require.NoError(f.t, err)
}

// repeatGrant revokes repeatedLeaseID and grants it with secondTTLSeconds, while proxy passes no listing.
func (f *fixture) repeatGrant(proxy *methodProxy) {
	defer proxy.blockMethod(pb.Lease_LeaseLeases_FullMethodName)()
	f.revokeLeases(repeatedLeaseID)
	f.grantRepeatedLease(secondTTLSeconds)
}

func readRepeatedLeaseTTL(t *testing.T, restored *membertest.Member) int64 {
	lease, err := restored.NewClient().TimeToLive(t.Context(), repeatedLeaseID)
	require.NoError(t, err)
	return lease.GrantedTTL
}

func (f *fixture) requireRestoredTTL(revision mvcc.Revision, expectedTTLSeconds int64) {
	actualTTLSeconds := readRepeatedLeaseTTL(f.t, restorePoint(f.t, f.options.Store, backup.Point{Revision: revision}))
	require.Equal(f.t, expectedTTLSeconds, actualTTLSeconds, "the TTL is that of another grant")
}

// It passes if a listing or a recheck finds the repeated grant before the Put.
func TestExistingKeyIsArchivedWithTheTTLOfARepeatedGrant(t *testing.T) {
	t.Parallel()
	expectedfailure.RunIntermittent(t, "the TTL is that of another grant", func(t *testing.T) {
		f := newFixture(t)
		proxy := f.startProxy()
		f.putKey("key", "")
		f.grantRepeatedLease(firstTTLSeconds)
		f.startRecording()
		f.repeatGrant(proxy)
		revision := f.putKey("key", "", clientv3.WithLease(repeatedLeaseID))
		f.putKey("later", "")
		f.waitUntilArchived()
		f.requireRestoredTTL(revision, secondTTLSeconds)
	})
}

func TestRepeatedGrantWithoutKeysIsArchived(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	proxy := f.startProxy()
	f.grantRepeatedLease(firstTTLSeconds)
	f.startRecording()
	f.repeatGrant(proxy)
	f.waitUntilRestored(func(t *testing.T, restored *membertest.Member) bool {
		return readRepeatedLeaseTTL(t, restored) == secondTTLSeconds
	})
}

func TestEachKeyIsRestoredWithTheTTLOfItsOwnGrant(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	proxy := f.startProxy()
	f.grantRepeatedLease(firstTTLSeconds)
	f.putKey("key", "", clientv3.WithLease(repeatedLeaseID))
	f.startRecording()()
	// One segment has both revisions and the second TTL.
	f.options.Interval = time.Hour
	stopRecording := f.startRecorder()
	f.waitForPolls()
	firstRevision := f.putKey("other", "")
	f.repeatGrant(proxy)
	secondRevision := f.putKey("key", "", clientv3.WithLease(repeatedLeaseID))
	f.putKey("later", "")
	f.waitForPolls()
	stopRecording()
	f.requireRestoredTTL(firstRevision, firstTTLSeconds)
	f.requireRestoredTTL(secondRevision, secondTTLSeconds)
}

// The events and the reads are the same if the grant is repeated before the first Put, and a Delete replaces the revoke.
func TestKeyKeepsItsTTLIfItsGrantIsRepeatedBeforeTheNextRead(t *testing.T) {
	t.Parallel()
	expectedfailure.Run(t, "the TTL is that of another grant", func(t *testing.T) {
		f := newFixture(t)
		f.grantRepeatedLease(firstTTLSeconds)
		f.startRecording()()
		revision := f.putKey("key", "", clientv3.WithLease(repeatedLeaseID))
		f.revokeLeases(repeatedLeaseID)
		f.grantRepeatedLease(secondTTLSeconds)
		f.putKey("key", "", clientv3.WithLease(repeatedLeaseID))
		f.startRecording()
		f.requireRestoredTTL(revision, firstTTLSeconds)
	})
}
