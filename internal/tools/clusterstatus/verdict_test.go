package clusterstatus

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestCheckCluster(t *testing.T) {
	newMember := func(role Role, clusterID, problem string) Member {
		return Member{Role: role, Problem: problem, Usage: &Usage{ClusterID: clusterID}}
	}
	leader := newMember(RoleLeader, "1", "")
	require.NoError(t, CheckCluster([]Member{leader, {Role: RoleUnreachable}, newMember(RoleFollower, "", "catching up")}))
	require.NoError(t, CheckCluster([]Member{newMember(RoleFollower, "1", "ALARM NOSPACE")}))
	const standbyNote = "following cluster 2 at revision 1"
	require.NoError(t, CheckCluster([]Member{newMember(RoleFollower, "1", standbyNote)}))
	require.ErrorContains(t, CheckCluster([]Member{newMember(RoleFollower, "1", "no leader\n"+standbyNote)}), "no quorum")
	require.ErrorIs(t, CheckCluster([]Member{{Role: RoleUnreachable}}), ErrNoAnswer)
	require.ErrorContains(t, CheckCluster([]Member{newMember(RoleLeader, "1", "ALARM NOSPACE\nrequest timed out")}), "no quorum")
	require.ErrorContains(t, CheckCluster([]Member{leader, newMember(RoleFollower, "2", "")}), "2 clusters")
	require.ErrorContains(t, CheckCluster([]Member{leader, leader}), "each lead a quorum")
}
