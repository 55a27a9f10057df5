package protocol

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"levee.example/levee/internal/replication/consensus/membership"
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

func TestSoleVoterWhoseLogLacksTheLastRemovalNamesTheRemedy(t *testing.T) {
	require.NoError(t, scenario{founderCount: 2, run: func(s *simulation, m []*machine) {
		s.runFor(electionTime)
		image := m[0].copyDirectory()
		m[0].requireChangeResult(membership.ChangeRemove, m[1], nil)
		s.runFor(electionTime)
		// Only the end of the log is lost.
		image.identity, image.log.state.Token, image.syncedLog.state.Token = m[0].identity, m[0].GetState().Token, m[0].GetState().Token
		m[0].replaceDirectory(image)
		m[0].cutPower()
		m[0].start()
		s.requireReason(m[0], "--force-new-cluster")
		m[0].kill()
		// The new cluster has other entries at the same indexes.
		m[0].forcesNewCluster, s.history = true, s.history[:m[0].GetLastIndex()]
		m[0].start()
	}}.simulate(1, ruleNone))
}
