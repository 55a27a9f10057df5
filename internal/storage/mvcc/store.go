// Package mvcc stores every version of every key until it is compacted, in bounded memory.
//
// The Raft log is the history: a Put writes only small index rows, which point at the value in its
// log entry. The index (Pebble, without a write-ahead log) has event rows, for reads in revision order.
// Package keyindex derives from them what reads in key order need. A background copier moves the values that
// are not quickly superseded into the value store, which holds them in key order. Physical compaction
// walks the event rows and deletes what each event superseded.
//
// No value ever loses its only copy:
//   - The copier reads only events that the index has flushed.
//   - Physical compaction never passes the copier, or the checkpoint of package keyindex.
//   - A log segment is needed until the copier has passed it, and the index has flushed the deletion
//     of every version in it that the copier skipped.
//   - A merge in the value store drops a value only if the index has flushed the deletion of its version.
//
// docs/internals/formats/store.md specifies the files.
package mvcc

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"

	"levee.example/levee/internal/base/wait"
	"levee.example/levee/internal/storage/index"
)

const closeFlushTimeout = 30 * time.Second

// Store is safe for concurrent use.
//
// A read is a short step that holds nothing afterwards. It fails with ErrCompacted only if its data
// was physically reclaimed; callers check the logical compaction revision as their semantics require.
// The arguments of a callback are valid only during the call. A callback must not block or call the Store.
type Store struct {
	options Options
	metrics *metrics
	// indexCache outlives the engines.
	indexCache *index.Cache
	// detachTables ends the reports to Options.IndexTables.
	detachTables func()

	// The lock order is writeMutex, engineMutex, then the mutexes of the engine.
	// writeMutex is held from BeginWrite to Commit, and by Replace and Close. It protects writer.
	writeMutex sync.Mutex
	writer     Writer
	// writerStepCount counts the calls of Writer.flushBatch.
	writerStepCount atomic.Uint64
	// engineMutex is held shared by reads, and exclusively while the engine closes and reopens.
	// It protects isClosed. engine is never nil, and its atomic fields stay readable after it closes.
	engineMutex sync.RWMutex
	engine      atomic.Pointer[engine]
	isClosed    bool

	pins pinSet
	// hashSlot admits one ComputeHash or ComputeHistoryHash at a time, because each keeps its buffers between steps.
	hashSlot         *semaphore.Weighted
	defragmentations *wait.Coalescer
	// valueReaders holds *valueReader.
	valueReaders sync.Pool
	// minWriteRate counts the bytes of the writes that pass complete back-pressure.
	minWriteRate *rate.Limiter

	// revisionMutex protects revisionChanged, which is nil without waiters and is closed to wake them.
	revisionMutex   sync.Mutex
	revisionChanged chan struct{}
	closed          chan struct{}
}

// Open recovers or creates the store in options.Directory. The caller then replays the committed log
// entries after GetAppliedState. Damaged files give ErrCorrupt.
func Open(options Options) (*Store, error) {
	options.applyDefaults()
	if err := options.validate(); err != nil {
		return nil, err
	}
	s := &Store{options: options, closed: make(chan struct{}), hashSlot: semaphore.NewWeighted(1), defragmentations: wait.NewCoalescer()}
	s.writer.store = s
	s.minWriteRate = rate.NewLimiter(minWriteBytesPerSecond, minWriteBytesPerSecond)
	s.pins.pins = map[*Pin]struct{}{}
	s.valueReaders.New = func() any { return new(valueReader) }
	s.indexCache = index.NewCache(options.IndexCache)
	e, err := openEngine(s, options.Directory, 1)
	if err != nil {
		s.indexCache.Close()
		return nil, err
	}
	s.engine.Store(e)
	s.detachTables = options.IndexTables.Attach(func(int64) int64 {
		e := s.engine.Load()
		return e.index.GetMetadataUsage().SizeBytes + e.deletions.getPending().getSizeBytes(e.limits.deletionChunkBytes) +
			e.deletions.getExpanded().getSizeBytes(expandedOverheadBytes) + e.emptyRanges.getSizeBytes() + e.keys.GetSizeBytes()
	})
	s.metrics = newMetrics(s)
	s.startEngine(e)
	return s, nil
}

func (s *Store) startEngine(e *engine) {
	s.engine.Store(e)
	if s.options.isReadOnly {
		s.writer.attachEngine(nil)
		return
	}
	s.writer.attachEngine(e)
	e.startMaintenance()
}

