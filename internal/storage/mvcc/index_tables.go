package mvcc

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/time/rate"

	"levee.example/levee/internal/base/wait"
	"levee.example/levee/internal/storage/index/tablemask"
)

// tableKind is a span of row keys whose rows have tables of their own; see getSpanPolicy.
type tableKind int

const (
	eventTables tableKind = iota
	keyTables
	otherTables
	inlineTables
	tableKindCount
)

// lastTags holds the highest tag of each tableKind but the last.
var lastTags = [inlineTables]byte{eventRowTag, keyRowTag, inlineRowTag - 1}

func getTableKind(rowKey []byte) tableKind {
	index, _ := slices.BinarySearch(lastTags[:], rowKey[0])
	return tableKind(index)
}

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
	// iteratorBytes is the most that an iterator holds whose bounds are within one kind.
	iteratorBytes [tableKindCount]int64
	// shouldDelayFlush means that level 0 needs too much memory, and that a compaction will reduce it.
	shouldDelayFlush bool
	// obsoleteMemtableBytes have been flushed, and are kept by iterators or for reuse.
	obsoleteMemtableBytes int64
}

// tableTracker holds the current tableUsage.
type tableTracker struct {
	// mutex serializes the updates of usage.
	mutex sync.Mutex
	usage atomic.Pointer[tableUsage]
	// changed wakes the loop that updates usage.
	changed         wait.Signal
	capacityWarning rate.Sometimes
}

// measureTables updates and returns the tableUsage.
func (e *engine) measureTables() (*tableUsage, error) {
	e.tables.mutex.Lock()
	defer e.tables.mutex.Unlock()
	// Metrics takes Pebble's mutex, so the change that caused this call is visible afterwards.
	indexMetrics := e.index.Metrics()
	levels, err := e.index.SSTables()
	if err != nil {
		return nil, err
	}
	usage := &tableUsage{metadataBytes: getMetadataBytes(levels...), obsoleteMemtableBytes: int64(indexMetrics.MemTable.ZombieSize)}
	if usage.sizes, err = e.readNewTableSizes(levels, e.tables.usage.Load()); err != nil {
		return nil, err
	}
	for _, tables := range levels {
		for index := range tables {
			usage.weightedMetadata += float64(getMetadataBytes(tables[index:index+1]) * usage.sizes[tables[index].FileNum].contentBytes)
			usage.longestKeyBytes = max(usage.longestKeyBytes, int64(len(tables[index].Largest.UserKey)))
		}
	}
	usage.smallTableGroups = usage.findSmallTableGroups(levels, e.limits.smallTableBytes, e.options.Disk.GetMaxStepBytes())
	usage.mergeableBytes = getMetadataBytes(usage.smallTableGroups...)
	isLevel0TooLarge := getMetadataBytes(levels[0]) > e.limits.tableMetadataBytes/4
	for kind := range tableKindCount {
		level0Bytes, filterBytes := usage.getPinnedBytes(levels[0], kind, int(indexMetrics.Levels[0].Sublevels))
		isLevel0TooLarge = isLevel0TooLarge || level0Bytes > e.limits.iteratorBytes/2
		for _, tables := range levels[1:] {
			levelBytes, levelFilterBytes := usage.getPinnedBytes(tables, kind, 1)
			usage.iteratorBytes[kind] += levelBytes
			filterBytes = max(filterBytes, levelFilterBytes)
		}
		usage.iteratorBytes[kind] += level0Bytes + filterBytes
	}
	// The fill factor omits the tables that are being compacted.
	isLevel0Deep := indexMetrics.Levels[0].FillFactor >= 1 || indexMetrics.Levels[0].Sublevels >= level0CompactionDepth
	usage.shouldDelayFlush = isLevel0TooLarge && isLevel0Deep && indexMetrics.Compact.NumInProgress > 0
	e.tables.usage.Store(usage)
	if err := e.checkTableMetadata(1); err != nil {
		e.tables.capacityWarning.Do(func() { e.options.Logger.Error("the index is full; delete long keys and compact", "error", err) })
	}
	return usage, nil
}

// getPinnedBytes returns the most that an iterator holds in openCount of the tables of kind, and their largest filter.
func (u *tableUsage) getPinnedBytes(tables []pebble.SSTableInfo, kind tableKind, openCount int) (pinnedBytes, filterBytes int64) {
	var candidates []int64
	for index := range tables {
		if table := &tables[index]; getTableKind(table.Smallest.UserKey) == kind {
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

// readNewTableSizes returns the sizes of all tables, and reads those that previous lacks. previous is nil while the engine opens.
func (e *engine) readNewTableSizes(levels [][]pebble.SSTableInfo, previous *tableUsage) (map[pebble.TableNum]tableSizes, error) {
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
			sizes, err := readTableSizes(e.options.FS, e.options.FS.PathJoin(e.indexPath, fmt.Sprintf("%s.sst", table.BackingSSTNum)))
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
	}, errors.Join(classifyError(err), table.Close())
}

// openTable opens a table without the block cache. fileSystem must remove its mask.
func openTable(fileSystem vfs.FS, path string) (*sstable.Reader, error) {
	file, err := fileSystem.Open(path)
	if err != nil {
		return nil, err
	}
	readable, err := sstable.NewSimpleReadable(file)
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	options := &pebble.Options{Comparer: newComparer(), FS: fileSystem}
	options.EnsureDefaults()
	table, err := sstable.NewReader(context.Background(), readable, options.MakeReaderOptions())
	if err != nil {
		return nil, errors.Join(classifyOpenError(err), readable.Close())
	}
	return table, nil
}
