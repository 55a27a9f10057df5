package consensus

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"levee.example/levee/internal/replication/consensus/protocol"
)

func TestForceNewClusterHasNoEffectUnderALeaderThatJoinedLater(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t).startFounders(1)
	founder := c.members[0]
	oldDisk := c.copyDisk(founder)
	c.addVoters(2)
	c.killMembers(founder)
	c.proposeRequests(c.members[1], 3, 10)
	founder.disk = oldDisk
	require.NoError(t, c.tryLaunch(founder, setForceFlag, func(o *Options) { o.ElectionTimeout = 5 * DefaultElectionTimeout }))
	require.Contains(t, founder.output.String(), "--force-new-cluster has no effect")
	c.killMembers(founder)
	c.startMembers(founder)
	c.requireConverged(3)
}

func TestLearnerFromBeforeARestoreDoesNotStopTheForcedMember(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t).startFounders(1)
	survivor, learner := c.members[0], c.addMember(true)
	c.killMembers(learner)
	delete(c.initial, learner.name)
	c.restoreDisks(survivor)
	c.startMembers(survivor)
	c.killMembers(survivor)
	require.NoError(t, c.tryLaunch(survivor, setForceFlag))
	c.requireRefusedWithoutEffect(learner, survivor)
}

func (c *testCluster) requireRefusedWithoutEffect(former, survivor *testMember) {
	logSizeBytes := len(former.output.String())
	c.launchMembers(former)
	c.waitUntil("the former member has connected", func() bool {
		return survivor.GetError() != nil || strings.Contains(former.output.String()[logSizeBytes:], "cluster ID mismatch")
	})
	require.NoError(c.t, survivor.GetError())
	c.proposeRequests(survivor, 1, 10)
}

// restartWithoutReplacedClusterIDs imitates release 0.1.0, which did not store which cluster a forced one replaces.
func (c *testCluster) restartWithoutReplacedClusterIDs(survivor *testMember) {
	c.killMembers(survivor)
	identity, err := protocol.ReadIdentity(survivor.disk)
	require.NoError(c.t, err)
	identity.Known.ReplacedClusterIDs, identity.Known.FoundingTime = nil, 0
	survivor.disk.identity, survivor.disk.state.ClusterState = identity.Encode(), identity.Known.Encode()
	c.startMembers(survivor)
}

func TestFormerMemberDoesNotStopASurvivorWithoutReplacedClusterIDs(t *testing.T) {
	t.Parallel()
	c := startForcedCluster(t)
	survivor, former := c.members[0], c.members[1]
	c.restartWithoutReplacedClusterIDs(survivor)
	c.requireRefusedWithoutEffect(former, survivor)
}

func TestFormerMemberDoesNotStopASoleFounderWithoutReplacedClusterIDs(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t).startFounders(1)
	c.addVoters(2)
	survivor, former := c.members[0], c.members[1]
	c.killMembers(c.members...)
	require.NoError(t, c.tryLaunch(survivor, setForceFlag))
	c.proposeRequests(survivor, 1, 10)
	c.restartWithoutReplacedClusterIDs(survivor)
	c.requireRefusedWithoutEffect(former, survivor)

	// The survivor's state equals that of a second cluster, which must not serve beside a majority of the first.
	c.launchMembers(c.members[2])
	c.requireStoppedAsSecondCluster(survivor)
}
