package regression

import (
	"fmt"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"levee.example/levee/internal/base/version"
	"levee.example/levee/internal/bench/verify"
	"levee.example/levee/internal/bench/verify/testbed"
	"levee.example/levee/internal/bench/verify/verifytest"
	"levee.example/levee/internal/tools/localcluster"
)

const (
	formatVersionMetric = "levee_cluster_format_version"
	// revisionsPerUpgradeStep is the number of writes that each mix of binaries must commit.
	revisionsPerUpgradeStep = 300
	// previousBinaryName is the release from which a rolling upgrade starts. It has version.MinPeerFormat.
	previousBinaryName = "levee-0.5.0"
)

// upgradeScenario is a cluster that the released binary has founded.
type upgradeScenario struct {
	*scenario
	releasedBinary, currentBinary string
}

// runForEachEarlierRelease runs test once for the binary of each release before previousBinaryName.
func runForEachEarlierRelease(t *testing.T, test func(t *testing.T, releasedBinaryName string)) {
	t.Parallel()
	for _, name := range []string{"levee-0.1.0", "levee-0.2.0", "levee-0.3.0", "levee-0.4.0"} {
		t.Run(name, func(t *testing.T) { test(t, name) })
	}
}

func startUpgradeScenario(t *testing.T, releasedBinaryName string, learnerCount int) *upgradeScenario {
	t.Parallel()
	releasedBinary, err := exec.LookPath(filepath.Join("..", "..", "bin", releasedBinaryName))
	if err != nil {
		t.Skipf("run `make bin/%s`: %v", releasedBinaryName, err)
	}
	command := []string{"sh", "-c", `exec "${MEMBER_BINARY:-$0}" "$@"`, releasedBinary, "serve"}
	return &upgradeScenario{
		scenario:       newScenario(t, testbed.Options{Command: command, MemberCount: 3, LearnerCount: learnerCount}),
		releasedBinary: releasedBinary, currentBinary: verifytest.GetServerCommand(t)[0],
	}
}

// replaceBinary does not wait until the member serves.
func (s *upgradeScenario) replaceBinary(member *localcluster.Member, binary string) {
	s.t.Helper()
	require.NoError(s.t, s.StopMembers(s.newContext(), member))
	member.ExtraEnvironment = []string{"MEMBER_BINARY=" + binary}
	require.NoError(s.t, s.StartMembers(member))
}

// waitForUpgrade waits until each member has the newest format, and a majority has confirmed its state hash.
func (s *upgradeScenario) waitForUpgrade() {
	s.t.Helper()
	for _, member := range s.GetMembers() {
		appliedIndex := s.readMetric(member, "etcd_server_proposals_applied_total")
		s.waitUntil(member.Name+" has the newest format and a confirmed state hash", func() bool {
			return s.readMetric(member, formatVersionMetric) == float64(version.MaxFormat) && s.readMetric(member, "levee_state_hash_confirmed_index") >= max(appliedIndex, 1)
		})
	}
}

func TestRollingUpgradeFromReleaseUnderLoad(t *testing.T) {
	s := startUpgradeScenario(t, previousBinaryName, 1)
	voters, learner := s.GetVoters(), s.GetLearners()[0]
	workload := verify.StartWorkload(t.Context(), s.Session, 1)
	waitForWrites := func() {
		require.NoError(t, s.WaitUntilReady(s.newContext()))
		require.NoError(t, s.Observer.WaitForRevision(s.newContext(), s.GetNewestRevision()+revisionsPerUpgradeStep))
	}
	waitForWrites()
	// Each binary leads the other, and the first member goes back once.
	for _, step := range []struct {
		member, leader *localcluster.Member
		binary         string
	}{
		{voters[0], voters[0], s.currentBinary},
		{voters[0], voters[2], s.releasedBinary},
		{voters[0], voters[2], s.currentBinary},
		{voters[1], voters[2], s.currentBinary},
		{voters[2], voters[0], s.currentBinary},
	} {
		s.replaceBinary(step.member, step.binary)
		require.NoError(t, s.WaitUntilReady(s.newContext()))
		require.NoError(t, s.MoveLeader(s.newContext(), step.leader))
		waitForWrites()
	}
	require.EqualValues(t, version.MinPeerFormat, s.readMetric(voters[0], formatVersionMetric), "the learner still runs the released binary")

	s.replaceBinary(learner, s.currentBinary)
	waitForWrites()
	s.waitForUpgrade()
	workload.Stop()
	s.RequirePromises()
	quarantined, err := filepath.Glob(filepath.Join(s.GetDataDirectory(), "*", "corrupt-*"))
	require.NoError(t, err)
	require.Empty(t, quarantined, "one binary has taken the files of the other for corrupt")
}

