package follow_test

import (
	"testing"

	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"

	"levee.example/levee/internal/server/member/membertest"
	"levee.example/levee/internal/transfer/snapshot"
	"levee.example/levee/internal/write/changes"
)

func TestCopiesOfAStandbyHaveAllOfARevokeOrNone(t *testing.T) {
	t.Parallel()
	const revokedID, keylessID = 7, 8
	standby := membertest.StartCluster(t, 1)[0]
	session := startScriptedSession(t, standby)
	session.endSnapshot()
	put := session.newPut()
	put.Lease = revokedID
	session.executeAction(changes.AppendBatch, changes.Change{Kind: changes.ConfirmLeases},
		changes.Change{Kind: changes.SetLease, Lease: revokedID, TTLSeconds: 600}, changes.Change{Kind: changes.SetLease, Lease: keylessID, TTLSeconds: 600},
		put, changes.Change{Kind: changes.Delete, Key: put.Key, Revision: put.Revision + 1})
	deletionRevision := session.status.Revision
	session.executeAction(changes.AppendBatch, session.newPut())
	requireLeases := func(t *testing.T, m *membertest.Member) {
		leases, err := m.NewClient().Leases(t.Context())
		require.NoError(t, err)
		require.Equal(t, []clientv3.LeaseStatus{{ID: keylessID}}, leases.Leases)
	}
	path := standby.SaveBackup()
	t.Run("restore", func(t *testing.T) {
		t.Parallel()
		requireLeases(t, membertest.StartRestoredCluster(t, 1, snapshot.RestoreOptions{SnapshotPath: path})[0])
	})
	t.Run("restore of an earlier revision", func(t *testing.T) {
		t.Parallel()
		requireLeases(t, membertest.StartRestoredCluster(t, 1, snapshot.RestoreOptions{SnapshotPath: path, Revision: deletionRevision})[0])
	})
	t.Run("new standby", func(t *testing.T) {
		t.Parallel()
		p := newClusterPair(t, standby, membertest.StartCluster(t, 1)[0])
		_, stop := startFollowing(t, p.options.Options, p.target)
		p.waitForSourceListing()
		stop()
		p.promoteTarget()
		requireLeases(t, p.target)
	})
}
