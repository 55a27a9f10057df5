package follow_test

import (
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"levee.example/levee/internal/server/member/membertest"
	"levee.example/levee/internal/tools/exposition"
	"levee.example/levee/internal/write/changes"
)

func TestPromotionKeepsALeaseThatALaterSessionHasListed(t *testing.T) {
	t.Parallel()
	setLease := changes.Change{Kind: changes.SetLease, Lease: 7, TTLSeconds: 600}
	for name, test := range map[string]struct {
		laterChanges []changes.Change
		expectedTTL  int64
	}{
		"release 0.4.0": {[]changes.Change{setLease}, 600},
		"reload":        {[]changes.Change{{Kind: changes.BeginSnapshot}, setLease, {Kind: changes.EndSnapshot, Revision: 9}}, 600},
		"no listing":    {[]changes.Change{{Kind: changes.ConfirmLeases}, {Kind: changes.SetLease, Lease: 8, TTLSeconds: 60}}, 0},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := startScriptedSession(t, membertest.StartCluster(t, 1)[0])
			s.endSnapshot()
			put := s.newPut()
			put.Lease = setLease.Lease
			s.executeAction(changes.AppendBatch, changes.Change{Kind: changes.ConfirmLeases}, setLease, put, changes.Change{Kind: changes.Delete, Key: put.Key, Revision: put.Revision + 1})
			s.executeAction(changes.StartSession)
			s.executeAction(changes.AppendBatch, test.laterChanges...)
			s.executeAction(changes.Promote)
			response, err := s.client.TimeToLive(t.Context(), 7)
			require.NoError(t, err)
			require.Equal(t, test.expectedTTL, response.GrantedTTL)
		})
	}
}

// deleteKeysUntilListed returns once a paused follower has a listing of leases that has ended after the call.
func (p *clusterPair) deleteKeysUntilListed() {
	// The second listing starts after the follower has the result of the first.
	countListings := func() float64 {
		families, err := exposition.FetchFamilies(p.t.Context(), http.DefaultClient, p.source.ClientURL)
		require.NoError(p.t, err)
		return families.SumSeries("grpc_server_handled_total", "LeaseLeases")
	}
	expectedCount := countListings() + 2
	require.Eventually(p.t, func() bool {
		putKey(p.t, p.sourceClient, "deleted")
		require.NoError(p.t, getError(p.sourceClient.Delete(p.t.Context(), "deleted")))
		return countListings() >= expectedCount
	}, time.Minute, 100*time.Millisecond)
}

func TestPromotionKeepsALeaseThatOutlivedItsSpooledDeletion(t *testing.T) {
	t.Parallel()
	p := startClusterPair(t)
	unlockedID, revokedID, laterRevokedID := p.grantLeaseWithKeys(600, "unlocked"), p.grantLeaseWithKeys(600, "lock"), p.grantLeaseWithKeys(600, "later")
	resume := p.startPausedFollower()
	deletion, err := p.sourceClient.Delete(t.Context(), "unlocked")
	require.NoError(t, err)
	require.NoError(t, getError(p.sourceClient.Revoke(t.Context(), revokedID)))
	p.deleteKeysUntilListed()
	require.NoError(t, getError(p.sourceClient.Revoke(t.Context(), laterRevokedID)))
	revision := p.stopSourceAfterSpooling()
	resume()
	p.waitForTargetRevision(revision)
	// The last listing can follow revision, and its confirmation then needs another batch.
	p.waitForTargetStatus(func(status changes.Status) bool {
		return int64(status.ConfirmedLeaseRevision) >= deletion.Header.Revision
	})
	p.promoteTarget()
	require.EqualValues(t, 600, p.readTargetTTL(unlockedID))
	require.Zero(t, p.readTargetTTL(revokedID))
	require.Zero(t, p.readTargetTTL(laterRevokedID))
}

func TestPromotionKeepsALeaseWhoseListingFollowsAnUncopiedChangeOfUsers(t *testing.T) {
	t.Parallel()
	p := startClusterPair(t)
	unlockedID, revokedID, laterRevokedID := p.grantLeaseWithKeys(600, "unlocked"), p.grantLeaseWithKeys(600, "lock"), p.grantLeaseWithKeys(600, "later")
	resume := p.startPausedFollower()
	require.NoError(t, getError(p.sourceClient.Delete(t.Context(), "unlocked")))
	require.NoError(t, getError(p.sourceClient.Revoke(t.Context(), revokedID)))
	revision := putKey(t, p.sourceClient, "copied")
	// The second check starts after the follower has the result of the first.
	for range 3 {
		p.putAndWaitForCounter("checked", "grpc_server_handled_total", "AuthStatus")
	}
	// The target gets no later revision without the source.
	require.NoError(t, getError(p.sourceClient.RoleAdd(t.Context(), "role")))
	require.NoError(t, getError(p.sourceClient.Revoke(t.Context(), laterRevokedID)))
	// The first listing may have started before the change.
	p.deleteKeysUntilListed()
	p.deleteKeysUntilListed()
	p.stopSourceAfterSpooling()
	resume()
	p.waitForTargetStatus(func(status changes.Status) bool { return int64(status.ConfirmedLeaseRevision) >= revision })
	p.promoteTarget()
	require.EqualValues(t, 600, p.readTargetTTL(unlockedID))
	require.Zero(t, p.readTargetTTL(revokedID))
	require.EqualValues(t, 600, p.readTargetTTL(laterRevokedID))
}
