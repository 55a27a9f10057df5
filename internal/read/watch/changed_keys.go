package watch

import (
	"slices"
	"sort"

	"levee.example/levee/internal/storage/mvcc"
)

// These limits keep a changedKeys below 200 KiB.
const (
	maxChangedIntervalCount = 1024
	maxChangedKeyBytes      = 64
	// mergedIntervalCount adjacent intervals become one when the limit is reached.
	mergedIntervalCount = 64
)

// changedKeys bounds the revision of the last change of every key from above. Its intervals are ascending and disjoint.
// It knows only the first maxChangedKeyBytes of a key, and that truncation preserves the order of keys.
type changedKeys struct{ intervals []changedInterval }

// changedInterval has the keys from first through last. None of them has changed after revision.
type changedInterval struct {
	first, last string
	revision    mvcc.Revision
}

func truncateChangedKey(key []byte) []byte { return key[:min(len(key), maxChangedKeyBytes)] }

// findInterval returns the index of the first interval that does not end before key.
func (c *changedKeys) findInterval(key []byte) int {
	key = truncateChangedKey(key)
	return sort.Search(len(c.intervals), func(index int) bool { return c.intervals[index].last >= string(key) })
}

func (c *changedKeys) addChange(key []byte, revision mvcc.Revision) {
	key = truncateChangedKey(key)
	index := c.findInterval(key)
	if index < len(c.intervals) && c.intervals[index].first <= string(key) {
		c.intervals[index].revision = max(c.intervals[index].revision, revision)
		return
	}
	copied := string(key)
	if c.intervals = slices.Insert(c.intervals, index, changedInterval{copied, copied, revision}); len(c.intervals) == maxChangedIntervalCount {
		c.mergeIntervals()
	}
}

// mergeIntervals selects the intervals with the longest common prefix. A prefix with many changed keys therefore hides no idle prefix beside it.
func (c *changedKeys) mergeIntervals() {
	var selectedIndex, selectedPrefixBytes int
	for index := range len(c.intervals) - mergedIntervalCount + 1 {
		first, last, prefixBytes := c.intervals[index].first, c.intervals[index+mergedIntervalCount-1].last, 0
		for prefixBytes < min(len(first), len(last)) && first[prefixBytes] == last[prefixBytes] {
			prefixBytes++
		}
		if prefixBytes > selectedPrefixBytes {
			selectedIndex, selectedPrefixBytes = index, prefixBytes
		}
	}
	merged := &c.intervals[selectedIndex]
	for _, interval := range c.intervals[selectedIndex+1 : selectedIndex+mergedIntervalCount] {
		merged.last, merged.revision = interval.last, max(merged.revision, interval.revision)
	}
	c.intervals = slices.Delete(c.intervals, selectedIndex+1, selectedIndex+mergedIntervalCount)
}

// mayHaveChanged is false only if no added change of keys is at or after revision.
func (c *changedKeys) mayHaveChanged(keys mvcc.KeyRange, revision mvcc.Revision) bool {
	for _, interval := range c.intervals[c.findInterval(keys.Start):] {
		if keys.End != nil && interval.first >= string(keys.End) {
			break
		}
		if interval.revision >= revision {
			return true
		}
	}
	return false
}
