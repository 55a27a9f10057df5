package protocol

import (
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"levee.example/levee/internal/replication/consensus/membership"
)

func TestVoterWithTheNewestLogLearnsOfItsPromotionWithoutALeader(t *testing.T) {
	sc := scenario{founderCount: 2, run: func(s *simulation, m []*machine) {
		// A relay would send only committed entries.
		m[0].getCore().Limits.DirectLearnerCount = 1
		promoted := s.addServingLearner()
		s.routeIf(routeHold, func(from, _ *machine, message Message) bool {
			return from == m[1] && hasRaftType(message, raftpb.MsgAppResp)
		})
		m[0].getCore().appendChange(membership.Change{Kind: membership.ChangePromote, Member: membership.Member{ID: promoted.id}})
		m[0].process.flush()
		s.runFor(electionTime / 4)
		dropAppends := func(_, to *machine, message Message) bool { return to == m[1] && hasRaftType(message, raftpb.MsgApp) }
		s.routeIf(routeDrop, dropAppends)
		require.NoError(t, m[0].getCore().raft.Propose(nil))
		m[0].getCore().drainReady()
		m[0].process.flush()
		s.runFor(electionTime / 4)
		s.separate(routeDrop, promoted)
		s.routeIf(routeDrop, dropAppends)
		s.releaseHeld()
		s.waitUntil("the other voter knows of the promotion", func() bool { return m[1].getCore().known.IsVoter(promoted.id) })
		s.check(!promoted.getCore().known.IsVoter(promoted.id) && promoted.GetLastIndex() > m[1].GetLastIndex(), "the promoted member has applied its promotion, or lacks the last entry")
		m[0].wipeDirectory()
		applyToAll((*machine).cutPower, s.machines...)
	}}
	for seed := range uint64(scenarioSeedCount) {
		require.NoError(t, sc.simulate(*firstSeed+seed, ruleNone))
	}
}
