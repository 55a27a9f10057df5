// Package identity decides which of two clusters serves when a member of one dials a restored member of the other.
// It compares only cluster IDs that the operator or the backup has given, and has no goroutines, clock or I/O.
//
// A restored member suspends the callers of its predecessor. If any cluster serves and is not suspended in that
// way, the restored cluster suspends itself. It also does so if its predecessor may have resumed while it was stopped.
// A suspended member replicates and votes, and fails every request.
// See journal/explicit-replacement.md.
package identity

import (
	"cmp"
	"maps"
	"slices"

	"levee.example/levee/internal/base/version"
	"levee.example/levee/internal/replication/consensus/membership"
)

// Record is the part of an Arbiter's state that the member stores in its data directory. Its slices are immutable.
type Record struct {
	// ConflictingClusterID is a serving cluster that has dialed this restored member as a voter.
	// It is reset once membership.State.ConflictingClusterID has the same value.
	ConflictingClusterID uint64          `json:",omitempty"`
	RestoredVoters       []RestoredVoter `json:",omitempty"`
	// AppliedReplacementID is a Start.ReplacesClusterID that has taken effect. It is ignored until a Start lacks it, because a machine image keeps its flags.
	AppliedReplacementID uint64 `json:",omitempty"`
	// InterruptedVoters could vote until this member suspended them, in a process whose Start did not name their cluster.
	InterruptedVoters []InterruptedVoter `json:",omitempty"`
}

// Start is what the operator has stated by starting this process.
type Start struct {
	// ReplacesClusterID is --replaces-cluster-id, and CompletesRestore is --complete-restore.
	ReplacesClusterID uint64
	CompletesRestore  bool
	// FoundsRestore is true if the data directory was restored, and has not served.
	FoundsRestore bool
}

// Verdict is the result of a handshake with a member of another cluster.
type Verdict int

const (
	// VerdictUnrelated means that this cluster was not restored, or that the caller expects no voter at this address.
	VerdictUnrelated Verdict = iota
	// VerdictSuspendCaller means that the answer must suspend the caller.
	VerdictSuspendCaller
	// VerdictCallerContinues means that this cluster is suspended if the caller's serves, now or at a later handshake.
	VerdictCallerContinues
)

// Arbiter owns the causes of one member's suspension. Each cluster parameter is the
// newest state that the member knows, and each now is in ticks. It is not safe for concurrent use.
type Arbiter struct {
	ownID  membership.NodeID
	record Record
	// retractableUntil is the tick until which record.ConflictingClusterID can be retracted, or zero.
	// A member still presents HasLeader for up to an election timeout after its last voter has stopped.
	retractableUntil int64
	callers          CallerTracker
	// reports has the unexpired Report of each member that has sent this leader a cause.
	reports []receivedReport
	// returnedAt has the tick at which each voter of record.RestoredVoters has connected, for lifetimeTicks.
	returnedAt map[membership.NodeID]int64
	start      Start
	// isReplacementDue is true until the ChangeReplace for start.ReplacesClusterID is applied.
	isReplacementDue bool
}

// NewArbiter continues from stored, without the causes that name start.ReplacesClusterID.
// A handshake or a Report counts for lifetimeTicks.
func NewArbiter(ownID membership.NodeID, stored Record, start Start, lifetimeTicks int64) Arbiter {
	if start.ReplacesClusterID == stored.AppliedReplacementID {
		start.ReplacesClusterID = 0
	} else {
		stored.AppliedReplacementID = 0
	}
	replacesClusterID := start.ReplacesClusterID
	stored.InterruptedVoters = slices.DeleteFunc(slices.Clone(stored.InterruptedVoters), func(voter InterruptedVoter) bool { return voter.ClusterID == replacesClusterID })
	if stored.ConflictingClusterID == replacesClusterID {
		stored.ConflictingClusterID = 0
	}
	a := Arbiter{ownID: ownID, record: stored, callers: NewCallerTracker(lifetimeTicks), start: start, isReplacementDue: replacesClusterID != 0}
	a.returnedAt = map[membership.NodeID]int64{}
	// No flag can name an unknown cluster ID, so such a cause ends with the process.
	a.deleteRestoredVoters(func(voter RestoredVoter) bool { return voter.ClusterID == replacesClusterID || voter.ClusterID == 0 })
	return a
}

