package valuestore

import (
	"errors"
	"flag"
	"fmt"
	"math"
	"math/rand/v2"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
)

var seedCount = flag.Uint64("seed-count", 3, "number of seeds of TestFailedMergesUnderRandomConditionsKeepLiveRecords")

func TestFailedMergesUnderRandomConditionsKeepLiveRecords(t *testing.T) {
	t.Parallel()
	for seed := range *seedCount {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			runRandomMerges(t, rand.New(rand.NewPCG(seed, 0)))
		})
	}
}

// runRandomMerges fails each merge at a random write operation, and then continues with or without a crash.
func runRandomMerges(t *testing.T, random *rand.Rand) {
	memory, remainingOperationCount := vfs.NewCrashableMem(), 0
	injector := errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind.ReadOrWrite() == errorfs.OpIsWrite {
			if remainingOperationCount--; remainingOperationCount == 0 {
				return syscall.ENOSPC
			}
		}
		return nil
	})
	s, isGarbage := openTestStore(t, errorfs.Wrap(memory, injector)), map[VersionID]bool{}
	s.random = random
	s.setPartitioning(false)
	isLive := func(key *RecordKey) bool { return !isGarbage[key.ID] }
	for range 80 {
		for range random.IntN(4) {
			// The largest records exceed a file and the merge's buffers.
			maxValueBytes := 1 << (4 + random.IntN(15))
			s.appendRun(1+random.IntN(min(60, 400_000/maxValueBytes)), maxValueBytes, []byte("ab")[:random.IntN(3)])
		}
		if random.IntN(4) == 0 {
			fraction := random.Float64() / 2
			for _, appended := range s.records {
				isGarbage[appended.ID] = isGarbage[appended.ID] || random.Float64() < fraction
			}
		}
		s.setPartitioning(s.fileSizeBytes == testFileSizeBytes || random.IntN(15) == 0)
		s.conditions = Conditions{
			WorkingSpaceBytes: []int64{math.MaxInt64, random.Int64N(1 << 20)}[random.IntN(2)],
			IsDiskNearlyFull:  random.IntN(4) == 0, IsBulkLoading: random.IntN(2) == 0,
		}
		options, mergeRuns := s.prepareMerge(isLive), s.MergeDueRuns
		if random.IntN(8) == 0 {
			mergeRuns = s.MergeAllRuns
		}
		remainingOperationCount = random.IntN(80)
		if err := mergeRuns(options); !errors.Is(err, syscall.ENOSPC) {
			require.NoError(t, err)
		}
		remainingOperationCount = 0
		if random.IntN(4) == 0 {
			memory = memory.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 50 * random.IntN(3), RNG: rand.New(rand.NewPCG(random.Uint64(), 0))})
			s.openFiles(errorfs.Wrap(memory, injector))
		}
		requireLiveRecords(t, s.Store, s.records, isLive)
	}
}
