// Package sealed keeps a copy of recent history on disk in key order, so that the catch-up of a key range reads little else.
//
// A segment holds the events of an interval of revisions, with their values. Segments are a cache: any of them may be missing
// or damaged, none outlives the process, and the store answers instead. docs/internals/watches.md describes the policies.
package sealed

import (
	"cmp"
	"context"
	"log/slog"
	"math"
	"slices"
	"sort"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"levee.example/levee/internal/base/diskio"
	"levee.example/levee/internal/base/wait"
	"levee.example/levee/internal/resource/budget"
	"levee.example/levee/internal/storage/mvcc"
)

const (
	// maxSegmentCount bounds the memory of the indexes, and the reads of one catch-up.
	maxSegmentCount = 1024
	// The files take at most 1/diskShareDivisor of the disk space that would be spare without them.
	diskShareDivisor = 8
	maxOpenFileCount = 32
)

// Store is the part of *mvcc.Store that a Cache reads.
type Store interface {
	GetRevisions() (current, compacted mvcc.Revision)
	VisitEvents(from mvcc.Sequence, through mvcc.Revision, visit func(*mvcc.Event) bool) error
	ReadValues(versions []mvcc.Version, consume func(i int, value []byte)) error
}

// Options configures a Cache. Only Logger and Registerer may be nil.
type Options struct {
	Store Store
	// RunStep runs step as bulk work.
	RunStep func(ctx context.Context, step func() error) error
	// The Cache creates Directory with its first segment, and removes it at Close.
	FS        vfs.FS
	Directory string
	// GetSpareDiskBytes returns the free space that writes do not need.
	GetSpareDiskBytes func() int64
	// Pool has the indexes of the segments, and the segment that is being built.
	Pool *budget.Pool
	// SegmentBytes is the size of a segment before compression.
	SegmentBytes int
	// A previous value of at most MaxOmittedPreviousBytes is never stored.
	MaxOmittedPreviousBytes int
	// Interval is the period at which the Cache adds new events, and applies its limits.
	Interval   time.Duration
	Logger     *slog.Logger
	Registerer prometheus.Registerer
}

// Cache builds, limits and reads the segments. It is safe for concurrent use.
type Cache struct {
	options Options
	files   *diskio.FileCache
	demand  demand

	sealedEvents, readBytes, failures prometheus.Counter
	cancel                            context.CancelFunc
	goroutines                        sync.WaitGroup

	// mutex protects the fields below. It precedes the mutex of the ledger.
	mutex sync.Mutex
	// segments are disjoint and ascending.
	segments []*Segment
	// discarded are no longer in segments, and their files wait for dropOldestSegments.
	discarded []*Segment
	// reservation has memoryBytes. Both sizes are sums over segments.
	reservation            *budget.Reservation
	memoryBytes, fileBytes int64
	// The revisions below lowestRevision are compacted, or were dropped for a limit. They are not sealed again.
	lowestRevision mvcc.Revision
}

// NewCache starts an empty Cache. The caller must Close it.
func NewCache(options Options) *Cache {
	options.Logger = cmp.Or(options.Logger, slog.Default())
	factory := promauto.With(options.Registerer)
	c := &Cache{
		options: options, files: diskio.NewFileCache(options.FS, maxOpenFileCount, vfs.RandomReadsOption), reservation: options.Pool.NewReservation(0), lowestRevision: 1,
		sealedEvents: factory.NewCounter(prometheus.CounterOpts{Name: "levee_watch_sealed_events_total", Help: "Events written to catch-up segments."}),
		readBytes:    factory.NewCounter(prometheus.CounterOpts{Name: "levee_watch_segment_read_bytes_total", Help: "Compressed bytes read from catch-up segments."}),
		failures:     factory.NewCounter(prometheus.CounterOpts{Name: "levee_watch_segment_failures_total", Help: "Catch-up segments that could not be written or read."}),
	}
	factory.NewGaugeFunc(prometheus.GaugeOpts{Name: "levee_watch_segment_disk_bytes", Help: "Disk space of the catch-up segments."}, func() float64 { return float64(c.getFileBytes()) })
	c.demand.previousRanges = map[rangeKey]previousRange{}
	ctx, cancel := context.WithCancel(context.Background())
	c.cancel = cancel
	c.goroutines.Go(func() { (&sealer{Cache: c}).runSealer(ctx) })
	// The sealer can wait long for the scheduler, and writes may need the disk space meanwhile.
	c.goroutines.Go(func() {
		for wait.SleepFor(ctx, options.Interval) == nil {
			c.applyLimits()
		}
	})
	return c
}

// Close removes all segments. The readers must have stopped.
func (c *Cache) Close() {
	c.cancel()
	c.goroutines.Wait()
	c.dropOldestSegments(func(*Segment) bool { return true })
	_ = c.options.FS.RemoveAll(c.options.Directory) // The next start removes it too.
}

func (c *Cache) getFileBytes() int64 {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.fileBytes
}

// findIndexLocked returns the index of the segment that contains revision, or else of the next one.
func (c *Cache) findIndexLocked(revision mvcc.Revision) int {
	return sort.Search(len(c.segments), func(index int) bool { return c.segments[index].End > revision })
}

