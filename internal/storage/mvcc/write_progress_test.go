package mvcc_test

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"levee.example/levee/internal/storage/mvcc"
	"levee.example/levee/internal/storage/mvcc/mvcctest"
	"levee.example/levee/internal/storage/mvcc/valuestore"
)

const completePressureRunCount = 2 * valuestore.MinPressureRunCount

// newFixtureWithPausedMerges returns a store with values for 16 runs more than completePressureRunCount.
func newFixtureWithPausedMerges(t *testing.T) (f *mvcctest.Fixture, resumeMerges func()) {
	const windowBytes = 32 << 10
	f = mvcctest.New(t, mvcctest.Options{Store: mvcc.Options{ValueStoreBytes: 2 * windowBytes}})
	resumeMerges = sync.OnceFunc(mvcc.PauseMerges(t, f.Store))
	t.Cleanup(resumeMerges)
	for number := range completePressureRunCount + 16 {
		f.Apply(mvcctest.NewPut(fmt.Appendf(nil, "%02d", number), generateRandomBytes(windowBytes)))
	}
	return f, resumeMerges
}

func TestCopierAddsNoRunAtCompleteBackPressure(t *testing.T) {
	t.Parallel()
	f, resumeMerges := newFixtureWithPausedMerges(t)
	backlogBytes := mvcc.CopyDueValues(t, f.Store)
	// A concurrent refresh of the statistics can store the previous count.
	require.InDelta(t, completePressureRunCount, mvcc.GetRunCount(f.Store), 2)
	require.Positive(t, backlogBytes)

	resumeMerges()
	require.Eventually(t, func() bool { return mvcc.CopyDueValues(t, f.Store) == 0 }, time.Minute, 10*time.Millisecond)
}

func TestSmallWritesPassCompleteBackPressureAtABoundedRate(t *testing.T) {
	t.Parallel()
	const bytesPerSecond, writeBytes = 64 << 10, 4 << 10
	f, _ := newFixtureWithPausedMerges(t)
	f.Flush()
	require.Greater(t, mvcc.GetRunCount(f.Store), completePressureRunCount)
	require.NoError(t, f.Store.AdmitWrite(t.Context(), 100))

	startTime := time.Now()
	ctx, cancel := context.WithTimeout(t.Context(), 500*time.Millisecond)
	defer cancel()
	var admittedBytes atomic.Int64
	var writers sync.WaitGroup
	for range 200 {
		writers.Go(func() {
			if f.Store.AdmitWrite(ctx, writeBytes) == nil {
				admittedBytes.Add(writeBytes)
			}
		})
	}
	require.Error(t, f.Store.WaitForWriteCapacity(ctx))
	writers.Wait()
	require.LessOrEqual(t, float64(admittedBytes.Load()), bytesPerSecond*(1+time.Since(startTime).Seconds()))
}
