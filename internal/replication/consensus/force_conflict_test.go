package consensus

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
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
	logSizeBytes := len(learner.output.String())
	c.launchMembers(learner)
	c.waitUntil("the learner has connected", func() bool {
		return survivor.GetError() != nil || strings.Contains(learner.output.String()[logSizeBytes:], "cluster ID mismatch")
	})
	require.NoError(t, survivor.GetError())
	c.proposeRequests(survivor, 1, 10)
}
