package index

import (
	"context"
	"errors"

	"levee.example/levee/internal/base/diskio"
)

// An index is oversized if it opens with far more table metadata than CheckKeyCapacity admits, because another
// release or a larger budget wrote it. Deleting its keys could triple the metadata, and it would then not open again.
// Larger tables have less metadata for the same rows, so such an index is rewritten with enlarged tables.

const (
	// tableEnlargementFactor is above the growth by a deletion. Pebble holds a table's index blocks in memory while it writes the table.
	tableEnlargementFactor = 4
	// indexBlockKeyCount keys in each index block keep the top level of a table's index small, which every iterator pins.
	indexBlockKeyCount = 8
	// Above batchMergeFactor times the limit of the metadata, tables are merged before each batch.
	batchMergeFactor = 2
)

func (l *limits) hasEnlargedTables() bool { return l.tableBytes > l.regularTableBytes }

// estimateRegularMetadataBytes returns the metadata that the rows of usage would have in tables that are not enlarged.
func (x *Index) estimateRegularMetadataBytes(usage *tableUsage) int64 {
	return int64(usage.weightedMetadata / float64(x.limits.regularTableBytes))
}

// openSizedDB sets x. It opens an oversized index twice, because Pebble's options are constant.
func (x *Index) openSizedDB() (err error) {
	if x.DB, err = x.openDB(); err != nil {
		return ClassifyOpenError(err)
	}
	usage, err := x.updateTableUsage()
	if err == nil && (x.options.IsReadOnly || max(usage.metadataBytes, x.estimateRegularMetadataBytes(usage)) <= x.limits.tableMetadataBytes*3/2) {
		return nil
	}
	if err := errors.Join(err, x.Close()); err != nil {
		return err
	}
	if err := x.options.DataLimit.CheckRewrittenKeySize(usage.longestKeyBytes); err != nil {
		return err
	}
	x.enlargeTables(usage)
	// Both hold the keys of all tables.
	x.DB = nil
	x.tables.usage.Store(nil)
	if x.DB, err = x.openDB(); err != nil {
		return ClassifyOpenError(err)
	}
	return nil
}

func (x *Index) enlargeTables(usage *tableUsage) {
	l := &x.limits
	// The smallest table has a key in a data block and in its index. The disk space of a compaction grows with the size of its tables.
	l.tableBytes = max(min(tableEnlargementFactor*max(l.tableBytes, 2*usage.longestKeyBytes), x.options.Disk.GetMaxStepBytes()), l.tableBytes)
	// This includes the tables of the regular size, but none that Pebble ends early.
	l.smallTableBytes = l.tableBytes * 3 / 8
	l.indexBlockBytes = max(l.indexBlockBytes, int(min(indexBlockKeyCount*usage.longestKeyBytes, l.regularTableBytes/2)))
}

// limitTableMetadata precedes each batch, so that nothing adds small tables to an oversized index faster than they are merged.
func (x *Index) limitTableMetadata(ctx context.Context) error {
	if !x.limits.hasEnlargedTables() || x.tables.usage.Load().metadataBytes <= batchMergeFactor*x.limits.tableMetadataBytes {
		return nil
	}
	if _, err := x.mergeSmallTableGroup(ctx); !diskio.IsDiskFull(err) && !errors.Is(err, context.Canceled) {
		return ClassifyError(err)
	}
	return nil
}
