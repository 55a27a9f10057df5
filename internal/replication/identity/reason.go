package identity

import (
	"cmp"
	"fmt"

	"levee.example/levee/internal/replication/consensus/membership"
)

const keepDirectoriesAdvice = "Each of the two clusters may have writes that the other lacks, so keep every data directory. " +
	"A --replaces-cluster-id that has taken effect is ignored until a start lacks it. "

// FindSuspensionReason returns why the member must answer no client, with the remedies, or "".
func (a *Arbiter) FindSuspensionReason(cluster membership.State, isLeader bool) string {
	if conflictingID := cmp.Or(cluster.ConflictingClusterID, a.record.ConflictingClusterID); conflictingID != 0 {
		return fmt.Sprintf("this restored cluster is suspended, because the serving cluster %x has dialed one of its members as a voter, or answered in place of one. "+keepDirectoriesAdvice+
			"To continue with the restored data, stop the members of cluster %[1]x or correct its member list, and then restart every restored member with --replaces-cluster-id=%[1]x. "+
			"To continue with cluster %[1]x, stop the restored members, and start those that it lists with a new --data-dir", conflictingID)
	}
	if reason := describeRestoredVoters(cluster, append(a.listMarkedVoters(cluster), a.record.RestoredVoters...)); reason != "" || !isLeader {
		return reason
	}
	for _, report := range a.reports {
		if _, isMember := cluster.GetMember(report.senderID); isMember && report.HasConflict {
			return fmt.Sprintf("this restored cluster is suspended, because a serving cluster has dialed the member %s as a voter. "+
				"The status of that member names the remedies", cluster.DescribeMember(report.senderID))
		}
		if reason := describeRestoredVoters(cluster, report.RestoredVoters); reason != "" {
			return reason
		}
	}
	return ""
}

func describeRestoredVoters(cluster membership.State, voters []RestoredVoter) string {
	for _, voter := range voters {
		if !voter.isListedIn(cluster) {
			continue
		}
		reason := fmt.Sprintf("this cluster is suspended, because a cluster that was restored to replace it has answered in place of the voter %s. "+keepDirectoriesAdvice+
			"To continue with the restored data, stop this cluster's members. To continue with this member's data, stop the restored members, "+
			"and then start that voter with a new --data-dir, or restart this cluster's members", cluster.DescribeMember(voter.ID))
		if voter.ClusterID != 0 {
			reason += fmt.Sprintf(" with --replaces-cluster-id=%x", voter.ClusterID)
		}
		return reason
	}
	return ""
}
