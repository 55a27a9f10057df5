package identity

import (
	"testing"

	"github.com/stretchr/testify/require"

	"levee.example/levee/internal/base/version"
	"levee.example/levee/internal/replication/consensus/membership"
)

const (
	ownID, sourceID, otherID, restoreID = 0xa, 0xb, 0xc, 0xd
	ownNodeID                           = 1
	lifetimeTicks                       = 10
)

func newRestoredCluster() membership.State {
	return membership.State{
		ClusterID: ownID, RestoreID: restoreID, SourceClusterID: sourceID, Format: version.Format4,
		Members: []membership.Member{{ID: 1, PeerURLs: []string{"http://a.invalid:1"}}, {ID: 2, PeerURLs: []string{"http://b.invalid:1"}}},
	}
}

func newServingCaller(clusterID uint64) Caller {
	return Caller{NodeID: 7, ClusterID: clusterID, HasLeader: true, CanVote: true, VoterCount: 3, DialsVoter: true, CanBeSuspended: true}
}

func applyDueChange(t *testing.T, arbiter *Arbiter, cluster membership.State) membership.State {
	arbiter.DeleteObsoleteCauses(cluster, lifetimeTicks)
	change, isDue := arbiter.GetDueChange(cluster)
	require.True(t, isDue)
	cluster, err := cluster.Apply(change)
	require.NoError(t, err)
	arbiter.CompleteChange(change)
	arbiter.DeleteObsoleteCauses(cluster, 0)
	return cluster
}

func TestServingCallerLeavesExactlyOneClusterServing(t *testing.T) {
	type input struct {
		cluster            membership.State
		caller             Caller
		isDirectoryCurrent bool
	}
	for name, test := range map[string]struct {
		configure func(*input)
		expected  Verdict
	}{
		"source of the backup":          {func(*input) {}, VerdictSuspendCaller},
		"cluster of the flag":           {func(i *input) { i.cluster.PredecessorIDs, i.caller.ClusterID = []uint64{otherID}, otherID }, VerdictSuspendCaller},
		"source despite the flag":       {func(i *input) { i.cluster.PredecessorIDs = []uint64{otherID} }, VerdictCallerContinues},
		"third cluster":                 {func(i *input) { i.caller.ClusterID = otherID }, VerdictCallerContinues},
		"restore of an etcd snapshot":   {func(i *input) { i.cluster.SourceClusterID = 0 }, VerdictCallerContinues},
		"source before the founding":    {func(i *input) { i.cluster.ClusterID = restoreID }, VerdictCallerContinues},
		"source of an earlier release":  {func(i *input) { i.caller.CanBeSuspended = false }, VerdictCallerContinues},
		"possibly abandoned restore":    {func(i *input) { i.isDirectoryCurrent = false }, VerdictCallerContinues},
		"source that has replaced it":   {func(i *input) { i.caller.PredecessorIDs = []uint64{ownID} }, VerdictCallerContinues},
		"source after the completion":   {func(i *input) { i.cluster.IsRestoreComplete = true }, VerdictSuspendCaller},
		"other after the completion":    {func(i *input) { i.cluster.IsRestoreComplete, i.caller.ClusterID = true, otherID }, VerdictUnrelated},
		"call for a learner":            {func(i *input) { i.caller.DialsVoter = false }, VerdictUnrelated},
		"caller without a cluster ID":   {func(i *input) { i.caller.ClusterID = 0 }, VerdictUnrelated},
		"cluster that was not restored": {func(i *input) { i.cluster.RestoreID = 0 }, VerdictUnrelated},
	} {
		arbiter, in := NewArbiter(ownNodeID, Record{}, Start{FoundsRestore: true}, lifetimeTicks), input{newRestoredCluster(), newServingCaller(sourceID), true}
		test.configure(&in)
		require.Equal(t, test.expected, arbiter.ObserveCaller(in.cluster, in.isDirectoryCurrent, in.caller, 0), name)
		restarted := NewArbiter(ownNodeID, arbiter.GetRecord(), Start{}, lifetimeTicks)
		restarted.DeleteObsoleteCauses(in.cluster, 100*lifetimeTicks)
		require.Equal(t, test.expected == VerdictCallerContinues, restarted.FindSuspensionReason(in.cluster, false) != "", name)
	}
}

