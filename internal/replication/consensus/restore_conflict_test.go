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
	// The former members may have resumed while the restored ones were stopped. Once they are suspended, a restart needs no flag.
	c.requireConflict(formerClusterID, restored...)
	c.restartInPlaceOf(formerClusterID, restored...)
	c.killMembers(restored...)
	c.startMembers(restored...)
	c.requireSuspended(former...)
	c.proposeRequests(dialed, 1, 10)
}

// revertToAbandonedRestore restores the first of three founders together with the result of getOtherMembers. The founders resume,
// with --replaces-cluster-id if namesRestore. Then the first one's machine returns to the time of the restore, and it meets the second.
func revertToAbandonedRestore(t *testing.T, namesRestore bool, getOtherMembers func(*testCluster) []*testMember) *testCluster {
	c := startPredecessor(t, 3)
	founders, reverted := c.members, c.members[0]
	c.killMembers(founders...)
	formerDisks := []*testDisk{founders[0].disk, founders[1].disk, founders[2].disk}
	c.startRestoredMembers(append([]*testMember{reverted}, getOtherMembers(c)...)...)
	c.proposeRequests(reverted, 1, 10)
	restoredClusterID := reverted.GetStatus().ClusterID
	c.killMembers(c.members...)
	restoredDisk, restoredStateDirectory := reverted.disk, reverted.stateDirectory
	c.reinstallMachines(reverted)
	for i, m := range founders {
		m.disk = formerDisks[i]
		c.dropPendingConnections(m)
	}
	if namesRestore {
		c.configure = func(o *Options) { o.ReplacesClusterID = restoredClusterID }
	}
	c.startMembers(founders...)
	c.configure = func(*Options) {}
	for _, m := range founders {
		c.waitUntil("the replacement is applied", func() bool { return m.view.Load().known.HasPredecessor(restoredClusterID) == namesRestore })
	}
	c.proposeRequests(reverted, 3, 10)
	c.killMembers(founders...)

	c.rebootMachines(reverted)
	reverted.disk, reverted.stateDirectory = restoredDisk, restoredStateDirectory
	c.dropPendingConnections(reverted)
	outputOffset := len(founders[1].output.String())
	c.launchMembers(reverted, founders[1])
	c.waitForClusterMismatch(founders[1], outputOffset)
	return c
}

func (c *testCluster) requireMajorityServesBesideAbandonedRestore() {
	t, founders, reverted := c.t, c.members, c.members[0]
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
	revertToAbandonedRestore(t, false, func(c *testCluster) []*testMember { return c.members[1:] }).requireMajorityServesBesideAbandonedRestore()
}

func TestImageOfAnAbandonedRestoreWithOtherMembersSuspendsNoStartingVoter(t *testing.T) {
	t.Parallel()
	revertToAbandonedRestore(t, false, func(c *testCluster) []*testMember { return []*testMember{c.newMember(), c.newMember()} }).requireMajorityServesBesideAbandonedRestore()
}

func TestImageOfTheOnlyVoterOfAReplacedRestoreSuspendsNoStartingVoter(t *testing.T) {
	t.Parallel()
	c := revertToAbandonedRestore(t, true, func(*testCluster) []*testMember { return nil })
	c.waitForReason(c.members[0], conflictReason)
	require.Error(t, c.members[0].CheckServable())
	c.requireMajorityServesBesideAbandonedRestore()
}

// Without a record of the return, the image equals a reboot of a restore that was never abandoned.
func TestImageOfTheOnlyVoterOfAnAbandonedRestoreDoesNotServeInPlaceOfAMajority(t *testing.T) {
	t.Parallel()
	c := revertToAbandonedRestore(t, false, func(*testCluster) []*testMember { return nil })
	reverted, founders := c.members[0], c.members[1:]
	restoredClusterID := reverted.GetStatus().ClusterID
	c.launchMembers(founders[1])
	c.requireConflict(c.replacesClusterID, reverted)
	c.restartInPlaceOf(restoredClusterID, founders...)
	c.requireConflict(c.replacesClusterID, reverted)
	c.killMembers(reverted)
	c.requireConverged(3)
}

