package protocol

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestSurvivorsAdviseForcingTheNewestLog(t *testing.T) {
	require.NoError(t, scenario{founderCount: 5, run: func(s *simulation, m []*machine) {
		s.separate(routeDrop, m[1])
		m[2].commitWrites(1, 10)
		applyToAll((*machine).kill, m[0], m[3], m[4])
		s.router = deliverAll
		s.requireReason(m[1], fmt.Sprintf("restart %q", m[2].name))
	}}.simulate(1, ruleNone))
}

func TestOldFounderDoesNotAdviseForcingItself(t *testing.T) {
	require.NoError(t, scenario{founderCount: 1, run: func(s *simulation, m []*machine) {
		image := m[0].copyDirectory()
		s.addVoter(m[0])
		s.addVoter(m[0])
		recorded := m[0].getCore().getCommittedEntry()
		m[0].replaceDirectory(image)
		s.separate(routeDrop, m[0])
		m[0].start()
		m[0].process.config.RecordedEntry = recorded
		s.requireReason(m[0], "Start the other members")
	}}.simulate(1, ruleNone))
}
