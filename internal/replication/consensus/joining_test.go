package consensus

import (
	"errors"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"levee.example/levee/internal/replication/consensus/protocol"
)

func joinExistingCluster(options *Options) { options.InitialClusterState = ClusterStateExisting }

func formatWithHostName(peerURL string) string {
	return strings.Replace(peerURL, "127.0.0.1", "localhost", 1)
}

func TestInitialClusterMayNameAnotherHostForTheSameAddress(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t)
	for range 3 {
		m := c.newMember()
		c.initial[m.name] = []string{formatWithHostName(m.url)}
	}
	c.startMembers(c.members...)
	c.proposeRequests(c.members[0], 1, 10)

	// The member finds itself in the running cluster, and so does not force a second one.
	forced := c.members[0]
	clusterID := forced.GetStatus().ClusterID
	c.killMembers(forced)
	require.NoError(t, c.tryLaunch(forced, func(o *Options) { o.ForceNewCluster, o.ElectionTimeout = true, testTimeout }))
	require.Equal(t, clusterID, forced.GetStatus().ClusterID)
}

func TestInitialClusterMustListTheAdvertisedAddress(t *testing.T) {
	for _, listedURL := range []string{"http://localhost:2", "https://localhost:1", "http://127.0.0.2:1"} {
		_, _, err := newInitialState("a", []string{"http://127.0.0.1:1"}, map[string][]string{"a": {listedURL}, "b": {"http://localhost:1"}}, "")
		require.ErrorContains(t, err, "--initial-cluster must list", listedURL)
	}
}

func TestMemberAddMayNameAnotherHostForTheSameAddress(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t).startFounders(1)
	added := c.newMember()
	_, err := c.members[0].AddMember(c.newContext(), []string{formatWithHostName(added.url)}, true)
	require.NoError(t, err)
	require.NoError(t, c.tryLaunch(added, joinExistingCluster))
	c.waitUntilServing(added)
}

// startWithRemovedID gives a new member the identity that it would adopt from a member that has missed its removal. It returns once that member has stopped.
func (c *testCluster) startWithRemovedID() *testMember {
	founder, m := c.members[0], c.newMember()
	removed, err := founder.AddMember(c.newContext(), []string{m.url}, true)
	require.NoError(c.t, err)
	require.Len(c.t, founder.GetMembers(), 2)
	m.disk.identity = protocol.Identity{NodeID: removed.ID, Known: founder.view.Load().known}.Encode()
	require.NoError(c.t, founder.RemoveMember(c.newContext(), removed.ID))
	require.NoError(c.t, c.tryLaunch(m, joinExistingCluster))
	c.waitUntil("the member is refused", func() bool { return errors.Is(m.GetError(), ErrObsoleteIdentity) })
	c.killMembers(m)
	return m
}

func TestEmptyMemberReplacesARemovedID(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t).startFounders(1)
	m := c.startWithRemovedID()
	require.NoError(t, c.tryLaunch(m, joinExistingCluster))
	c.waitUntil("the member stops, because it was not added again", func() bool { return errors.Is(m.GetError(), ErrMemberRemoved) })
	c.killMembers(m)

	added, err := c.members[0].AddMember(c.newContext(), []string{m.url}, true)
	require.NoError(t, err)
	require.NoError(t, c.tryLaunch(m, joinExistingCluster))
	c.waitUntilServing(m)
	require.Equal(t, added.ID, m.GetStatus().ID)
}
