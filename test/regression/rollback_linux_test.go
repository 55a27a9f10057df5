package regression

import (
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"

	"levee.example/levee/internal/bench/verify/testbed"
	"levee.example/levee/internal/bench/verify/verifytest"
	"levee.example/levee/internal/tools/localcluster"
)

// The test follows the rollback in docs/operations.md. The members keep the witnesses and cluster records of the current release.
func TestRollbackAfterAnUpgradeReusesNoRevision(t *testing.T) {
	s := startUpgradeScenario(t, previousBinaryName, 0)
	members := s.GetMembers()
	runReleasedBinary := func(arguments ...string) {
		output, err := exec.CommandContext(s.newContext(), s.releasedBinary, arguments...).CombinedOutput()
		require.NoError(t, err, string(output))
	}
	savedRevision, backupPath := s.putKey(members[0], "saved"), filepath.Join(t.TempDir(), "backup.db")
	runReleasedBinary("snapshot", "save", backupPath, "--endpoints", members[0].ClientURL)

	// The second rollback restores the same file, after clients have seen the revisions of the first.
	for range 2 {
		for _, member := range members {
			s.replaceBinary(member, s.currentBinary)
			require.NoError(t, s.WaitUntilReady(s.newContext()))
		}
		s.waitForUpgrade()
		seenRevision := s.putKey(members[0], "lost")

		require.NoError(t, s.StopMembers(s.newContext(), members...))
		for _, member := range members {
			require.NoError(t, os.RemoveAll(member.DataDirectory))
			runReleasedBinary("snapshot", "restore", backupPath, "--name", member.Name, "--data-dir", member.DataDirectory,
				"--initial-advertise-peer-urls", member.AdvertisePeerURL, testbed.FormatInitialCluster(members...))
			member.ExtraEnvironment = nil
		}
		require.NoError(t, s.StartMembers(members...))
		require.NoError(t, s.WaitUntilReady(s.newContext()))
		s.requireRolledBack(members[0], savedRevision, seenRevision)
	}
}

// requireRolledBack checks that the member has only the key of savedRevision, and no revision up to seenRevision.
func (s *upgradeScenario) requireRolledBack(member *localcluster.Member, savedRevision, seenRevision int64) {
	s.t.Helper()
	ctx := verifytest.NewContext(s.t)
	client, err := clientv3.New(clientv3.Config{Endpoints: []string{member.ClientURL}, Logger: zap.NewNop()})
	require.NoError(s.t, err)
	defer func() { require.NoError(s.t, client.Close()) }()
	prefix := s.GetKey("")
	response, err := client.Get(ctx, prefix, clientv3.WithPrefix())
	require.NoError(s.t, err)
	require.Len(s.t, response.Kvs, 1)
	require.Equal(s.t, savedRevision, response.Kvs[0].ModRevision)
	require.Greater(s.t, response.Header.Revision, seenRevision)
	first := <-client.Watch(ctx, prefix, clientv3.WithPrefix(), clientv3.WithRev(seenRevision+1))
	require.ErrorIs(s.t, first.Err(), rpctypes.ErrCompacted)
}
