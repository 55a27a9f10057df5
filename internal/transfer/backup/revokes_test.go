package backup_test

import (
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"

	"levee.example/levee/internal/server/member/membertest"
	"levee.example/levee/internal/storage/mvcc"
	"levee.example/levee/internal/transfer/backup"
	"levee.example/levee/internal/transfer/snapshot"
)

func (f *fixture) grantLeaseWithKeys(keys ...string) clientv3.LeaseID {
	grant, err := f.client.Grant(f.t.Context(), 3600)
	require.NoError(f.t, err)
	for _, key := range keys {
		f.putKey(key, "", clientv3.WithLease(grant.ID))
	}
	return grant.ID
}

func (f *fixture) revokeLeases(ids ...clientv3.LeaseID) {
	for _, id := range ids {
		_, err := f.client.Revoke(f.t.Context(), id)
		require.NoError(f.t, err)
	}
}

func (f *fixture) deleteKeys(keys ...string) {
	for _, key := range keys {
		_, err := f.client.Delete(f.t.Context(), key)
		require.NoError(f.t, err)
	}
}

// requireRestoredLeases extracts revision both with and without a copy of the snapshot.
func (f *fixture) requireRestoredLeases(revision mvcc.Revision, expectedIDs ...clientv3.LeaseID) {
	for _, edit := range []func(*backup.ExtractOptions){func(*backup.ExtractOptions) {}, (*backup.ExtractOptions).DenySnapshotCopy} {
		path, _, err := extractPoint(f.t, f.options.Store, backup.Point{Revision: revision}, edit)
		require.NoError(f.t, err)
		restored := membertest.StartRestoredCluster(f.t, 1, snapshot.RestoreOptions{SnapshotPath: path})[0]
		leases, err := restored.NewClient().Leases(f.t.Context())
		require.NoError(f.t, err)
		var actualIDs []clientv3.LeaseID
		for _, lease := range leases.Leases {
			actualIDs = append(actualIDs, lease.ID)
		}
		require.ElementsMatch(f.t, expectedIDs, actualIDs)
	}
}

func TestRestoreHasAllOfARevokeOrNone(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	revokedID, relockedID, unlockedID := f.grantLeaseWithKeys("lock", "second lock"), f.grantLeaseWithKeys(), f.grantLeaseWithKeys("unlocked")
	sharedID, keylessID := f.grantLeaseWithKeys("deleted", "kept"), f.grantLeaseWithKeys()
	// No listing lies between the revokes and the next write.
	f.startRecording()()
	lockedRevision := f.putKey("later lock", "", clientv3.WithLease(relockedID))
	f.deleteKeys("unlocked", "deleted")
	f.revokeLeases(revokedID, relockedID)
	revision := f.putKey("next", "")
	f.putKey("later", "")
	stopRecording := f.startRecording()
	f.waitForPolls()
	stopRecording()
	f.requireRestoredLeases(lockedRevision, revokedID, relockedID, unlockedID, sharedID, keylessID)
	f.requireRestoredLeases(revision, unlockedID, sharedID, keylessID)
}

func TestRestoreKeepsALeaseThatWasListedAfterTheDeletionOfItsLastKey(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	laterRevokedID, liveID, revokedID := f.grantLeaseWithKeys("first"), f.grantLeaseWithKeys("second"), f.grantLeaseWithKeys("third")
	f.startRecording()()
	// One segment has the deletions, the listings and the removals.
	f.options.Interval = time.Hour
	stopRecording := f.startRecorder()
	f.waitForPolls()
	f.deleteKeys("first", "second")
	f.revokeLeases(revokedID)
	revision := f.putKey("next", "")
	f.putKey("later", "")
	f.waitForPolls()
	f.revokeLeases(laterRevokedID)
	f.waitForPolls()
	stopRecording()
	f.requireRestoredLeases(revision, laterRevokedID, liveID)
}

func TestArchiveWithoutListingsKeepsALeaseThatItDoesNotRemove(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	liveID, revokedID := f.grantLeaseWithKeys("unlocked"), f.grantLeaseWithKeys("lock")
	stopRecording := f.startRecording()
	f.waitForPolls()
	f.deleteKeys("unlocked")
	f.revokeLeases(revokedID)
	revision := f.putKey("next", "")
	f.waitForPolls()
	stopRecording()
	for _, name := range f.listObjects("changes") {
		require.NoError(t, backup.RemoveListings(filepath.Join(f.path, name)))
	}
	f.requireRestoredLeases(revision, liveID)
}
