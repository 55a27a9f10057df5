package migration

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"

	"levee.example/levee/internal/server/member/membertest"
)

// With the smallest budget, a watch can receive 16 MiB at once.
func TestFollowerCopiesLargeResponsesOfEtcd(t *testing.T) {
	t.Parallel()
	binary := membertest.BuildBinary(t)
	for name, c := range map[string]struct {
		keyCount, keyBytes, valueBytes int
		isDeleted, needsReload         bool
	}{
		// etcd needs minutes for a fragment of these deletions.
		"many short keys":            {keyCount: 200_000, keyBytes: 6, isDeleted: true},
		"deletion above the budget":  {keyCount: 40_000, keyBytes: 450, isDeleted: true, needsReload: true},
		"backlog within the budget":  {keyCount: 8, keyBytes: 1, valueBytes: 1 << 20},
		"backlog exceeds the budget": {keyCount: 20, keyBytes: 2, valueBytes: 1 << 20},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			source := startProcessCluster(t, "etcd", 1, "--heartbeat-interval=20", "--election-timeout=200", "--max-txn-ops=2000")
			client := source.members[0].NewClient()
			target := startProcessCluster(t, binary, 1)
			commands := newMigrator(t, binary, source.endpoints, target.endpoints, "--memory-budget=128MiB")
			putKeys := func() {
				var operations []clientv3.Op
				for index := range c.keyCount {
					operations = append(operations, clientv3.OpPut(fmt.Sprintf("%0*d", c.keyBytes, index), strings.Repeat("v", c.valueBytes)))
					if len(operations) == 2000 || c.valueBytes > 0 {
						require.NoError(t, getError(client.Txn(t.Context()).Then(operations...).Commit()))
						operations = nil
					}
				}
			}
			if c.isDeleted {
				putKeys()
			}
			commands.startUntil("following the source").kill()
			if c.isDeleted {
				require.NoError(t, getError(client.Delete(t.Context(), "", clientv3.WithPrefix())))
			} else {
				putKeys()
			}
			last, err := client.Put(t.Context(), "last", "")
			require.NoError(t, err)

			follower, targetClient := commands.startCommand(), target.members[0].NewClient()
			require.Eventually(t, func() bool {
				response, err := targetClient.Get(t.Context(), "last", clientv3.WithSerializable())
				return err == nil && response.Header.Revision == last.Header.Revision
			}, waitTimeout, pollInterval)
			follower.kill()
			require.Equal(t, c.needsReload, follower.waitForLine("downloading a snapshot"))
			// The cutover compares every key.
			require.NoError(t, commands.startCommand("cutover", "--stop-source-command", source.getKillCommand()).waitForExit())
		})
	}
}
