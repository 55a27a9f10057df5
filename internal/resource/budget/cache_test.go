package budget

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

// attachFullCache returns the size of a cache that always holds its limit.
func attachFullCache(cache *Cache) *atomic.Int64 {
	var sizeBytes atomic.Int64
	cache.Attach(func(limitBytes int64) int64 { sizeBytes.Store(limitBytes); return limitBytes })
	return &sizeBytes
}

func TestCachesUseWhatPoolsDoNotAndReturnItAtOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ledger := NewLedger(3200, 0)
		pool := ledger.AddPool("test", ResidentConnection, 0, 0)
		large, small := attachFullCache(ledger.AddCache("large", 100, 5000, 2)), attachFullCache(ledger.AddCache("small", 100, 600, 1))
		getSizes := func() []int64 { synctest.Wait(); return []int64{large.Load(), small.Load()} }
		go ledger.ResizeCaches(t.Context())
		require.Equal(t, []int64{2700, 600}, getSizes())

		startTime := time.Now()
		reservation, err := pool.Reserve(t.Context(), 1, 2800)
		require.NoError(t, err)
		require.Zero(t, time.Since(startTime))
		require.Equal(t, []int64{300, 200}, getSizes())

		reservation.Release()
		time.Sleep(slackDivisor * resizeInterval)
		require.Equal(t, []int64{2700, 600}, getSizes())
		ledger.SetWithheldBytes(3200)
		require.Equal(t, []int64{100, 100}, getSizes())
	})
}

func TestEvictedMemoryIsLentOnlyOnceTheAllocatorHasReleasedIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ledger := NewLedger(3200, 0)
		pool, cache := ledger.AddPool("test", ResidentConnection, 0, 0), ledger.AddCache("cache", 0, 3000, 1)
		sizeBytes := attachFullCache(cache)
		go ledger.ResizeCaches(t.Context())
		cache.setResidentBytes(3000)
		go func() { _, _ = pool.Reserve(t.Context(), 1, 1000) }()
		time.Sleep(time.Second)
		require.Zero(t, pool.GetUsedBytes())
		cache.setResidentBytes(sizeBytes.Load())
		require.EqualValues(t, 1000, pool.GetUsedBytes())
	})
}
