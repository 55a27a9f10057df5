package identity

import (
	"slices"

	"levee.example/levee/internal/base/version"
	"levee.example/levee/internal/replication/consensus/membership"
)

// RestoredVoter is a voter of this member's cluster at whose PeerURLs the restored cluster ClusterID has answered with VerdictSuspendCaller.
type RestoredVoter struct {
	ID       membership.NodeID `json:"id"`
	PeerURLs []string          `json:"peerURLs"`
	// ClusterID is zero in an answer of release 0.3.0.
	ClusterID uint64 `json:"clusterID,omitempty"`
}

// isListedIn is false if the voter was removed or has moved. A member with an old member list may still dial its PeerURLs.
func (v RestoredVoter) isListedIn(cluster membership.State) bool {
	member, isMember := cluster.GetMember(v.ID)
	return isMember && member.IsVoter() && slices.Equal(member.PeerURLs, v.PeerURLs)
}

func (v RestoredVoter) newChange() membership.Change {
	return membership.Change{
		Kind: membership.ChangeMarkRestored, Format: version.Format4,
		Member: membership.Member{ID: v.ID, PeerURLs: v.PeerURLs, RestoredClusterID: v.ClusterID},
	}
}

// AddRestoredVoter records that the cluster restoredClusterID has answered with VerdictSuspendCaller at a listed peer URL of member id.
func (a *Arbiter) AddRestoredVoter(cluster membership.State, id membership.NodeID, restoredClusterID uint64) {
	member, _ := cluster.GetMember(id)
	added, voters := RestoredVoter{ID: id, PeerURLs: member.PeerURLs, ClusterID: restoredClusterID}, slices.Clone(a.record.RestoredVoters)
	// The order is kept, so that a repeated answer leaves the Record equal and causes no write.
	if index := slices.IndexFunc(voters, func(voter RestoredVoter) bool { return voter.ID == id }); index >= 0 {
		voters[index] = added
	} else {
		voters = append(voters, added)
	}
	a.record.RestoredVoters = voters
	delete(a.returnedAt, id)
}

// RemoveRestoredVoter records that member id has connected as a member of this cluster.
func (a *Arbiter) RemoveRestoredVoter(id membership.NodeID, now int64) {
	if hasID := func(voter RestoredVoter) bool { return voter.ID == id }; slices.ContainsFunc(a.record.RestoredVoters, hasID) {
		a.deleteRestoredVoters(hasID)
		a.returnedAt[id] = now
	}
}

// ListSuspendingClusterIDs returns the restored clusters that have suspended cluster, possibly with duplicates.
func (r Record) ListSuspendingClusterIDs(cluster membership.State) (clusterIDs []uint64) {
	for _, voter := range r.RestoredVoters {
		if voter.ClusterID != 0 && voter.isListedIn(cluster) {
			clusterIDs = append(clusterIDs, voter.ClusterID)
		}
	}
	for _, member := range cluster.Members {
		if member.RestoredClusterID != 0 {
			clusterIDs = append(clusterIDs, member.RestoredClusterID)
		}
	}
	return clusterIDs
}

// hasObsoleteMark reports whether member has a RestoredClusterID, although it runs in this cluster again.
func (a *Arbiter) hasObsoleteMark(member membership.Member) bool {
	_, hasReturned := a.returnedAt[member.ID]
	return member.RestoredClusterID != 0 && (hasReturned || member.ID == a.ownID)
}

// listMarkedVoters returns the voters that a membership.ChangeMarkRestored has marked in cluster. It omits
// a mark that is about to be reset, so that one that is applied late does not interrupt the clients again.
func (a *Arbiter) listMarkedVoters(cluster membership.State) (voters []RestoredVoter) {
	for _, member := range cluster.Members {
		isReplaced := a.isReplacementDue && member.RestoredClusterID == a.start.ReplacesClusterID
		if member.RestoredClusterID != 0 && !a.hasObsoleteMark(member) && !isReplaced {
			voters = append(voters, RestoredVoter{ID: member.ID, PeerURLs: member.PeerURLs, ClusterID: member.RestoredClusterID})
		}
	}
	return voters
}

func (a *Arbiter) deleteRestoredVoters(isDeleted func(RestoredVoter) bool) {
	if a.record.RestoredVoters = slices.DeleteFunc(slices.Clone(a.record.RestoredVoters), isDeleted); len(a.record.RestoredVoters) == 0 {
		a.record.RestoredVoters = nil
	}
}
