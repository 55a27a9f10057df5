package scan

import (
	"bytes"
	"errors"
	"math"
	"slices"
	"sync"

	"levee.example/levee/internal/resource/fairqueue"
	"levee.example/levee/internal/storage/mvcc"
)

const (
	// maxUncachedKeyCount short keys are counted without a table.
	maxUncachedKeyCount = 1024
	minBoundarySpacing  = 64
	maxBoundaryCount    = 2048
	// maxIntervalGrowth is the factor by which an interval may outgrow the spacing before the table is rebuilt.
	maxIntervalGrowth = 8
	// maxBuildCount limits the incomplete tables, whose memory limitBytes does not cover.
	maxBuildCount = 8
	// A derivation with more than maxUnsharedEventsPerRevision events for each revision continues as a build, which other reads wait for.
	maxUnsharedEventsPerRevision = 8
)

// A countTable holds the number of keys in each interval at one revision. Every
// page of a list needs the exact number of keys after it; with a table that costs
// a walk of the intervals at the range's ends. It is immutable once cached.
type countTable struct {
	partition *partition
	revision  mvcc.Revision
	keyCounts []int32
}

func (t *countTable) getSizeBytes() int64 { return int64(4*cap(t.keyCounts) + 128) }

func sumKeyCounts(keyCounts []int32) (total int64) {
	for _, keyCount := range keyCounts {
		total += int64(keyCount)
	}
	return total
}

// countCache holds the most recently used tables.
type countCache struct {
	buildSlots *buildSlots

	// mutex protects the fields below.
	mutex                 sync.Mutex
	limitBytes, usedBytes int64
	// tables is ordered from least to most recently used.
	tables []*countTable
	// builds has a channel that is closed when the walk of the range ends.
	builds map[buildID]chan struct{}
}

type buildID struct {
	rangeEnd string
	priority fairqueue.Priority
}

func newCountCache() *countCache {
	return &countCache{buildSlots: newBuildSlots(maxBuildCount), builds: map[buildID]chan struct{}{}}
}

// setLimit evicts what exceeds limitBytes, and returns the size of the rest.
func (c *countCache) setLimit(limitBytes int64) (usedBytes int64) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.limitBytes = limitBytes
	c.evictLocked(nil)
	return c.usedBytes
}

func (c *countCache) getLimitBytes() int64 {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.limitBytes
}

func getRevisionDistance(a, b mvcc.Revision) int64 { return int64(max(a-b, b-a)) }

// findNearestTable returns the table that covers keyRange, is closest to revision and is not below compactedRevision, or nil.
func (c *countCache) findNearestTable(keyRange mvcc.KeyRange, revision, compactedRevision mvcc.Revision) *countTable {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	nearestIndex, nearestDistance := -1, int64(math.MaxInt64)
	for index, table := range slices.Backward(c.tables) {
		if distance := getRevisionDistance(table.revision, revision); distance < nearestDistance && table.revision >= compactedRevision &&
			table.partition.coversRange(keyRange) {
			nearestIndex, nearestDistance = index, distance
		}
	}
	if nearestIndex < 0 {
		return nil
	}
	nearest := c.tables[nearestIndex]
	c.tables = append(slices.Delete(c.tables, nearestIndex, nearestIndex+1), nearest)
	return nearest
}

// findLargestOverlap returns the part of keyRange that one table covers, for the table
// that saves the most index rows at revision. The result is empty if none saves any.
func (c *countCache) findLargestOverlap(keyRange mvcc.KeyRange, revision mvcc.Revision) mvcc.KeyRange {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	largest, largestSavedCount := mvcc.KeyRange{Start: keyRange.Start, End: keyRange.Start}, int64(0)
	for _, table := range c.tables {
		overlap := table.partition.keyRange
		overlap.Start = slices.MaxFunc([][]byte{overlap.Start, keyRange.Start}, bytes.Compare)
		if overlap.End = slices.MinFunc([][]byte{overlap.End, keyRange.End}, mvcc.CompareEnds); overlap.IsEmpty() {
			continue
		}
		first, last := table.partition.findIntervals(overlap)
		if savedCount := sumKeyCounts(table.keyCounts[first:last+1]) - getRevisionDistance(table.revision, revision); savedCount > largestSavedCount {
			largest, largestSavedCount = overlap, savedCount
		}
	}
	return largest
}

