package snapshot_test

import (
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"levee.example/levee/internal/replication/consensus"
	"levee.example/levee/internal/server/member/membertest"
	"levee.example/levee/internal/transfer/snapshot"
)

func TestMemberFoundsNoClusterAfterAFailedRestore(t *testing.T) {
	t.Parallel()
	contents := readTestData(t, "etcd-auth.db")
	for expectedError, options := range map[string]snapshot.RestoreOptions{
		"database is damaged": {SnapshotPath: writeTemporaryFile(t, contents[:32<<10]), SkipHashCheck: true},
		"truncated":           {SnapshotPath: writeTemporaryFile(t, contents[:len(contents)-100])},
		"no such file":        {SnapshotPath: filepath.Join(t.TempDir(), "missing.db")},
	} {
		t.Run(expectedError, func(t *testing.T) {
			t.Parallel()
			m := membertest.New(t, "a")
			options.FS, options.DataDirectory = vfs.Default, m.DataDirectory
			options.Member = consensus.RestoreOptions{Name: m.Name, AdvertisePeerURLs: []string{m.PeerURL}, InitialCluster: map[string][]string{m.Name: {m.PeerURL}}}
			// The second attempt must accept what the first has left.
			for range 2 {
				_, err := snapshot.Restore(t.Context(), options)
				require.ErrorContains(t, err, expectedError)
			}
			readLog := m.CaptureLog()
			m.Start()
			require.Eventually(t, func() bool { return strings.Contains(readLog(), "unfinished restore") }, time.Minute, 10*time.Millisecond)
		})
	}
}
