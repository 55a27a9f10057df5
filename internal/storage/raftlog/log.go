package raftlog

import (
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/prometheus/client_golang/prometheus"
	"go.etcd.io/raft/v3"

	"levee.example/levee/internal/base/diskio"
)

const (
	// DefaultSegmentSizeBytes is the default of Options.SegmentSizeBytes.
	DefaultSegmentSizeBytes = 64 << 20
	// MaxSegmentSizeBytes leaves room below maxOffset for the batch that fills a segment.
	MaxSegmentSizeBytes = 1 << 30

	defaultCacheSizeBytes   = 32 << 20
	defaultMaxOpenFileCount = 256
	maxOffset               = math.MaxUint32
)

// Options configures a Log. Only Directory is required.
type Options struct {
	FS vfs.FS
	// Directory is created if it does not exist. Nothing else may write to it.
	Directory string
	// SegmentSizeBytes is the size after which the next Append starts a new segment.
	SegmentSizeBytes int64
	// CacheSizeBytes limits the memory of the newest entries.
	CacheSizeBytes int64
	// MaxOpenFileCount limits the segment files that stay open between reads.
	MaxOpenFileCount int
	// CheckEntrySize returns the error of ReadEntries for an entry that is too large to load. The default allows all.
	CheckEntrySize func(sizeBytes int) error
	// IsReadOnly makes Open change no file, and every append fail. A missing Directory is then an empty log.
	IsReadOnly bool
	// IsDiskNearlyFull stops the use of space for future segments. The default returns false.
	IsDiskNearlyFull func() bool
	Logger           *slog.Logger
	Registerer       prometheus.Registerer
}

func (o *Options) applyDefaults() {
	o.FS = cmp.Or(o.FS, vfs.Default)
	o.SegmentSizeBytes = cmp.Or(o.SegmentSizeBytes, DefaultSegmentSizeBytes)
	o.CacheSizeBytes = cmp.Or(o.CacheSizeBytes, defaultCacheSizeBytes)
	o.MaxOpenFileCount = cmp.Or(o.MaxOpenFileCount, defaultMaxOpenFileCount)
	if o.CheckEntrySize == nil {
		o.CheckEntrySize = func(int) error { return nil }
	}
	if o.IsDiskNearlyFull == nil {
		o.IsDiskNearlyFull = func() bool { return false }
	}
	o.Logger = cmp.Or(o.Logger, slog.New(slog.DiscardHandler))
}

func (o *Options) validate() error {
	var violations []error
	if o.Directory == "" {
		violations = append(violations, errors.New("log Directory is empty"))
	}
	if o.SegmentSizeBytes < 0 || o.SegmentSizeBytes > MaxSegmentSizeBytes {
		violations = append(violations, fmt.Errorf("log SegmentSizeBytes (%d) must be between 1 and %d", o.SegmentSizeBytes, MaxSegmentSizeBytes))
	}
	if o.CacheSizeBytes < 0 || o.MaxOpenFileCount < 0 {
		violations = append(violations, fmt.Errorf("log CacheSizeBytes (%d) and MaxOpenFileCount (%d) must be positive", o.CacheSizeBytes, o.MaxOpenFileCount))
	}
	return errors.Join(violations...)
}

// Log is a Raft log on disk. All methods are safe for concurrent use. The lock
// order is deletionMutex, writeMutex, mutex.
type Log struct {
	options   Options
	metrics   metrics
	files     *diskio.FileCache
	seekHints seekHints
	// isPreallocating is the result of shouldPreallocate for the last full segment.
	isPreallocating atomic.Bool

	// deletionMutex serializes the operations that remove or link segment files.
	deletionMutex sync.Mutex

	// writeMutex is held during writes and fsyncs. No reader takes it.
	writeMutex sync.Mutex
	writer     writer

	// mutex guards the remaining fields, and is never held during I/O.
	mutex     sync.RWMutex
	directory string
	catalog   catalog
	state     State
	cache     tailCache
	isClosed  bool
	// freePaths holds the files of deleted segments that later segments will overwrite.
	freePaths []string
}

// Open recovers the log in options.Directory. It discards a torn final write,
// and returns ErrCorrupt if durable data is damaged. It reads a few hundred
// bytes of each segment and all of the last one; damage in the other bytes is
// reported by the read that meets it.
func Open(options Options) (*Log, error) {
	options.applyDefaults()
	if err := options.validate(); err != nil {
		return nil, err
	}
	l := &Log{
		options:  options,
		files:    diskio.NewFileCache(options.FS, options.MaxOpenFileCount),
		catalog:  newCatalog(),
		isClosed: true,
	}
	if err := l.Reopen(options.Directory); err != nil {
		return nil, err
	}
	l.metrics = newMetrics(options.Registerer, l)
	return l, nil
}

