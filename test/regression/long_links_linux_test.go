package regression

import (
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"levee.example/levee/internal/bench/peerproxy"
	"levee.example/levee/internal/bench/verify"
	"levee.example/levee/internal/bench/verify/testbed"
)

// A member measures a link anew when it reconnects, so each test restarts members after it has set the delays.

func TestReleasesServeTogetherOnLongLinks(t *testing.T) {
	s := startUpgradeScenario(t, previousBinaryName, 0)
	members := s.GetMembers()
	s.Network.SetConditionBetween(testbed.GetIndexes(members...), testbed.GetIndexes(members...), peerproxy.Condition{Delay: 2 * time.Millisecond})
	workload := verify.StartWorkload(t.Context(), s.Session, 1)
	// The previous release leads the current one, then follows it, and then leaves.
	for index, leaderIndex := range []int{2, 0, 0} {
		s.replaceBinary(members[index], s.currentBinary)
		require.NoError(t, s.WaitUntilReady(s.newContext()))
		require.NoError(t, s.MoveLeader(s.newContext(), members[leaderIndex]))
		require.NoError(t, s.Observer.WaitForRevision(s.newContext(), s.GetNewestRevision()+revisionsPerUpgradeStep))
	}
	s.waitForUpgrade()
	workload.Stop()
	s.RequirePromises()
	for _, member := range members {
		log, err := os.ReadFile(member.LogPath)
		require.NoError(t, err)
		require.NotContains(t, string(log), "unknown peer message kind")
	}
}

func TestDistantLeaderHandsOver(t *testing.T) {
	s := startScenario(t, 3)
	members := s.getMembersLeaderFirst()
	s.Network.SetConditionBetween(testbed.GetIndexes(members[0]), testbed.GetIndexes(members[1:]...), peerproxy.Condition{Delay: 10 * time.Millisecond})
	for _, follower := range members[1:] {
		s.restartMembers(follower)
	}
	s.waitUntil("another member leads", func() bool { return s.getMembersLeaderFirst()[0] != members[0] })
	s.requireKeyEverywhere(s.putKey(members[0], "key"))
}