func (s *upgradeScenario) transferSnapshot(sender, receiver *localcluster.Member) {
	s.t.Helper()
	require.NoError(s.t, s.MoveLeader(s.newContext(), sender))
	require.NoError(s.t, s.KillMembers(receiver))
	s.writePastRetention(sender)
	s.restartMembers(receiver)
	require.Positive(s.t, s.readMetric(receiver, "levee_snapshots_installed_total"))
}

func TestSnapshotsCrossReleasesDuringUpgrade(t *testing.T) {
	s := startUpgradeScenario(t, previousBinaryName, 0)
	upgraded, released := s.GetMembers()[0], s.GetMembers()[1]
	s.replaceBinary(upgraded, s.currentBinary)
	revision := s.putKey(upgraded, "key")
	for _, transfer := range []struct{ sender, receiver *localcluster.Member }{{upgraded, released}, {released, upgraded}} {
		s.transferSnapshot(transfer.sender, transfer.receiver)
	}
	s.requireKeyEverywhere(revision)
}

func TestReleasedBinaryIsRefusedAfterUpgrade(t *testing.T) {
	s := startUpgradeScenario(t, previousBinaryName, 0)
	members := s.GetMembers()
	for _, member := range members {
		s.replaceBinary(member, s.currentBinary)
	}
	s.waitForUpgrade()
	revision := s.putKey(members[0], "key")

	// Only the log of a killed member has the upgrade. A stopped member has flushed it to its index.
	require.NoError(t, s.KillMembers(members[0]))
	require.NoError(t, s.StopMembers(s.newContext(), members[1]))
	for _, member := range members[:2] {
		environment := slices.Clone(member.ExtraEnvironment)
		member.ExtraEnvironment = nil
		require.NoError(t, member.Start())
		s.waitUntil("the released binary exits", func() bool { return !member.IsRunning() })
		require.Regexp(t, fmt.Sprintf(`has format version "?%d`, version.MaxFormat), member.GetExitError())
		member.ExtraEnvironment = environment
	}
	// Without the third member, the two serve only if they have kept their data and their witnesses.
	require.NoError(t, s.KillMembers(members[2]))
	require.NoError(t, s.StartMembers(members[:2]...))
	s.putKey(members[0], "after")
	s.restartMembers(members[2])

	joiner, err := s.AddMember(s.newContext(), true)
	require.NoError(t, err)
	s.waitUntil("the released binary logs its refusal", func() bool { return strings.Contains(joiner.ReadLogTail(), "upgrade its levee binary") })
	s.replaceBinary(joiner, s.currentBinary)
	s.waitForUpgrade()
	s.requireKeyEverywhere(revision)
}

func TestEarlierReleaseIsUpgradedOnlyWithAllMembersStopped(t *testing.T) {
	runForEachEarlierRelease(t, func(t *testing.T, releasedBinaryName string) {
		s := startUpgradeScenario(t, releasedBinaryName, 0)
		members := s.GetMembers()
		revision := s.putKey(members[0], "key")

		s.replaceBinary(members[0], s.currentBinary)
		s.waitUntil("the upgraded member names the upgrade steps", func() bool {
			response, err := members[0].GetStatus(s.newContext())
			return err == nil && strings.Contains(strings.Join(response.Errors, ""), "A rolling upgrade starts from release 0.5.0")
		})
		s.putKey(members[1], "during")

		require.NoError(t, s.KillMembers(members...))
		for _, member := range members {
			member.ExtraEnvironment = []string{"MEMBER_BINARY=" + s.currentBinary}
		}
		require.NoError(t, s.StartMembers(members[:2]...))
		s.putKey(members[0], "after")
		require.NoError(t, s.StartMembers(members[2]))
		require.NoError(t, s.WaitUntilReady(s.newContext()))
		s.waitForUpgrade()
		s.transferSnapshot(members[0], members[1])
		for _, member := range members {
			require.Empty(t, s.findFiles(member, "corrupt-*"))
		}
		s.requireKeyEverywhere(revision)
	})
}
