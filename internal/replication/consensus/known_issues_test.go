package consensus

import (
	"testing"

	"github.com/stretchr/testify/require"

	"levee.example/levee/internal/tools/expectedfailure"
)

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
