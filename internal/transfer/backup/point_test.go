package backup_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"

	"levee.example/levee/internal/server/member/membertest"
	"levee.example/levee/internal/transfer/backup"
	"levee.example/levee/internal/transfer/snapshot"
)

func TestWatchFromTheRestoredRevisionHasAllItsEvents(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	f.startRecording()
	f.putKey("a", "")
	f.putKey("c", "")
	response, err := f.client.Txn(t.Context()).Then(clientv3.OpDelete("a"), clientv3.OpPut("b", "value"), clientv3.OpDelete("c")).Commit()
	require.NoError(t, err)
	revision := f.putKey("later", "") - 1
	f.waitUntilArchived()
	readEvents := func(client *clientv3.Client) (events []string) {
		for _, event := range (<-client.Watch(t.Context(), "a", clientv3.WithRange("d"), clientv3.WithRev(response.Header.Revision))).Events {
			events = append(events, event.Type.String()+formatKeys([]*mvccpb.KeyValue{event.Kv})[0])
		}
		return events
	}
	extractedPath, _, err := extractPoint(t, f.options.Store, backup.Point{Revision: revision})
	require.NoError(t, err)
	selectivePath, _, err := extractPoint(t, f.options.Store, backup.Point{Revision: revision}, (*backup.ExtractOptions).DenySnapshotCopy)
	require.NoError(t, err)
	for _, options := range []snapshot.RestoreOptions{{SnapshotPath: extractedPath}, {SnapshotPath: selectivePath}, {SnapshotPath: f.member.SaveBackup(), Revision: revision}} {
		options.Member.KeepsRevisions = true
		actual := readEvents(membertest.StartRestoredCluster(t, 1, options)[0].NewClient())
		require.Len(t, actual, 3)
		require.Equal(t, readEvents(f.client), actual)
	}
}

func TestTimeThatWouldOmitASecondOfWritesIsRefused(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	f.startRecording()()
	f.putKey("key", "unobserved")
	time.Sleep(time.Second)
	point := backup.Point{Time: time.Now()}
	f.startRecording()
	f.requireExtractError(point, "did not reach the cluster")
}

func TestTimeInsideAnOutageIsRefusedAlthoughNoKeyHasChanged(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	f.startRecording()()
	_, err := f.client.UserAdd(t.Context(), "alice", "password")
	require.NoError(t, err)
	time.Sleep(3 * time.Second)
	outageTime := time.Now()
	f.startRecording()
	laterTime := time.Now()
	f.waitUntilArchived()
	// The rest of the error depends on whether the first segment after the outage ends before the first time mark.
	f.requireExtractError(backup.Point{Time: outageTime}, "did not reach the cluster")
	f.extractRevision(backup.Point{Time: laterTime})
	intervals, err := f.verifyArchive()
	require.NoError(t, err)
	require.True(t, slices.ContainsFunc(intervals[0].Outages, func(outage backup.Outage) bool {
		return outageTime.After(outage.StartTime) && outageTime.Before(outage.EndTime) && outage.EndTime.Before(laterTime)
	}), "no outage of %v includes %s", intervals, outageTime)
}

func TestExtractWithoutASnapshotCopyKeepsLeasesAndUsers(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	var leases []clientv3.LeaseID
	for range 2 {
		grant, err := f.client.Grant(t.Context(), 1000)
		require.NoError(t, err)
		f.putKey(fmt.Sprint(grant.ID), "value", clientv3.WithLease(grant.ID))
		leases = append(leases, grant.ID)
	}
	_, err := f.client.UserAdd(t.Context(), "alice", "password")
	require.NoError(t, err)
	f.startRecording()
	f.putKey(fmt.Sprint(leases[0]), "detached")
	last := f.putKey("key", "value", clientv3.WithLease(leases[1]))
	f.waitUntilArchived()
	path, _, err := extractPoint(t, f.options.Store, backup.Point{}, (*backup.ExtractOptions).DenySnapshotCopy)
	require.NoError(t, err)
	restored := membertest.StartRestoredCluster(t, 1, snapshot.RestoreOptions{SnapshotPath: path})[0].NewClient()
	requireRestored(t, f.client, restored, last, last)
	for index, id := range leases {
		lease, err := restored.TimeToLive(t.Context(), id, clientv3.WithAttachedKeys())
		require.NoError(t, err)
		require.EqualValues(t, 1000, lease.GrantedTTL)
		require.Len(t, lease.Keys, 2*index)
	}
	_, err = restored.UserGet(t.Context(), "alice")
	require.NoError(t, err)
}
