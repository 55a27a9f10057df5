package migration

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"levee.example/levee/internal/server/member/membertest"
)

const divergenceText = "history does not continue the copied one"

// rollBackSource returns the source to the state before the key "lost", which the target has. It saves that state as a copy of the disk or as a snapshot.
func (m etcdMigration) rollBackSource(usesSnapshot bool) {
	member, savedPath := m.source.members[0], filepath.Join(m.t.TempDir(), "saved")
	m.putSourceKeys("old", "updated")
	if usesSnapshot {
		require.NoError(m.t, startProcess(m.t, "etcdctl", "--endpoints", member.ClientURL, "snapshot", "save", savedPath).waitForExit())
	} else {
		m.restartSource(func(path string) error { return os.CopyFS(savedPath, os.DirFS(path)) })
	}
	m.putSourceKeys("new", "lost")
	m.startUntil("following the source").kill()
	m.restartSource(func(path string) error {
		require.NoError(m.t, os.RemoveAll(path))
		if !usesSnapshot {
			return os.Rename(savedPath, path)
		}
		return startProcess(m.t, "etcdutl", "snapshot", "restore", savedPath, "--data-dir", path, "--name", member.Name,
			"--initial-advertise-peer-urls", member.PeerURL, "--initial-cluster", member.Name+"="+member.PeerURL).waitForExit()
	})
}

// advanceSourceIndex adds log entries without a revision.
func (m etcdMigration) advanceSourceIndex() {
	client := m.source.members[0].NewClient()
	for range 100 {
		require.NoError(m.t, getError(client.Delete(m.t.Context(), "absent")))
	}
}

// requireRefusalAfterCompaction gives the source the keys that it would have after a deletion of "lost".
func (m etcdMigration) requireRefusalAfterCompaction(expectedText string) {
	require.NoError(m.t, getError(m.source.members[0].NewClient().Compact(m.t.Context(), m.putSourceKeys("other", "updated", "updated"))))
	follower := m.startCommand()
	require.True(m.t, follower.waitForLine(expectedText+"|following the source"))
	require.Equal(m.t, []string{"lost=new", "updated=old"}, m.readTargetKeys(), "the reload has deleted a write that the source has lost")
	require.Error(m.t, follower.waitForExit())
}

func TestRefusedEtcdStaysRefusedAfterItsCompaction(t *testing.T) {
	t.Parallel()
	m := startEtcdMigration(t)
	m.rollBackSource(false)
	require.Error(t, m.startCommand().waitForExit())
	m.advanceSourceIndex()
	m.requireRefusalAfterCompaction(divergenceText)
}

func TestReloadRefusesAnEtcdWhoseRaftIndexWentBack(t *testing.T) {
	t.Parallel()
	m := startEtcdMigration(t)
	m.advanceSourceIndex()
	m.rollBackSource(true)
	m.requireRefusalAfterCompaction(divergenceText)
}

func TestReloadRefusesAnEtcdThatWentBackWithoutATrace(t *testing.T) {
	t.Parallel()
	m := startEtcdMigration(t)
	m.rollBackSource(false)
	m.advanceSourceIndex()
	m.requireRefusalAfterCompaction("--assume-source-had-revision=3")
}

// A member that kept running can lack the target's last writes, so only a majority proves that etcd has not gone back.
func TestReloadNeedsAMajorityOfEtcdThatKeptRunning(t *testing.T) {
	t.Parallel()
	for restartCount, expectedKey := range map[int]string{1: "updated=new", 2: "updated=old"} {
		t.Run(fmt.Sprint(restartCount, "_restarted"), func(t *testing.T) {
			t.Parallel()
			source, target := startProcessCluster(t, "etcd", 3, "--heartbeat-interval=50", "--election-timeout=500"), membertest.StartCluster(t, 1)[0]
			// The command finds the other members at their advertised URLs.
			m := etcdMigration{migrator: newMigrator(t, membertest.BuildBinary(t), source.endpoints[:1], []string{target.ClientURL}),
				source: source, target: target, sourceClient: source.members[0].NewClient(), targetClient: target.NewClient()}
			m.putSourceKeys("old", "updated")
			m.startUntil("following the source").kill()
			require.NoError(t, getError(m.sourceClient.Compact(t.Context(), m.putSourceKeys("new", "updated", "updated"))))
			for index := 1; index <= restartCount; index++ {
				source.restartMember(index)
				source.members[index].WaitUntilReady()
			}
			m.startUntil("--assume-source-had-revision|following the source")
			require.Equal(t, []string{expectedKey}, m.readTargetKeys())
		})
	}
}

func TestReloadFromARestartedEtcdNeedsTheOperatorsAssumption(t *testing.T) {
	t.Parallel()
	m := startEtcdMigration(t)
	revision := m.putSourceKeys("old", "updated")
	m.startUntil("following the source").kill()
	m.restartSource(func(string) error { return nil })
	require.NoError(t, getError(m.source.members[0].NewClient().Compact(t.Context(), m.putSourceKeys("new", "updated", "updated"))))
	flag := fmt.Sprint("--assume-source-had-revision=", revision)
	refused := m.startCommand(fmt.Sprint("--assume-source-had-revision=", revision+1))
	require.True(t, refused.waitForLine(flag+"|following the source"))
	require.Equal(t, []string{"updated=old"}, m.readTargetKeys())
	require.Error(t, refused.waitForExit())
	require.True(t, m.startCommand(flag).waitForLine("following the source"))
	require.Equal(t, []string{"updated=new"}, m.readTargetKeys())
}

func TestRefusedEtcdReloadsAgainOnceItHasItsOwnDisk(t *testing.T) {
	t.Parallel()
	m, savedPath := startEtcdMigration(t), filepath.Join(t.TempDir(), "saved")
	m.putSourceKeys("old", "updated")
	m.startUntil("following the source").kill()
	m.restartSource(func(path string) error { return os.Rename(path, savedPath) })
	require.Error(t, m.startCommand().waitForExit())
	m.restartSource(func(path string) error {
		require.NoError(t, os.RemoveAll(path))
		return os.Rename(savedPath, path)
	})
	m.startUntil("following the source").kill()
	require.NoError(t, getError(m.source.members[0].NewClient().Compact(t.Context(), m.putSourceKeys("new", "updated", "updated"))))
	require.True(t, m.startCommand().waitForLine("following the source"))
	require.Equal(t, []string{"updated=new"}, m.readTargetKeys())
}
