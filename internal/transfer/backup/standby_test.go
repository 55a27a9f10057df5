package backup_test

import (
	"context"
	"math"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"
	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/types/known/wrapperspb"

	"levee.example/levee/internal/resource/budget"
	"levee.example/levee/internal/server/member/membertest"
	"levee.example/levee/internal/storage/mvcc"
	"levee.example/levee/internal/transfer/backup"
	"levee.example/levee/internal/transfer/backup/objectstore"
	"levee.example/levee/internal/transfer/follow"
	"levee.example/levee/internal/write/changes"
)

func TestArchiveOfAStandbyReplacesAProvisionalTTL(t *testing.T) {
	t.Parallel()
	runProvisionalTTL(t, false)
}

func TestArchiveThatPrecedesTheMigrationReplacesAProvisionalTTL(t *testing.T) {
	t.Parallel()
	runProvisionalTTL(t, true)
}

// newFollowScript returns a function that sends the requests of `levee migrate`.
func (f *fixture) newFollowScript() func(changes.Action, ...changes.Change) {
	var status changes.Status
	return func(action changes.Action, list ...changes.Change) {
		request, response := changes.Request{Header: changes.Header{Action: action, Session: status.Session, BatchIndex: status.BatchCount}}, &wrapperspb.BytesValue{}
		for _, change := range list {
			request.Batch = request.Batch.Append(change)
		}
		err := f.client.ActiveConnection().Invoke(f.t.Context(), changes.FullMethodName, wrapperspb.Bytes(request.AppendTo(nil)), response)
		require.NoError(f.t, err)
		status, err = changes.DecodeStatus(response.Value)
		require.NoError(f.t, err)
		// The standby is never behind its source.
		renewal := changes.Request{Header: changes.Header{Action: changes.RenewSession, Session: status.Session, BatchIndex: math.MaxInt64 / 1000}}
		require.NoError(f.t, f.client.ActiveConnection().Invoke(f.t.Context(), changes.FullMethodName, wrapperspb.Bytes(renewal.AppendTo(nil)), response))
	}
}

func TestArchiveOfAStandbyKeepsOnlyTheKeylessLeasesThatItHasConfirmed(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	executeAction := f.newFollowScript()
	unlockLease := func(id mvcc.LeaseID, revision mvcc.Revision) {
		executeAction(changes.AppendBatch, changes.Change{Kind: changes.SetLease, Lease: id, TTLSeconds: 600},
			changes.Change{Kind: changes.Put, Key: []byte("key"), Revision: revision, CreateRevision: revision, Version: 1, Lease: id},
			changes.Change{Kind: changes.Delete, Key: []byte("key"), Revision: revision + 1})
	}
	executeAction(changes.StartSession)
	executeAction(changes.AppendBatch, changes.Change{Kind: changes.EndSnapshot, Revision: 1}, changes.Change{Kind: changes.ConfirmLeases})
	// The snapshot has the first deletion, and a segment the second.
	unlockLease(7, 2)
	f.startRecording()
	unlockLease(8, 4)
	f.waitForPolls()
	f.waitUntilArchived()
	f.requireRestoredLeases(0)
	// The cluster is idle, so the listing needs a segment of its own.
	executeAction(changes.AppendBatch, changes.Change{Kind: changes.ConfirmLeases, Revision: 5})
	f.waitForPolls()
	f.waitUntilArchived()
	f.requireRestoredLeases(0, 7, 8)
}

func runProvisionalTTL(t *testing.T, startsBeforeMigration bool) {
	f := newFixture(t)
	executeAction := f.newFollowScript()
	const leaseID, finalTTLSeconds = 7, 86400
	if startsBeforeMigration {
		f.startRecording()
	}
	executeAction(changes.StartSession)
	executeAction(changes.AppendBatch, changes.Change{Kind: changes.EndSnapshot, Revision: 1})
	if !startsBeforeMigration {
		f.startRecording()
	}
	executeAction(changes.AppendBatch, changes.Change{Kind: changes.SetLease, Lease: leaseID, TTLSeconds: 60},
		changes.Change{Kind: changes.Put, Key: []byte("key"), Revision: 2, CreateRevision: 2, Version: 1, Lease: leaseID})
	f.waitUntilArchived()
	executeAction(changes.AppendBatch, changes.Change{Kind: changes.SetLease, Lease: leaseID, TTLSeconds: finalTTLSeconds})
	f.waitUntilArchived()
	f.waitUntilRestored(func(t *testing.T, restored *membertest.Member) bool {
		lease, err := restored.NewClient().TimeToLive(t.Context(), clientv3.LeaseID(leaseID))
		require.NoError(t, err)
		return lease.GrantedTTL == finalTTLSeconds
	})
}

func TestArchiveOfAStandbyIsOnlyAsCompleteAsTheStandby(t *testing.T) {
	t.Parallel()
	f, source := newFixture(t), membertest.StartCluster(t, 1)[0]
	plan, err := budget.NewPlan(budget.MinimumBytes, 0)
	require.NoError(t, err)
	ctx, cancel := context.WithCancel(t.Context())
	var follower errgroup.Group
	stopFollowing := func() {
		cancel()
		require.ErrorIs(t, follower.Wait(), context.Canceled)
	}
	defer stopFollowing()
	follower.Go(func() error {
		_, err := follow.Follow(ctx, follow.Options{Source: follow.Cluster{Endpoints: []string{source.ClientURL}}, Target: f.options.Cluster, WorkDirectory: t.TempDir(), Plan: plan, Output: t.Output()})
		return err
	})
	standbyClient := f.client
	f.client = source.NewClient()
	f.putKey("first", "")
	f.waitUntil(func() bool {
		response, err := standbyClient.Get(t.Context(), "first", clientv3.WithSerializable())
		return err == nil && response.Count == 1
	})
	stopRecording := f.startRecording()
	copied := f.putKey("second", "")
	f.waitUntilArchived()
	require.Equal(t, copied, f.extractRevision(backup.Point{}))
	healthyTime := time.Now()
	f.waitUntilArchived()
	require.Equal(t, copied, f.extractRevision(backup.Point{Time: healthyTime}))

	stopFollowing()
	f.putKey("third", "")
	stalledTime := time.Now()
	f.waitUntil(func() bool { return time.Since(stalledTime) > 2*time.Second })
	require.Greater(t, f.getMetric("levee_backup_age_seconds"), 2.0)
	_, _, err = extractPoint(t, f.options.Store, backup.Point{Time: stalledTime.Add(time.Second)})
	require.ErrorIs(t, err, backup.ErrNotArchived)

	// A promotion makes no earlier time complete, whether or not the command runs meanwhile.
	stopRecording()
	unobservedPath := t.TempDir()
	require.NoError(t, os.CopyFS(unobservedPath, os.DirFS(f.path)))
	stopRecording = f.startRecordingWithoutWaiting()
	_, err = follow.ForcePromotion(t.Context(), f.options.Cluster, t.Output(), nil)
	require.NoError(t, err)
	for range 2 {
		f.waitUntilArchived()
		_, _, err = extractPoint(t, f.options.Store, backup.Point{Time: stalledTime.Add(time.Second)})
		require.ErrorIs(t, err, backup.ErrNotArchived)
		stopRecording()
		f.options.Store, err = objectstore.Open(unobservedPath, "")
		require.NoError(t, err)
		stopRecording = f.startRecording()
	}
}
