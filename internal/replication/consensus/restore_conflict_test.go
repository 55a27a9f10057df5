package consensus

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"levee.example/levee/internal/tools/expectedfailure"
)

const (
	conflictReason = "this restored cluster is suspended"
	// restoredRequestCount is the number of requests in the backup of restoreDisks.
	restoredRequestCount = 50
)

// requireConflict checks that members are suspended for clusterID, and name the remedy.
func (c *testCluster) requireConflict(clusterID uint64, members ...*testMember) {
	c.t.Helper()
	for _, m := range members {
		c.waitForReason(m, conflictReason, fmt.Sprintf("--replaces-cluster-id=%x", clusterID))
		c.requireNoAnswer(m)
	}
}

// waitForClusterMismatch waits until m logs another cluster's refusal, after the first outputOffset bytes of its output.
func (c *testCluster) waitForClusterMismatch(m *testMember, outputOffset int) {
	c.waitUntil(m.name+" is refused", func() bool { return strings.Contains(m.output.String()[outputOffset:], "cluster ID mismatch") })
}

func TestRestoreThatReplacesNoClusterStaysSuspendedDuringItsOutage(t *testing.T) {
	t.Parallel()
	for _, writeCount := range []int{0, 1} {
		t.Run(fmt.Sprint("writeCount=", writeCount), func(t *testing.T) {
			t.Parallel()
			c := newTestCluster(t).startFounders(3)
			restored, healthy, healthyClusterID := c.members[0], c.members[1:], c.members[0].GetStatus().ClusterID
			c.killMembers(c.members...)
			c.reinstallMachines(restored)
			c.configure = setOtherNameAndToken
			c.startRestoredMembers(restored)
			c.proposeRequests(restored, writeCount, 10)
			c.configure = func(*Options) {}
			c.startMembers(healthy...)
			c.proposeRequests(healthy[0], 3, 10)
			c.requireConflict(healthyClusterID, restored)
			c.waitForStoredSuspension(restored)

			c.killMembers(healthy...)
			c.restartFromCrash(restored)
			c.requireNoAnswer(restored)
			c.startMembers(healthy...)
			c.proposeRequests(healthy[0], 1, 10)
			c.requireConflict(healthyClusterID, restored)
			require.NotContains(t, healthy[0].output.String(), "refusing all clients")
			c.killMembers(restored)
			c.wipeDisk(restored)
			c.startMembers(restored)
			c.requireConverged(4)
		})
	}
}

func TestConflictSuspendsTheWholeRestoredClusterUntilTheOperatorReplacesTheOther(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t).startFounders(3)
	dialed, former, formerClusterID := c.members[0], c.members[1:], c.members[0].GetStatus().ClusterID
	c.killMembers(c.members...)
	restored := []*testMember{dialed, c.newMember(), c.newMember()}
	c.startRestoredMembers(restored...)
	c.proposeRequests(dialed, 1, 10)
	c.startMembers(former...)
	c.requireConflict(formerClusterID, restored...)

	// No process that has met the former cluster remains.
	c.killMembers(c.members...)
	c.startMembers(restored[1:]...)
	c.requireConflict(formerClusterID, restored[1:]...)
	require.NoError(t, c.tryLaunch(dialed, func(o *Options) { o.ReplacesClusterID = formerClusterID + 2 }))
	c.waitUntil("the mistyped ID is applied", func() bool { return len(dialed.view.Load().known.PredecessorIDs) > 0 })
	c.requireConflict(formerClusterID, restored...)

	c.rebootMachines(restored...)
	c.restartInPlaceOf(formerClusterID, restored...)
	c.killMembers(restored...)
	c.startMembers(restored...)
	c.requireConverged(restoredRequestCount + 1)
	c.launchMembers(former...)
	c.requireSuspended(former...)
	c.proposeRequests(dialed, 1, 10)
}

// requireMajorityServesBesideAbandonedRestore restores the first of three founders together with the result of getOtherMembers.
// The founders resume. Then the first one's machine returns to the time of the restore, and the other two restart in turn.
func requireMajorityServesBesideAbandonedRestore(t *testing.T, getOtherMembers func(*testCluster) []*testMember) {
	c := startPredecessor(t, 3)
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
	requireMajorityServesBesideAbandonedRestore(t, func(c *testCluster) []*testMember { return []*testMember{c.newMember(), c.newMember()} })
}

func TestImageOfTheOnlyVoterOfAnAbandonedRestoreSuspendsNoStartingVoter(t *testing.T) {
	t.Parallel()
	expectedfailure.Run(t, "has suspended a voter", func(t *testing.T) {
		requireMajorityServesBesideAbandonedRestore(t, func(*testCluster) []*testMember { return nil })
	})
}

func TestUnrelatedClusterThatDialsAReusedAddressSuspendsNoRestore(t *testing.T) {
	t.Parallel()
	expectedfailure.Run(t, "an unrelated cluster has suspended the restore", func(t *testing.T) {
		c := newTestCluster(t).startFounders(3)
		restored, unrelated := c.members[0], c.members[1:]
		c.replacesClusterID = restored.GetStatus().ClusterID + 2
		c.killMembers(c.members...)
		c.reinstallMachines(restored)
		c.startRestoredMembers(restored)
		outputOffset := len(unrelated[0].output.String())
		c.startMembers(unrelated...)
		c.waitForClusterMismatch(unrelated[0], outputOffset)
		requireNever(t, func() bool { return restored.CheckServable() != nil }, testTimeout, 10*time.Millisecond, "an unrelated cluster has suspended the restore")
	})
}