// Close waits for the Writer and for reads, flushes the index and closes the files. The Log must
// still be open. Methods that answer from memory keep returning their last values.
func (s *Store) Close() error { return s.restartEngine(nil) }

// Replace switches to another directory, for a snapshot installation. It closes the files, calls
// swap, which also reopens the Log, and opens the directory that swap returns. Reads wait meanwhile.
// Versions obtained before stay usable. After an error the Store is closed.
func (s *Store) Replace(swap func() (newDirectory string, err error)) error {
	return s.restartEngine(swap)
}

// GetGeneration returns a number that Replace changes before any of the new data can be read. It takes no lock.
func (s *Store) GetGeneration() uint32 { return s.engine.Load().generation }

func (s *Store) restartEngine(swap func() (string, error)) error {
	s.writeMutex.Lock()
	defer s.writeMutex.Unlock()
	old := s.engine.Load()
	old.stopTasks()
	s.engineMutex.Lock()
	defer s.engineMutex.Unlock()
	if s.isClosed {
		if swap == nil {
			return nil
		}
		return ErrClosed
	}
	s.writer.attachEngine(nil)
	err := old.close(swap == nil && !s.options.isReadOnly)
	if err == nil && swap != nil {
		if err = s.openNextEngine(old, swap); err == nil {
			s.notifyRevisionWaiters()
			return nil
		}
	}
	s.isClosed = true
	s.detachTables()
	s.indexCache.Close()
	close(s.closed)
	return err
}

func (s *Store) openNextEngine(old *engine, swap func() (string, error)) error {
	directory, err := swap()
	if err != nil {
		return err
	}
	e, err := openEngine(s, directory, old.generation+1)
	if err == nil {
		s.startEngine(e)
	}
	return err
}

// acquireEngine returns the open engine. After a nil error the caller must call releaseEngine.
func (s *Store) acquireEngine() (*engine, error) {
	s.engineMutex.RLock()
	if s.isClosed {
		s.engineMutex.RUnlock()
		return nil, ErrClosed
	}
	return s.engine.Load(), nil
}

// releaseEngine ends a read whose result is *err.
func (s *Store) releaseEngine(err *error) {
	s.engineMutex.RUnlock()
	s.reportCorruption(*err)
}

// reportCorruption ends the process on ErrCorrupt, so that the member recovers from its peers.
func (s *Store) reportCorruption(err error) {
	if err != nil && errors.Is(err, ErrCorrupt) {
		s.options.OnFatalError(err)
	} else if err != nil && s.options.OnReadError != nil {
		s.options.OnReadError(err)
	}
}

// runTask runs long work on the engine, and starts it again if the engine is replaced meanwhile.
func (s *Store) runTask(ctx context.Context, task func(context.Context, *engine) error) error {
	for {
		e := s.engine.Load()
		err := e.runTask(ctx, func(ctx context.Context) error { return task(ctx, e) })
		if !errors.Is(err, errTasksStopped) {
			s.reportCorruption(err)
			return err
		}
		// restartEngine holds writeMutex until the next engine is open.
		s.writeMutex.Lock()
		isClosed := s.writer.engine == nil
		s.writeMutex.Unlock()
		if isClosed {
			return ErrClosed
		}
	}
}

// GetRevisions returns the published revision and the logical compaction revision, which is -1
// before the first compaction. It takes no lock.
func (s *Store) GetRevisions() (current, compacted Revision) {
	state := s.engine.Load().published.Load()
	return state.revision, state.compactedRevision
}

// GetAppliedState returns the argument of the last Commit, with the latest ClusterState.
func (s *Store) GetAppliedState() AppliedState {
	state := s.engine.Load().published.Load()
	return AppliedState{Index: state.appliedIndex, Term: state.appliedTerm, ClusterState: state.clusterState}
}

// WaitForRevision returns once the published revision is at least revision.
func (s *Store) WaitForRevision(ctx context.Context, revision Revision) error {
	for {
		s.revisionMutex.Lock()
		if current, _ := s.GetRevisions(); current >= revision {
			s.revisionMutex.Unlock()
			return nil
		}
		if s.revisionChanged == nil {
			s.revisionChanged = make(chan struct{})
		}
		changed := s.revisionChanged
		s.revisionMutex.Unlock()
		select {
		case <-changed:
		case <-s.closed:
			return ErrClosed
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

func (s *Store) notifyRevisionWaiters() {
	s.revisionMutex.Lock()
	defer s.revisionMutex.Unlock()
	if s.revisionChanged != nil {
		close(s.revisionChanged)
		s.revisionChanged = nil
	}
}
