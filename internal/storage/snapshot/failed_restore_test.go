package snapshot_test

import (
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"levee.example/levee/internal/replication/consensus"
	"levee.example/levee/internal/server/member/membertest"
	"levee.example/levee/internal/storage/snapshot"
)

func TestMemberFoundsNoClusterAfterAFailedRestore(t *testing.T) {
	t.Parallel()
	m := membertest.New(t, "a")
	// The second attempt must accept what the first has left.
	for range 2 {
		_, err := snapshot.Restore(t.Context(), snapshot.RestoreOptions{
			FS: vfs.Default, DataDirectory: m.DataDirectory, SnapshotPath: writeTemporaryFile(t, readTestData(t, "etcd-auth.db")),
			Member: consensus.RestoreOptions{Name: m.Name, AdvertisePeerURLs: []string{m.PeerURL}, InitialCluster: map[string][]string{m.Name: {m.PeerURL}}},
		})
		require.ErrorContains(t, err, "authentication")
	}
	readLog := m.CaptureLog()
	m.Start()
	require.Eventually(t, func() bool { return strings.Contains(readLog(), "unfinished restore") }, time.Minute, 10*time.Millisecond)
}
