package mvcc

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
func (e *engine) estimateRegularMetadataBytes(usage *tableUsage) int64 {
	return int64(usage.weightedMetadata / float64(e.limits.regularTableBytes))
}

// openSizedIndex sets e.index. It opens an oversized index twice, because Pebble's options are constant.
func (e *engine) openSizedIndex() (err error) {
	if e.index, err = e.openIndex(); err != nil {
		return classifyOpenError(err)
	}
	usage, err := e.measureTables()
	if err == nil && (e.options.isReadOnly || max(usage.metadataBytes, e.estimateRegularMetadataBytes(usage)) <= e.limits.tableMetadataBytes*3/2) {
		return nil
	}
	if err := errors.Join(err, e.index.Close()); err != nil {
		return err
	}
	if err := e.options.DataLimit.CheckRewrittenKeySize(usage.longestKeyBytes); err != nil {
		return err
	}
	e.enlargeTables(usage)
	// Both hold the keys of all tables.
	e.index = nil
	e.tables.usage.Store(nil)
	if e.index, err = e.openIndex(); err != nil {
		return classifyOpenError(err)
	}
	return nil
}

func (e *engine) enlargeTables(usage *tableUsage) {
	l := &e.limits
	// The smallest table has a key in a data block and in its index. The disk space of a compaction grows with the size of its tables.
	l.tableBytes = max(min(tableEnlargementFactor*max(l.tableBytes, 2*usage.longestKeyBytes), e.options.Disk.GetMaxStepBytes()), l.tableBytes)
	// This includes the tables of the regular size, but none that Pebble ends early.
	l.smallTableBytes = l.tableBytes * 3 / 8
	l.indexBlockBytes = max(l.indexBlockBytes, int(min(indexBlockKeyCount*usage.longestKeyBytes, l.regularTableBytes/2)))
}

// limitTableMetadata precedes each batch, so that nothing adds small tables to an oversized index faster than they are merged.
func (e *engine) limitTableMetadata() error {
	if !e.limits.hasEnlargedTables() || e.tables.usage.Load().metadataBytes <= batchMergeFactor*e.limits.tableMetadataBytes {
		return nil
	}
	if _, err := e.mergeSmallTableGroup(e.taskContext); !diskio.IsDiskFull(err) && !errors.Is(err, context.Canceled) {
		return classifyError(err)
	}
	return nil
}
