package protocol

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"levee.example/levee/internal/replication/consensus/membership"
)

func (m *machine) requireChangeResult(kind membership.ChangeKind, subject *machine, expected error) {
	err := m.changeMembership(membership.Change{Kind: kind, Member: membership.Member{ID: subject.id}})
	m.simulation.check(errors.Is(err, expected), "%s %s returns %v, expected %v", kind, subject.name, err, expected)
}

func (s *simulation) addServingLearner() *machine {
	s.check(s.machines[0].changeMembership(newAddChange(len(s.machines), true)) == nil, "adding a learner failed")
	s.healAndVerify()
	return s.machines[len(s.machines)-1]
}

func TestMembershipChangeDoesNotRelyOnAStalledDisk(t *testing.T) {
	for _, sc := range []scenario{
		{"removal", 3, ruleNone, func(_ *simulation, m []*machine) {
			m[2].isDiskStalled = true
			m[0].requireChangeResult(membership.ChangeRemove, m[1], membership.ErrUnhealthy)
			m[1].requireChangeResult(membership.ChangeRemove, m[0], membership.ErrUnhealthy)
			m[0].requireChangeResult(membership.ChangeRemove, m[2], nil)
		}},
		{"promotion", 1, ruleNone, func(s *simulation, m []*machine) {
			learner := s.addServingLearner()
			learner.isDiskStalled = true
			m[0].requireChangeResult(membership.ChangePromote, learner, membership.ErrLearnerNotReady)
		}},
		{"slow disks", 3, ruleNone, func(_ *simulation, m []*machine) {
			applyToAll(func(m *machine) { m.syncTime = electionTime }, m...)
			m[0].requireChangeResult(membership.ChangeRemove, m[1], nil)
		}},
	} {
		t.Run(sc.name, func(t *testing.T) {
			for seed := range uint64(scenarioSeedCount) {
				require.NoError(t, sc.simulate(*firstSeed+seed, ruleNone))
			}
		})
	}
}
