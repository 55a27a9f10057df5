package protocol

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestMembersCampaignOnlyAfterTheirProbes(t *testing.T) {
	require.NoError(t, scenario{founderCount: 3, run: func(s *simulation, m []*machine) {
		m[1].getCore().SetProbing(true)
		m[2].getCore().SetProbing(true)
		m[0].kill()
		s.runFor(5 * electionTime)
		s.check(!m[1].isLeader() && !m[2].isLeader(), "a member has campaigned during its probe")
		m[1].getCore().SetProbing(false)
		s.waitUntil("the member is elected", m[1].isLeader)
	}}.simulate(1, ruleNone))
}
