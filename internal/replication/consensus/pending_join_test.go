package consensus

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestPendingJoinCompletesOnceTheSoleVoterHasAReliableRecord(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t).startFounders(1)
	voter, joining := c.members[0], c.newMember()
	added, err := voter.AddMember(c.newContext(), []string{joining.url}, false)
	require.NoError(t, err)
	markerPath := voter.recorder.staleMarkerPath
	c.killMembers(voter)
	require.NoError(t, os.WriteFile(markerPath, nil, 0o600))
	c.startMembers(voter)
	require.NoError(t, c.tryLaunch(joining, func(o *Options) { o.InitialClusterState = ClusterStateExisting }))
	c.proposeRequests(joining, 1, 10)
	require.Contains(t, voter.output.String(), "adds no voter")
	require.True(t, getMember(voter, added.ID).IsJoining)

	c.killMembers(voter)
	require.NoError(t, os.Remove(markerPath))
	c.startMembers(voter)
	c.waitUntil("the member votes", func() bool { return getMember(voter, added.ID).IsVoter() })
}