// ListPredecessorIDs returns what this member presents as Caller.PredecessorIDs. It includes a due replacement.
func (a *Arbiter) ListPredecessorIDs(cluster membership.State) []uint64 {
	if a.isReplacementDue {
		return append(slices.Clip(cluster.GetPredecessorIDs()), a.start.ReplacesClusterID)
	}
	return cluster.GetPredecessorIDs()
}

// GetFoundingPredecessorID returns what this member presents as Caller.FoundingPredecessorID.
func (a *Arbiter) GetFoundingPredecessorID(cluster membership.State) uint64 {
	if cluster.FoundingPredecessorID == a.start.ReplacesClusterID {
		return 0
	}
	return cluster.FoundingPredecessorID
}

// isReplacedBy reports whether other names cluster as a predecessor, in what may be the operator's later statement.
// If cluster names other too, it has done so after other's founding. Two statements from after the foundings cannot be ordered.
func (a *Arbiter) isReplacedBy(cluster membership.State, other Caller) bool {
	isSuperseded := other.FoundingPredecessorID == cluster.ClusterID && slices.Contains(a.ListPredecessorIDs(cluster), other.ClusterID)
	return slices.Contains(other.PredecessorIDs, cluster.ClusterID) && !isSuperseded
}

// GetRecord returns what the next process must pass to NewArbiter.
func (a *Arbiter) GetRecord() Record { return a.record }

// ObserveCaller takes the handshake of a member of another cluster. isDirectoryCurrent
// is false while this member's data directory may be a leftover of an abandoned restore.
func (a *Arbiter) ObserveCaller(cluster membership.State, isDirectoryCurrent bool, caller Caller, now int64) Verdict {
	isReplaced := a.isReplacedBy(cluster, caller)
	if cluster.RestoreID == 0 || caller.ClusterID == 0 || !caller.DialsVoter || cluster.HasReplaced(caller.ClusterID) || (!isReplaced && !cluster.MayReplace(caller.ClusterID)) {
		return VerdictUnrelated
	}
	if isReplaced {
		a.confirmConflict(caller.ClusterID)
		return VerdictCallerContinues
	}
	// A restore that has not served yet has no write to lose, so it does not interrupt a serving predecessor.
	hasServed := cluster.GetFinalClusterID() != 0
	if (a.replacesCluster(cluster, caller.ClusterID) || a.hasInterrupted(caller.ClusterID)) && hasServed && isDirectoryCurrent && caller.CanBeSuspended {
		if a.mayHaveResumed(caller) {
			a.confirmConflict(caller.ClusterID)
		}
		return VerdictSuspendCaller
	}
	a.updateConflict(caller, now)
	return VerdictCallerContinues
}

// ObserveAcceptor takes the refusal of a member of another cluster that has answered in place of a voter. That cluster may dial no
// member of this one. Every restored voter has run for the founding, so a predecessor that has a leader at such an address has resumed since.
func (a *Arbiter) ObserveAcceptor(cluster membership.State, acceptor Caller) {
	clusterID := cluster.GetFinalClusterID()
	if cluster.RestoreID == 0 || clusterID == 0 || acceptor.ClusterID == 0 || acceptor.ClusterID == clusterID || cluster.HasReplaced(acceptor.ClusterID) {
		return
	}
	// An acceptor that has no leader and cannot vote may itself have the directory of an abandoned restore.
	isReplaced := a.isReplacedBy(cluster, acceptor) && (acceptor.HasLeader || acceptor.CanVote)
	if isReplaced || (acceptor.HasLeader && slices.Contains(a.ListPredecessorIDs(cluster), acceptor.ClusterID)) {
		a.confirmConflict(acceptor.ClusterID)
	}
}

// confirmConflict suspends this cluster for clusterID, unless it already is for another. It cannot be retracted.
func (a *Arbiter) confirmConflict(clusterID uint64) {
	a.record.ConflictingClusterID, a.retractableUntil = cmp.Or(a.record.ConflictingClusterID, clusterID), 0
}

