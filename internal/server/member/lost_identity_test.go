package member_test

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"levee.example/levee/internal/server/member/membertest"
)

func TestMemberWithACorruptIdentityKeepsItsDataUntilOtherVotersHaveIt(t *testing.T) {
	t.Parallel()
	for name, hasStore := range map[string]bool{"voters from the store": true, "voters from the flags": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			members := membertest.StartCluster(t, 3)
			damaged, stopped := members[0], members[1]
			putValue(t, damaged, "key", "value")
			damaged.Stop()
			stopped.Stop()
			require.NoError(t, os.WriteFile(filepath.Join(damaged.DataDirectory, "identity"), []byte("damaged"), 0o600))
			if !hasStore {
				require.NoError(t, os.RemoveAll(filepath.Join(damaged.DataDirectory, "generation-1", "store")))
			}
			requireStartFails(t, damaged, "left in place")
			require.Empty(t, findPaths(t, damaged.DataDirectory, "corrupt-*"))

			stopped.Start()
			stopped.WaitUntilReady()
			requireStartFails(t, damaged, "set aside")
			damaged.Start()
			damaged.WaitUntilReady()
			requireValue(t, damaged, "key", "value")
		})
	}
}
