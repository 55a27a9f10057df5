package history

import (
	"context"
	"fmt"
	"math/rand/v2"
	"runtime"
	"strings"
	"sync"
	"testing"

	"github.com/prometheus/client_golang/prometheus/testutil"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"levee.example/levee/internal/resource/admission"
	"levee.example/levee/internal/resource/budget"
	"levee.example/levee/internal/storage/mvcc"
	"levee.example/levee/internal/storage/mvcc/mvcctest"
)

const (
	firstRevision = 2
	revisionCount = 2000
	lastRevision  = firstRevision + revisionCount - 1
)

// simulation is a Reader whose cache holds a tenth of the history. Its watchers
// read all that they can between two loads, as when the disk is the bottleneck.
type simulation struct {
	*Reader
	watchers   sync.WaitGroup
	startMutex sync.Mutex
	// beforeStep runs before each read of the store.
	beforeStep func()
}

func formatKey(revision mvcc.Revision) []byte {
	return fmt.Appendf(nil, "%d/%06d", revision%4, revision)
}

func newSimulation(t *testing.T) *simulation {
	store, value := mvcctest.New(t, mvcctest.Options{}), []byte(strings.Repeat("v", 1000))
	var transactions [][]mvcctest.Operation
	for revision := mvcc.Revision(firstRevision); revision <= lastRevision; revision++ {
		if transactions = append(transactions, []mvcctest.Operation{mvcctest.NewPut(formatKey(revision), value)}); len(transactions) == 100 {
			store.ApplyBatch(transactions...)
			transactions = nil
		}
	}
	s := &simulation{beforeStep: func() {}}
	s.Reader = NewReader(Options{Store: store.Store, Cache: budget.NewFixedCache(256 << 10), Scheduler: s}, lastRevision+1)
	t.Cleanup(s.Close)
	return s
}

// startWatcher calls onEnd with the number of events of keys from revision on.
func (s *simulation) startWatcher(keys mvcc.KeyRange, revision mvcc.Revision, onEnd func(eventCount int)) {
	density := Dense
	if keys.IsSingleKey() {
		density = Sparse
	}
	query, cohort, eventCount := Query{Keys: &keys, From: mvcc.Sequence{Revision: revision}, Last: mvcc.AtRevision(lastRevision)}, s.JoinCohort(density, lastRevision+1-revision), 0
	var readCachedEvents func()
	readCachedEvents = func() {
		var batch Batch
		for !query.IsEmpty() && batch.Stop != StopAtMiss {
			batch.Release()
			s.ReadRevisions(&batch, query, 8<<10)
			query.From, eventCount = batch.Next, eventCount+batch.EventCount
		}
		batch.Release()
		if query.IsEmpty() {
			onEnd(eventCount)
			s.watchers.Done()
			return
		}
		load := &Load{Query: query, Cohort: cohort}
		load.OnDone = func() {
			defer load.Release()
			query = load.Query
			readCachedEvents()
		}
		s.StartLoad(load)
	}
	s.watchers.Add(1)
	readCachedEvents()
}

func (s *simulation) RunStep(_ context.Context, _ admission.Class, _ budget.ClientID, step func() error) error {
	s.startMutex.Lock()
	defer s.startMutex.Unlock()
	s.beforeStep()
	return step()
}

// runWatchers makes the watchers of startWatchers start together, and waits for all watchers.
func (s *simulation) runWatchers(startWatchers func()) {
	s.startMutex.Lock()
	startWatchers()
	s.startMutex.Unlock()
	s.watchers.Wait()
}

func TestWatchersOfDifferentRangesAndRevisionsShareOnePass(t *testing.T) {
	t.Parallel()
	s := newSimulation(t)
	s.runWatchers(func() {
		for index := range 40 {
			revision := mvcc.Revision(firstRevision + index/4*200)
			s.startWatcher(mvcc.KeyRange{Start: fmt.Append(nil, index%4), End: fmt.Append(nil, index%4+1)}, revision, func(eventCount int) {
				assert.EqualValues(t, (lastRevision+1-revision)/4, eventCount)
			})
		}
	})
	require.EqualValues(t, revisionCount, testutil.ToFloat64(s.loadedEvents))
	require.EqualValues(t, revisionCount, testutil.ToFloat64(s.loadedValues))
}

