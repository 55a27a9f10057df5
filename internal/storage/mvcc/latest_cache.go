package mvcc

const (
	// latestCacheEntryOverheadBytes covers a map slot at the lowest load factor, and the entry.
	latestCacheEntryOverheadBytes = 208
	// latestCacheStepCount is the inverse of the fraction that one eviction frees or one prefetch adds.
	latestCacheStepCount = 8
	// One in latestCacheUnpackedDivisor of the cache's bytes holds entries, and the rest packed states.
	latestCacheUnpackedDivisor = 5
)

// latestCache remembers the latest state of recently used keys, so that a write to a hot key needs
// no index lookup. It evicts with the CLOCK policy, and only when evictUnused is called.
// Evicted states move to a packedCache, from which find brings them back.
type latestCache struct {
	entries map[string]*latestEntry
	// hand is the entry before the next one to examine, in a circular list. It is nil if the list is empty.
	hand                  *latestEntry
	sizeBytes, limitBytes int64
	// removalCount increases whenever keys may have left the cache.
	removalCount uint64
	packed       *packedCache
}

type latestEntry struct {
	key    string
	state  keyState
	next   *latestEntry
	isUsed bool
}

func newLatestCache(totalBytes int64, generation uint32) *latestCache {
	limitBytes := totalBytes / latestCacheUnpackedDivisor
	return &latestCache{entries: map[string]*latestEntry{}, limitBytes: limitBytes, packed: newPackedCache(totalBytes-limitBytes, generation)}
}

func getLatestEntrySizeBytes(keySizeBytes int) int64 {
	return int64(keySizeBytes) + latestCacheEntryOverheadBytes
}

// findState returns nil if key is not cached. The caller may modify the result until the next evictUnused.
func (c *latestCache) findState(key []byte) *keyState {
	entry := c.entries[string(key)]
	if entry == nil {
		if state, isFound := c.packed.takeState(string(key)); isFound {
			return c.addState(key, state)
		}
		return nil
	}
	entry.isUsed = true
	return &entry.state
}

// addState inserts an entry that the hand reaches last.
func (c *latestCache) addState(key []byte, state keyState) *keyState {
	entry := &latestEntry{key: string(key), state: state}
	if c.hand == nil {
		entry.next = entry
	} else {
		entry.next, c.hand.next = c.hand.next, entry
	}
	c.hand, c.entries[entry.key] = entry, entry
	c.sizeBytes += getLatestEntrySizeBytes(len(key))
	return &entry.state
}

// removeState leaves the entry in the list and in sizeBytes until the hand reaches it.
func (c *latestCache) removeState(key []byte) {
	delete(c.entries, string(key))
	c.removalCount++
	c.packed.removeRecord(string(key))
}

// getMaxRemovalCount returns the number of removeState calls from which removeAllStates is cheaper.
func (c *latestCache) getMaxRemovalCount() int64 { return 4 * int64(len(c.packed.buckets)) }

func (c *latestCache) removeAllStates() {
	clear(c.entries)
	clear(c.packed.buckets)
	c.hand, c.sizeBytes = nil, 0
	c.removalCount++
}

// getStepBytes returns how much one prefetch may add.
func (c *latestCache) getStepBytes() int64 { return c.limitBytes / latestCacheStepCount }

func (c *latestCache) getFreeBytes() int64 { return c.limitBytes - c.sizeBytes }

// evictUnused drops entries that were not used since the hand last passed them, until two steps are free.
func (c *latestCache) evictUnused() {
	c.removalCount++
	for c.hand != nil && c.getFreeBytes() < 2*c.getStepBytes() {
		entry := c.hand.next
		if entry.isUsed {
			entry.isUsed, c.hand = false, entry
			continue
		}
		if c.entries[entry.key] == entry {
			delete(c.entries, entry.key)
			c.packed.putState(entry.key, &entry.state)
		}
		c.sizeBytes -= getLatestEntrySizeBytes(len(entry.key))
		if c.hand.next = entry.next; entry == c.hand {
			c.hand = nil
		}
	}
}
