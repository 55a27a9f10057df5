package mvcc

const (
	// latestEntrySizeBytes covers a latestEntry, and a map slot at the lowest load factor.
	latestEntrySizeBytes = 192
	// The entries take at most one in latestCacheUnpackedDivisor of the cache's bytes. The rest holds packed states.
	latestCacheUnpackedDivisor = 5
	// latestCacheStepCount is the inverse of the fraction of the entries that one prefetch may add.
	latestCacheStepCount = 4
	maxLatestEntryCount  = latestCacheStepCount * MaxPrefetchKeyCount
)

// latestCache remembers the latest state of recently used keys, so that a write to a hot key needs no index lookup.
// The keys in use have entries, which stay until evictOldest moves their states to a packedCache.
type latestCache struct {
	// entries is a ring buffer. entryCount elements from oldestIndex on are occupied, including those of removed keys.
	entries                 []latestEntry
	oldestIndex, entryCount int
	entryIndexes            map[keyHash]int32
	// removalCount increases whenever keys may have left the cache.
	removalCount uint64
	packed       *packedCache
}

type latestEntry struct {
	hash  keyHash
	state keyState
}

func newLatestCache(totalBytes int64, generation uint32) *latestCache {
	capacity := min(totalBytes/latestCacheUnpackedDivisor/latestEntrySizeBytes, maxLatestEntryCount)
	return &latestCache{
		entries: make([]latestEntry, capacity), entryIndexes: map[keyHash]int32{},
		packed: newPackedCache(totalBytes-capacity*latestEntrySizeBytes, generation),
	}
}

// findState returns nil if key is not cached. It needs a free entry. The caller may modify the result until the next evictOldest.
func (c *latestCache) findState(key []byte) *keyState {
	hash := c.packed.hashKey(key)
	if index, isFound := c.entryIndexes[hash]; isFound {
		return &c.entries[index].state
	}
	if state, isFound := c.packed.takeState(hash); isFound {
		return c.addState(key, state)
	}
	return nil
}

// addState needs a free entry.
func (c *latestCache) addState(key []byte, state keyState) *keyState {
	if c.getFreeCount() == 0 {
		panic("latestCache has no free entry")
	}
	index, hash := (c.oldestIndex+c.entryCount)%len(c.entries), c.packed.hashKey(key)
	c.entries[index], c.entryIndexes[hash] = latestEntry{hash, state}, int32(index)
	c.entryCount++
	return &c.entries[index].state
}

func (c *latestCache) removeState(key []byte) {
	hash := c.packed.hashKey(key)
	delete(c.entryIndexes, hash)
	c.removalCount++
	c.packed.removeRecord(hash)
}

// getMaxRemovalCount returns the number of removeState calls from which removeAllStates is cheaper.
func (c *latestCache) getMaxRemovalCount() int64 { return 4 * int64(len(c.packed.buckets)) }

func (c *latestCache) removeAllStates() {
	clear(c.entryIndexes)
	clear(c.packed.buckets)
	c.entryCount = 0
	c.removalCount++
}

// getStepCount returns how many entries one prefetch may add.
func (c *latestCache) getStepCount() int { return len(c.entries) / latestCacheStepCount }

func (c *latestCache) getFreeCount() int { return len(c.entries) - c.entryCount }

// evictOldest packs all entries but the newest keptCount.
func (c *latestCache) evictOldest(keptCount int) {
	c.removalCount++
	for ; c.entryCount > keptCount; c.oldestIndex, c.entryCount = (c.oldestIndex+1)%len(c.entries), c.entryCount-1 {
		entry := &c.entries[c.oldestIndex]
		if index, isFound := c.entryIndexes[entry.hash]; isFound && int(index) == c.oldestIndex {
			delete(c.entryIndexes, entry.hash)
			c.packed.putState(entry.hash, &entry.state)
		}
	}
}
