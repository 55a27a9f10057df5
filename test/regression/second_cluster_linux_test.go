package regression

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"levee.example/levee/internal/bench/verify/history"
	"levee.example/levee/internal/bench/verify/testbed"
	"levee.example/levee/internal/bench/verify/verifytest"
)

// addVoters adds count members as learners and promotes them, as kubeadm does.
func (s *scenario) addVoters(count int) {
	s.t.Helper()
	for range count {
		added, err := s.AddMember(s.newContext(), true)
		require.NoError(s.t, err)
		require.NoError(s.t, s.PromoteMember(s.newContext(), added))
	}
}

// The founder's flags, and its old disk, describe a cluster in which it is the only voter.
func TestDamagedFounderRejoinsGrownCluster(t *testing.T) {
	t.Parallel()
	forEachDiskDamage(t, func(t *testing.T, damage diskDamage) {
		s := startScenario(t, 1)
		founder := s.GetMembers()[0]
		s.saveDisks(founder)
		s.addVoters(2)
		revision := s.putKey(founder, "key")
		require.NoError(t, s.StopMembers(s.newContext(), founder))
		s.damageDisk(founder, damage)
		require.NoError(t, s.StartMembers(founder))
		require.Greater(t, s.putKey(founder, "after"), revision)
		s.requireKeyEverywhere(revision)
	})
}

// The flag stays set while the forced cluster grows. The survivor then restarts in the
// same process after it has found a corrupt file, in a new process, and with an empty disk.
func TestForceNewClusterTakesEffectOnce(t *testing.T) {
	t.Parallel()
	started := verifytest.StartTestbed(t, testbed.Options{MemberCount: 1})
	survivor := started.GetMembers()[0]
	require.NoError(t, started.KillMembers(survivor))
	survivor.ExtraArguments = append(survivor.ExtraArguments, "--force-new-cluster")
	require.NoError(t, started.StartMembers(survivor))
	require.NoError(t, started.WaitUntilReady(verifytest.NewContext(t)))
	cluster := verifytest.RecordCluster(t, started)
	s := &scenario{Cluster: cluster, Session: cluster.Session, t: t}
	s.writeBulk(survivor, bulkLoad{writeCount: 100, keyCount: 100, valueSizeBytes: 1000})
	s.addVoters(2)
	findPaths := func(pattern string) []string {
		paths, err := filepath.Glob(filepath.Join(survivor.DataDirectory, pattern))
		require.NoError(t, err)
		return paths
	}
	requireOneCluster := func() {
		require.Len(t, s.readRange(survivor, history.ReadRequest{Keys: s.GetPrefixRange("bulk/")}).KeyValues, 100)
		revision := s.putKey(s.GetMembers()[1], "key")
		read := s.readRange(survivor, history.ReadRequest{Keys: s.getKeyRange("key")})
		require.Len(t, read.KeyValues, 1)
		require.GreaterOrEqual(t, read.KeyValues[0].ModRevision, revision)
	}

	const runPattern = "generation-*/store/values/*.run"
	s.waitUntil("the values are copied", func() bool { return len(findPaths(runPattern)) > 0 })
	s.waitUntil("the corrupt data is set aside", func() bool {
		for _, path := range findPaths(runPattern) {
			if run, err := os.OpenFile(path, os.O_WRONLY, 0); err == nil {
				_, err = run.WriteAt([]byte{0xff, 0xff, 0xff, 0xff}, 100)
				require.NoError(t, errors.Join(err, run.Close()))
			}
		}
		// The block cache would answer a longer list without the run, if the first read preceded the run's installation.
		s.readRange(survivor, history.ReadRequest{Keys: s.GetPrefixRange("bulk/"), Limit: 2})
		return len(findPaths("corrupt-*")) > 0
	})
	s.UpdateHistory(func(h *history.History) {
		h.Faults = append(h.Faults, history.Fault{CorruptEndpoint: survivor.ClientURL})
	})
	requireOneCluster()
	s.restartMembers(survivor)
	requireOneCluster()
	require.NoError(t, s.KillMembers(survivor))
	s.damageDisk(survivor, diskDamage{isEmpty: true})
	require.NoError(t, s.StartMembers(survivor))
	requireOneCluster()
	s.RequirePromises()
}