// addTable caches table, and drops the tables of the partition replaced, which may be nil.
func (c *countCache) addTable(table *countTable, replaced *partition) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.tables = append(c.tables, table)
	c.usedBytes += table.getSizeBytes()
	if table.partition.tableCount++; table.partition.tableCount == 1 {
		c.usedBytes += table.partition.getSizeBytes()
	}
	c.evictLocked(replaced)
}

func (c *countCache) evictLocked(replaced *partition) {
	c.tables = slices.DeleteFunc(c.tables, func(cached *countTable) bool {
		if cached.partition != replaced && c.usedBytes <= c.limitBytes {
			return false
		}
		c.usedBytes -= cached.getSizeBytes()
		if cached.partition.tableCount--; cached.partition.tableCount == 0 {
			c.usedBytes -= cached.partition.getSizeBytes()
		}
		return true
	})
}

// beginBuild returns a function that ends the build, or else the channel of a build in progress that has at least priority.
func (c *countCache) beginBuild(rangeEnd []byte, priority fairqueue.Priority) (endBuild func(), inProgress <-chan struct{}) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for other := fairqueue.High; other >= priority; other-- {
		if done, isFound := c.builds[buildID{string(rangeEnd), other}]; isFound {
			return nil, done
		}
	}
	id, done := buildID{string(rangeEnd), priority}, make(chan struct{})
	c.builds[id] = done
	return func() {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		delete(c.builds, id)
		close(done)
	}, nil
}

// countKeys returns the exact number of keys in keyRange at point.
func (r *reader) countKeys(keyRange mvcc.KeyRange, point mvcc.Sequence) (int64, error) {
	if point != mvcc.AtRevision(point.Revision) || keyRange.IsSingleKey() {
		return r.countByWalking(keyRange, point)
	}
	for isKnownLarge := false; ; isKnownLarge = true {
		table, err := r.getCountTable(keyRange, point.Revision, false)
		if err != nil {
			return 0, err
		}
		if table != nil {
			return r.countWithTable(keyRange, table)
		}
		if !isKnownLarge {
			if keyCount, isComplete, err := r.countFirstKeys(keyRange, point, maxUncachedKeyCount); err != nil || isComplete {
				return keyCount, err
			}
			continue
		}
		r.ticket.Release()
		endBuild, inProgress := r.scanner.counts.beginBuild(keyRange.End, fairqueue.GetTenant(r.ctx).Priority)
		if endBuild != nil {
			err := r.scanner.counts.buildSlots.runBuild(r, func() (err error) {
				table, err = r.buildCountTable(keyRange, point.Revision)
				return err
			})
			if endBuild(); errors.Is(err, errBuildPreempted) {
				return r.countByWalking(keyRange, point)
			}
			if err != nil {
				return 0, err
			}
			return r.countWithTable(keyRange, table)
		}
		select {
		case <-inProgress:
		case <-r.ctx.Done():
			return 0, r.ctx.Err()
		}
	}
}

// countWithTable walks the intervals that keyRange covers in part, and takes the others from table.
func (r *reader) countWithTable(keyRange mvcc.KeyRange, table *countTable) (int64, error) {
	point, intervals := mvcc.AtRevision(table.revision), table.partition
	first, last := intervals.findIntervals(keyRange)
	if first == last {
		return r.countByWalking(keyRange, point)
	}
	// The table is not used after this, so a waiting walk does not keep an evicted one alive.
	head := mvcc.KeyRange{Start: keyRange.Start, End: intervals.boundaries[first+1].getKey()}
	tail := mvcc.KeyRange{Start: intervals.boundaries[last].getKey(), End: keyRange.End}
	if err := r.state.reserveKey(max(len(head.End), len(tail.Start))); err != nil {
		return 0, err
	}
	if mvcc.CompareEnds(keyRange.End, intervals.keyRange.End) == 0 {
		tail.End, last = tail.Start, last+1
	}
	innerCount := sumKeyCounts(table.keyCounts[first+1 : last])
	headCount, err := r.countByWalking(head, point)
	if err != nil {
		return 0, err
	}
	tailCount, err := r.countByWalking(tail, point)
	return headCount + innerCount + tailCount, err
}

