package protocol

import (
	"testing"

	"github.com/stretchr/testify/require"

	"levee.example/levee/internal/replication/consensus/membership"
)

func TestOneFollowerThatReachesARestoredVoterSuspendsEveryLeader(t *testing.T) {
	require.NoError(t, scenario{founderCount: 5, run: func(s *simulation, m []*machine) {
		restoredID := m[4].getCore().id
		m[4].kill()
		s.runFor(electionTime)
		m[1].getCore().HandleRestoredVoter(restoredID, 1)
		s.requireReason(m[0], "in place of the voter")
		s.requireNoAnswers(m[:4]...)
		_, err := m[0].getCore().TransferLeadership(m[2].getCore().id)
		require.NoError(t, err)
		s.requireReason(m[2], "in place of the voter")
		s.requireNoAnswers(m[:4]...)
	}}.simulate(1, ruleNone))
}

func TestRestoreAtTheURLOfARemovedVoterSuspendsNoLeader(t *testing.T) {
	require.NoError(t, scenario{founderCount: 5, run: func(s *simulation, m []*machine) {
		removedID := m[4].getCore().id
		applyToAll((*machine).kill, m[1], m[4])
		require.NoError(t, m[0].changeMembership(membership.Change{Kind: membership.ChangeRemove, Member: membership.Member{ID: removedID}}))
		m[1].start()
		stale := m[1].getCore()
		stale.HandleRestoredVoter(removedID, 1)
		require.NotEmpty(t, stale.GetSuspensionReason())
		s.waitUntil("the member learns of the removal", func() bool {
			require.Empty(t, m[0].getCore().GetSuspensionReason())
			return stale.GetSuspensionReason() == ""
		})
		m[1].commitWrites(1, 10)
	}}.simulate(1, ruleNone))
}

func TestLeaderRefusesToStopARestoredClusterForAnother(t *testing.T) {
	leader, stop := newHandshakeCores(t, "a", "", 2)['a'], membership.Change{Kind: membership.ChangeStop, OlderClusterID: 1}
	require.NoError(t, leader.checkChange(stop))
	leader.cluster.RestoreID = 9
	require.ErrorContains(t, leader.checkChange(stop), "may have writes")
}