func TestUnrelatedClusterThatDialsAReusedAddressSuspendsNoCompleteRestore(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t).startFounders(3)
	restored, unrelated := c.members[0], c.members[1:]
	c.replacesClusterID = restored.GetStatus().ClusterID + 2
	c.killMembers(c.members...)
	c.reinstallMachines(restored)
	c.startRestoredMembers(restored)
	for _, completesRestore := range []bool{true, false} {
		c.killMembers(restored)
		require.NoError(t, c.tryLaunch(restored, func(o *Options) { o.CompletesRestore = completesRestore }))
		c.waitUntil("the restore is complete", func() bool { return restored.view.Load().known.IsRestoreComplete })
	}
	outputOffset := len(unrelated[0].output.String())
	c.startMembers(unrelated...)
	c.proposeRequests(unrelated[0], 1, 10)
	c.waitForClusterMismatch(unrelated[0], outputOffset)
	require.NoError(t, restored.CheckServable())
	c.proposeRequests(restored, 1, 10)
	c.proposeRequests(unrelated[0], 1, 10)
}

// The restored member has the same input as in TestRestoreThatReplacesNoClusterStaysSuspendedDuringItsOutage. See journal/explicit-replacement.md.
func TestUnrelatedClusterThatDialsAReusedAddressSuspendsNoRestore(t *testing.T) {
	t.Parallel()
	expectedfailure.Run(t, conflictReason, func(t *testing.T) {
		c := newTestCluster(t).startFounders(3)
		restored, unrelated := c.members[0], c.members[1:]
		c.replacesClusterID = restored.GetStatus().ClusterID + 2
		c.killMembers(c.members...)
		c.reinstallMachines(restored)
		c.configure = setOtherNameAndToken
		c.startRestoredMembers(restored)
		c.configure = func(*Options) {}
		c.startMembers(unrelated...)
		c.proposeRequests(unrelated[0], 1, 10)
		requireNever(t, func() bool { return restored.CheckServable() != nil }, 10*time.Second, 10*time.Millisecond, conflictReason)
	})
}

func TestFormerMemberForcesAClusterOnlyInPlaceOfANamedRestore(t *testing.T) {
	t.Parallel()
	c := startPredecessor(t, 3)
	restored, suspended, stopped := c.members[0], c.members[1], c.members[2]
	c.killMembers(c.members...)
	c.startRestoredMembers(restored)
	restoredClusterID := restored.GetStatus().ClusterID
	remedy := fmt.Sprintf("--replaces-cluster-id=%x", restoredClusterID)
	require.ErrorContains(t, c.tryLaunch(stopped, setForceFlag, func(o *Options) { o.ElectionTimeout = 5 * DefaultElectionTimeout }), remedy)

	c.launchMembers(suspended)
	c.waitForStoredSuspension(suspended)
	c.killMembers(restored, suspended)
	for range 2 {
		require.ErrorContains(t, c.tryLaunch(suspended, setForceFlag), remedy)
	}
	require.NoError(t, c.tryLaunch(suspended, setForceFlag, func(o *Options) { o.ReplacesClusterID = restoredClusterID }))
	c.proposeRequests(suspended, 1, 10)
}

// The cluster in use dials neither of the two restored members that start again.
func TestAbandonedRestoreSuspendsItselfAndNotTheClusterInUse(t *testing.T) {
	t.Parallel()
	for _, namesRestore := range []bool{false, true} {
		t.Run(fmt.Sprint("namesRestore=", namesRestore), func(t *testing.T) {
			t.Parallel()
			c := startPredecessor(t, 3)
			founders, shared, founderDisk := c.members, c.members[0], c.members[0].disk
			c.killMembers(founders...)
			separate := []*testMember{c.newMember(), c.newMember()}
			c.startRestoredMembers(shared, separate[0], separate[1])
			restoredClusterID := shared.GetStatus().ClusterID
			c.killMembers(c.members...)
			restoredDisk := shared.disk
			shared.disk = founderDisk
			for _, m := range c.members {
				c.dropPendingConnections(m)
			}
			if namesRestore {
				c.restartInPlaceOf(restoredClusterID, founders...)
			} else {
				c.startMembers(founders...)
			}
			c.proposeRequests(shared, 3, 10)

			c.launchMembers(separate...)
			c.requireConflict(c.replacesClusterID, separate...)
			c.waitUntil("the suspension is replicated", func() bool { return separate[0].view.Load().known.ConflictingClusterID != 0 })
			c.killMembers(shared)
			shared.disk = restoredDisk
			c.launchMembers(shared)
			c.requireConflict(c.replacesClusterID, shared)
			c.killMembers(shared, separate[0], separate[1])
			c.proposeRequests(founders[1], 1, 10)
			require.NotContains(t, founders[1].output.String(), "refusing all clients")
		})
	}
}
