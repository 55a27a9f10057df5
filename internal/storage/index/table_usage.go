package index

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/time/rate"

	"levee.example/levee/internal/base/wait"
	"levee.example/levee/internal/storage/index/tablemask"
)

// tableSizes is what the memory accounting uses of a table's properties.
type tableSizes struct {
	// pinnedBytes is the size of the blocks that an iterator holds while it is positioned in the table.
	pinnedBytes int64
	// filterBytes are held in addition during a seek.
	filterBytes int64
	// contentBytes is the size that Pebble compares with the target file size.
	contentBytes int64
	// mergedBytes is the least that a rewrite of the table can have of contentBytes.
	mergedBytes int64
}

// tableUsage describes the memory that one set of index tables causes. It is immutable.
type tableUsage struct {
	spans SpanEndTags
	sizes map[pebble.TableNum]tableSizes
	// metadataBytes is the sum of getMetadataBytes.
	metadataBytes int64
	// weightedMetadata is the sum of each table's metadata bytes times its contentBytes. Dividing it by
	// a table size gives the metadataBytes of the same rows in tables of that size.
	weightedMetadata float64
	// longestKeyBytes is the size of the longest row key that ends a table.
	longestKeyBytes int64
	// mergeableBytes is the part of metadataBytes that belongs to smallTableGroups.
	mergeableBytes   int64
	smallTableGroups [][]pebble.SSTableInfo
	// iteratorBytes is the most that an iterator holds whose bounds are within one span.
	iteratorBytes []int64
	// isLevel0TooLarge means that level 0 needs too much memory, and shouldStallWrites that a running compaction will reduce it.
	isLevel0TooLarge, shouldStallWrites bool
	// changeCount is that of the tableTracker at the start of the measurement.
	changeCount uint64
	// obsoleteMemtableBytes have been flushed, and are kept by iterators or for reuse.
	obsoleteMemtableBytes int64
}

// tableTracker holds the current tableUsage.
type tableTracker struct {
	// mutex serializes the updates of usage.
	mutex sync.Mutex
	usage atomic.Pointer[tableUsage]
	// changed wakes the loop that updates usage.
	changed wait.Signal
	// changeCount counts the flushes and compactions that have ended.
	changeCount     atomic.Uint64
	capacityWarning rate.Sometimes
}

// recordChange runs in Pebble's event listener, so it must neither block nor call the database.
func (t *tableTracker) recordChange() {
	t.changeCount.Add(1)
	t.changed.Notify()
}

// GetTableChanges returns the signal that follows each flush and compaction.
func (x *Index) GetTableChanges() wait.Signal { return x.tables.changed }

// MeasureTables makes the results of the methods that take no lock current.
func (x *Index) MeasureTables() error {
	_, err := x.updateTableUsage()
	return err
}

// updateTableUsage updates and returns the tableUsage.
func (x *Index) updateTableUsage() (*tableUsage, error) {
	x.tables.mutex.Lock()
	defer x.tables.mutex.Unlock()
	changeCount := x.tables.changeCount.Load()
	// Metrics takes Pebble's mutex, so the change that caused this call is visible afterwards.
	indexMetrics := x.Metrics()
	levels, err := x.SSTables()
	if err != nil {
		return nil, err
	}
	usage := &tableUsage{
		changeCount: changeCount, metadataBytes: getMetadataBytes(levels...), obsoleteMemtableBytes: int64(indexMetrics.MemTable.ZombieSize),
		spans: x.options.SpanEndTags, iteratorBytes: make([]int64, len(x.options.SpanEndTags)+1),
	}
	if usage.sizes, err = x.readNewTableSizes(levels, x.tables.usage.Load()); err != nil {
		return nil, err
	}
	for _, tables := range levels {
		for index := range tables {
			usage.weightedMetadata += float64(getMetadataBytes(tables[index:index+1]) * usage.sizes[tables[index].FileNum].contentBytes)
			usage.longestKeyBytes = max(usage.longestKeyBytes, int64(len(tables[index].Largest.UserKey)))
		}
	}
	usage.smallTableGroups = usage.findSmallTableGroups(levels, x.limits.smallTableBytes, x.options.Disk.GetMaxStepBytes())
	usage.mergeableBytes = getMetadataBytes(usage.smallTableGroups...)
	isLevel0TooLarge := getMetadataBytes(levels[0]) > x.limits.tableMetadataBytes/4
	for span := range Span(len(usage.iteratorBytes)) {
		level0Bytes, filterBytes := usage.getPinnedBytes(levels[0], span, int(indexMetrics.Levels[0].Sublevels))
		isLevel0TooLarge = isLevel0TooLarge || level0Bytes > x.limits.iteratorBytes/2
		for _, tables := range levels[1:] {
			levelBytes, levelFilterBytes := usage.getPinnedBytes(tables, span, 1)
			usage.iteratorBytes[span] += levelBytes
			filterBytes = max(filterBytes, levelFilterBytes)
		}
		usage.iteratorBytes[span] += level0Bytes + filterBytes
	}
	// The fill factor omits the tables that are being compacted.
	isLevel0Deep := indexMetrics.Levels[0].FillFactor >= 1 || indexMetrics.Levels[0].Sublevels >= level0CompactionDepth
	usage.isLevel0TooLarge = isLevel0TooLarge
	usage.shouldStallWrites = isLevel0TooLarge && isLevel0Deep && indexMetrics.Compact.NumInProgress > 0
	x.tables.usage.Store(usage)
	if err := x.checkTableMetadata(1); err != nil {
		x.tables.capacityWarning.Do(func() { x.options.Logger.Error("the index is full; delete long keys and compact", "error", err) })
	}
	return usage, nil
}

