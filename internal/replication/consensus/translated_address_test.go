package consensus

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// The peers reach the member at its listed URL, while it advertises another one.
func TestForceNewClusterHasNoEffectBehindAddressTranslation(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t).startFounders(3)
	forced := c.members[0]
	c.killMembers(forced)
	c.proposeRequests(c.members[1], 3, 10)
	require.NoError(t, c.tryLaunch(forced, setForceFlag, changePeerURL, func(o *Options) { o.ElectionTimeout = 10 * DefaultElectionTimeout }))
	require.Contains(t, forced.output.String(), "--force-new-cluster has no effect")
	c.requireConverged(3)
}