func (r *reader) countByWalking(keyRange mvcc.KeyRange, point mvcc.Sequence) (int64, error) {
	keyCount, _, err := r.countFirstKeys(keyRange, point, math.MaxInt)
	return keyCount, err
}

// countFirstKeys stops when the keys have cost maxRowCount rows.
func (r *reader) countFirstKeys(keyRange mvcc.KeyRange, point mvcc.Sequence, maxRowCount int) (keyCount int64, isComplete bool, err error) {
	countKey := func(key []byte, _ int) bool {
		keyCount++
		maxRowCount -= getRowCost(key)
		return maxRowCount > 0
	}
	if remaining, isStopped := r.walkCachedKeys(keyRange, point, countKey); !isStopped {
		err = r.walkRange(remaining, point, func(version *mvcc.Version) bool { return countKey(version.Key, 0) })
	}
	return keyCount, maxRowCount > 0, err
}

// getCountTable returns a cached or derived table at revision, or nil if walking the range is cheaper.
// Unless isShared, which means that the caller has begun a build, it also returns nil if the revisions in between are large.
func (r *reader) getCountTable(keyRange mvcc.KeyRange, revision mvcc.Revision, isShared bool) (*countTable, error) {
	_, compactedRevision := r.scanner.store.GetRevisions()
	table := r.scanner.counts.findNearestTable(keyRange, revision, compactedRevision)
	if table == nil || revision < compactedRevision {
		return nil, nil
	}
	first, last := table.partition.findIntervals(keyRange)
	distance, maxEventCount := getRevisionDistance(table.revision, revision), sumKeyCounts(table.keyCounts[first:last+1])
	// A range within two intervals is walked with or without the table.
	if last-first < 2 || int64(table.keyCounts[first]) > maxIntervalGrowth*max(table.partition.spacing, minBoundarySpacing) || distance > maxEventCount {
		return nil, nil
	}
	if table.revision == revision {
		return table, nil
	}
	if !isShared {
		maxEventCount = min(maxEventCount, maxUnsharedEventsPerRevision*distance+maxUncachedKeyCount)
	}
	derived, err := r.deriveCountTable(table, revision, maxEventCount)
	if errors.Is(err, mvcc.ErrCompacted) {
		// The compacted revision may be that of the source table.
		return nil, nil
	}
	return derived, err
}

// deriveCountTable applies, or undoes, the creations and deletions between two revisions. It returns nil after maxEventCount events.
func (r *reader) deriveCountTable(source *countTable, revision mvcc.Revision, maxEventCount int64) (*countTable, error) {
	sizeBytes := source.getSizeBytes()
	if err := r.state.reserveBytes(sizeBytes); err != nil {
		return nil, err
	}
	defer r.state.releaseBytes(sizeBytes)
	derived := &countTable{partition: source.partition, revision: revision, keyCounts: slices.Clone(source.keyCounts)}
	var creationDelta int32 = 1
	if revision < source.revision {
		creationDelta = -1
	}
	err := r.walkEvents(derived.partition.keyRange, min(revision, source.revision)+1, max(revision, source.revision), func(event *mvcc.Event) bool {
		if maxEventCount--; !event.IsDelete && event.Version.VersionNumber != 1 || !derived.partition.keyRange.Contains(event.Version.Key) {
			return maxEventCount >= 0
		}
		if interval := derived.partition.findInterval(event.Version.Key); event.IsDelete {
			derived.keyCounts[interval] -= creationDelta
		} else {
			derived.keyCounts[interval] += creationDelta
		}
		return maxEventCount >= 0
	})
	if err != nil || maxEventCount < 0 {
		return nil, err
	}
	r.scanner.counts.addTable(derived, nil)
	r.scanner.metrics.countTablesDerived.Inc()
	return derived, nil
}