// getPinnedBytes returns the most that an iterator holds in openCount of the tables of span, and their largest filter.
func (u *tableUsage) getPinnedBytes(tables []pebble.SSTableInfo, span Span, openCount int) (pinnedBytes, filterBytes int64) {
	var candidates []int64
	for index := range tables {
		if table := &tables[index]; u.spans.getSpan(table.Smallest.UserKey) == span {
			sizes := u.sizes[table.FileNum]
			candidates, filterBytes = append(candidates, sizes.pinnedBytes), max(filterBytes, sizes.filterBytes)
		}
	}
	slices.Sort(candidates)
	for _, sizeBytes := range candidates[max(len(candidates)-openCount, 0):] {
		pinnedBytes += sizeBytes
	}
	return pinnedBytes, filterBytes
}

// readNewTableSizes returns the sizes of all tables, and reads those that previous lacks. previous is nil during Open.
func (x *Index) readNewTableSizes(levels [][]pebble.SSTableInfo, previous *tableUsage) (map[pebble.TableNum]tableSizes, error) {
	sizesByTable := map[pebble.TableNum]tableSizes{}
	for _, tables := range levels {
		for index := range tables {
			table := &tables[index]
			if previous != nil {
				if sizes, isKnown := previous.sizes[table.FileNum]; isKnown {
					sizesByTable[table.FileNum] = sizes
					continue
				}
			}
			sizes, err := readTableSizes(x.options.FS, x.options.FS.PathJoin(x.options.Directory, fmt.Sprintf("%s.sst", table.BackingSSTNum)))
			// A compaction may have deleted the table meanwhile.
			if err != nil && !errors.Is(err, fs.ErrNotExist) {
				return nil, err
			}
			if sizes.mergedBytes = sizes.contentBytes; previous == nil {
				// Another release may have written the table with smaller blocks, and so with a far larger index.
				sizes.mergedBytes = int64(table.Size)
			}
			sizesByTable[table.FileNum] = sizes
		}
	}
	return sizesByTable, nil
}

func readTableSizes(fileSystem vfs.FS, path string) (tableSizes, error) {
	table, err := openTable(tablemask.WrapFS(fileSystem), path)
	if err != nil {
		return tableSizes{}, err
	}
	properties, err := table.ReadPropertiesBlock(context.Background(), nil)
	// A block ends after the row that fills it, and the iterator copies the current row key.
	rowBytes := (2*properties.RawKeySize + properties.RawValueSize) / max(properties.NumEntries, 1)
	dataBlockBytes := max(dataBlockSizeBytes+rowBytes, properties.RawValueSize/max(properties.NumDataBlocks, 1))
	indexBlockBytes := (properties.IndexSize - properties.TopLevelIndexSize) / max(properties.IndexPartitions, 1)
	return tableSizes{
		pinnedBytes:  int64(properties.TopLevelIndexSize + indexBlockBytes + dataBlockBytes),
		filterBytes:  int64(properties.FilterSize),
		contentBytes: int64(properties.DataSize + properties.IndexSize),
	}, errors.Join(ClassifyError(err), table.Close())
}
