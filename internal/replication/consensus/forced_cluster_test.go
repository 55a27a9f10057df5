package consensus

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
)

func setForceFlag(o *Options) { o.ForceNewCluster = true }

// startForcedCluster commits 3 requests on three members, stops them, and commits 1 more in a forced cluster of the first.
func startForcedCluster(t *testing.T) *testCluster {
	c := newTestCluster(t).startFounders(3)
	c.proposeRequests(c.members[0], 3, 10)
	c.requireConverged(3)
	c.killMembers(c.members...)
	require.NoError(t, c.tryLaunch(c.members[0], setForceFlag))
	c.proposeRequests(c.members[0], 1, 10)
	return c
}

func TestMajorityOfAReplacedClusterStopsAndKeepsItsData(t *testing.T) {
	t.Parallel()
	c := startForcedCluster(t)
	c.launchMembers(c.members[1:]...)
	c.requireStoppedAsSecondCluster(c.members[1:]...)
	c.requireConverged(4)

	c.killMembers(c.members[0])
	require.NoError(t, c.tryLaunch(c.members[1], setForceFlag))
	c.requireConverged(3)
}

func TestForcedLearnerDoesNotStopTheVoters(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t).startFounders(2)
	voters, learner := c.members[:2], c.addMember(true)
	c.killMembers(c.members...)
	require.NoError(t, c.tryLaunch(learner, setForceFlag))
	c.startMembers(voters...)
	c.waitUntil("the learner refuses a voter", func() bool { return strings.Contains(voters[0].output.String(), "refused by the peer") })
	c.proposeRequests(voters[0], 1, 10)
}

func TestMemberOfATwiceReplacedClusterDoesNotStopTheSoleVoter(t *testing.T) {
	t.Parallel()
	c := startForcedCluster(t)
	first, second, obsolete := c.members[0], c.members[1], c.members[2]
	c.wipeDisk(second)
	_, err := first.AddMember(c.newContext(), []string{second.url}, false)
	require.NoError(t, err)
	c.startMembers(second)
	c.killMembers(first, second)
	require.NoError(t, c.tryLaunch(second, setForceFlag))
	c.launchMembers(obsolete)
	c.waitUntil("a member stops", func() bool { return obsolete.GetError() != nil || second.GetError() != nil })
	require.NoError(t, second.GetError())
	c.requireStoppedAsSecondCluster(obsolete)
	c.requireConverged(4)
}

func TestForceFlagOnMembersThatStartInSequenceFoundsOneCluster(t *testing.T) {
	t.Parallel()
	c := startForcedCluster(t)
	c.configure = func(o *Options) { o.ForceNewCluster, o.ElectionTimeout = true, 3*DefaultElectionTimeout }
	c.launchMembers(c.members[1:]...)
	c.requireStoppedAsSecondCluster(c.members[1:]...)
	c.requireConverged(4)
}

func TestForceFlagOnMembersThatStartTogetherHasNoEffect(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t).startFounders(3)
	c.killMembers(c.members...)
	c.configure = func(o *Options) { o.ForceNewCluster, o.ElectionTimeout = true, 3*DefaultElectionTimeout }
	var launches errgroup.Group
	for _, m := range c.members {
		launches.Go(func() error { return c.tryLaunch(m) })
	}
	require.NoError(t, launches.Wait())
	c.proposeRequests(c.members[0], 1, 10)
	c.requireConverged(1)
}

func TestForceNewClusterHasNoEffectUnderALeader(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t)
	c.configure = func(o *Options) { o.ElectionTimeout = 3 * DefaultElectionTimeout }
	leader, followers := c.startFounders(3).getRoles()
	c.killMembers(followers[0])
	require.NoError(t, c.tryLaunch(followers[0], setForceFlag))
	c.proposeRequests(leader, 1, 10)
	c.requireConverged(1)
	require.Contains(t, followers[0].output.String(), "stop all members first")
}

func TestForceNewClusterHasNoEffectAfterARestore(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t)
	c.configure = setForceFlag
	c.restoreDisks(c.newMember(), c.newMember())
	for range 2 {
		c.startMembers(c.members...)
		require.Len(t, c.members[0].GetMembers(), 2)
		c.killMembers(c.members...)
	}
}
