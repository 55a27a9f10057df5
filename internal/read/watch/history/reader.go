// Package history reads the store's events for all watchers, through one cache.
//
// The cache holds blocks of consecutive events: the metadata of all, and the
// encoding of those that some watcher needs. Reads never touch the store and never
// wait. After a miss, the caller starts a Load, and reads again when it is done.
// One load serves every caller that waits for the same block.
//
// Lock order: Reader.oversizedMutex, Reader.segmentMutexes or Reader.rangeMutexes, block.loadMutex, queue.mutex, cache.mutex, block.mutex.
package history

import (
	"cmp"
	"context"
	"hash/maphash"
	"sync"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"levee.example/levee/internal/base/wait"
	"levee.example/levee/internal/read/watch/history/sealed"
	"levee.example/levee/internal/resource/admission"
	"levee.example/levee/internal/resource/budget"
	"levee.example/levee/internal/resource/fairqueue"
	"levee.example/levee/internal/storage/mvcc"
)

// Store is the part of *mvcc.Store that a Reader reads.
type Store interface {
	GetRevisions() (current, compacted mvcc.Revision)
	VisitEvents(from mvcc.Sequence, through mvcc.Revision, visit func(*mvcc.Event) bool) error
	FindDeletedRange(revision mvcc.Revision) (_ *mvcc.ChangedKeys, isKnown bool)
	ReadValues(versions []mvcc.Version, consume func(i int, value []byte)) error
	ReadOldValues(versions []mvcc.Version, consume func(i int, value []byte)) error
	PrefetchValues(versions []mvcc.Version) error
	CheckValueSize(version *mvcc.Version) error
}

// Scheduler is the part of *admission.Scheduler that a Reader uses.
type Scheduler interface {
	RunStep(ctx context.Context, class admission.Class, client budget.ClientID, step func() error) error
}

const (
	// The smallest cache holds minimumBlockCount blocks with all their values.
	minimumBlockCount = 8
	maxBlockBytes     = 4 << 20
	// The live loader has one worker for every cacheBytesPerWorker of the smallest cache, because a worker pins a block.
	cacheBytesPerWorker = 5 << 20
	maxLiveWorkerCount  = 4
)

// Options configures a Reader. Only PreviousValuePool and Registerer may be nil.
type Options struct {
	Store             Store
	Cache             *budget.Cache
	PreviousValuePool *budget.Pool
	Scheduler         Scheduler
	Registerer        prometheus.Registerer
	// Sealed needs its FS, Directory, GetSpareDiskBytes, Pool and Interval. Without an FS, every catch-up reads the store.
	Sealed sealed.Options
}

// Reader is the cache and its loaders. One goroutine at a time may call the methods with Tail in their names.
type Reader struct {
	store Store
	cache cache
	// sealed is nil without Options.Sealed.FS.
	sealed *sealed.Cache
	// blockLimitBytes limits the size that a block of several events has once all are encoded.
	blockLimitBytes int
	liveLoader      loader
	// catchUpLoaders has the loaders of each priority, so that none waits for the grants of a lower one.
	catchUpLoaders             [fairqueue.High - fairqueue.Low + 1]catchUpLoaders
	cohortCounters             [densityCount]cohortCounter
	loadedEvents, loadedValues prometheus.Counter
	previousValues             previousValues

	// A block above oversizedBytes has values that only a larger budget accepts. Pinned blocks exceed the cache's
	// limit, so a loader holds oversizedMutex while it pins such a block with its values, and never reads one ahead.
	oversizedBytes int
	oversizedMutex sync.Mutex

	// One of segmentMutexes, chosen by the hash of a selection, is held while a segment of that selection is built.
	segmentMutexes [64]sync.Mutex
	// rangeMutexes are the same for range blocks.
	rangeMutexes [256]sync.Mutex
	hashSeed     maphash.Seed

	// tail is the newest block, which is pinned. Its events from tailIndex on are those of the last ExtendTail.
	tail        *block
	tailIndex   int
	tailEncoder encoder

	cancel      context.CancelFunc
	workers     sync.WaitGroup
	detachCache func()
}

