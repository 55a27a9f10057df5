package regression

import (
	"fmt"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"levee.example/levee/internal/bench/verify/testbed"
	"levee.example/levee/internal/tools/localcluster"
)

// runLevee returns the output of the current binary.
func (s *upgradeScenario) runLevee(arguments ...string) (string, error) {
	output, err := exec.CommandContext(s.newContext(), s.currentBinary, arguments...).CombinedOutput()
	return string(output), err
}

// restoreAlone kills all members, and starts restored with the current binary as the only member of a restore of their backup.
// It returns the ID of the former cluster, and the output of the restore.
func (s *upgradeScenario) restoreAlone(restored *localcluster.Member, restoreArguments ...string) (formerClusterID, output string) {
	s.putKey(restored, "key")
	response, err := restored.GetStatus(s.newContext())
	require.NoError(s.t, err)
	backupPath := filepath.Join(s.t.TempDir(), "backup.db")
	output, err = s.runLevee("snapshot", "save", backupPath, "--endpoints", s.GetVoters()[0].ClientURL)
	require.NoError(s.t, err, output)
	require.NoError(s.t, s.KillMembers(s.GetMembers()...))
	require.NoError(s.t, s.WipeMachine(restored))
	memberArguments := []string{"--name=other", "--initial-cluster-token=other", "--initial-cluster=other=" + restored.AdvertisePeerURL}
	restoreArguments = append(restoreArguments, "--data-dir", restored.DataDirectory, "--initial-advertise-peer-urls", restored.AdvertisePeerURL)
	output, err = s.runLevee(append(append([]string{"snapshot", "restore", backupPath}, memberArguments...), restoreArguments...)...)
	require.NoError(s.t, err, output)
	testbed.SetArguments(restored, memberArguments...)
	restored.ExtraEnvironment = []string{"MEMBER_BINARY=" + s.currentBinary}
	require.NoError(s.t, s.StartMembers(restored))
	require.NoError(s.t, restored.WaitUntilReady(s.newContext()))
	return fmt.Sprintf("%x", response.Header.ClusterId), output
}

// waitForStatusProblem waits until `levee status` fails for member, and prints text.
func (s *upgradeScenario) waitForStatusProblem(member *localcluster.Member, text string) {
	s.t.Helper()
	s.waitUntil("levee status prints "+text, func() bool {
		output, err := s.runLevee("status", "--endpoints", member.ClientURL)
		return err != nil && strings.Contains(output, text)
	})
}

func TestRestoreSuspendsItselfForAClusterThatItCannotSuspend(t *testing.T) {
	t.Parallel()
	for binaryName, restoreArguments := range map[string][]string{"levee-0.1.0": nil, "levee-0.2.0": nil, previousBinaryName: {"--replaces-cluster-id=abc"}} {
		t.Run(binaryName, func(t *testing.T) {
			s := startUpgradeScenario(t, binaryName, 0)
			restored, former := s.GetMembers()[0], s.GetMembers()[1:]
			formerClusterID, output := s.restoreAlone(restored, restoreArguments...)
			require.Equal(t, restoreArguments == nil, strings.Contains(output, "It replaces cluster "+formerClusterID), output)
			require.NoError(t, s.StartMembers(former...))
			remedy := "--replaces-cluster-id=" + formerClusterID
			s.waitForStatusProblem(restored, remedy)
			s.putKey(former[0], "former")

			require.NoError(t, s.KillMembers(s.GetMembers()...))
			require.NoError(t, s.StartMembers(restored))
			s.waitForStatusProblem(restored, remedy)
			require.NoError(t, s.KillMembers(restored))
			restored.ExtraArguments = append(restored.ExtraArguments, remedy)
			require.NoError(t, s.StartMembers(restored))
			require.NoError(t, restored.WaitUntilReady(s.newContext()))

			require.NoError(t, s.StartMembers(former...))
			if binaryName == previousBinaryName {
				s.waitForStatusProblem(former[0], "has answered in place of the voter")
				require.NoError(t, restored.WaitUntilReady(s.newContext()))
			} else {
				s.waitForStatusProblem(restored, remedy)
			}
		})
	}
}
