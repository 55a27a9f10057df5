package regression

import (
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"levee.example/levee/internal/bench/verify"
)

func TestFilesOfAnEarlierReleaseSurviveSnapshotsAndAnUpgradeUnderLoad(t *testing.T) {
	runForEachEarlierRelease(t, func(t *testing.T, releasedBinaryName string) {
		s := startUpgradeScenario(t, releasedBinaryName, 0)
		members := s.GetMembers()
		upgraded, previous := members[0], members[1]
		revision := s.putKey(upgraded, "key")
		// A stop writes the index tables.
		require.NoError(t, s.StopMembers(s.newContext(), members...))
		require.NotEmpty(t, s.findFiles(previous, "generation-*/store/index/*.sst"))
		for _, member := range members {
			member.ExtraEnvironment = []string{"MEMBER_BINARY=" + filepath.Join(filepath.Dir(s.releasedBinary), previousBinaryName)}
		}
		upgraded.ExtraEnvironment = []string{"MEMBER_BINARY=" + s.currentBinary}
		require.NoError(t, s.StartMembers(members...))
		require.NoError(t, s.WaitUntilReady(s.newContext()))

		s.transferSnapshot(previous, upgraded)
		// The log of upgraded now starts at that snapshot, so an empty member needs one too.
		require.NoError(t, s.MoveLeader(s.newContext(), upgraded))
		require.NoError(t, s.KillMembers(previous))
		require.NoError(t, s.WipeMachine(previous))
		s.restartMembers(previous)
		require.Positive(t, s.readMetric(previous, "levee_snapshots_installed_total"))
		s.requireKeyEverywhere(revision)

		workload := verify.StartWorkload(t.Context(), s.Session, 1)
		for _, member := range members[1:] {
			s.replaceBinary(member, s.currentBinary)
			require.NoError(t, s.WaitUntilReady(s.newContext()))
			require.NoError(t, s.Observer.WaitForRevision(s.newContext(), s.GetNewestRevision()+revisionsPerUpgradeStep))
		}
		s.waitForUpgrade()
		workload.Stop()
		s.RequirePromises()
		for _, member := range members {
			require.Empty(t, s.findFiles(member, "corrupt-*"))
		}
	})
}
