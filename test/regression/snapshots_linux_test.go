package regression

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"levee.example/levee/internal/bench/peerproxy"
	"levee.example/levee/internal/bench/verify/testbed"
)

const installedSnapshotsMetric = "levee_snapshots_installed_total"

// https://github.com/hashicorp/consul/issues/9609: the log was truncated during each snapshot transfer.
func TestNoSnapshotLoop(t *testing.T) {
	t.Parallel()
	for name, changesLeader := range map[string]bool{"stable leader": false, "leader change": true} {
		t.Run(name, func(t *testing.T) {
			const retentionLimitBytes = 2 << 20
			// The long election timeout keeps the leader stable on a loaded machine.
			s := startScenario(t, 3, fmt.Sprint("--log-retention-limit=", retentionLimitBytes), "--log-segment-size=1MiB", "--election-timeout=3000")
			members := s.getMembersLeaderFirst()
			leader, follower := members[0], members[2]
			require.NoError(t, s.KillMembers(follower))
			s.writeBulk(leader, bulkLoad{writeCount: 320, keyCount: 320, valueSizeBytes: 256 << 10})
			s.writePastRetention(members[:2]...)

			// The snapshot has over 40 MiB, so its transfer takes over 10 s. In that time
			// the log grows by several times its retention limit.
			_, stopPuts := s.startPuts(leader, 64<<10, 25*time.Millisecond)
			s.Network.SetConditionBetween(testbed.GetIndexes(follower), testbed.GetIndexes(members[:2]...), peerproxy.Condition{BytesPerSecond: 4 << 20})
			require.NoError(t, s.StartMembers(follower))
			if changesLeader {
				s.waitUntil("the transfer is in progress", func() bool {
					return s.readMetric(follower, "etcd_network_peer_received_bytes_total") > 8<<20
				})
				require.Zero(t, s.readMetric(follower, installedSnapshotsMetric))
				require.NoError(t, s.MoveLeader(s.newContext(), members[1]))
			}
			require.NoError(t, follower.WaitUntilReady(s.newContext()))
			s.putKey(follower, "last")
			stopPuts()
			if !changesLeader {
				require.EqualValues(t, 1, s.readMetric(follower, installedSnapshotsMetric))
			}
			s.Network.Heal()
			s.waitUntil("the log returns to its limit", func() bool { return s.readMetric(leader, "levee_log_size_bytes") < 8*retentionLimitBytes })
			s.RequirePromises()
		})
	}
}
