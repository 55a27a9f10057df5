package migration

import (
	"testing"

	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"
	"golang.org/x/sync/errgroup"

	"levee.example/levee/internal/server/member/membertest"
	"levee.example/levee/internal/tools/expectedfailure"
)

// A member of release 0.4.0 does not report its limit of leases, which is 20,971 in 128 MiB.
func TestStandbyOfAnEarlierReleaseCopiesABacklogOfEndedLeases(t *testing.T) {
	t.Parallel()
	expectedfailure.Run(t, "too many leases", func(t *testing.T) {
		const writerCount, cycleCount = 100, 220
		source, target := startProcessCluster(t, "levee-0.4.0", 1), startProcessCluster(t, "levee-0.4.0", 1, "--memory-budget=128MiB")
		migrator := newMigrator(t, membertest.BuildBinary(t), source.endpoints, target.endpoints)
		migrator.startUntil("following the source").kill()
		client := source.members[0].NewClient()
		var writers errgroup.Group
		for range writerCount {
			writers.Go(func() error {
				for range cycleCount {
					grant, err := client.Grant(t.Context(), 600)
					if err == nil {
						_, err = client.Put(t.Context(), "key", "", clientv3.WithLease(grant.ID))
					}
					if err == nil {
						_, err = client.Revoke(t.Context(), grant.ID)
					}
					if err != nil {
						return err
					}
				}
				return nil
			})
		}
		require.NoError(t, writers.Wait())
		require.True(t, migrator.startCommand().waitForLine("lag 0 revisions"))
	})
}