// One watcher of a single key arrives, at a random revision, before each read of the store.
func TestArrivalsDelayNoWatcherByMoreThanAFewPasses(t *testing.T) {
	t.Parallel()
	const arrivalCount, maxPassCount = 5000, 5
	s, random, startedCount := newSimulation(t), rand.New(rand.NewPCG(1, 1)), 0
	// The goroutines that read ahead take steps too.
	var mutex sync.Mutex
	var maxLoadedCount float64
	s.beforeStep = func() {
		if startedCount++; startedCount > arrivalCount {
			return
		}
		initialCount := testutil.ToFloat64(s.loadedEvents)
		s.startWatcher(mvcc.NewKeyRange(formatKey(lastRevision), nil), firstRevision+mvcc.Revision(random.IntN(revisionCount)), func(eventCount int) {
			assert.Equal(t, 1, eventCount)
			mutex.Lock()
			defer mutex.Unlock()
			maxLoadedCount = max(maxLoadedCount, testutil.ToFloat64(s.loadedEvents)-initialCount)
		})
	}
	s.runWatchers(s.beforeStep)
	mutex.Lock()
	defer mutex.Unlock()
	t.Logf("%.1f passes in all, and at most %.1f for one watcher", testutil.ToFloat64(s.loadedEvents)/revisionCount, maxLoadedCount/revisionCount)
	require.Less(t, maxLoadedCount/revisionCount, float64(maxPassCount))
}

func TestSparseWatcherDoesNotWaitForADensePass(t *testing.T) {
	t.Parallel()
	s := newSimulation(t)
	s.runWatchers(func() {
		s.startWatcher(mvcc.KeyRange{}, firstRevision, func(int) {})
		s.startWatcher(mvcc.NewKeyRange(formatKey(lastRevision), nil), lastRevision-revisionCount/10, func(int) {
			assert.Less(t, testutil.ToFloat64(s.loadedValues), float64(revisionCount/4))
		})
	})
}

// The older watcher needs the same block again and again, like a client that is too slow for the cache.
func TestEndlessCohortStarvesNoLaterOne(t *testing.T) {
	t.Parallel()
	s, isLaterDone := newSimulation(t), false
	cohort := s.JoinCohort(Dense, 0)
	var repeatLoad func(remainingCount int)
	repeatLoad = func(remainingCount int) {
		load := &Load{Query: Query{Keys: &mvcc.KeyRange{}, From: mvcc.Sequence{Revision: firstRevision}, Last: mvcc.AtRevision(firstRevision)}, Cohort: cohort}
		load.OnDone = func() {
			defer load.Release()
			if !isLaterDone && assert.Positive(t, remainingCount) {
				repeatLoad(remainingCount - 1)
			}
		}
		s.StartLoad(load)
	}
	s.runWatchers(func() {
		repeatLoad(revisionCount)
		s.startWatcher(mvcc.KeyRange{}, firstRevision, func(int) { isLaterDone = true })
	})
}

func TestCanceledLoadsDoNotAccumulate(t *testing.T) {
	t.Parallel()
	s := newSimulation(t)
	s.runWatchers(func() {
		s.startWatcher(mvcc.KeyRange{}, firstRevision, func(eventCount int) { assert.Equal(t, revisionCount, eventCount) })
		for range 1000 {
			load := &Load{Query: Query{Keys: &mvcc.KeyRange{}, From: mvcc.Sequence{Revision: firstRevision}, Last: mvcc.AtRevision(lastRevision)}, Cohort: 1}
			load.OnDone = load.Release
			s.StartLoad(load)
			s.CancelLoad(load)
		}
		queue := &s.getCatchUpLoaders(new(Load)).pass.queue
		queue.mutex.Lock()
		defer queue.mutex.Unlock()
		assert.LessOrEqual(t, len(queue.entries), 1)
	})
}

func TestCacheFollowsItsLimit(t *testing.T) {
	t.Parallel()
	s := newSimulation(t)
	readHistory := func() (loadedCount float64) {
		initialCount := testutil.ToFloat64(s.loadedValues)
		s.startWatcher(mvcc.KeyRange{}, firstRevision, func(int) {})
		s.watchers.Wait()
		return testutil.ToFloat64(s.loadedValues) - initialCount
	}
	s.cache.setLimit(16 << 20)
	require.EqualValues(t, revisionCount, readHistory())
	require.Zero(t, readHistory())
	require.LessOrEqual(t, s.cache.setLimit(256<<10), int64(256<<10))
	require.Greater(t, readHistory(), 0.9*revisionCount)
}

func measureLiveHeapBytes() int64 {
	// The second collection empties every sync.Pool.
	runtime.GC()
	runtime.GC()
	var statistics runtime.MemStats
	runtime.ReadMemStats(&statistics)
	return int64(statistics.HeapAlloc)
}

func TestCacheSizeEqualsItsHeap(t *testing.T) {
	s := newSimulation(t)
	s.cache.setLimit(16 << 20)
	s.startWatcher(mvcc.KeyRange{}, firstRevision, func(int) {})
	s.watchers.Wait()
	sizeBytes, heapBytes := s.cache.setLimit(16<<20), measureLiveHeapBytes()
	sizeBytes -= s.cache.setLimit(0)
	require.InEpsilon(t, sizeBytes, heapBytes-measureLiveHeapBytes(), 0.05)
}
