package mvcc

// latestCacheEntryOverheadBytes covers a map slot at the lowest load factor, and the entry.
const latestCacheEntryOverheadBytes = 160

// latestCache remembers the latest state of recently used keys, so that a write to a hot key needs
// no index lookup. It has two generations; when the newer one is full, the older one is dropped.
type latestCache struct {
	newer, older map[string]*latestEntry
	newerBytes   int64
	limitBytes   int64
}

type latestEntry struct {
	key   string
	state keyState
}

func newLatestCache(limitBytes int64) *latestCache {
	return &latestCache{newer: map[string]*latestEntry{}, older: map[string]*latestEntry{}, limitBytes: limitBytes}
}

// find returns nil if key is not cached. The caller may modify the result until the next rotate.
func (c *latestCache) find(key []byte) *keyState {
	entry := c.newer[string(key)]
	if entry == nil {
		if entry = c.older[string(key)]; entry == nil {
			return nil
		}
		c.addEntry(entry)
	}
	return &entry.state
}

func (c *latestCache) add(key []byte, state keyState) *keyState {
	entry := &latestEntry{key: string(key), state: state}
	c.addEntry(entry)
	return &entry.state
}

func (c *latestCache) addEntry(entry *latestEntry) {
	c.newer[entry.key] = entry
	c.newerBytes += int64(len(entry.key)) + latestCacheEntryOverheadBytes
}

func (c *latestCache) remove(key []byte) {
	delete(c.newer, string(key))
	delete(c.older, string(key))
}

func (c *latestCache) isFull() bool { return c.newerBytes >= c.limitBytes/2 }

// rotate drops the entries that were not used since the preceding call.
func (c *latestCache) rotate() {
	clear(c.older)
	c.newer, c.older, c.newerBytes = c.older, c.newer, 0
}
