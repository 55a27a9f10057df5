package regression

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"levee.example/levee/internal/bench/verify/testbed"
)

// After a crash, damage to the last synced batch looks like a torn write, so the member starts without that batch.
func TestHolderWithADamagedLastBatchCannotFormMajority(t *testing.T) {
	t.Parallel()
	for _, losesWitness := range []bool{false, true} {
		t.Run(fmt.Sprintf("reboot=%t", losesWitness), func(t *testing.T) {
			s := startScenario(t, 3)
			members := s.getMembersLeaderFirst()
			holders, damaged := members[:2], members[1]
			s.Network.Partition(testbed.GetIndexes(holders...), testbed.GetIndexes(members[2]))
			revision := s.putKey(members[0], "key")
			require.NoError(t, s.KillMembers(holders...))
			s.Network.ResetConnections()
			s.Network.Heal()

			paths, err := filepath.Glob(filepath.Join(damaged.DataDirectory, "generation-*", "log", "*.log"))
			require.NoError(t, err)
			contents, err := os.ReadFile(paths[len(paths)-1])
			require.NoError(t, err)
			keyOffset := bytes.LastIndex(contents, []byte(s.GetKey("key")))
			require.Positive(t, keyOffset)
			clear(contents[keyOffset:])
			require.NoError(t, os.WriteFile(paths[len(paths)-1], contents, 0))
			if losesWitness {
				require.NoError(t, testbed.ClearWitness(damaged))
			}
			require.NoError(t, s.StartMembers(damaged))
			s.requireUnavailable(members[1:]...)

			require.NoError(t, s.StartMembers(holders...))
			s.requireKeyEverywhere(revision)
			require.NotContains(t, damaged.ReadLogTail(), "corrupt")
		})
	}
}