// FindSegment returns the segment that contains revision, or nil.
func (c *Cache) FindSegment(revision mvcc.Revision) *Segment {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if index := c.findIndexLocked(revision); index < len(c.segments) && c.segments[index].First <= revision && c.segments[index].path != "" {
		return c.segments[index]
	}
	return nil
}

// SkipUnchanged returns the first revision, from revision on, at which the indexes do not rule out an event in keys. It reads no file.
func (c *Cache) SkipUnchanged(keys *mvcc.KeyRange, revision mvcc.Revision) mvcc.Revision {
	for s := c.FindSegment(revision); s != nil && s.findExtent(keys, 1).BlockCount == 0; s = c.FindSegment(revision) {
		revision = s.End
	}
	return revision
}

// findGap returns the first interval of revisions, from revision on, that may be sealed and is in no segment.
func (c *Cache) findGap(revision mvcc.Revision) (first, end mvcc.Revision) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	first = max(revision, c.lowestRevision)
	for _, s := range c.segments[c.findIndexLocked(first):] {
		if s.First > first {
			return first, s.First
		}
		first = s.End
	}
	return first, math.MaxInt64
}

// insertSegment requires that s lies in a gap. It returns false if the pool has no memory for s.
func (c *Cache) insertSegment(s *Segment) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	index := c.findIndexLocked(s.First)
	if index > 0 && s.path == "" && c.segments[index-1].path == "" && c.segments[index-1].End == s.First {
		c.segments[index-1] = &Segment{First: c.segments[index-1].First, End: s.End}
		return true
	}
	if !c.reservation.TryGrow(s.getMemoryBytes()) {
		c.discarded = append(c.discarded, s)
		return false
	}
	c.segments = slices.Insert(c.segments, index, s)
	c.memoryBytes, c.fileBytes = c.memoryBytes+s.getMemoryBytes(), c.fileBytes+int64(s.Total.fileBytes)
	return true
}

// discardSegment leaves the revisions of s to the store, unless s was dropped before its read.
func (c *Cache) discardSegment(s *Segment, cause error) {
	c.mutex.Lock()
	index := slices.Index(c.segments, s)
	if index >= 0 {
		c.segments[index] = &Segment{First: s.First, End: s.End}
		c.memoryBytes += c.segments[index].getMemoryBytes()
		c.releaseSegmentLocked(s)
	}
	c.mutex.Unlock()
	if index >= 0 {
		c.reportFailure(s, cause)
	}
}

func (c *Cache) reportFailure(s *Segment, cause error) {
	c.failures.Inc()
	c.options.Logger.Warn("a catch-up segment is unusable; watches read its revisions from the store", "path", s.path, "first_revision", s.First, "end_revision", s.End, "error", cause)
}

func (c *Cache) releaseSegmentLocked(s *Segment) {
	c.memoryBytes, c.fileBytes, c.discarded = c.memoryBytes-s.getMemoryBytes(), c.fileBytes-int64(s.Total.fileBytes), append(c.discarded, s)
	c.reservation.Shrink(c.memoryBytes)
}

// applyLimits drops the segments that are compacted, and those whose disk space or memory others may need.
func (c *Cache) applyLimits() {
	maxFileBytes := int64(math.MaxInt64)
	if c.getFileBytes() > 0 {
		maxFileBytes = c.getMaxFileBytes()
	}
	_, compacted := c.options.Store.GetRevisions()
	maxMemoryBytes := c.getMaxMemoryBytes()
	c.mutex.Lock()
	c.lowestRevision = max(c.lowestRevision, compacted+1)
	c.mutex.Unlock()
	c.dropOldestSegments(func(s *Segment) bool {
		return s.End <= c.lowestRevision || len(c.segments) > maxSegmentCount || c.fileBytes > maxFileBytes || c.memoryBytes > maxMemoryBytes
	})
}

func (c *Cache) getMaxFileBytes() int64 {
	return c.options.GetSpareDiskBytes()/diskShareDivisor + c.getFileBytes()/diskShareDivisor
}

// getMaxMemoryBytes limits the indexes, and separately the builder, so that they yield to clients.
func (c *Cache) getMaxMemoryBytes() int64 {
	return (c.options.Pool.GetUsedBytes() + c.options.Pool.GetAvailableBytes()) / 4
}

// dropOldestSegments calls shouldDropLocked under mutex, until it returns false. It then removes the files of all discarded segments.
func (c *Cache) dropOldestSegments(shouldDropLocked func(*Segment) bool) {
	c.mutex.Lock()
	for len(c.segments) > 0 && shouldDropLocked(c.segments[0]) {
		c.lowestRevision = max(c.lowestRevision, c.segments[0].End)
		c.releaseSegmentLocked(c.segments[0])
		c.segments = slices.Delete(c.segments, 0, 1)
	}
	discarded := c.discarded
	c.discarded = nil
	c.mutex.Unlock()
	for _, s := range discarded {
		if s.path != "" {
			c.files.RetireFile(&s.file)
			_ = c.options.FS.Remove(s.path) // Close and the next start try again.
		}
	}
}
