package watch

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"levee.example/levee/internal/resource/budget"
)

func TestPreviousValuesComeFromMemoryWithinTheirPool(t *testing.T) {
	t.Parallel()
	const keyCount, passCount = 200, 4
	for poolBytes, fits := range map[int64]bool{1 << 20: true, 64 << 10: false} {
		pool := budget.NewPool("previous_values", poolBytes)
		f := newFixture(t, Options{PreviousValuePool: pool, MonitorInterval: 10 * time.Millisecond})
		request := newPrefixRequest("key/", 0)
		request.PrevKv = true
		c := f.startWatch(request)
		// Once this revision is no longer recent, the monitor has seen the watcher.
		revision := int64(f.Put("other", ""))
		waitUntil(t, func() bool { return f.hub.recentRevision.Load() > revision })
		for range passCount {
			f.putKeys("key/", keyCount, 300)
			f.putKeys("unwatched/", keyCount, 300)
			require.NoError(t, c.receiveAll())
		}
		require.Equal(t, fits, f.getCounter("levee_watch_loaded_values_total") == passCount*keyCount, "poolBytes=%d", poolBytes)
		require.LessOrEqual(t, pool.GetUsedBytes(), poolBytes/2)

		c.stream.close()
		waitUntil(t, func() bool { return pool.GetUsedBytes() == 0 })
	}
}

func TestCatchUpTakesPreviousValuesFromItsOwnEvents(t *testing.T) {
	t.Parallel()
	const keyCount, passCount = 1000, 4
	f := newFixture(t, Options{PreviousValuePool: budget.NewPool("previous_values", 8<<20), Cache: budget.NewFixedCache(256 << 10), MonitorInterval: time.Hour})
	for range passCount {
		f.putKeys("key/", keyCount, 300)
	}
	f.ageHistory()
	request := newPrefixRequest("key/", 2)
	request.PrevKv = true
	require.NoError(t, f.startWatch(request).receiveAll())
	require.Less(t, f.getCounter("levee_watch_loaded_values_total"), 1.1*passCount*keyCount)
}

func TestNoValueIsKeptAtTheTailForAWatcherThatIsBehind(t *testing.T) {
	t.Parallel()
	pool := budget.NewPool("previous_values", 8<<20)
	f := newFixture(t, Options{PreviousValuePool: pool, MonitorInterval: time.Hour})
	f.putKeys("key/", 100, 300)
	f.ageHistory()
	releaseWorker := f.occupyCatchUpWorker()
	request := newPrefixRequest("key/", 2)
	request.PrevKv = true
	c := f.startWatch(request)
	// The first match shows that the watcher is behind.
	f.Apply(newDelete("key/000000"))
	f.waitForPublication()
	f.putKeys("key/", 100, 300)
	f.waitForPublication()
	require.Zero(t, pool.GetUsedBytes())
	releaseWorker()
	require.NoError(t, c.receiveAll())
}
