package protocol

import (
	"testing"

	"github.com/stretchr/testify/require"

	"levee.example/levee/internal/base/version"
	"levee.example/levee/internal/tools/expectedfailure"
)

func TestLeaderWithAHungDiskLeavesBesideAMemberOfFormat3(t *testing.T) {
	t.Parallel()
	expectedfailure.Run(t, "the member with the hung disk still leads", func(t *testing.T) {
		runWithDefaultTimeouts(t, 3, func(m *machine) {
			// With the default limits of a simulation, the queue of the hung disk would exceed its bound first.
			m.simulation.limits = NewLimits(1 << 20)
			if m == m.simulation.machines[2] {
				m.maxFormat = version.Format3
			}
		}, func(s *simulation, m []*machine) {
			m[0].isDiskStalled = true
			s.runWithRequests(normalLatencyTimeout, m[1])
			s.check(!m[0].isLeader(), "the member with the hung disk still leads")
		})
	})
}

func TestOperatorCannotMoveLeadershipToAnExhaustedVoter(t *testing.T) {
	t.Parallel()
	expectedfailure.Run(t, "the transfer to the exhausted voter is accepted", func(t *testing.T) {
		runScenario(t, 3, func(s *simulation, m []*machine) {
			m[2].setDiskSpace(DiskSpaceExhausted)
			s.runFor(electionTime)
			_, err := m[0].getCore().TransferLeadership(m[2].id)
			s.check(err != nil, "the transfer to the exhausted voter is accepted")
			m[2].setDiskSpace(DiskSpaceAvailable)
		})
	})
}

func TestExhaustedVoterIsNotElectedBesideAnEqualOneWithSpace(t *testing.T) {
	t.Parallel()
	expectedfailure.Run(t, "the exhausted voter is elected", func(t *testing.T) {
		for seed := range uint64(10) {
			for _, exhaustedIndex := range []int{1, 2} {
				require.NoError(t, scenario{founderCount: 3, run: func(s *simulation, m []*machine) {
					s.runFor(electionTime)
					exhausted := m[exhaustedIndex]
					exhausted.setDiskSpace(DiskSpaceExhausted)
					m[0].kill()
					s.waitUntil("there is another leader", func() bool { return m[1].isLeader() || m[2].isLeader() })
					s.check(!exhausted.isLeader(), "the exhausted voter is elected")
					exhausted.setDiskSpace(DiskSpaceAvailable)
				}}.simulate(seed, ruleNone))
			}
		}
	})
}
