package raftlog

import "sort"

// cachedEntryOverheadBytes is the memory of an entry besides its Data: the
// raftpb.Entry, the fields that it points to, and its slot in the cache.
const cachedEntryOverheadBytes = 192

// tailCache holds the newest entries of the log. It shares them with the caller
// of Append, so neither adding nor reading an entry copies its Data.
type tailCache struct {
	// entries is consecutive and, unless it is empty, ends at the last index.
	entries []StoredEntry
	// sizeBytes <= limitBytes between calls.
	sizeBytes, limitBytes int64
}

func getCachedSizeBytes(entry StoredEntry) int64 {
	// Spare capacity is retained too. Beyond twice the length it belongs to a
	// buffer that neighboring entries share and are charged for.
	return int64(min(cap(entry.Data), 2*len(entry.Data))) + cachedEntryOverheadBytes
}

// addEntries appends entries, then evicts the oldest ones.
func (c *tailCache) addEntries(entries []StoredEntry) {
	for _, entry := range entries {
		c.sizeBytes += getCachedSizeBytes(entry)
	}
	c.entries = append(c.entries, entries...)
	for c.sizeBytes > c.limitBytes {
		c.sizeBytes -= getCachedSizeBytes(c.entries[0])
		c.entries[0] = StoredEntry{}
		c.entries = c.entries[1:]
	}
}

func (c *tailCache) removeAfter(index uint64) {
	for last := len(c.entries) - 1; last >= 0 && c.entries[last].GetIndex() > index; last-- {
		c.sizeBytes -= getCachedSizeBytes(c.entries[last])
		c.entries[last] = StoredEntry{}
		c.entries = c.entries[:last]
	}
}

// getEntries returns the entries in [low, high), or nil if low is not cached.
// The result aliases the cache.
func (c *tailCache) getEntries(low, high uint64) []StoredEntry {
	if len(c.entries) == 0 || low < c.entries[0].GetIndex() {
		return nil
	}
	first := c.entries[0].GetIndex()
	return c.entries[low-first : high-first]
}

// findBytes returns the sizeBytes bytes at position, or nil unless the Data of
// one cached entry contains them all.
func (c *tailCache) findBytes(position Position, sizeBytes int) []byte {
	if len(c.entries) == 0 || position < c.entries[0].DataPosition {
		return nil
	}
	entry := c.entries[sort.Search(len(c.entries), func(i int) bool { return c.entries[i].DataPosition > position })-1]
	offset := uint64(position - entry.DataPosition)
	if offset+uint64(sizeBytes) > uint64(len(entry.Data)) {
		return nil
	}
	return entry.Data[offset:][:sizeBytes]
}
