package keyindex

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"slices"
)

// sortEntry has a few bytes of a record's key, so that most comparisons touch no record.
type sortEntry struct {
	digits uint64
	record recordOffset
}

// getSortedKeys returns the first record of each key of a sealed table, in key order. Those hold their keys, and begin in the order of memory.
func (t *recentTable) getSortedKeys() []sortEntry {
	entries := make([]sortEntry, 0, t.keyCount.Load())
	t.visitChanges(afterAllChanges, func(*Bounds) bool { return true }, func(record recordOffset, _ Version) {
		if t.getPrevious(record) == noRecord {
			entries = append(entries, sortEntry{record: record})
		}
	})
	t.sortEntries(entries, 0)
	return entries
}

// sortEntries sorts keys that are equal before offset.
func (t *recentTable) sortEntries(entries []sortEntry, offset int) {
	// The last byte of digits is the number of key bytes before it, so a key precedes its extensions.
	const digitBytes = 7
	for len(entries) > 1 {
		offset += t.countSharedBytes(entries, offset)
		for entryIndex := range entries {
			var digits [8]byte
			digits[digitBytes] = byte(copy(digits[:digitBytes], t.getKey(entries[entryIndex].record)[offset:]))
			entries[entryIndex].digits = binary.BigEndian.Uint64(digits[:])
		}
		slices.SortFunc(entries, func(a, b sortEntry) int { return cmp.Compare(a.digits, b.digits) })
		// The largest group continues in this loop, which limits the depth of the recursion.
		var largest []sortEntry
		for offset += digitBytes; len(entries) > 0; {
			count := 1
			for count < len(entries) && entries[count].digits == entries[0].digits {
				count++
			}
			group := entries[:count]
			if entries = entries[count:]; len(group) > len(largest) {
				group, largest = largest, group
			}
			t.sortEntries(group, offset)
		}
		entries = largest
	}
}

// countSharedBytes returns the size of the prefix that the keys share after offset.
func (t *recentTable) countSharedBytes(entries []sortEntry, offset int) int {
	shared := t.getKey(entries[0].record)[offset:]
	for entryIndex := 1; entryIndex < len(entries) && len(shared) > 0; entryIndex++ {
		if rest := t.getKey(entries[entryIndex].record)[offset:]; !bytes.HasPrefix(rest, shared) {
			shared = shared[:countCommonBytes(shared, rest)]
		}
	}
	return len(shared)
}

func countCommonBytes(a, b []byte) (count int) {
	for count < min(len(a), len(b)) && a[count] == b[count] {
		count++
	}
	return count
}
