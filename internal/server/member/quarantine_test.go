package member_test

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"levee.example/levee/internal/replication/consensus"
	"levee.example/levee/internal/server/member/membertest"
	"levee.example/levee/internal/storage/integrity/damagetest"
)

func findPaths(t *testing.T, elements ...string) []string {
	paths, err := filepath.Glob(filepath.Join(elements...))
	require.NoError(t, err)
	return paths
}

func deleteWitness(t *testing.T, m *membertest.Member) {
	require.NoError(t, os.Remove(findPaths(t, filepath.Dir(m.DataDirectory), "witness", "witness-*")[0]))
}

// deleteLog makes the store of a stopped member contradict its log.
func deleteLog(t *testing.T, m *membertest.Member) {
	require.NoError(t, os.RemoveAll(filepath.Join(m.DataDirectory, "generation-1", "log")))
}

func TestFailedCheckSetsOnlyAMinorityAside(t *testing.T) {
	t.Parallel()
	members := membertest.StartCluster(t, 3)
	first, second := members[0], members[1]
	putValue(t, first, "key", "value")
	// After reboots, no leader is elected without every voter.
	for _, m := range members {
		m.Stop()
		deleteWitness(t, m)
	}
	members[2].Start()
	requireDataStays := func(m *membertest.Member) {
		expectedFiles := damagetest.ReadTree(t, filepath.Join(m.DataDirectory, "generation-1"))
		_, err := tryStart(t, m)
		require.ErrorIs(t, err, consensus.ErrOtherCopiesUnconfirmed)
		require.Equal(t, expectedFiles, damagetest.ReadTree(t, filepath.Join(m.DataDirectory, "generation-1")))
	}
	deleteLog(t, first)
	requireDataStays(first)

	second.Start()
	requireStartFails(t, first, "corrupt data was set aside")
	second.Stop()
	first.Start()
	deleteLog(t, second)
	requireDataStays(second)
}

func TestQuarantineIsMarkedOnceTheMemberHasRecovered(t *testing.T) {
	t.Parallel()
	// The member must query its peer with its own certificate.
	authority, members := membertest.NewAuthority(t), []*membertest.Member{membertest.New(t, "a"), membertest.New(t, "b")}
	for _, m := range members {
		m.RequireTLS(authority.Issue(m.Name))
	}
	membertest.StartMembers(members)
	m := members[0]
	m.Stop()
	deleteLog(t, m)
	requireStartFails(t, m, "corrupt data was set aside")
	m.Start()
	require.Eventually(t, func() bool { return len(findPaths(t, m.DataDirectory, "corrupt-1", "recovered")) > 0 }, testTimeout, 10*time.Millisecond)
}
