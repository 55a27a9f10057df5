package index

import (
	"errors"
	"fmt"

	"github.com/cockroachdb/pebble/v2"

	"levee.example/levee/internal/resource/budget"
)

const (
	// tableOverheadBytes is the memory of one table apart from its first and its last row key.
	tableOverheadBytes = 1 << 10
	// Pebble keeps those keys on the Go heap, and copies all of them at once to write a manifest
	// or to read that of a checkpoint. The ledger is charged for chargedBoundsCopyCount copies.
	// For a moment, while a buffer grows, there can be peakBoundsCopyCount.
	chargedBoundsCopyCount, peakBoundsCopyCount = 2, 4
	// MaxShortKeyBytes is the size of a key that at most doubles the charge for a table.
	MaxShortKeyBytes = tableOverheadBytes / (2 * chargedBoundsCopyCount)
	// hardLimitFactor leaves room for deleting all keys. That doubles the rows until a compaction, and
	// about triples the tables, because those of flushes are not full.
	hardLimitFactor = 4
	// maxOpeningMemoryFactor times Options.MemoryBytes are available to open the index, because the caches are empty then.
	maxOpeningMemoryFactor = 4
)

// ErrTooLarge means that the index is intact, but that the metadata of its tables needs a larger memory budget.
var ErrTooLarge = errors.New("the first and last keys of the index tables do not fit in the memory budget")

func newTooLargeError(neededIndexBytes int64) error {
	return fmt.Errorf("%w: raise --memory-budget to at least %dMiB", ErrTooLarge, budget.GetTotalBytesForIndex(neededIndexBytes)>>20+1)
}

// getMetadataBytes returns the ledger's charge for the tables of levels.
func getMetadataBytes(levels ...[]pebble.SSTableInfo) (sizeBytes int64) {
	for _, tables := range levels {
		for index := range tables {
			sizeBytes += tableOverheadBytes + chargedBoundsCopyCount*int64(len(tables[index].Smallest.UserKey)+len(tables[index].Largest.UserKey))
		}
	}
	return sizeBytes
}

// MetadataUsage is the memory of the table metadata.
type MetadataUsage struct {
	// MergeableBytes is the part of SizeBytes that MergeSmallTables can free.
	SizeBytes, MergeableBytes, LimitBytes int64
}

// GetMetadataUsage returns the last measurement. It takes no lock.
func (x *Index) GetMetadataUsage() MetadataUsage {
	usage := x.tables.usage.Load()
	return MetadataUsage{SizeBytes: usage.metadataBytes, MergeableBytes: usage.mergeableBytes, LimitBytes: x.limits.tableMetadataBytes}
}

// CheckKeyCapacity returns ErrTooLarge while no key above MaxShortKeyBytes may be added. It takes no lock.
func (x *Index) CheckKeyCapacity() error { return x.checkTableMetadata(1) }

// CheckGrowth returns ErrTooLarge while the index must not grow at all. It takes no lock.
func (x *Index) CheckGrowth() error { return x.checkTableMetadata(hardLimitFactor) }

// HasKeyCapacityWith estimates whether CheckKeyCapacity would succeed for the same rows with memoryBytes as Options.MemoryBytes.
func (x *Index) HasKeyCapacityWith(memoryBytes int64) bool {
	otherLimits := deriveLimits(memoryBytes, x.options.Disk)
	// A table has from half of the target size on.
	return x.tables.usage.Load().weightedMetadata/float64(otherLimits.tableBytes/2) <= float64(otherLimits.tableMetadataBytes)
}

// checkTableMetadata compares the metadata that no merge can free with limitFactor times its limit.
func (x *Index) checkTableMetadata(limitFactor int64) error {
	usage := x.tables.usage.Load()
	metadataBytes := usage.metadataBytes - usage.mergeableBytes
	if limitFactor < hardLimitFactor && x.limits.hasEnlargedTables() {
		// Enlarged tables admit no further keys, because other members may have regular ones.
		metadataBytes = max(metadataBytes, x.estimateRegularMetadataBytes(usage))
	}
	if metadataBytes > limitFactor*x.limits.tableMetadataBytes {
		return newTooLargeError(metadataBytes * tableMetadataDivisor)
	}
	return nil
}

// HasFullIndexGrown reports whether the index is full, and the tables of addedRowBytes add a quarter of the metadata's limit.
// It estimates them, because a measurement would miss the rows that are not flushed yet.
func (x *Index) HasFullIndexGrown(addedRowBytes int64) bool {
	usage, addedTableCount := x.tables.usage.Load(), addedRowBytes/(x.limits.tableBytes/2)
	return x.checkTableMetadata(1) != nil && addedTableCount*usage.metadataBytes > int64(len(usage.sizes))*x.limits.tableMetadataBytes/4
}
