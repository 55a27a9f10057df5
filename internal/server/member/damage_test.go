package member_test

import (
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"

	"levee.example/levee/internal/server/member"
	"levee.example/levee/internal/server/member/config"
	"levee.example/levee/internal/server/member/membertest"
	"levee.example/levee/internal/storage/integrity/damagetest"
	"levee.example/levee/internal/transfer/snapshot"
)

func tryStart(t *testing.T, m *membertest.Member) (*member.Member, error) {
	settings, err := config.Parse(m.Arguments...)
	require.NoError(t, err)
	settings.LogFileSystem = m.LogFileSystem
	return member.Start(settings, slog.New(slog.DiscardHandler))
}

func requireStartFails(t *testing.T, m *membertest.Member, expectedText string) {
	t.Helper()
	started, err := tryStart(t, m)
	if err == nil {
		require.NoError(t, started.Stop())
	}
	require.ErrorContains(t, err, expectedText)
}

func TestFailedStartOfASoleVoterChangesNoFile(t *testing.T) {
	t.Parallel()
	m := membertest.StartCluster(t, 1)[0]
	putValue(t, m, "key", "value")
	_, err := m.NewClient().Defragment(t.Context(), m.ClientURL)
	require.NoError(t, err)
	m.Stop()
	generationPath, movedPath := filepath.Join(m.DataDirectory, "generation-1"), filepath.Join(t.TempDir(), "moved")
	for _, pattern := range []string{"store/index/marker.manifest.*", "store/index", "store/values/MANIFEST", "store/values", "log"} {
		paths, err := filepath.Glob(filepath.Join(generationPath, pattern))
		require.NoError(t, errors.Join(err, os.Rename(paths[0], movedPath)))
		expectedFiles := damagetest.ReadTree(t, generationPath)
		requireStartFails(t, m, "left in place")
		require.Equal(t, expectedFiles, damagetest.ReadTree(t, generationPath), pattern)
		require.NoError(t, os.Rename(movedPath, paths[0]))
	}
	m.Start()
	m.WaitUntilReady()
	requireValue(t, m, "key", "value")
}

func TestStoredMembershipDecidesAboutACorruptIdentity(t *testing.T) {
	t.Parallel()
	for memberCount, expectedText := range map[int]string{1: "left in place", 2: "set aside"} {
		m := membertest.StartCluster(t, memberCount)[0]
		m.Stop()
		initialCluster := m.Name + "=" + m.PeerURL
		if memberCount == 1 {
			initialCluster += ",removed=" + membertest.New(t, "removed").PeerURL
		}
		m.Arguments = append(m.Arguments, "--initial-cluster", initialCluster)
		require.NoError(t, os.WriteFile(filepath.Join(m.DataDirectory, "identity"), []byte("damaged"), 0o600))
		requireStartFails(t, m, expectedText)
	}
}

func TestSoleVoterLeavesAnInterruptedRestoreRepeatable(t *testing.T) {
	t.Parallel()
	source, m := membertest.StartCluster(t, 1)[0], membertest.New(t, "restored")
	options := snapshot.RestoreOptions{SnapshotPath: source.SaveBackup()}
	m.RestoreBackup([]*membertest.Member{m}, options)
	require.NoError(t, os.Rename(filepath.Join(m.DataDirectory, "generation-2"), filepath.Join(m.DataDirectory, "temporary-1")))
	requireStartFails(t, m, "repeat `levee snapshot restore`")
	m.RestoreBackup([]*membertest.Member{m}, options)
}

// newUnreadableSegmentFS fails the reads of the first log segment while isUnreadable is true.
func newUnreadableSegmentFS(isUnreadable *atomic.Bool) vfs.FS {
	return errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if isUnreadable.Load() && operation.Kind == errorfs.OpFileReadAt && strings.HasSuffix(operation.Path, "0000000001.log") {
			return &os.PathError{Op: "read", Path: operation.Path, Err: syscall.EIO}
		}
		return nil
	}))
}

func TestPermanentlyUnreadableSegmentIsSetAside(t *testing.T) {
	t.Parallel()
	for name, isFoundAtStart := range map[string]bool{"start": true, "read": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			m := membertest.StartCluster(t, 2, "--value-copy-delay=1h")[0]
			putValue(t, m, "key", "value")
			m.Stop()
			var isUnreadable atomic.Bool
			m.LogFileSystem = newUnreadableSegmentFS(&isUnreadable)
			if isUnreadable.Store(isFoundAtStart); isFoundAtStart {
				requireStartFails(t, m, "set aside")
				return
			}
			started, err := tryStart(t, m)
			require.NoError(t, err)
			m.WaitUntilReady()
			isUnreadable.Store(true)
			_, readError := m.NewClient().Get(t.Context(), "key", clientv3.WithSerializable())
			select {
			case <-started.Failed():
			case <-time.After(testTimeout):
			}
			require.ErrorContains(t, started.Stop(), "set aside")
			require.Error(t, readError)
		})
	}
}
