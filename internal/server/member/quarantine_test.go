package member_test

import (
	"log/slog"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"

	"levee.example/levee/internal/replication/consensus"
	"levee.example/levee/internal/server/member"
	"levee.example/levee/internal/server/member/config"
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

// A start does not read the unreadable segment, so the member runs between its failures.
func TestCorruptMemberInARestartLoopIsNoIntactCopy(t *testing.T) {
	t.Parallel()
	members := membertest.StartCluster(t, 3, "--value-copy-delay=1h")
	looping, second := members[0], members[1]
	putValue(t, looping, "key", "value")
	looping.Stop()
	var isUnreadable atomic.Bool
	settings, err := config.Parse(looping.Arguments...)
	require.NoError(t, err)
	settings.LogFileSystem = newUnreadableSegmentFS(&isUnreadable)
	started, err := member.Start(settings, slog.New(slog.DiscardHandler))
	require.NoError(t, err)
	looping.WaitUntilReady()
	second.Stop()
	deleteLog(t, second)
	isUnreadable.Store(true)
	_, readErr := looping.NewClient().Get(t.Context(), "key", clientv3.WithSerializable())
	select {
	case <-started.Failed():
	case <-time.After(testTimeout):
	}
	require.ErrorIs(t, started.Stop(), consensus.ErrOtherCopiesUnconfirmed)
	require.Error(t, readErr)

	// member.Run starts the member again with the same settings.
	isUnreadable.Store(false)
	started, err = member.Start(settings, slog.New(slog.DiscardHandler))
	require.NoError(t, err)
	defer func() { require.NoError(t, started.Stop()) }()
	looping.WaitUntilReady()
	_, err = tryStart(t, second)
	require.ErrorIs(t, err, consensus.ErrOtherCopiesUnconfirmed)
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
