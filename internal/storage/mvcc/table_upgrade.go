package mvcc

import (
	"context"
	"maps"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"levee.example/levee/internal/base/wait"
)

// rewriteUnmaskedTable rewrites the first table from before version.Format3 that fits in the working space.
// Pebble would keep a table that no write overlaps for ever.
func (e *engine) rewriteUnmaskedTable(ctx context.Context) error {
	sizes := e.tables.usage.Load().sizes
	hasUnmaskedTable := slices.ContainsFunc(slices.Collect(maps.Values(sizes)), func(table tableSizes) bool { return table.lacksMask })
	if !hasUnmaskedTable || !e.values.CanUpgradeFiles(e.getMergeConditions()) {
		return nil
	}
	levels, err := e.index.SSTables()
	if err != nil {
		return err
	}
	for _, table := range slices.Concat(levels...) {
		if !sizes[table.FileNum].lacksMask {
			continue
		}
		if duration, err := e.rewriteTables(ctx, []pebble.SSTableInfo{table}); err != nil {
			return err
		} else if duration > 0 {
			// Pebble's own compactions get at least half of the time.
			return wait.SleepFor(ctx, duration)
		}
	}
	return nil
}
