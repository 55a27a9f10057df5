package consensus

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"levee.example/levee/internal/replication/consensus/membership"
	"levee.example/levee/internal/replication/consensus/protocol"
	"levee.example/levee/internal/tools/expectedfailure"
)

// editClusterState changes both stored copies of a stopped member's cluster state.
func (c *testCluster) editClusterState(m *testMember, edit func(*membership.State)) {
	identity, err := protocol.ReadIdentity(m.disk)
	require.NoError(c.t, err)
	applied, err := membership.DecodeState(m.disk.state.ClusterState)
	require.NoError(c.t, err)
	edit(&identity.Known)
	edit(&applied)
	m.disk.identity, m.disk.state.ClusterState = identity.Encode(), applied.Encode()
}

// waitForClusterMismatch waits until m logs another cluster's refusal, after the first outputOffset bytes of its output.
func (c *testCluster) waitForClusterMismatch(m *testMember, outputOffset int) {
	c.waitUntil(m.name+" is refused", func() bool { return strings.Contains(m.output.String()[outputOffset:], "cluster ID mismatch") })
}

// requireSuspensionDespiteEarlierClock restores a backup without a source on one of three founders, with a clock that is an hour behind.
func requireSuspensionDespiteEarlierClock(t *testing.T, hasClusterRecord bool) {
	c := newTestCluster(t).startFounders(3)
	restored, former := c.members[0], c.members[1:]
	c.killMembers(c.members...)
	if !hasClusterRecord {
		c.reinstallMachines(restored)
	}
	c.startRestoredMembers(restored)
	c.proposeRequests(restored, 1, 10)
	c.killMembers(restored)
	c.editClusterState(restored, func(state *membership.State) {
		state.FoundingTime -= time.Hour.Microseconds()
		state.BranchTime = state.FoundingTime
	})
	c.startMembers(c.members...)
	c.waitForClusterMismatch(former[0], 0)
	require.False(t, restored.WaitLinearizable(c.newContext()) == nil && former[0].WaitLinearizable(c.newContext()) == nil, "both clusters serve")
	c.requireSuspended(former...)
	c.proposeRequests(restored, 1, 10)
}

func TestRestoreOfAnotherClustersBackupWithAnEarlierClockSuspendsOneCluster(t *testing.T) {
	t.Parallel()
	requireSuspensionDespiteEarlierClock(t, true)
}

func TestRestoreWithAnEarlierClockAndNoClusterRecordSuspendsOneCluster(t *testing.T) {
	t.Parallel()
	expectedfailure.Run(t, "both clusters serve", func(t *testing.T) { requireSuspensionDespiteEarlierClock(t, false) })
}

// requireMajorityServesBesideAbandonedRestore restores the first of three founders together with the result of getOtherMembers.
// The founders resume. Then the first one's machine returns to the time of the restore, and the other two restart in turn.
func requireMajorityServesBesideAbandonedRestore(t *testing.T, getOtherMembers func(*testCluster) []*testMember) {
	c := newTestCluster(t).startFounders(3)
	founders, reverted := c.members, c.members[0]
	c.killMembers(founders...)
	formerDisks := []*testDisk{founders[0].disk, founders[1].disk, founders[2].disk}
	c.startRestoredMembers(append([]*testMember{reverted}, getOtherMembers(c)...)...)
	c.proposeRequests(reverted, 1, 10)
	c.killMembers(c.members...)
	restoredDisk, restoredStateDirectory := reverted.disk, reverted.stateDirectory
	c.reinstallMachines(reverted)
	for i, m := range founders {
		m.disk = formerDisks[i]
		c.dropPendingConnections(m)
	}
	c.startMembers(founders...)
	c.proposeRequests(reverted, 3, 10)
	c.killMembers(founders...)

	c.rebootMachines(reverted)
	reverted.disk, reverted.stateDirectory = restoredDisk, restoredStateDirectory
	c.dropPendingConnections(reverted)
	outputOffset := len(founders[1].output.String())
	c.launchMembers(reverted, founders[1])
	c.waitForClusterMismatch(founders[1], outputOffset)
	require.NoError(t, founders[1].CheckServable(), "a member without a quorum has suspended a voter")
	c.startMembers(founders[2])
	node := reverted.Node
	require.NoError(t, founders[1].WaitLinearizable(c.newContext()))
	requireNever(t, func() bool { return node.GetError() != nil }, 2*time.Second, 10*time.Millisecond, "the member has not waited for its voters")
	c.killMembers(reverted)
	c.requireConverged(3)
}

func TestImageOfAnAbandonedRestoreSuspendsNoStartingVoter(t *testing.T) {
	t.Parallel()
	requireMajorityServesBesideAbandonedRestore(t, func(c *testCluster) []*testMember { return c.members[1:] })
}

func TestImageOfAnAbandonedRestoreWithOtherMembersSuspendsNoStartingVoter(t *testing.T) {
	t.Parallel()
	expectedfailure.Run(t, "a member without a quorum has suspended a voter", func(t *testing.T) {
		requireMajorityServesBesideAbandonedRestore(t, func(c *testCluster) []*testMember { return []*testMember{c.newMember(), c.newMember()} })
	})
}
