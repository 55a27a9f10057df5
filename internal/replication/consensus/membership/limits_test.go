package membership

import (
	"testing"

	"github.com/stretchr/testify/require"

	"levee.example/levee/internal/base/version"
)

func TestRemovedIDsAreLimitedFromFormat3(t *testing.T) {
	const removalCount = 5000
	for format, expectedCount := range map[version.Format]int{version.Format2: removalCount, version.Format3: 4096} {
		state := State{Format: format, Members: []Member{{ID: 1}}}
		for id := range NodeID(removalCount) {
			for _, kind := range []ChangeKind{ChangeAdd, ChangeRemove} {
				var err error
				state, err = state.Apply(Change{Kind: kind, Member: Member{ID: id + 2}})
				require.NoError(t, err)
			}
		}
		require.Len(t, state.RemovedIDs, expectedCount)
		upgraded, err := state.Apply(Change{Kind: ChangeUpgrade, Format: version.Format3})
		require.NoError(t, err)
		require.Equal(t, state.RemovedIDs[expectedCount-4096:], upgraded.RemovedIDs)
	}
}
