package mvcc

import (
	"hash/maphash"
	"sync/atomic"
)

const (
	maxReadCacheKeyBytes = 160
	// readCacheSlotBytes covers a slot, its entry and the longest key.
	readCacheSlotBytes = 320
)

// readCache spares repeated reads of a key the index lookup. Each key hashes to one
// slot, which holds the last lookup of any of its keys. It takes no lock.
type readCache struct {
	seed  maphash.Seed
	slots []readCacheSlot
	// unrecordedRevision is at least that of every event that recordChange has not seen.
	unrecordedRevision atomic.Int64
}

type readCacheSlot struct {
	// changedRevision is the latest revision with an event for any key of the slot.
	// It rises before that revision is published.
	changedRevision atomic.Int64
	entry           atomic.Pointer[readCacheEntry]
}

// readCacheEntry is the immutable state of key at the end of a published revision.
type readCacheEntry struct {
	key      string
	revision Revision
	state    keyState
}

func newReadCache(limitBytes int64, initialRevision Revision) *readCache {
	c := &readCache{seed: maphash.MakeSeed(), slots: make([]readCacheSlot, max(1, limitBytes/readCacheSlotBytes))}
	c.recordChangeOfAllKeys(initialRevision)
	return c
}

// recordChangeOfAllKeys is recordChange for every key.
func (c *readCache) recordChangeOfAllKeys(revision Revision) {
	c.unrecordedRevision.Store(int64(revision))
}

func (c *readCache) getSlot(key []byte) *readCacheSlot {
	return &c.slots[maphash.Bytes(c.seed, key)%uint64(len(c.slots))]
}

// recordChange must be called in revision order, before revision is published.
func (c *readCache) recordChange(key []byte, revision Revision) {
	c.getSlot(key).changedRevision.Store(int64(revision))
}

// findPublishedKey is findKey for a read point whose revision is published.
func (e *engine) findPublishedKey(key []byte, at Sequence) (keyState, error) {
	if at != AtRevision(at.Revision) || at.Revision < e.getStateFloor() {
		return e.findKey(key, at)
	}
	return e.readCache.findKey(key, at.Revision, func() (keyState, error) { return e.findKey(key, at) })
}

// findKey returns the state of key at the end of a published revision, from the cache or else from lookUp.
func (c *readCache) findKey(key []byte, revision Revision, lookUp func() (keyState, error)) (keyState, error) {
	slot := c.getSlot(key)
	// The entry is loaded first, so changedRevision covers every event through its revision.
	entry := slot.entry.Load()
	changedRevision := max(Revision(c.unrecordedRevision.Load()), Revision(slot.changedRevision.Load()))
	if entry != nil && changedRevision <= min(revision, entry.revision) && entry.key == string(key) {
		return entry.state, nil
	}
	state, err := lookUp()
	if err == nil && changedRevision <= revision && len(key) <= maxReadCacheKeyBytes {
		slot.entry.Store(&readCacheEntry{key: string(key), revision: revision, state: state})
	}
	return state, err
}
