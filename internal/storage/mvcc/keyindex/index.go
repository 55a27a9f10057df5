// Package keyindex finds the version of a key, or of a range of keys, at a read point. Its cost follows the answer
// and the changes in that range after the read point, and not the older versions or the keys that were deleted before.
//
// A change first goes to a recent table in memory. A checkpoint later moves a whole table into Pebble, in key order:
//   - A current row holds a live key's last versions, up to VersionsPerRow.
//   - A history row is a current row that a Rollover has ended, and a deleted row one that a Deletion has ended.
//     Both are immutable, and their row keys have the sequence of that event.
//   - A summary row holds the count of a few hundred adjacent live keys, and the bounds of their attributes.
//
// The caller's event rows are the write-ahead log: a change is applied only after its event row is in Pebble, and
// the caller applies the events after GetCheckpointedSequence again when it opens the index. Rows are versioned, so
// they may be ahead of a reader, and a checkpoint need not be atomic.
package keyindex

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"

	"levee.example/levee/internal/storage/index"
	"levee.example/levee/internal/storage/mvcc/keyspace"
)

// ErrUndecodable means that a row has a valid checksum and invalid contents.
var ErrUndecodable = errors.New("stored data has a valid checksum but cannot be decoded")

const (
	// maxTableCount is one table that receives changes, and one that a checkpoint reads.
	maxTableCount = 2
	// A new table has tableGrowthFactor times the size that its predecessor has used, so an idle store needs little memory.
	tableGrowthFactor = 4
	minTableBytes     = 64 << 10
	// A checkpoint costs as much for each key as listStepsPerKey steps in its keyList cost the reads, and at least as much as minListStepCount.
	listStepsPerKey, minListStepCount = 8, 64 << 10
	// A table ends after maxDeletionCount deletions, because walks examine their keys until its checkpoint.
	maxDeletionCount = 32 << 10
)

// Version is the state of a key at a read point.
type Version struct {
	// Sequence identifies the Put. If the key is not live, it is at or after the key's last deletion before the read point.
	Sequence keyspace.Sequence
	// Fields is opaque, and empty if the key is not live.
	Fields []byte
}

// IsLive reports whether v is the result of a Put.
func (v Version) IsLive() bool { return len(v.Fields) > 0 }

// Options configures an Index. Every field but IsReadOnly is required.
type Options struct {
	// Rows must have DeletedRowTag as its index.Options.RevisionFilterTag.
	Rows *index.Index
	// TableBytes limits each of the two recent tables, unless a single key is larger.
	TableBytes int
	// BatchBytes is the size at which a checkpoint commits its batch.
	BatchBytes int
	// IsReadOnly keeps every change in memory.
	IsReadOnly bool
	// GetFloor returns the lowest revision whose state must stay readable. A batch that was committed to Rows must have recorded it.
	GetFloor func() keyspace.Revision
	// HasPendingDeletions returns false if FindPendingDeletion would find none.
	HasPendingDeletions func() bool
	// FindPendingDeletion returns the start of the deletion that has removed the version of key before a Creation at
	// creation, and that has not reached ApplyLateDeletions yet.
	FindPendingDeletion func(key []byte, deleted Version, creation keyspace.Sequence) (start keyspace.Sequence, isFound bool)
	// DecodeAttributes returns what the summaries bound.
	DecodeAttributes func(Version) Attributes
	// WaitForSpace precedes each batch of a checkpoint, one at a time.
	WaitForSpace func(ctx context.Context, batchBytes int64) error
	// OnCheckpointDue requests a call of CheckpointSealedTables. It must not block.
	OnCheckpointDue func()
	// OnWalkEnd receives each iterator that has walked between its bounds, to find dense Pebble tombstones.
	OnWalkEnd func(iterator *pebble.Iterator, lowerBound, upperBound []byte)
}

// Index is safe for concurrent use, except that Apply has one caller at a time. It starts no goroutine.
type Index struct {
	options Options
	// The lock order is checkpointMutex, updateMutex, then tableMutex. checkpointMutex is held for the checkpoint of a whole table.
	checkpointMutex sync.Mutex
	// updateMutex is held for one batch of rows, until its progress is published. It protects progress.
	updateMutex sync.Mutex
	progress    progress
	// tableMutex serializes the changes of tables and of its newest table. It protects the two fields below.
	tableMutex sync.Mutex
	// openTable is the newest table, or nil if that is sealed.
	openTable      *recentTable
	nextTableBytes int
	tables         atomic.Pointer[tableSet]
	// lastDeletion is progress.lastDeletion. It rises before the rows are committed.
	lastDeletion atomic.Pointer[keyspace.Sequence]
}

// tableSet is immutable.
type tableSet struct {
	// The rows have all changes through checkpointed, and tables has all later ones.
	checkpointed keyspace.Sequence
	// tables is ordered oldest first.
	tables []*recentTable
}

// Open reads the progress of the checkpoints.
func Open(options Options) (*Index, error) {
	x := &Index{options: options}
	var err error
	if x.progress, err = readProgress(options.Rows); err != nil {
		return nil, err
	}
	x.tables.Store(&tableSet{checkpointed: x.progress.completed})
	x.lastDeletion.Store(new(x.progress.lastDeletion))
	return x, nil
}

// GetCheckpointedSequence returns the sequence after which the event rows are needed.
func (x *Index) GetCheckpointedSequence() keyspace.Sequence { return x.tables.Load().checkpointed }