func TestCallersWithoutALeaderServeOnlyAsAMajority(t *testing.T) {
	for name, test := range map[string]struct {
		second        Caller
		intervalTicks int64
		isServing     bool
	}{
		"majority":                {second: Caller{NodeID: 8, ClusterID: otherID, CanVote: true, VoterCount: 3}, intervalTicks: lifetimeTicks, isServing: true},
		"expired handshake":       {second: Caller{NodeID: 8, ClusterID: otherID, CanVote: true, VoterCount: 3}, intervalTicks: lifetimeTicks + 1},
		"same caller":             {second: Caller{NodeID: 7, ClusterID: otherID, CanVote: true, VoterCount: 3}},
		"caller that cannot vote": {second: Caller{NodeID: 8, ClusterID: otherID, VoterCount: 3}},
		"another cluster":         {second: Caller{NodeID: 8, ClusterID: sourceID, CanVote: true, VoterCount: 3}},
	} {
		tracker := NewCallerTracker(lifetimeTicks)
		require.False(t, tracker.ConfirmServingCluster(Caller{NodeID: 7, ClusterID: otherID, CanVote: true, VoterCount: 3}, 0))
		require.Equal(t, test.isServing, tracker.ConfirmServingCluster(test.second, test.intervalTicks), name)
	}
}

func TestConflictWithThePredecessorLastsUntilTheFlagNamesIt(t *testing.T) {
	arbiter, cluster, caller := NewArbiter(ownNodeID, Record{}, Start{}, lifetimeTicks), newRestoredCluster(), newServingCaller(sourceID)
	arbiter.ObserveCaller(cluster, false, caller, 0)
	cluster = applyDueChange(t, &arbiter, cluster)
	require.Zero(t, arbiter.GetRecord())
	require.Contains(t, arbiter.FindSuspensionReason(cluster, false), "--replaces-cluster-id=b")
	require.Equal(t, VerdictCallerContinues, arbiter.ObserveCaller(cluster, true, caller, 0), "both clusters are suspended")

	arbiter = NewArbiter(ownNodeID, arbiter.GetRecord(), Start{ReplacesClusterID: sourceID}, lifetimeTicks)
	require.Equal(t, VerdictSuspendCaller, arbiter.ObserveCaller(cluster, true, caller, 0))
	cluster = applyDueChange(t, &arbiter, cluster)
	require.Empty(t, arbiter.FindSuspensionReason(cluster, false))
	_, isDue := arbiter.GetDueChange(cluster)
	require.False(t, isDue)
}

func TestFlagEndsNoConflictWithARunningClusterThatCannotBeSuspended(t *testing.T) {
	arbiter, cluster, caller := NewArbiter(ownNodeID, Record{}, Start{ReplacesClusterID: otherID}, lifetimeTicks), newRestoredCluster(), newServingCaller(otherID)
	cluster.ConflictingClusterID, caller.CanBeSuspended = otherID, false
	arbiter.ObserveCaller(cluster, true, caller, 0)
	arbiter.DeleteObsoleteCauses(cluster, 0)
	cluster = applyDueChange(t, &arbiter, cluster)
	require.NotEmpty(t, arbiter.FindSuspensionReason(cluster, false))
	require.EqualValues(t, otherID, applyDueChange(t, &arbiter, cluster).ConflictingClusterID)
}

func TestConflictBeforeFormat4ReachesTheLeaderOnlyAsAReport(t *testing.T) {
	follower, leader, cluster := NewArbiter(ownNodeID, Record{}, Start{}, lifetimeTicks), NewArbiter(ownNodeID, Record{}, Start{}, lifetimeTicks), newRestoredCluster()
	cluster.Format = version.Format3
	follower.ObserveCaller(cluster, true, newServingCaller(otherID), 0)
	follower.DeleteObsoleteCauses(cluster, lifetimeTicks)
	_, isDue := follower.GetDueChange(cluster)
	require.False(t, isDue)
	leader.SetReport(2, follower.GetReport(), 0)
	require.NotEmpty(t, leader.FindSuspensionReason(cluster, true))
	leader.SetReport(2, Report{}, 0)
	require.Empty(t, leader.FindSuspensionReason(cluster, true))
}

