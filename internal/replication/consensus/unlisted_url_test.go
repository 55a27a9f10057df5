package consensus

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestEmptyFounderAtAnUnlistedPeerURLFoundsNoCluster(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t)
	founder := c.newMember()
	require.NoError(t, c.tryLaunch(founder, changePeerURL, listOnlySelf))
	c.waitUntilServing(founder)
	id := founder.GetStatus().ID
	c.killMembers(founder)
	c.startMembers(founder)
	c.addVoters(2)
	c.reinstallMachines(founder)
	c.wipeDisk(founder)
	require.NoError(t, c.tryLaunch(founder, listOnlySelf, func(o *Options) { o.ElectionTimeout = 10 * DefaultElectionTimeout }))
	c.waitForReason(founder, "member update "+id.String())
	require.NoError(t, c.members[1].UpdateMember(c.newContext(), id, []string{founder.url}))
	c.waitUntilServing(founder)
	require.Equal(t, id, founder.GetStatus().ID)
}

func TestCopyThatIsForcedAtAnotherPeerURLStopsNoOriginalMember(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t).startFounders(3)
	voter, original, copied := c.members[0], c.members[2], c.newMember()
	id := original.GetStatus().ID
	c.killMembers(original)
	// A closed port fails a dial at once, whereas the reserved one of a stopped member delays it.
	require.NoError(t, voter.UpdateMember(c.newContext(), id, []string{"http://127.0.0.1:1"}))
	copied.name, copied.disk = original.name, c.copyDisk(original)
	c.startMembers(copied)
	c.killMembers(copied)
	require.NoError(t, c.tryLaunch(copied, setForceFlag))
	c.waitUntilServing(copied)
	requireNever(t, func() bool { return voter.GetError() != nil || c.members[1].GetError() != nil }, DefaultElectionTimeout, DefaultHeartbeatInterval)
	// A member that joins the copy must not dial the original.
	require.Equal(t, []string{copied.url}, copied.GetMembers()[0].PeerURLs)
}