// NewReader starts a Reader whose tail begins at firstRevision. The caller must Close it.
func NewReader(options Options, firstRevision mvcc.Revision) *Reader {
	factory, floorBytes := promauto.With(options.Registerer), options.Cache.GetFloorBytes()
	r := &Reader{
		store: options.Store, blockLimitBytes: int(min(floorBytes/minimumBlockCount, maxBlockBytes)),
		hashSeed:       maphash.MakeSeed(),
		oversizedBytes: int(partsPerEvent * floorBytes),
		loadedEvents:   factory.NewCounter(prometheus.CounterOpts{Name: "levee_watch_loaded_events_total", Help: "Events read from the index for watchers that are behind the cache."}),
		loadedValues:   factory.NewCounter(prometheus.CounterOpts{Name: "levee_watch_loaded_values_total", Help: "Values read from the store and encoded."}),
	}
	pool := cmp.Or(options.PreviousValuePool, budget.NewPool("previous_values", 0))
	r.previousValues = previousValues{pool: pool, live: newValueTable(pool), catchUp: newValueTable(pool)}
	r.tailEncoder.previousValues = r.previousValues.live
	r.ResizePreviousValues(false)
	r.RestartTail(mvcc.Sequence{Revision: firstRevision})
	r.detachCache = options.Cache.Attach(r.cache.setLimit)
	ctx, cancel := context.WithCancel(context.Background())
	r.cancel = cancel
	if options.Sealed.FS != nil {
		r.sealed = sealed.NewCache(completeSealedOptions(options))
	}
	startLoader := func(l *loader, siblings *catchUpLoaders, runWorker func(), workerCount int64) {
		l.ctx, l.reader, l.scheduler, l.siblings, l.queue.wakeup = ctx, r, options.Scheduler, siblings, wait.NewSignal()
		if l.class, l.previousValues = admission.PointRead, r.previousValues.live; siblings != nil {
			l.class, l.previousValues, l.readAheadSlots = admission.WatchCatchUp, r.previousValues.catchUp, make(chan struct{}, maxReadAheadCount)
		}
		for range workerCount {
			r.workers.Go(runWorker)
		}
	}
	// A worker pins a block.
	maxWorkerCount := max(floorBytes/cacheBytesPerWorker, 1)
	startLoader(&r.liveLoader, nil, r.liveLoader.runWorker, min(maxWorkerCount, maxLiveWorkerCount))
	for index := range r.catchUpLoaders {
		c := &r.catchUpLoaders[index]
		// A pass has one worker, because passes that advance in parallel never merge. readAhead divides the work of one pass instead.
		startLoader(&c.pass, c, c.pass.runWorker, 1)
		startLoader(&c.ranges, c, c.ranges.runRangeWorker, min(2*maxWorkerCount, maxRangeWorkerCount))
	}
	return r
}

// Close stops the loaders. The callers of StartLoad must have stopped.
func (r *Reader) Close() {
	r.cancel()
	r.workers.Wait()
	if r.sealed != nil {
		r.sealed.Close()
	}
	r.detachCache()
	r.ResizePreviousValues(false)
}

func (r *Reader) isOversized(b *block) bool {
	b.mutex.RLock()
	defer b.mutex.RUnlock()
	return b.fullSizeBytes > r.oversizedBytes
}

// GetTailEnd returns the sequence after the newest event that was read. Every Query must end before it.
func (r *Reader) GetTailEnd() mvcc.Sequence { return r.tail.end }

// RestartTail continues the tail at first, and leaves the events before it to the loaders.
func (r *Reader) RestartTail(first mvcc.Sequence) {
	r.tail, r.tailIndex = r.cache.replaceTail(r.tail, first), 0
}

// ExtendTail reads at most one block of new events, up to revision through, and
// returns them. They are valid until the tail next changes.
func (r *Reader) ExtendTail(through mvcc.Revision) ([]mvcc.Event, error) {
	r.tailIndex = len(r.tail.events)
	metadata, err := r.tail.readEvents(r.store, mvcc.Sequence{Revision: through + 1}, r.blockLimitBytes)
	if err != nil {
		return nil, err
	}
	if len(metadata.events) == r.tailIndex && metadata.end.Revision <= through {
		r.RestartTail(r.tail.end)
		return r.ExtendTail(through)
	}
	r.cache.updateBlock(r.tail, func() { r.tail.setMetadataLocked(metadata) })
	return metadata.events[r.tailIndex:], nil
}

// EncodeTailEvents encodes the events with the given indexes in the last result of ExtendTail. The subset previousIndexes also gets the
// previous values that are in memory, and its values are kept for that purpose. No Query may include the events yet. It leaves any error to a later Load.
func (r *Reader) EncodeTailEvents(indexes, previousIndexes []int) {
	e := &r.tailEncoder
	r.tail.mutex.RLock()
	for _, index := range indexes {
		e.selectParts(r.tail, r.tailIndex+index, &Filter{})
	}
	for _, index := range previousIndexes {
		e.selectParts(r.tail, r.tailIndex+index, &Filter{IncludesPrevious: true})
	}
	r.tail.mutex.RUnlock()
	_ = e.encodeSelectedParts(r, r.tail, false)
}
