package mvcc

import (
	"errors"
	"fmt"
	"io/fs"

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
	// A key of up to maxShortKeyBytes at most doubles the charge for a table.
	maxShortKeyBytes = tableOverheadBytes / (2 * chargedBoundsCopyCount)
	// hardLimitFactor leaves room for deleting all keys. That doubles the rows until a compaction, and
	// about triples the tables, because those of flushes are not full.
	hardLimitFactor = 4
	// maxOpeningMemoryFactor times Options.IndexBytes are available to open the index, because the caches are empty then.
	maxOpeningMemoryFactor = 4
)

// ErrIndexTooLarge means that the index is intact, but that the metadata of its tables needs a larger memory budget.
var ErrIndexTooLarge = errors.New("the first and last keys of the index tables do not fit in the memory budget")

func newIndexTooLargeError(neededIndexBytes int64) error {
	return fmt.Errorf("%w: raise --memory-budget to at least %dMiB", ErrIndexTooLarge, budget.GetTotalBytesForIndex(neededIndexBytes)>>20+1)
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

// CheckKeyCapacity returns ErrIndexTooLarge while no key of keyBytes may be put. Deleting long keys
// and compacting ends that. It takes no lock.
func (s *Store) CheckKeyCapacity(keyBytes int) error {
	if keyBytes <= maxShortKeyBytes {
		return nil
	}
	return s.engine.Load().checkTableMetadata(1)
}

// CheckReplicaKeyCapacity estimates CheckKeyCapacity for a store with the same rows and a lower Options.IndexBytes.
func (s *Store) CheckReplicaKeyCapacity(keyBytes int, indexBytes int64) error {
	if keyBytes <= maxShortKeyBytes || indexBytes >= s.options.IndexBytes {
		return nil
	}
	replicaLimits := deriveLimits(&Options{IndexBytes: indexBytes, Disk: s.options.Disk})
	// A table has from half of the target size on.
	if s.engine.Load().tables.usage.Load().weightedMetadata/float64(replicaLimits.tableBytes/2) > float64(replicaLimits.tableMetadataBytes) {
		s.engine.Load().hasRefusedReplicaKey.Store(true)
		return fmt.Errorf("%w of another member", ErrIndexTooLarge)
	}
	return nil
}

// CheckIndexCapacity returns ErrIndexTooLarge while the index must not grow at all. It takes no lock.
func (s *Store) CheckIndexCapacity() error {
	return s.engine.Load().checkTableMetadata(hardLimitFactor)
}

// checkTableMetadata compares the metadata that no merge can free with limitFactor times its limit.
func (e *engine) checkTableMetadata(limitFactor int64) error {
	usage := e.tables.usage.Load()
	metadataBytes := usage.metadataBytes - usage.mergeableBytes
	if limitFactor < hardLimitFactor && e.limits.hasEnlargedTables() {
		// Enlarged tables admit no further keys, because other members may have regular ones.
		metadataBytes = max(metadataBytes, e.estimateRegularMetadataBytes(usage))
	}
	if metadataBytes > limitFactor*e.limits.tableMetadataBytes {
		return newIndexTooLargeError(metadataBytes * tableMetadataDivisor)
	}
	return nil
}

// hasFullIndexGrown reports whether the index is full, and the tables of reclaimedRowBytes add a quarter of the metadata's limit.
// It estimates them, because a measurement would miss the rows that are not flushed yet.
func (e *engine) hasFullIndexGrown() bool {
	usage, addedTableCount := e.tables.usage.Load(), e.reclaimedRowBytes.Load()/(e.limits.tableBytes/2)
	return e.checkTableMetadata(1) != nil && addedTableCount*usage.metadataBytes > int64(len(usage.sizes))*e.limits.tableMetadataBytes/4
}

// checkOpeningMemory returns ErrIndexTooLarge if pebble.Open, which writes a new manifest, could exceed the budget.
func (e *engine) checkOpeningMemory() error {
	description, err := pebble.Peek(e.indexPath, e.options.FS)
	if errors.Is(err, fs.ErrNotExist) || err == nil && !description.Exists {
		return nil
	} else if err != nil {
		return classifyOpenError(err)
	}
	manifest, err := e.options.FS.Stat(description.ManifestFilename)
	if err != nil {
		return classifyOpenError(err)
	}
	peakBytes, availableBytes := peakBoundsCopyCount*manifest.Size(), max(maxOpeningMemoryFactor*e.options.IndexBytes, budget.MinimumBytes/8)
	// The manifest also has the keys of deleted tables. Reading it takes a little more than its own size.
	if peakBytes > availableBytes && manifest.Size() <= availableBytes*3/4 {
		index, err := e.openReadOnlyIndex(e.indexPath)
		if err != nil {
			return classifyOpenError(err)
		}
		levels, err := index.SSTables()
		if err := errors.Join(err, index.Close()); err != nil {
			return classifyOpenError(err)
		}
		peakBytes = getMetadataBytes(levels...) * peakBoundsCopyCount / chargedBoundsCopyCount
	}
	if peakBytes > availableBytes {
		return newIndexTooLargeError(peakBytes/maxOpeningMemoryFactor + 1)
	}
	return nil
}

// openReadOnlyIndex opens the index at path with a block cache of its own.
func (e *engine) openReadOnlyIndex(path string) (*pebble.DB, error) {
	indexOptions := e.newIndexOptions()
	indexOptions.ReadOnly, indexOptions.Cache, indexOptions.CacheSize = true, nil, checkpointCacheBytes
	return pebble.Open(path, indexOptions)
}
