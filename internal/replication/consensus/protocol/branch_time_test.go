package protocol

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestBranchWithTheSameTermsIsAHistoryConflict(t *testing.T) {
	_, err := simulate(*firstSeed, 1, ruleNone, func(s *simulation) {
		s.startWithLeader(s.machines[0])
		core := s.machines[0].getCore()
		branch := core.GetCredentials().History
		require.Empty(t, core.findHistoryConflict(branch))
		branch.BranchTime++
		require.Contains(t, core.findHistoryConflict(branch), "elected itself")
	})
	require.NoError(t, err)
}
