package migration

import (
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"

	"levee.example/levee/internal/server/member/membertest"
	"levee.example/levee/internal/write/changes"
)

func (m etcdMigration) putSourceKeys(value string, keys ...string) (revision int64) {
	for _, key := range keys {
		response, err := m.source.members[0].NewClient().Put(m.t.Context(), key, value)
		require.NoError(m.t, err)
		revision = response.Header.Revision
	}
	return revision
}

// restartSource calls changeDirectory with the data directory of the killed source.
func (m etcdMigration) restartSource(changeDirectory func(path string) error) {
	m.source.processes[0].kill()
	require.NoError(m.t, changeDirectory(m.source.members[0].DataDirectory))
	m.source.restartMember(0)
	m.source.members[0].WaitUntilReady()
}

func (m etcdMigration) readTargetKeys() (keys []string) {
	response, err := m.targetClient.Get(m.t.Context(), "", clientv3.WithPrefix(), clientv3.WithSerializable())
	require.NoError(m.t, err)
	for _, keyValue := range response.Kvs {
		keys = append(keys, string(keyValue.Key)+"="+string(keyValue.Value))
	}
	return keys
}

func TestFollowerRefusesAnEtcdThatWentBack(t *testing.T) {
	t.Parallel()
	for name, writeNewHistory := range map[string]func(etcdMigration){
		"below the target's revision":  func(etcdMigration) {},
		"beyond the target's revision": func(m etcdMigration) { m.putSourceKeys("other", "b", "c", "d") },
		"compacted beyond the target's revision": func(m etcdMigration) {
			require.NoError(m.t, getError(m.source.members[0].NewClient().Compact(m.t.Context(), m.putSourceKeys("other", "b", "c", "d", "e"))))
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			m, copyPath := startEtcdMigration(t), filepath.Join(t.TempDir(), "copy")
			m.putSourceKeys("old", "a")
			m.restartSource(func(path string) error { return os.CopyFS(copyPath, os.DirFS(path)) })
			m.putSourceKeys("new", "a", "b")
			follower := m.startUntil("following the source")

			require.NoError(t, follower.command.Process.Signal(syscall.SIGSTOP))
			m.restartSource(func(path string) error {
				require.NoError(t, os.RemoveAll(path))
				return os.Rename(copyPath, path)
			})
			writeNewHistory(m)
			require.NoError(t, follower.command.Process.Signal(syscall.SIGCONT))
			for _, command := range []func() *process{func() *process { return follower }, func() *process { return m.startCommand() }} {
				p := command()
				require.True(t, p.waitForLine("history does not continue the copied one|at revision [5-9]"))
				require.Equal(t, []string{"a=new", "b=new"}, m.readTargetKeys())
				require.Error(t, p.waitForExit())
			}
			m.requirePhase(changes.Streaming)
		})
	}
}

func TestWipedEtcdDoesNotRemoveTheTargetsUsers(t *testing.T) {
	t.Parallel()
	m := startEtcdMigration(t)
	require.NoError(t, getError(m.sourceClient.RoleAdd(t.Context(), "role")))
	follower := m.startUntil("following the source")
	m.restartSource(os.RemoveAll)
	require.True(t, follower.waitForLine("the source has auth revision 1|users or roles have changed"))
	require.Eventually(t, follower.hasExited, waitTimeout, pollInterval)
	require.Error(t, follower.waitForExit())
}

func TestFollowerRefusesAnEtcdThatWentBackWithTheSameLastWrites(t *testing.T) {
	t.Parallel()
	m, lastKeys := startEtcdMigration(t), strings.Split("abcdefghijklmnop", "")
	m.putSourceKeys("", append([]string{"first"}, lastKeys...)...)
	follower := m.startUntil("following the source")
	expected := m.readTargetKeys()
	require.NoError(t, follower.command.Process.Signal(syscall.SIGSTOP))
	m.restartSource(os.RemoveAll)
	m.putSourceKeys("", append([]string{"other"}, lastKeys...)...)
	m.putSourceKeys("", "later")
	require.NoError(t, follower.command.Process.Signal(syscall.SIGCONT))
	require.True(t, follower.waitForLine("history does not continue the copied one|at revision 19"))
	require.Equal(t, expected, m.readTargetKeys())
	require.Error(t, follower.waitForExit())
	next := m.startCommand()
	require.True(t, next.waitForLine("the target differs from the source at revision 18|following the source"))
	require.Eventually(t, next.hasExited, waitTimeout, pollInterval, "the command follows another history")
	require.Equal(t, expected, m.readTargetKeys())
}

func TestFollowerRefusesAnEtcdThatWasRestoredWithABump(t *testing.T) {
	t.Parallel()
	// The smaller bump ends below the target's revision.
	for _, bumpFlag := range []string{"--bump-revision=1000", "--bump-revision=1"} {
		t.Run(bumpFlag, func(t *testing.T) {
			t.Parallel()
			m, snapshotPath := startEtcdMigration(t), filepath.Join(t.TempDir(), "etcd.db")
			member := m.source.members[0]
			m.putSourceKeys("old", "a")
			require.NoError(t, startProcess(t, "etcdctl", "--endpoints", member.ClientURL, "snapshot", "save", snapshotPath).waitForExit())
			m.putSourceKeys("new", "b", "b")
			m.startUntil("following the source").kill()
			m.restartSource(func(path string) error {
				require.NoError(t, os.RemoveAll(path))
				return startProcess(t, "etcdutl", "snapshot", "restore", snapshotPath, "--data-dir", path, "--name", member.Name, "--initial-advertise-peer-urls", member.PeerURL,
					"--initial-cluster", member.Name+"="+member.PeerURL, bumpFlag, "--mark-compacted").waitForExit()
			})
			// A later compaction keeps the mark of the restore.
			require.NoError(t, getError(member.NewClient().Compact(t.Context(), m.putSourceKeys("other", "c", "c", "c"), clientv3.WithCompactPhysical())))
			follower := m.startCommand()
			require.True(t, follower.waitForLine("restored with --bump-revision|following the source"))
			require.Equal(t, []string{"a=old", "b=new"}, m.readTargetKeys())
			require.Error(t, follower.waitForExit())

			// A target that starts after the restore can reload.
			m.migrator = newMigrator(t, m.binary, m.source.endpoints, []string{membertest.StartCluster(t, 1)[0].ClientURL})
			m.startUntil("following the source").kill()
			require.NoError(t, getError(member.NewClient().Compact(t.Context(), m.putSourceKeys("other", "d", "d"))))
			require.True(t, m.startCommand().waitForLine("following the source"))
		})
	}
}
