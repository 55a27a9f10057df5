package backup_test

import (
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"

	"levee.example/levee/internal/tools/expectedfailure"
	"levee.example/levee/internal/transfer/backup"
)

func (f *fixture) waitForFirstSnapshot() {
	f.waitUntil(func() bool { return len(f.listObjects("snapshots")) > 0 })
}

func TestSegmentDoesNotRestoreALeaseThatWasRevokedBeforeTheSnapshot(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	proxy := f.startProxy()
	unblockSnapshot := proxy.blockMethod(pb.Maintenance_Snapshot_FullMethodName)
	f.startRecordingWithoutWaiting()
	// The snapshot has got its segment index by then.
	f.waitUntil(func() bool {
		_, isCalled := proxy.calledMethods.Load(pb.Maintenance_Snapshot_FullMethodName)
		return isCalled
	})
	revokedID, unlockedID := f.grantLeaseWithKeys("lock"), f.grantLeaseWithKeys("unlocked")
	f.waitForPolls()
	unblockListings := proxy.blockMethod(pb.Lease_LeaseLeases_FullMethodName)
	f.revokeLeases(revokedID)
	f.deleteKeys("unlocked")
	unblockSnapshot()
	f.waitForFirstSnapshot()
	laterID := f.grantLeaseWithKeys("later lock")
	revision := f.putKey("next", "")
	f.storeTwoSegments()
	unblockListings()
	f.waitUntilArchived()
	f.requireRestoredLeases(revision, unlockedID, laterID)
}

func TestLeaseThatOnlyASnapshotHasSeenIsRemoved(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	proxy := f.startProxy()
	unblockListings := proxy.blockMethod(pb.Lease_LeaseLeases_FullMethodName)
	revokedID, liveID := f.grantLeaseWithKeys(), f.grantLeaseWithKeys()
	f.startRecorder()
	f.waitForFirstSnapshot()
	f.revokeLeases(revokedID)
	unblockListings()
	f.waitForPolls()
	f.waitUntilArchived()
	f.requireRestoredLeases(0, liveID)
}

func TestLastSegmentOfRelease040WithoutMarksEndsNoLease(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	liveID := f.grantLeaseWithKeys()
	stopRecording := f.startRecording()
	f.putKey("unlocked", "", clientv3.WithLease(liveID))
	f.deleteKeys("unlocked")
	f.storeTwoSegments()
	stopRecording()
	names := f.listObjects("changes")
	for _, name := range names {
		require.NoError(t, backup.RemoveListings(filepath.Join(f.path, name)))
	}
	require.NoError(t, backup.RemoveTimeMarks(filepath.Join(f.path, slices.Max(names))))
	f.requireRestoredLeases(0, liveID)
}

// It can pass if the blocked listing times out.
func TestLaterRevokeInAnArchiveOfRelease040EndsNoLease(t *testing.T) {
	t.Parallel()
	expectedfailure.RunIntermittent(t, "elements differ", func(t *testing.T) {
		f := newFixture(t)
		liveID := f.grantLeaseWithKeys()
		proxy := f.startProxy()
		stopRecording := f.startRecording()
		f.waitUntilArchived()
		// As in release 0.4.0, the removal of the lease then has no evidence that it outlived its key.
		unblockListings := proxy.blockMethod(pb.Lease_LeaseLeases_FullMethodName)
		f.putKey("unlocked", "", clientv3.WithLease(liveID))
		f.deleteKeys("unlocked")
		f.storeTwoSegments()
		revision := f.putKey("restored", "")
		f.storeTwoSegments()
		_, err := f.client.Revoke(t.Context(), liveID)
		require.NoError(t, err)
		unblockListings()
		f.waitUntilArchived()
		stopRecording()
		for _, name := range f.listObjects("changes") {
			require.NoError(t, backup.RemoveListings(filepath.Join(f.path, name)))
		}
		f.requireRestoredLeases(revision, liveID)
	})
}
