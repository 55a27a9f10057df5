package scan

import (
	"bytes"
	"errors"
	"slices"
	"sync"
	"time"

	"levee.example/levee/internal/storage/mvcc"
)

const (
	// changeCacheShare is the inverse of the largest fraction of the cache that holds change tables.
	changeCacheShare = 4
	// That memory holds changeTableCount tables of the largest size, and the two of one update.
	changeTableCount, updateTableCount = 6, 2
	// changeTableLifetime is how long the tables outlive their last use.
	changeTableLifetime = 10 * time.Second
	// A new table starts one revision earlier for each keysPerEarlierRevision keys, to serve the lists that waited for it.
	keysPerEarlierRevision = 16
)

// changeCache holds the most recently updated tables. A response refers to one only during a step or an update, and walks the index without one.
type changeCache struct {
	// updateSlot is held while a table is built or extended.
	updateSlot *buildSlots

	// mutex protects the fields below.
	mutex      sync.Mutex
	limitBytes int64
	// updateBytes is the memory of the running update.
	updateBytes int64
	// tables has distinct key ranges, and is ordered from least to most recently updated.
	tables  []*changeTable
	useTime time.Time
}

func newChangeCache() *changeCache { return &changeCache{updateSlot: newBuildSlots(1)} }

// setLimit evicts what exceeds limitBytes or has expired, and returns the size of the rest.
func (c *changeCache) setLimit(limitBytes int64) (usedBytes int64) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.limitBytes, usedBytes = limitBytes, c.updateBytes
	for index, table := range slices.Backward(c.tables) {
		tableBytes := table.sizeBytes + int64(len(table.keyRange.Start)+len(table.keyRange.End)) + coveredStateBytes
		if usedBytes+tableBytes > limitBytes || time.Since(c.useTime) > changeTableLifetime {
			c.tables = slices.Delete(c.tables, 0, index+1)
			break
		}
		usedBytes += tableBytes
	}
	return usedBytes
}

// findTable returns the most recently updated table that isSuitable accepts, or nil.
func (c *changeCache) findTable(isSuitable func(*changeTable) bool) *changeTable {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, table := range slices.Backward(c.tables) {
		if isSuitable(table) {
			c.useTime = time.Now()
			return table
		}
	}
	return nil
}

// findTableForWalk returns nil if w must read the index.
func (c *changeCache) findTableForWalk(w *walk) *changeTable {
	if w.minModRevision <= 0 {
		return nil
	}
	return c.findTable(func(table *changeTable) bool {
		return table.isExtensibleTo(w) && w.point.Revision <= table.lastRevision
	})
}

func (t *changeTable) isExtensibleTo(w *walk) bool {
	return t.minModRevision <= w.minModRevision && t.firstRevision <= w.point.Revision &&
		bytes.Compare(t.keyRange.Start, w.remaining.Start) <= 0 && mvcc.CompareEnds(w.remaining.End, t.keyRange.End) <= 0
}

func (t *changeTable) hasKeyRange(keyRange mvcc.KeyRange) bool {
	return bytes.Equal(t.keyRange.Start, keyRange.Start) && mvcc.CompareEnds(t.keyRange.End, keyRange.End) == 0
}

// beginUpdate returns the size limit of a table.
func (c *changeCache) beginUpdate() (maxTableBytes int64) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	maxTableBytes = c.limitBytes / (changeTableCount + updateTableCount)
	c.updateBytes = updateTableCount * maxTableBytes
	return maxTableBytes
}

// endUpdate caches table, unless it is nil.
func (c *changeCache) endUpdate(table *changeTable) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.updateBytes = 0; table != nil {
		c.tables = append(slices.DeleteFunc(c.tables, func(cached *changeTable) bool { return cached.hasKeyRange(table.keyRange) }), table)
		c.useTime = time.Now()
	}
}

// measureDifference is measureSelection for a query with isDifference.
func (r *Response) measureDifference(s *selection, maxSizeBytes int64) (*selection, error) {
	keyCount, err := r.countKeys(s.keyRange, s.point)
	if err == nil {
		err = r.prepareChangeTable(new(s.newWalk()), keyCount)
	}
	if err == nil {
		err = r.measureCandidates(s, maxSizeBytes)
	}
	if err != nil || s.sizeBytes > maxSizeBytes {
		return nil, err
	}
	s.keyCount = keyCount
	return s, nil
}

// prepareChangeTable caches a table for w, whose range has keyCount keys, unless the index is as cheap or the changes do not fit.
func (r *reader) prepareChangeTable(w *walk, keyCount int64) error {
	changes := r.scanner.changes
	if keyCount <= maxUncachedKeyCount || changes.findTableForWalk(w) != nil {
		return nil
	}
	r.ticket.Release()
	err := changes.updateSlot.runBuild(r, func() error { return r.cacheChangeTable(w, keyCount) })
	if errors.Is(err, mvcc.ErrCompacted) || errors.Is(err, errBuildPreempted) {
		// The compacted revision may be the table's, and not that of w.
		return nil
	}
	return err
}

// cacheChangeTable requires changeCache.updateSlot.
func (r *reader) cacheChangeTable(w *walk, keyCount int64) error {
	changes := r.scanner.changes
	if changes.findTableForWalk(w) != nil || changes.findTable(func(table *changeTable) bool {
		return table.hasKeyRange(w.remaining) && table.minModRevision > w.minModRevision
	}) != nil {
		return nil
	}
	maxTableBytes := changes.beginUpdate()
	r.scanner.redivideCache()
	table, err := r.updateChangeTable(w, keyCount, maxTableBytes)
	changes.endUpdate(table)
	r.scanner.redivideCache()
	return err
}

// updateChangeTable returns a table that reaches the current revision, or nil.
func (r *reader) updateChangeTable(w *walk, keyCount, maxBytes int64) (_ *changeTable, err error) {
	revision, compactedRevision := r.scanner.store.GetRevisions()
	source := r.scanner.changes.findTable(func(table *changeTable) bool {
		return table.isExtensibleTo(w) && table.lastRevision >= compactedRevision && int64(revision-table.lastRevision) <= keyCount
	})
	if source == nil {
		firstRevision := max(w.point.Revision-mvcc.Revision(keyCount/keysPerEarlierRevision), compactedRevision, w.minModRevision-1, 1)
		if source, err = r.buildChangeTable(w.remaining, min(firstRevision, w.point.Revision), maxBytes); err != nil {
			return nil, err
		}
		r.scanner.metrics.changeTablesBuilt.Inc()
	}
	return r.extendChangeTable(source, revision, maxBytes)
}
