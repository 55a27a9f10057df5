package watch

import (
	"bytes"
	"cmp"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"levee.example/levee/internal/resource/admission"
	"levee.example/levee/internal/resource/budget"
	"levee.example/levee/internal/storage/mvcc"
	"levee.example/levee/internal/storage/mvcc/mvcctest"
)

// fixture is a Hub on a real store. At the end of the test, it requires that
// every reservation was released.
type fixture struct {
	*mvcctest.Fixture
	t        testing.TB
	hub      *Hub
	registry *prometheus.Registry
	// prefetchedCount counts the versions given to PrefetchValues.
	prefetchedCount atomic.Int64
	// oldValuesMutex blocks PrefetchValues for the keys under "old/".
	oldValuesMutex sync.RWMutex
}

type prefetchRecorder struct {
	*mvcc.Store
	fixture *fixture
}

func (r prefetchRecorder) PrefetchValues(versions []mvcc.Version) error {
	r.fixture.prefetchedCount.Add(int64(len(versions)))
	if len(versions) > 0 && bytes.HasPrefix(versions[0].Key, []byte("old/")) {
		r.fixture.oldValuesMutex.RLock()
		defer r.fixture.oldValuesMutex.RUnlock()
	}
	return r.Store.PrefetchValues(versions)
}

// newTestHub keeps spills in memory, unless options has its own files.
func newTestHub(options Options) (*Hub, error) {
	if options.CreateSpillFile == nil {
		options.CreateSpillFile = func() (vfs.File, error) { return vfs.NewMem().Create("spill", "") }
	}
	if options.GetSpareDiskBytes == nil {
		options.GetSpareDiskBytes = func() int64 { return 8 << 30 }
	}
	options.PreviousValuePool = cmp.Or(options.PreviousValuePool, budget.NewPool("previous_values", 64<<10))
	return NewHub(options)
}

// pinTimeoutIntervalCount is the default ratio of the pin timeout to the monitor interval.
const pinTimeoutIntervalCount = 120

func newFixture(t testing.TB, options Options) *fixture {
	pinTimeout := pinTimeoutIntervalCount * options.MonitorInterval
	f := &fixture{Fixture: mvcctest.New(t, mvcctest.Options{Store: mvcc.Options{PinTimeout: pinTimeout}}), t: t, registry: prometheus.NewRegistry()}
	options.Store, options.Scheduler, options.Logger = prefetchRecorder{f.Store, f}, cmp.Or[Scheduler](options.Scheduler, admission.NewScheduler(1)), slog.New(slog.DiscardHandler)
	options.Cache, options.Registerer = cmp.Or(options.Cache, budget.NewFixedCache(8<<20)), f.registry
	options.SendPool = cmp.Or(options.SendPool, budget.NewPool("send", 64<<20))
	options.WatcherPool = cmp.Or(options.WatcherPool, budget.NewPool("watchers", 64<<20))
	options.SegmentDirectory, options.SegmentPool = "segments", cmp.Or(options.SegmentPool, budget.NewPool("segments", 64<<20))
	var err error
	f.hub, err = newTestHub(options)
	require.NoError(t, err)
	t.Cleanup(func() {
		f.hub.Close()
		assert.Zero(t, options.SendPool.GetUsedBytes(), "send pool")
		assert.Zero(t, options.WatcherPool.GetUsedBytes(), "watcher pool")
		assert.Zero(t, options.SegmentPool.GetUsedBytes(), "segment pool")
		assert.True(t, f.hub.index.isEmpty(), "interval index")
		assert.Zero(t, f.hub.spillFiles.getSizeBytes(), "spill files")
		assert.Empty(t, f.hub.streams)
		assert.Empty(t, f.hub.subscribers)
	})
	return f
}

func (f *fixture) openStream() *testStream { return openTestStream(f.t, f.hub) }

func (f *fixture) getCounter(name string) float64 {
	families, err := f.registry.Gather()
	require.NoError(f.t, err)
	for _, family := range families {
		if family.GetName() == name {
			return family.Metric[0].Counter.GetValue()
		}
	}
	require.FailNow(f.t, "unknown counter", name)
	return 0
}

func (f *fixture) getRevision() int64 {
	current, _ := f.Store.GetRevisions()
	return int64(current)
}

// reclaim does what a Compact request with physical=true does.
func (f *fixture) reclaim(revision int64) {
	f.Compact(mvcc.Revision(revision))
	assert.NoError(f.t, f.Store.WaitForReclamation(f.t.Context(), mvcc.Revision(revision)))
	f.Flush()
}

func (f *fixture) putKeys(prefix string, keyCount, valueBytes int) {
	putKeys(f.Fixture, prefix, keyCount, valueBytes)
}

// putKeys writes keyCount keys, each in its own revision.
func putKeys(store *mvcctest.Fixture, prefix string, keyCount, valueBytes int) {
	random := rand.New(rand.NewPCG(uint64(store.Model.GetRevision()), 0))
	transactions := make([][]mvcctest.Operation, keyCount)
	for i := range transactions {
		transactions[i] = []mvcctest.Operation{newPut(fmt.Sprintf("%s%06d", prefix, i), drawValue(random, valueBytes))}
	}
	for entry := range slices.Chunk(transactions, 20) {
		store.ApplyBatch(entry...)
	}
}

// occupyCatchUpWorker blocks all catch-up until the result is called.
func (f *fixture) occupyCatchUpWorker() (releaseWorker func()) {
	started, released := make(chan struct{}), make(chan struct{})
	go func() {
		assert.NoError(f.t, f.hub.options.Scheduler.RunStep(f.t.Context(), admission.WatchCatchUp, admission.NoClient, func() error {
			close(started)
			<-released
			return nil
		}))
	}()
	<-started
	releaseWorker = sync.OnceFunc(func() { close(released) })
	f.t.Cleanup(releaseWorker)
	return releaseWorker
}

func newPut(key, value string) mvcctest.Operation { return mvcctest.NewPut([]byte(key), []byte(value)) }

func newDelete(key string) mvcctest.Operation { return mvcctest.NewDelete([]byte(key)) }

func newDeleteRange(start, end string) mvcctest.Operation {
	return mvcctest.NewDeleteRange(mvcc.KeyRange{Start: []byte(start), End: []byte(end)})
}

func waitUntil(t testing.TB, isTrue func() bool) {
	t.Helper()
	require.Eventually(t, isTrue, testTimeout, time.Millisecond)
}
