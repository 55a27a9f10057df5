package protocol

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// This is why a member that discards its data for a snapshot keeps its vote. See TestDataReplacement.
func TestSurvivingMajorityNeedsTheDataOfAFullVoter(t *testing.T) {
	t.Parallel()
	for _, sc := range []scenario{
		{"one of three keeps its data", 3, ruleNone, loseMinorityBesideFullVoter(true)},
		{"one of three deletes its data", 3, ruleNone, loseMinorityBesideFullVoter(false)},
		{"one of five keeps its data", 5, ruleNone, loseMinorityBesideFullVoter(true)},
		{"one of five deletes its data", 5, ruleNone, loseMinorityBesideFullVoter(false)},
	} {
		t.Run(sc.name, func(t *testing.T) {
			for seed := range uint64(scenarioSeedCount) {
				require.NoError(t, sc.simulate(*firstSeed+seed, ruleNone))
			}
		})
	}
}

func loseMinorityBesideFullVoter(keepsData bool) func(*simulation, []*machine) {
	return func(s *simulation, m []*machine) {
		full := m[len(m)-1]
		full.setDiskSpace(DiskSpaceExhausted)
		m[0].commitWrites(5, 100)
		s.runFor(electionTime)
		full.kill()
		if !keepsData {
			full.wipeDirectory()
		}
		applyToAll((*machine).kill, m[:len(m)/2]...)
		// A new process has available space.
		full.start()
		hasCaughtUp := s.runUntil(20*electionTime, func() bool { return full.isServing() && full.GetLastIndex() > m[0].GetLastIndex() })
		s.check(hasCaughtUp == keepsData, "hasCaughtUp is %t, expected %t", hasCaughtUp, keepsData)
	}
}