func TestOnlyARecentConflictWithoutAMajorityIsRetracted(t *testing.T) {
	for name, test := range map[string]struct {
		areVoters      bool
		retractingIDs  []membership.NodeID
		retractionTick int64
		isSuspended    bool
	}{
		"learners of a stopped cluster": {retractingIDs: []membership.NodeID{7, 8}, retractionTick: lifetimeTicks - 1},
		"one learner keeps its leader":  {retractingIDs: []membership.NodeID{7}, isSuspended: true},
		"later outage":                  {retractingIDs: []membership.NodeID{7, 8}, retractionTick: lifetimeTicks, isSuspended: true},
		"majority":                      {areVoters: true, retractingIDs: []membership.NodeID{7, 8}, isSuspended: true},
	} {
		arbiter, cluster, caller := NewArbiter(ownNodeID, Record{}, Start{}, lifetimeTicks), newRestoredCluster(), newServingCaller(otherID)
		caller.CanVote = test.areVoters
		for _, caller.NodeID = range []membership.NodeID{7, 8} {
			arbiter.ObserveCaller(cluster, true, caller, 0)
			require.NotEmpty(t, arbiter.FindSuspensionReason(cluster, false), name)
		}
		arbiter.DeleteObsoleteCauses(cluster, test.retractionTick)
		caller.HasLeader, caller.CanVote = false, false
		for _, caller.NodeID = range test.retractingIDs {
			arbiter.ObserveCaller(cluster, true, caller, test.retractionTick)
		}
		require.Equal(t, test.isSuspended, arbiter.FindSuspensionReason(cluster, false) != "", name)
	}
}

func TestMarkedVoterSuspendsEveryMemberUntilItMoves(t *testing.T) {
	dialer, other, cluster := NewArbiter(ownNodeID, Record{}, Start{}, lifetimeTicks), NewArbiter(ownNodeID, Record{}, Start{}, lifetimeTicks), newRestoredCluster()
	dialer.AddRestoredVoter(cluster, 2, otherID)
	delayedChange, _ := dialer.GetDueChange(cluster)
	cluster = applyDueChange(t, &dialer, cluster)
	_, isDue := dialer.GetDueChange(cluster)
	require.False(t, isDue)
	for _, peerURL := range []string{"http://b.invalid:1", "http://moved.invalid:1"} {
		require.Contains(t, other.FindSuspensionReason(cluster, false), "--replaces-cluster-id=c")
		var err error
		cluster, err = cluster.Apply(membership.Change{Kind: membership.ChangeUpdate, Member: membership.Member{ID: 2, PeerURLs: []string{peerURL}}})
		require.NoError(t, err)
	}
	require.Empty(t, other.FindSuspensionReason(cluster, false))
	_, err := cluster.Apply(delayedChange)
	require.ErrorContains(t, err, "moved.invalid")
}

func TestRestartedRestoreSuspendsItselfOnceItHasInterruptedAMajority(t *testing.T) {
	cluster, caller := newRestoredCluster(), newServingCaller(sourceID)
	caller.HasLeader = false
	var record Record
	for _, caller.NodeID = range []membership.NodeID{7, 7, 8} {
		require.Zero(t, record.ConflictingClusterID)
		arbiter := NewArbiter(ownNodeID, record, Start{}, lifetimeTicks)
		require.Equal(t, VerdictSuspendCaller, arbiter.ObserveCaller(cluster, true, caller, 0))
		record = arbiter.GetRecord()
	}
	require.EqualValues(t, sourceID, record.ConflictingClusterID)
	arbiter := NewArbiter(ownNodeID, record, Start{ReplacesClusterID: sourceID}, lifetimeTicks)
	require.Equal(t, VerdictSuspendCaller, arbiter.ObserveCaller(cluster, true, caller, 0))
	require.Empty(t, arbiter.FindSuspensionReason(cluster, false))
	require.Empty(t, arbiter.GetRecord().InterruptedVoters)
}

