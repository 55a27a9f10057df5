package valuestore

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestIncompleteMergesThatDelayWritesPrecedeRewrites(t *testing.T) {
	newRun := func() *run {
		return &run{files: []*runFile{{fileDescriptor: fileDescriptor{Root: blockHandle{Offset: 1 << 20}}}}}
	}
	withGarbage, merging := newRun(), &run{inputs: slices.Repeat([]*run{newRun()}, maxMergeWidth)}
	withGarbage.files[0].garbageBytes.Store(1 << 20)
	conditions := Conditions{WorkingSpaceBytes: math.MaxInt64}

	chosen, _ := chooseTask([]*run{withGarbage, merging}, conditions)
	require.Same(t, withGarbage.files[0], chosen.file)
	chosen, _ = chooseTask([]*run{withGarbage, merging, merging}, conditions)
	require.Equal(t, task{start: 2, end: 3, mayKeepGarbage: true}, chosen)
}

func TestRunCountThatDelaysWritesIsReducedFirst(t *testing.T) {
	t.Parallel()
	random, delayedCount := rand.New(rand.NewPCG(1, 1)), 0
	drawRuns := func(count int) (runs []*run) {
		for range count {
			file := &runFile{fileDescriptor: fileDescriptor{Root: blockHandle{Offset: 1 << (10 + random.IntN(12))}}}
			file.garbageBytes.Store(random.Int64N(file.getSizeBytes()))
			runs = append(runs, &run{files: []*runFile{file}})
		}
		return runs
	}
	for range 2000 {
		runs := drawRuns(1 + random.IntN(2*MinPressureRunCount))
		for range random.IntN(3) {
			runs[random.IntN(len(runs))].inputs = drawRuns(1 + random.IntN(maxMergeWidth))
		}
		conditions := Conditions{WorkingSpaceBytes: 1 << (16 + random.IntN(12)), IsDiskNearlyFull: random.IntN(2) == 0, IsBulkLoading: random.IntN(2) == 0}
		if store := (&Store{layout: &layout{runs: runs}}); measureRuns(runs...).RunCount <= MinPressureRunCount || !store.CanReduceRunCount(conditions) {
			continue
		}
		delayedCount++
		expected, _ := chooseRunCountTask(runs, 0, conditions)
		chosen, _ := chooseTask(runs, conditions)
		require.Equal(t, expected, chosen, "%+v", conditions)
		chosen, _ = chooseUrgentTask(runs, conditions)
		require.Equal(t, expected, chosen, "between the files of an estimate, %+v", conditions)
	}
	require.Greater(t, delayedCount, 500)
}