// GetFirstRecentSequence returns the first change that only a recent table has.
func (x *Index) GetFirstRecentSequence() (_ keyspace.Sequence, exists bool) {
	if tables := x.tables.Load().tables; len(tables) > 0 {
		return tables[0].first, true
	}
	return keyspace.Sequence{}, false
}

// GetSizeBytes returns the memory of the recent tables.
func (x *Index) GetSizeBytes() (sizeBytes int64) {
	for _, table := range x.tables.Load().tables {
		sizeBytes += int64(table.sizeBytes)
	}
	return sizeBytes
}

// Apply makes the changes of batch visible to later views, and empties batch. Their sequences must be above all earlier
// ones, and their event rows must be in Options.Rows. If both tables are full, it completes a checkpoint first.
func (x *Index) Apply(ctx context.Context, batch *Batch) error {
	defer batch.reset()
	for remaining := batch.data; ; {
		if remaining = x.addChanges(remaining); len(remaining) == 0 {
			return nil
		}
		if err := x.checkpointWhile(ctx, func(tables []*recentTable) bool { return len(tables) == maxTableCount }); err != nil {
			return err
		}
	}
}

// ExpectManyChanges gives the next table the full size. Otherwise a replay would wait for the checkpoints of several small ones.
func (x *Index) ExpectManyChanges() {
	x.tableMutex.Lock()
	defer x.tableMutex.Unlock()
	x.nextTableBytes = x.options.TableBytes
}

// addChanges returns the changes for which the tables have no room.
func (x *Index) addChanges(data []byte) []byte {
	x.tableMutex.Lock()
	defer x.tableMutex.Unlock()
	for len(data) > 0 {
		key, next, remaining := decodeBatchEntry(data)
		if x.openTable == nil || !x.openTable.addChange(key, next) {
			x.sealTableLocked()
			set := x.tables.Load()
			if len(set.tables) >= maxTableCount && !x.options.IsReadOnly {
				return data
			}
			x.openTable = newRecentTable(min(max(x.nextTableBytes, minTableBytes), x.options.TableBytes), x.options.DecodeAttributes, key, next)
			x.tables.Store(&tableSet{checkpointed: set.checkpointed, tables: append(set.tables[:len(set.tables):len(set.tables)], x.openTable)})
		}
		if data = remaining; x.openTable.deletionCount == maxDeletionCount {
			x.sealTableLocked()
		}
	}
	return nil
}

func (x *Index) sealTableLocked() {
	if x.openTable != nil {
		x.nextTableBytes, x.openTable = tableGrowthFactor*x.openTable.getUsedBytes(), nil
		x.options.OnCheckpointDue()
	}
}

// sealTable ends the changes of table, unless they have ended.
func (x *Index) sealTable(table *recentTable) {
	x.tableMutex.Lock()
	defer x.tableMutex.Unlock()
	if x.openTable == table {
		x.sealTableLocked()
	}
}

// recordListSteps requests a checkpoint once the cursor's table has cost the reads as much. A checkpoint makes its created keys
// cheaper to walk and to count, and removes its deleted ones.
func (x *Index) recordListSteps(cursor *listCursor) {
	table := cursor.list.table
	if cursor.stepCount > 0 && table.listStepCount.Add(int64(cursor.stepCount)) > max(listStepsPerKey*table.keyCount.Load(), minListStepCount) && !table.isCheckpointDue.Swap(true) {
		x.options.OnCheckpointDue()
	}
}

// CheckpointSealedTables moves the tables that have caused Options.OnCheckpointDue into rows.
func (x *Index) CheckpointSealedTables(ctx context.Context) error {
	x.tableMutex.Lock()
	var through keyspace.Sequence
	for _, table := range x.tables.Load().tables {
		if table != x.openTable || table.isCheckpointDue.Load() {
			through = table.first
		}
	}
	x.tableMutex.Unlock()
	return x.CheckpointThrough(ctx, through)
}

// CheckpointThrough moves the changes through a sequence into rows, as far as Apply has received them. They become durable with the next flush.
func (x *Index) CheckpointThrough(ctx context.Context, through keyspace.Sequence) error {
	tables := x.tables.Load().tables
	if len(tables) == 0 || tables[0].first.Compare(through) > 0 {
		return nil
	}
	// Apply may add further tables for ever.
	through = keyspace.GetEarlierSequence(through, tables[len(tables)-1].first)
	return x.checkpointWhile(ctx, func(tables []*recentTable) bool { return len(tables) > 0 && tables[0].first.Compare(through) <= 0 })
}

func (x *Index) checkpointWhile(ctx context.Context, isDue func([]*recentTable) bool) error {
	for {
		if isDone, err := x.checkpointOldestTable(ctx, isDue); isDone || err != nil {
			return err
		}
	}
}

func (x *Index) checkpointOldestTable(ctx context.Context, isDue func([]*recentTable) bool) (isDone bool, err error) {
	x.checkpointMutex.Lock()
	defer x.checkpointMutex.Unlock()
	tables := x.tables.Load().tables
	if !isDue(tables) {
		return true, nil
	}
	x.sealTable(tables[0])
	if err := x.writeTable(ctx, tables[0]); err != nil {
		return false, err
	}
	return !isDue(x.tables.Load().tables), nil
}

// publishProgress follows the commit of x.progress, which covers the first tableCount tables.
func (x *Index) publishProgress(tableCount int) {
	x.tableMutex.Lock()
	defer x.tableMutex.Unlock()
	x.tables.Store(&tableSet{checkpointed: x.progress.completed, tables: append([]*recentTable(nil), x.tables.Load().tables[tableCount:]...)})
}