func TestLeftoverFlagLetsNoAbandonedRestoreServe(t *testing.T) {
	start, caller := Start{ReplacesClusterID: sourceID}, newServingCaller(sourceID)
	arbiter := NewArbiter(ownNodeID, Record{}, start, lifetimeTicks)
	cluster := applyDueChange(t, &arbiter, newRestoredCluster())
	restarted := NewArbiter(ownNodeID, arbiter.GetRecord(), start, lifetimeTicks)
	restarted.ObserveCaller(cluster, true, caller, 0)
	require.NotEmpty(t, restarted.FindSuspensionReason(cluster, false))

	caller.PredecessorIDs = []uint64{ownID}
	require.Equal(t, VerdictCallerContinues, arbiter.ObserveCaller(cluster, true, caller, 0))
	require.NotEmpty(t, arbiter.FindSuspensionReason(cluster, false))
}

// newRestoreCaller returns a member without a quorum of a restore of the cluster ownID. If hasReturned, the operator has since chosen that restore again.
func newRestoreCaller(t *testing.T, hasReturned bool) Caller {
	restore := membership.State{ClusterID: otherID, RestoreID: restoreID, SourceClusterID: ownID, FoundingPredecessorID: ownID, Format: version.Format5}
	if hasReturned {
		arbiter := NewArbiter(7, Record{}, Start{ReplacesClusterID: ownID}, lifetimeTicks)
		require.Zero(t, arbiter.GetFoundingPredecessorID(restore), "a due replacement is not presented")
		restore = applyDueChange(t, &arbiter, restore)
	}
	arbiter := NewArbiter(7, Record{}, Start{}, lifetimeTicks)
	return Caller{
		NodeID: 7, ClusterID: otherID, VoterCount: 3, DialsVoter: true, CanBeSuspended: true,
		PredecessorIDs: arbiter.ListPredecessorIDs(restore), FoundingPredecessorID: arbiter.GetFoundingPredecessorID(restore),
	}
}

func TestAbandonedRestoreSuspendsNoRestoredCluster(t *testing.T) {
	t.Parallel()
	cluster := newRestoredCluster()
	cluster.IsRestoreComplete = true
	arbiter := NewArbiter(ownNodeID, Record{}, Start{ReplacesClusterID: otherID}, lifetimeTicks)
	cluster = applyDueChange(t, &arbiter, cluster)
	abandoned := newRestoreCaller(t, false)
	for _, arbiter := range []Arbiter{arbiter, NewArbiter(ownNodeID, Record{}, Start{}, lifetimeTicks)} {
		for _, abandoned.CanVote = range []bool{false, true} {
			require.Equal(t, VerdictSuspendCaller, arbiter.ObserveCaller(cluster, true, abandoned, 0))
			arbiter.ObserveAcceptor(cluster, abandoned)
			require.Empty(t, arbiter.FindSuspensionReason(cluster, false), "the abandoned restore has suspended the cluster in use")
		}
	}
}

func TestRestoreSuspendsItsPredecessorUnlessThatHasTheLaterStatement(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		isAbandoned, hasReturned, hasLeader bool
	}{
		"restore that was never abandoned":          {},
		"operator has returned to the restore":      {isAbandoned: true, hasReturned: true},
		"restore has served again without the flag": {isAbandoned: true, hasLeader: true},
	} {
		arbiter, cluster, caller := NewArbiter(ownNodeID, Record{}, Start{}, lifetimeTicks), newRestoredCluster(), newRestoreCaller(t, test.hasReturned)
		if caller.HasLeader = test.hasLeader; test.isAbandoned {
			cluster.PredecessorIDs = []uint64{sourceID, otherID}
		}
		arbiter.ObserveCaller(cluster, true, caller, 0)
		require.NotEmpty(t, arbiter.FindSuspensionReason(cluster, false), name)
	}
}
