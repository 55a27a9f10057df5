package protocol

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestRebootedVoterBehindTheRetainedLogCausesNoElection(t *testing.T) {
	require.NoError(t, scenario{founderCount: 3, run: func(s *simulation, m []*machine) {
		s.restartWithRetentionLimit(entriesPerSegment * entrySizeBytes)
		m[2].commitWrites(1, 10)
		s.runFor(electionTime)
		m[2].cutPower()
		for m[0].GetFirstIndex() <= m[2].GetLastIndex()+1 {
			m[0].commitWrites(10, 10)
		}
		s.requireNoElection(func() {
			m[2].start()
			s.waitUntil("the voter serves", m[2].isServing)
		})
	}}.simulate(*firstSeed, ruleNone))
}
