package regression

import (
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"levee.example/levee/internal/bench/verify/testbed"
	"levee.example/levee/internal/bench/verify/verifytest"
	"levee.example/levee/internal/tools/localcluster"
)

func TestStatusGivesTheStepsThatRecoverAQuarantinedMajority(t *testing.T) {
	t.Parallel()
	s := newScenario(t, testbed.Options{MemberCount: 3})
	members := s.GetMembers()
	holders, lagging := members[:2], members[2]
	renameEntry := func(member *localcluster.Member, oldName, newName string) error {
		return os.Rename(filepath.Join(member.DataDirectory, oldName), filepath.Join(member.DataDirectory, newName))
	}
	startAndRequireAdvice := func() {
		require.NoError(t, s.StartMembers(members...))
		s.waitUntil("`levee status` names the directories before it advises --force-new-cluster", func() bool {
			output, _ := exec.CommandContext(t.Context(), verifytest.GetServerCommand(t)[0], "status", "--endpoints", strings.Join(s.GetEndpoints(), ",")).Output()
			advice, problems, _ := strings.Cut(string(output), "--force-new-cluster")
			return strings.Contains(problems, "a majority of the voters has an empty or old data directory") &&
				strings.Contains(problems, "move generation-M out, and then rename corrupt-N to generation-N") &&
				strings.Contains(advice, filepath.Join(holders[0].DataDirectory, "corrupt-1")) && strings.Contains(advice, filepath.Join(holders[1].DataDirectory, "corrupt-1"))
		})
		require.NoError(t, s.StopMembers(s.newContext(), members...))
	}
	require.NoError(t, s.StopMembers(s.newContext(), lagging))
	revision := s.putKey(holders[0], "key")
	require.NoError(t, s.KillMembers(holders...))
	// This is what release 0.4.0 leaves after its check of the rows.
	for _, member := range holders {
		require.NoError(t, renameEntry(member, "generation-1", "corrupt-1"))
	}
	startAndRequireAdvice()
	// The rename alone, beside the empty generation, must delete nothing.
	for _, member := range holders {
		require.NoError(t, renameEntry(member, "corrupt-1", "generation-1"))
	}
	startAndRequireAdvice()

	for _, member := range holders {
		witnessPaths, err := filepath.Glob(member.DataDirectory + ".witness/witness-*")
		require.NoError(t, errors.Join(err, renameEntry(member, "generation-2", "../empty-"+member.Name), renameEntry(member, "corrupt-1", "generation-1"), os.Remove(witnessPaths[0])))
	}
	require.NoError(t, s.StartMembers(members...))
	require.NoError(t, s.WaitUntilReady(s.newContext()))
	s.requireKeyEverywhere(revision)
}
