package consensus

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// restoreAsOnlyMembers restores a cluster that consists of members.
func (c *testCluster) restoreAsOnlyMembers(members ...*testMember) {
	c.initial = map[string][]string{}
	for _, m := range members {
		c.initial[m.name] = []string{m.url}
	}
	c.restoreDisks(members...)
}

func TestFormerMajorityStopsWhenItReachesTheRestoredCluster(t *testing.T) {
	t.Parallel()
	c := startPredecessor(t, 3)
	restored, former := c.members[0], c.members[1:]
	c.killMembers(c.members...)
	c.restoreAsOnlyMembers(restored)
	c.startMembers(restored)
	c.launchMembers(former...)
	c.waitUntil("a former voter has reached the restored member", func() bool {
		return former[0].GetError() != nil || strings.Contains(former[0].output.String(), "cluster ID mismatch")
	})
	require.Error(t, former[0].WaitLinearizable(c.newContext()), "both clusters serve")
}

func TestRestoredMinorityDoesNotServeBesideItsRunningCluster(t *testing.T) {
	t.Parallel()
	for _, restoredCount := range []int{1, 2} {
		t.Run(fmt.Sprint("restoredCount=", restoredCount), func(t *testing.T) {
			t.Parallel()
			c := startPredecessor(t, 2*restoredCount+1)
			restored, healthy := c.members[:restoredCount], c.members[restoredCount:]
			c.killMembers(c.members...)
			c.configure = func(o *Options) { o.ElectionTimeout = 5 * DefaultElectionTimeout }
			c.startMembers(healthy...)
			c.proposeRequests(healthy[0], 3, 10)
			c.restoreAsOnlyMembers(restored...)
			c.launchMembers(restored...)
			c.waitUntil("a restored member serves or has met the leader", func() bool {
				status := restored[0].GetStatus()
				return status.IsServing || restored[0].GetError() != nil || strings.Contains(status.WaitingReason, conflictReason)
			})
			require.False(t, restored[0].GetStatus().IsServing)
			for _, m := range healthy {
				require.NoError(t, m.WaitLinearizable(c.newContext()))
				require.EqualValues(t, 3, m.disk.getState().Count)
			}

			c.killMembers(healthy...)
			c.configure = func(*Options) {}
			c.restartInPlaceOf(c.replacesClusterID, restored...)
			c.requireConverged(restoredRequestCount)
		})
	}
}
