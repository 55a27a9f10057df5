package backup_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"

	"levee.example/levee/internal/storage/mvcc"
	"levee.example/levee/internal/transfer/backup"
	"levee.example/levee/internal/write/changes"
)

func TestEarlierPointOfAStandbysArchiveHasTheFinalTTLs(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	executeAction := f.newFollowScript()
	const snapshotLeaseID, segmentLeaseID, unchangedLeaseID, regrantedLeaseID, finalTTLSeconds = 2, 3, 4, 5, 3600
	// The ID of each lease is the revision of its Put.
	putKey := func(id mvcc.LeaseID) {
		executeAction(changes.AppendBatch, changes.Change{Kind: changes.SetLease, Lease: id, TTLSeconds: 60},
			changes.Change{Kind: changes.Put, Key: []byte{byte(id)}, Revision: mvcc.Revision(id), CreateRevision: mvcc.Revision(id), Version: 1, Lease: id})
	}
	waitUntilRecorded := func() {
		executeAction(changes.AppendBatch, changes.Change{Kind: changes.ConfirmLeases, Revision: 1})
		f.waitForPolls()
		f.waitUntilArchived()
	}
	executeAction(changes.StartSession)
	executeAction(changes.AppendBatch, changes.Change{Kind: changes.EndSnapshot, Revision: 1})
	putKey(snapshotLeaseID)
	f.startRecording()
	putKey(segmentLeaseID)
	putKey(unchangedLeaseID)
	putKey(regrantedLeaseID)
	waitUntilRecorded()
	provisionalTime := time.Now()
	waitUntilRecorded()
	executeAction(changes.AppendBatch, changes.Change{Kind: changes.Delete, Key: []byte{regrantedLeaseID}, Revision: 6}, changes.Change{Kind: changes.RemoveLease, Lease: regrantedLeaseID})
	waitUntilRecorded()
	for _, id := range []mvcc.LeaseID{snapshotLeaseID, segmentLeaseID, regrantedLeaseID} {
		executeAction(changes.AppendBatch, changes.Change{Kind: changes.SetLease, Lease: id, TTLSeconds: finalTTLSeconds})
	}
	// Every fourth listing reads a TTL that may be provisional.
	for range 3 {
		waitUntilRecorded()
	}
	expectedTTLs := map[clientv3.LeaseID]int64{snapshotLeaseID: finalTTLSeconds, segmentLeaseID: finalTTLSeconds, unchangedLeaseID: 60, regrantedLeaseID: 60}
	for _, point := range []backup.Point{{Revision: snapshotLeaseID}, {Revision: regrantedLeaseID}, {Time: provisionalTime}} {
		client := restorePoint(t, f.options.Store, point).NewClient()
		for id, expectedTTL := range expectedTTLs {
			if point.Revision == 0 || mvcc.Revision(id) <= point.Revision {
				lease, err := client.TimeToLive(t.Context(), id)
				require.NoError(t, err)
				require.Equal(t, expectedTTL, lease.GrantedTTL, "lease %d at %+v", id, point)
			}
		}
	}
}
