package consensus

import (
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"levee.example/levee/internal/tools/expectedfailure"
)

func TestRebootedFounderWithoutAStateDirectoryWaitsForItsGrownCluster(t *testing.T) {
	expectedfailure.Run(t, "the founder serves a second cluster", func(t *testing.T) {
		t.Setenv("XDG_STATE_HOME", os.DevNull)
		c := newTestCluster(t)
		c.configure = func(o *Options) { o.StateDirectory = "" }
		founder := c.startFounders(1).members[0]
		c.addVoters(2)
		c.rebootMachines(c.members...)
		c.dropPendingConnections(founder)
		c.wipeDisk(founder)
		require.NoError(t, c.tryLaunch(founder, listOnlySelf))
		c.waitUntil("the founder serves or waits for its voters", func() bool {
			status := founder.GetStatus()
			return status.IsServing || strings.Contains(status.WaitingReason, c.members[1].url)
		})
		require.False(t, founder.GetStatus().IsServing, "the founder serves a second cluster")
	})
}

func TestFormerMemberDoesNotStopASoleFounderWithoutReplacedClusterIDs(t *testing.T) {
	t.Parallel()
	expectedfailure.Run(t, `(?s)Received unexpected error:\s+other members continue as cluster`, func(t *testing.T) {
		c := newTestCluster(t).startFounders(1)
		c.addVoters(2)
		survivor, former := c.members[0], c.members[1]
		c.killMembers(c.members...)
		require.NoError(t, c.tryLaunch(survivor, setForceFlag))
		c.proposeRequests(survivor, 1, 10)
		c.restartWithoutReplacedClusterIDs(survivor)
		c.requireRefusedWithoutEffect(former, survivor)
	})
}