// Reopen makes l serve the log in directory, whether or not l is closed.
// Concurrent readers see the old log or the new one, and Positions of the old
// one become meaningless. After an error, l is unchanged.
func (l *Log) Reopen(directory string) error {
	l.deletionMutex.Lock()
	defer l.deletionMutex.Unlock()
	l.writeMutex.Lock()
	defer l.writeMutex.Unlock()

	if !l.options.IsReadOnly {
		if err := diskio.CreateDirectory(l.options.FS, directory); err != nil {
			return fmt.Errorf("create raft log directory: %w", err)
		}
	}
	recovered, state, err := recoverDirectory(&l.options, directory)
	if err != nil {
		return fmt.Errorf("open raft log: %w", err)
	}
	l.abandonWriter()

	l.mutex.Lock()
	retired := l.catalog.segments
	l.directory, l.catalog, l.state, l.isClosed = directory, recovered, state, false
	l.cache, l.freePaths = tailCache{limitBytes: l.options.CacheSizeBytes}, nil
	l.mutex.Unlock()
	for _, s := range retired {
		l.files.RetireFile(&s.cacheEntry)
	}
	return nil
}

// Close syncs the log and closes its files. The methods that answer from memory
// keep returning their last values.
func (l *Log) Close() error {
	l.deletionMutex.Lock()
	defer l.deletionMutex.Unlock()
	l.writeMutex.Lock()
	defer l.writeMutex.Unlock()
	if l.isClosed {
		return nil
	}
	err := l.finishWriting()
	l.abandonWriter()

	l.mutex.Lock()
	l.isClosed = true
	l.cache = tailCache{}
	l.mutex.Unlock()
	for _, s := range l.catalog.segments {
		l.files.RetireFile(&s.cacheEntry)
	}
	return err
}

// DeleteSegmentsBefore deletes the segments with an ID below id, except the last
// segment of the log. It waits for the file system, but blocks no Append or read.
func (l *Log) DeleteSegmentsBefore(id SegmentID) error {
	l.deletionMutex.Lock()
	defer l.deletionMutex.Unlock()
	if l.isClosed {
		return ErrClosed
	}
	for {
		l.mutex.Lock()
		if len(l.catalog.segments) < 2 || l.catalog.segments[0].id >= id {
			l.mutex.Unlock()
			return l.deleteExcessFreeFiles()
		}
		first := l.catalog.segments[0]
		l.catalog.removeFirstSegment()
		l.mutex.Unlock()

		// Each removal is durable before the next, so a crash leaves no gap.
		if err := l.removeSegmentFile(first); err != nil {
			return fmt.Errorf("delete raft log segment %d: %w", first.id, err)
		}
	}
}

// GetState returns the State of the last Append, which may not be durable yet.
func (l *Log) GetState() State {
	l.mutex.RLock()
	defer l.mutex.RUnlock()
	return l.state
}

// GetFirstIndex returns the index of the first entry, or GetLastIndex()+1 if there is none.
func (l *Log) GetFirstIndex() uint64 {
	l.mutex.RLock()
	defer l.mutex.RUnlock()
	return l.catalog.getFirstIndex()
}

// GetLastIndex returns the index of the last appended entry, which may not be durable yet.
func (l *Log) GetLastIndex() uint64 {
	l.mutex.RLock()
	defer l.mutex.RUnlock()
	return l.catalog.getLastIndex()
}

// GetTerm returns the term of an entry from memory. It returns raft.ErrCompacted
// below GetFirstIndex()-1 and raft.ErrUnavailable above GetLastIndex(), unwrapped.
func (l *Log) GetTerm(index uint64) (uint64, error) {
	l.mutex.RLock()
	defer l.mutex.RUnlock()
	if index < l.catalog.getFirstIndex()-1 {
		return 0, raft.ErrCompacted
	}
	if index > l.catalog.getLastIndex() {
		return 0, raft.ErrUnavailable
	}
	return l.catalog.getTerm(index), nil
}

// VerifyHasEntry returns ErrCorrupt unless the log has the entry id, or continues after it.
func (l *Log) VerifyHasEntry(id EntryID) error {
	if term, err := l.GetTerm(id.Index); err != nil || term != id.Term {
		return fmt.Errorf("%w: it lacks entry %+v, and has the entries from %d to %d, which end in %s",
			ErrCorrupt, id, l.GetFirstIndex(), l.GetLastIndex(), formatSegmentName(l.GetSegmentID(math.MaxUint64)))
	}
	return nil
}

// GetFirstCachedIndex returns the lowest index that ReadEntries serves from
// memory, or GetLastIndex()+1 if there is none.
func (l *Log) GetFirstCachedIndex() uint64 {
	l.mutex.RLock()
	defer l.mutex.RUnlock()
	if len(l.cache.entries) == 0 {
		return l.catalog.getLastIndex() + 1
	}
	return max(l.cache.entries[0].GetIndex(), l.catalog.getFirstIndex())
}

// GetSegmentID returns the segment that holds index: the first segment for a
// deleted index, and the last segment for a future one. Deleting the segments
// before the result keeps index and every later entry.
func (l *Log) GetSegmentID(index uint64) SegmentID {
	l.mutex.RLock()
	defer l.mutex.RUnlock()
	if s := l.catalog.findSegment(index); s != nil {
		return s.id
	}
	return 1
}

// GetSizeBytes returns the total size of the segments.
func (l *Log) GetSizeBytes() int64 { return l.GetSegmentsSizeBytes(0, math.MaxUint32) }

// GetSegmentsSizeBytes returns the total size of the segments with first <= ID < end.
func (l *Log) GetSegmentsSizeBytes(first, end SegmentID) int64 {
	l.mutex.RLock()
	defer l.mutex.RUnlock()
	return l.catalog.getSizeBytes(first, end)
}
