package follow_test

import (
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"

	"levee.example/levee/internal/tools/exposition"
	"levee.example/levee/internal/transfer/follow"
	"levee.example/levee/internal/write/changes"
)

func (p *clusterPair) grantLeaseWithKeys(ttlSeconds int64, keys ...string) clientv3.LeaseID {
	grant, err := p.sourceClient.Grant(p.t.Context(), ttlSeconds)
	require.NoError(p.t, err)
	for _, key := range keys {
		putKey(p.t, p.sourceClient, key, clientv3.WithLease(grant.ID))
	}
	return grant.ID
}

// readTargetTTL returns the granted seconds, or zero if the lease does not exist.
func (p *clusterPair) readTargetTTL(id clientv3.LeaseID) int64 {
	response, err := p.targetClient.TimeToLive(p.t.Context(), id)
	require.NoError(p.t, err)
	return response.GrantedTTL
}

// stopSourceAfterSpooling returns a revision that follows all earlier writes, and that the follower can copy without the source.
func (p *clusterPair) stopSourceAfterSpooling() (revision int64) {
	revision = putKey(p.t, p.sourceClient, "last")
	p.putAndWaitForCounter("spooled", "levee_watch_sent_events_total")
	// The second check starts after the follower has the result of the first.
	for range 2 {
		p.putAndWaitForCounter("spooled", "grpc_server_handled_total", "AuthStatus")
	}
	p.source.Stop()
	return revision
}

func (p *clusterPair) waitForTargetRevision(revision int64) {
	p.waitForTargetStatus(func(status changes.Status) bool { return int64(status.Revision) >= revision })
}

func TestForcedPromotionHasAllOfARevokeOrNone(t *testing.T) {
	t.Parallel()
	p := startClusterPair(t)
	revokedID, sharedID, keylessID := p.grantLeaseWithKeys(600, "lock"), p.grantLeaseWithKeys(600, "deleted", "kept"), p.grantLeaseWithKeys(600)
	resume := p.startPausedFollower()
	require.NoError(t, getError(p.sourceClient.Revoke(t.Context(), revokedID)))
	require.NoError(t, getError(p.sourceClient.Delete(t.Context(), "deleted")))
	revision := p.stopSourceAfterSpooling()
	resume()
	p.waitForTargetRevision(revision)
	p.restartTargetAndPromote()
	require.Zero(t, p.readTargetTTL(revokedID))
	require.EqualValues(t, 600, p.readTargetTTL(sharedID))
	require.EqualValues(t, 600, p.readTargetTTL(keylessID))
}

// waitForSourceListing returns once the target has the result of a listing of leases that has started after the call.
func (p *clusterPair) waitForSourceListing() {
	// The first listing may have started earlier, and the third starts after the target has the result of the second.
	countListings := func() float64 {
		families, err := exposition.FetchFamilies(p.t.Context(), http.DefaultClient, p.source.ClientURL)
		require.NoError(p.t, err)
		return families.SumSeries("grpc_server_handled_total", "LeaseLeases")
	}
	expectedCount := countListings() + 3
	require.Eventually(p.t, func() bool { return countListings() >= expectedCount }, time.Minute, 20*time.Millisecond)
}

func TestForcedPromotionOfAStandbysStandbyHasAllOfARevokeOrNone(t *testing.T) {
	t.Parallel()
	p := startClusterPair(t)
	revokedID, unlockedID := p.grantLeaseWithKeys(600, "lock"), p.grantLeaseWithKeys(600, "unlocked")
	p.followUntil("following the source")
	chained := p.newChainedPair()
	chained.followUntil("following the source")
	require.NoError(t, getError(p.sourceClient.Delete(t.Context(), "unlocked")))
	confirmedRevision := putKey(t, p.sourceClient, "confirmed")
	_, stop := startFollowing(t, p.options.Options, p.target)
	p.waitForTargetStatus(func(status changes.Status) bool { return int64(status.ConfirmedLeaseRevision) >= confirmedRevision })
	stop()
	// The batch of the second standby must end before the revoke, because it is confirmed as a whole.
	_, stop = startFollowing(t, chained.options.Options, chained.target)
	chained.waitForTargetRevision(confirmedRevision)
	stop()

	resume := p.startPausedFollower()
	require.NoError(t, getError(p.sourceClient.Revoke(t.Context(), revokedID)))
	revision := p.stopSourceAfterSpooling()
	resume()
	p.waitForTargetRevision(revision)
	_, stop = startFollowing(t, chained.options.Options, chained.target)
	chained.waitForTargetRevision(revision)
	chained.waitForSourceListing()
	stop()
	chained.promoteTarget()
	require.Zero(t, chained.readTargetTTL(revokedID))
	require.EqualValues(t, 600, chained.readTargetTTL(unlockedID))
}

// restartTargetAndPromote shows that the promotion needs only the target's stored state.
func (p *clusterPair) restartTargetAndPromote() {
	restartMember(p.target)
	p.promoteTarget()
}

func TestCutoverKeepsALeaseWhoseLastKeyWasJustDeleted(t *testing.T) {
	t.Parallel()
	p := startClusterPair(t)
	id := p.grantLeaseWithKeys(600, "lock")
	require.NoError(t, getError(follow.CutOver(t.Context(), p.getOptionsWithHook("fencing the source", func() {
		require.NoError(t, getError(p.sourceClient.Delete(t.Context(), "lock")))
	}))))
	require.EqualValues(t, 600, p.readTargetTTL(id))
}

func TestSpooledKeyKeepsItsTTLAfterTheLossOfTheSource(t *testing.T) {
	t.Parallel()
	p := startClusterPair(t)
	resume := p.startPausedFollower()
	id := p.grantLeaseWithKeys(3600, "leased")
	p.putAndWaitForCounter("spooled", "grpc_server_handled_total", "LeaseTimeToLive")
	revision := p.stopSourceAfterSpooling()
	resume()
	p.waitForTargetRevision(revision)
	p.promoteTarget()
	require.EqualValues(t, 3600, p.readTargetTTL(id))
}

func TestRefreshThatLosesTheSourceDoesNotBlockTheSpool(t *testing.T) {
	t.Parallel()
	p := startClusterPair(t)
	_, stop := startFollowing(t, p.options.Options, p.target)
	defer stop()
	p.waitForTargetStatus(func(status changes.Status) bool { return status.Phase == changes.Streaming && status.RenewalCount > 3 })
	// The phase begins before the first refresh.
	p.waitForSourceListing()
	p.target.Stop()
	// The next refresh starts within a second, gets an answer from the source, and waits for the target.
	time.Sleep(2 * time.Second)
	revision := p.stopSourceAfterSpooling()
	p.target.Start()
	p.targetClient = p.target.NewClient()
	p.waitForTargetRevision(revision)
}
