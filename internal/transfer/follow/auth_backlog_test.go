package follow_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"levee.example/levee/internal/server/member/membertest"
	"levee.example/levee/internal/tools/expectedfailure"
	"levee.example/levee/internal/transfer/follow"
)

// putAndWaitForAuthCheck returns once a follower with a backlog has stored a check of the users that covers value.
func (p *clusterPair) putAndWaitForAuthCheck(value string) {
	p.putAndWaitForCounter(value, "levee_watch_sent_events_total")
	// The first check may have started before the Put, and the third starts after the follower has the result of the second.
	for range 3 {
		p.putAndWaitForCounter(value, "grpc_server_handled_total", "AuthStatus")
	}
}

func TestStandbyGetsTheBacklogThatPrecedesAChangeOfUsers(t *testing.T) {
	t.Parallel()
	p := startIndependentPairWithAuth(t)
	connection := dialMember(t, p.target)
	resume := p.startPausedFollower()
	p.putAndWaitForAuthCheck("public")
	require.NoError(t, getError(p.sourceClient.UserRevokeRole(t.Context(), "alice", "alice")))
	p.putAndWaitForAuthCheck("secret")
	p.source.Stop()
	resume()
	var value string
	require.Eventually(t, func() bool {
		value, _ = readValue(t, connection, "alice")
		return value != ""
	}, time.Minute, 100*time.Millisecond)
	require.Equal(t, "public", value)
}

func TestStandbyGetsAGrantAfterTheBacklogThatPrecedesIt(t *testing.T) {
	t.Parallel()
	p := startIndependentPairWithAuth(t)
	require.NoError(t, getError(p.sourceClient.UserRevokeRole(t.Context(), "alice", "alice")))
	require.NoError(t, getError(p.sourceClient.Put(t.Context(), "key", "secret")))
	connection, valuesAtGrant := dialMember(t, p.target), make(chan string, 1)
	p.options = p.getOptionsWithHook("users or roles have changed", func() {
		value, _ := readValue(t, connection, "root")
		valuesAtGrant <- value
	})
	// The hook reports only the grant if the first copy is a snapshot, which has the users.
	p.compactSource(putKey(t, p.sourceClient, "other"))
	resume := p.startPausedFollower()
	p.putAndWaitForAuthCheck("public")
	require.NoError(t, getError(p.sourceClient.UserGrantRole(t.Context(), "alice", "alice")))
	p.putAndWaitForAuthCheck("later")
	// The next refresh is due after a second.
	time.Sleep(time.Second)
	resume()
	select {
	case value := <-valuesAtGrant:
		require.Equal(t, "public", value)
	case <-time.After(time.Minute):
		require.FailNow(t, "the follower has not copied the grant")
	}
}

// startPairWithGrantAheadOfDeletion returns a standby without a follower, which has a grant to alice and lacks the earlier deletion of her key.
func startPairWithGrantAheadOfDeletion(t *testing.T) *clusterPair {
	p := startIndependentPairWithAuth(t)
	p.target = membertest.StartCluster(t, 1, "--bcrypt-cost=4", "--max-request-bytes=50000")[0]
	p.options.Target.Endpoints = []string{p.target.ClientURL}
	require.NoError(t, getError(p.sourceClient.UserRevokeRole(t.Context(), "alice", "alice")))
	require.NoError(t, getError(p.sourceClient.Put(t.Context(), "key", "secret")))
	p.compactSource(putKey(t, p.sourceClient, "other"))
	p.followUntil("following the source")
	// The target refuses this Put, which ends the copy within the backlog.
	putRandomValues(t, p.sourceClient, "large/", 1, 1)
	require.NoError(t, getError(p.sourceClient.Delete(t.Context(), "key")))
	require.NoError(t, getError(p.sourceClient.UserGrantRole(t.Context(), "alice", "alice")))
	require.Error(t, getError(follow.Follow(t.Context(), p.options.Options)))
	return p
}

// newChainedPair returns a new cluster whose source is the target of p.
func (p *clusterPair) newChainedPair(flags ...string) *clusterPair {
	chained := newClusterPair(p.t, p.target, membertest.StartCluster(p.t, 1, flags...)[0])
	chained.options.Source, chained.options.Target.User, chained.options.Target.Password = p.options.Target, p.options.Target.User, p.options.Target.Password
	return chained
}

func TestGrantShowsNoValueThatWasDeletedWhileNoFollowerRan(t *testing.T) {
	t.Parallel()
	p := startPairWithGrantAheadOfDeletion(t)
	restartMember(p.target)
	chained := p.newChainedPair("--bcrypt-cost=4")
	chained.followUntil("following the source")
	for _, standby := range []*membertest.Member{p.target, chained.target} {
		connection := dialMember(t, standby)
		value, err := readValue(t, connection, "alice")
		require.Empty(t, value, "alice reads a value that was deleted before her grant")
		require.ErrorContains(t, err, "only the root role can read")
		value, err = readValue(t, connection, "root")
		require.NoError(t, err)
		require.Equal(t, "secret", value)
	}
}

func TestUserReadsOnceTheStandbyHasReachedTheRevisionOfItsUsers(t *testing.T) {
	t.Parallel()
	p := startIndependentPairWithAuth(t)
	p.followUntil("following the source")
	require.NoError(t, getError(p.sourceClient.Put(t.Context(), "key", "public")))
	require.NoError(t, getError(p.sourceClient.RoleAdd(t.Context(), "added")))
	_, stop := startFollowing(t, p.options.Options, p.target)
	defer stop()
	connection := dialMember(t, p.target)
	require.Eventually(t, func() bool {
		value, _ := readValue(t, connection, "alice")
		return value == "public"
	}, time.Minute, 20*time.Millisecond)
}

func TestForcedPromotionShowsNoValueThatWasDeletedBeforeAGrant(t *testing.T) {
	t.Parallel()
	expectedfailure.Run(t, "alice reads a value that was deleted before her grant", func(t *testing.T) {
		p := startPairWithGrantAheadOfDeletion(t)
		require.Contains(t, p.promoteTarget(), "check the recent grants")
		value, _ := readValue(t, dialMember(t, p.target), "alice")
		require.Empty(t, value, "alice reads a value that was deleted before her grant")
	})
}