// updateConflict sets record.ConflictingClusterID if the cluster of caller serves. It retracts
// a recent conflict that no majority has confirmed, once every caller with HasLeader has called without it.
func (a *Arbiter) updateConflict(caller Caller, now int64) {
	if a.callers.ConfirmServingCluster(caller, now) && a.record.ConflictingClusterID == 0 {
		a.record.ConflictingClusterID, a.retractableUntil = caller.ClusterID, now+a.callers.lifetimeTicks
	}
	switch {
	case a.retractableUntil == 0 || a.record.ConflictingClusterID != caller.ClusterID:
	case a.callers.hasMajority(caller):
		a.retractableUntil = 0
	case !a.callers.hasLeader(caller.ClusterID):
		a.record.ConflictingClusterID, a.retractableUntil = 0, 0
	}
}

// replacesCluster is false for a predecessor that this cluster is suspended for, until the operator names it again.
func (a *Arbiter) replacesCluster(cluster membership.State, clusterID uint64) bool {
	isConflicting := clusterID == a.record.ConflictingClusterID || clusterID == cluster.ConflictingClusterID
	return (a.isReplacementDue && clusterID == a.start.ReplacesClusterID && clusterID != a.record.ConflictingClusterID) ||
		(!isConflicting && slices.Contains(cluster.GetPredecessorIDs(), clusterID))
}

// DeleteObsoleteCauses drops the causes that cluster has made redundant or void, and the expired reports.
func (a *Arbiter) DeleteObsoleteCauses(cluster membership.State, now int64) {
	if now >= a.retractableUntil {
		a.retractableUntil = 0
	}
	// A due ChangeReplace may be about to reset cluster.ConflictingClusterID.
	if a.record.ConflictingClusterID == cluster.ConflictingClusterID && !a.isReplacementDue {
		a.record.ConflictingClusterID = 0
	}
	a.deleteRestoredVoters(func(voter RestoredVoter) bool { return !voter.isListedIn(cluster) })
	maps.DeleteFunc(a.returnedAt, func(_ membership.NodeID, returnedAt int64) bool { return now-returnedAt > a.callers.lifetimeTicks })
	a.reports = slices.DeleteFunc(a.reports, func(report receivedReport) bool { return now-report.receivedAt > a.callers.lifetimeTicks })
}

// GetDueChange returns the change that extends a decision of this member to its whole cluster.
func (a *Arbiter) GetDueChange(cluster membership.State) (_ membership.Change, isDue bool) {
	obsoleteIndex := slices.IndexFunc(cluster.Members, a.hasObsoleteMark)
	unmarkedIndex := slices.IndexFunc(a.record.RestoredVoters, func(voter RestoredVoter) bool {
		member, _ := cluster.GetMember(voter.ID)
		return voter.ClusterID != 0 && member.RestoredClusterID == 0
	})
	switch {
	case cluster.GetFinalClusterID() == 0 || cluster.GetFormat() < version.Format4:
	case a.isReplacementDue:
		return membership.Change{Kind: membership.ChangeReplace, Format: version.Format4, OtherClusterID: a.start.ReplacesClusterID}, true
	case a.record.ConflictingClusterID != 0 && a.retractableUntil == 0 && cluster.ConflictingClusterID == 0:
		return membership.Change{Kind: membership.ChangeSuspend, Format: version.Format4, OtherClusterID: a.record.ConflictingClusterID}, true
	case a.start.CompletesRestore && cluster.RestoreID != 0 && !cluster.IsRestoreComplete:
		return membership.Change{Kind: membership.ChangeCompleteRestore, Format: version.Format4}, true
	case unmarkedIndex >= 0:
		return a.record.RestoredVoters[unmarkedIndex].newChange(), true
	case obsoleteIndex >= 0:
		member := cluster.Members[obsoleteIndex]
		return RestoredVoter{ID: member.ID, PeerURLs: member.PeerURLs}.newChange(), true
	}
	return membership.Change{}, false
}

// CompleteChange records that a result of GetDueChange was applied.
func (a *Arbiter) CompleteChange(change membership.Change) {
	if change.Kind == membership.ChangeReplace {
		a.isReplacementDue, a.record.AppliedReplacementID = false, change.OtherClusterID
	}
}
