// Package index runs a Pebble database within a memory budget and the disk's working space.
//
// It sizes the tables, admits iterators and writes by the memory that they pin, compacts in slices,
// and verifies that each table is the one that was written. Package mvcc defines the rows.
package index

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"

	"levee.example/levee/internal/base/wait"
)

// ErrCorrupt means that stored data failed a checksum or contradicts other stored data.
var ErrCorrupt = errors.New("store is corrupt")

// stallPollInterval is the interval at which a stalled CommitBatch measures level 0.
const stallPollInterval = 10 * time.Millisecond

// Index is safe for concurrent use. It starts no goroutine of its own: the caller runs UpdateIteratorAdmission and MergeSmallTables.
type Index struct {
	*pebble.DB
	options Options
	limits  limits
	tableFS *tableHeadFS
	tables  tableTracker
	// iteratorMemory holds limits.iteratorBytes; see AdmitIterator.
	iteratorMemory *semaphore.Weighted
}

func newIndex(options Options) *Index {
	derived := deriveLimits(options.MemoryBytes, options.Disk)
	return &Index{
		options: options, limits: derived, iteratorMemory: semaphore.NewWeighted(derived.iteratorBytes),
		tables: tableTracker{changed: wait.NewSignal(), capacityWarning: rate.Sometimes{Interval: time.Minute}},
	}
}

// Open opens or creates the index in options.Directory. Damaged files give ErrCorrupt.
func Open(options Options) (*Index, error) {
	x := newIndex(options)
	if err := x.checkOpeningMemory(); err != nil {
		return nil, err
	}
	if err := x.openSizedDB(); err != nil {
		return nil, err
	}
	err := x.MeasureTables()
	if err == nil {
		err = x.verifyTables()
	}
	if err != nil {
		return nil, errors.Join(ClassifyError(err), x.Close())
	}
	return x, nil
}

// OpenUnverified opens the existing index in options.Directory for reading a few rows, with a block cache of ReadOnlyCacheBytes.
func OpenUnverified(options Options) (*pebble.DB, error) {
	return newIndex(options).openReadOnlyDB(options.Directory)
}

// CommitBatch makes the changes of batch visible, but not durable. It first waits while further tables would need too much memory, unless ctx ends.
func (x *Index) CommitBatch(ctx context.Context, batch *pebble.Batch) error {
	if err := x.limitTableMetadata(ctx); err != nil {
		return err
	}
	x.waitForLevel0Compaction(ctx)
	return batch.Commit(pebble.NoSync)
}

// waitForLevel0Compaction is a write stall by memory; Pebble's own counts only files. The memtables that are full by then are still flushed.
func (x *Index) waitForLevel0Compaction(ctx context.Context) {
	usage := x.tables.usage.Load()
	// Close to a stall, a write does not rely on UpdateIteratorAdmission for a current measurement.
	if !usage.isLevel0TooLarge || !usage.shouldStallWrites && usage.changeCount == x.tables.changeCount.Load() {
		return
	}
	// UpdateIteratorAdmission reports a persistent error of MeasureTables.
	for x.MeasureTables() == nil && x.AreWritesStalled() {
		if wait.SleepFor(ctx, stallPollInterval) != nil {
			return
		}
	}
}

// AreWritesStalled reports whether CommitBatch waits for a compaction of level 0. It takes no lock.
func (x *Index) AreWritesStalled() bool { return x.tables.usage.Load().shouldStallWrites }

// ClassifyError marks Pebble's corruption errors with ErrCorrupt.
func ClassifyError(err error) error {
	if err != nil && !errors.Is(err, ErrCorrupt) && pebble.IsCorruptionError(err) {
		return fmt.Errorf("%w: %w", ErrCorrupt, err)
	}
	return err
}
