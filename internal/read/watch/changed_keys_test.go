package watch

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"levee.example/levee/internal/storage/mvcc"
)

func TestChangedKeysOmitsNoChange(t *testing.T) {
	t.Parallel()
	random := rand.New(rand.NewPCG(1, 0))
	// Half of the keys cross maxChangedKeyBytes.
	drawKey := func() []byte {
		return fmt.Appendf(nil, "%d/%s%d", random.IntN(30), strings.Repeat("x", random.IntN(2)*(maxChangedKeyBytes-5)), random.IntN(3000))
	}
	var changes changedKeys
	keys := make([][]byte, 5*maxChangedIntervalCount)
	for index := range keys {
		keys[index] = drawKey()
		changes.addChange(keys[index], mvcc.Revision(index))
		require.Less(t, len(changes.intervals), maxChangedIntervalCount)
	}
	for index, key := range keys {
		for _, keyRange := range []mvcc.KeyRange{mvcc.NewKeyRange(key, nil), {Start: key}, {Start: key[:len(key)-1], End: mvcc.GetSuccessorKey(key)}} {
			require.True(t, changes.mayHaveChanged(keyRange, mvcc.Revision(index)), "range %q", keyRange)
		}
	}
}

func TestPrefixWithManyChangedKeysHidesNoIdlePrefix(t *testing.T) {
	t.Parallel()
	random := rand.New(rand.NewPCG(1, 0))
	var changes changedKeys
	changes.addChange([]byte("/services/b/address"), 1)
	for _, key := range []string{"/services/a/address", "/services/c/address"} {
		changes.addChange([]byte(key), 2)
	}
	for range 10 * maxChangedIntervalCount {
		changes.addChange(fmt.Appendf(nil, "/%c/%x", "at"[random.IntN(2)], random.Uint64()), 3)
	}
	require.False(t, changes.mayHaveChanged(mvcc.NewKeyRange([]byte("/services/b/"), []byte("/services/b0")), 2))
}
