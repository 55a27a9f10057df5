package authenticate

import (
	"crypto/sha256"
	"slices"
	"sync"
	"time"
)

// cacheEntryBytes is the memory of an entry in a map that has just grown, without what its value refers to.
const cacheEntryBytes = 228

type digest = [sha256.Size]byte

type cacheEntry[Value any] struct {
	value      Value
	sizeBytes  int64
	expiryTime time.Time
}

// cache remembers verified credentials. When recent has half of the memory, it
// replaces older, which drops the entries that nobody has used since the last replacement.
type cache[Value any] struct {
	maxBytes int64

	mutex                   sync.Mutex
	recent, older           map[digest]cacheEntry[Value]
	recentBytes, olderBytes int64
}

func newCache[Value any](maxBytes int64) *cache[Value] {
	return &cache[Value]{maxBytes: maxBytes, recent: map[digest]cacheEntry[Value]{}}
}

// get returns an entry that has not expired, and keeps it valid for at least idleLifetime.
func (c *cache[Value]) get(key digest, idleLifetime time.Duration) (value Value, exists bool) {
	now := time.Now()
	c.mutex.Lock()
	defer c.mutex.Unlock()
	entry, isRecent := c.recent[key]
	if !isRecent {
		entry = c.older[key]
	}
	if !now.Before(entry.expiryTime) {
		return value, false
	}
	entry.expiryTime = extendExpiry(entry.expiryTime, now, idleLifetime)
	c.putLocked(key, entry)
	return entry.value, true
}

// extendExpiry returns the expiry time of a credential after its use at useTime.
func extendExpiry(expiryTime, useTime time.Time, idleLifetime time.Duration) time.Time {
	if extendedTime := useTime.Add(idleLifetime); extendedTime.After(expiryTime) {
		return extendedTime
	}
	return expiryTime
}

// put keeps a later expiry time of the key's current entry.
func (c *cache[Value]) put(key digest, value Value, referencedBytes int, expiryTime time.Time) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	expiryTime = slices.MaxFunc([]time.Time{expiryTime, c.recent[key].expiryTime, c.older[key].expiryTime}, time.Time.Compare)
	c.putLocked(key, cacheEntry[Value]{value: value, sizeBytes: int64(cacheEntryBytes + referencedBytes), expiryTime: expiryTime})
}

func (c *cache[Value]) putLocked(key digest, entry cacheEntry[Value]) {
	c.recentBytes += entry.sizeBytes - c.recent[key].sizeBytes
	c.recent[key] = entry
	if c.recentBytes >= c.maxBytes/2 {
		c.older, c.olderBytes = c.recent, c.recentBytes
		c.recent, c.recentBytes = map[digest]cacheEntry[Value]{}, 0
	}
}

func (c *cache[Value]) getSizeBytes() int64 {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.recentBytes + c.olderBytes
}
