package mvcc_test

import (
	"fmt"
	"math"
	"testing"

	"github.com/stretchr/testify/require"

	"levee.example/levee/internal/storage/mvcc"
	"levee.example/levee/internal/storage/mvcc/mvcctest"
)

func TestWalksSkipRunsOfDeletedKeys(t *testing.T) {
	t.Parallel()
	const keyCount = 200
	var puts, deletes []mvcctest.Operation
	for number := range keyCount {
		key := fmt.Appendf(nil, "m%03d", number)
		puts, deletes = append(puts, mvcctest.NewPut(key, nil)), append(deletes, mvcctest.NewDelete(key))
	}
	for name, operations := range map[string][]mvcctest.Operation{"single keys": deletes, "range": {mvcctest.NewDeleteRange(mvcc.NewKeyRange([]byte("m"), []byte("n")))}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f, keyRange := mvcctest.New(t, mvcctest.Options{Store: mvcc.DeferSmallDeletions(mvcc.Options{})}), mvcc.KeyRange{Start: []byte("m")}
			requireExaminedKeys := func(expectedCount int) {
				at, visit := mvcc.AtRevision(f.Model.GetRevision()), func(*mvcc.Version) bool { return true }
				require.NoError(t, compareRange(f.Store, f.Model, keyRange, at))
				ascendingCount, _, err := f.Store.VisitVersionsInStep(keyRange, at, math.MaxInt, visit)
				require.NoError(t, err)
				descendingCount, _, err := f.Store.VisitVersionsDescendingInStep(keyRange, at, math.MaxInt, visit)
				require.NoError(t, err)
				require.Equal(t, []int{expectedCount, expectedCount, expectedCount}, []int{ascendingCount, descendingCount, mvcc.CountExaminedKeys(t, f.Store, keyRange)})
			}
			f.UpgradeFormat()
			f.Put("z", "")
			earlier := f.Apply(puts...)
			f.Apply(operations...)
			requireExaminedKeys(1)
			require.NoError(t, compareRange(f.Store, f.Model, keyRange, mvcc.AtRevision(earlier)))
			f.Put("m100", "created again")
			requireExaminedKeys(2)
		})
	}
}
