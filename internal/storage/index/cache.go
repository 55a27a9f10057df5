package index

import (
	"github.com/cockroachdb/pebble/v2"

	"levee.example/levee/internal/resource/budget"
)

// Cache is Pebble's block cache, resized by the memory ledger. Pebble's own size
// is constant, so the part above the ledger's limit is reserved and holds nothing.
type Cache struct {
	blocks *pebble.Cache
	// releaseUnused ends the reservation of that part.
	releaseUnused func()
	detach        func()
}

// NewCache returns a Cache whose limit follows entry.
func NewCache(entry *budget.Cache) *Cache {
	c := &Cache{blocks: pebble.NewCache(entry.GetMaxBytes()), releaseUnused: func() {}}
	c.detach = entry.Attach(c.setLimit)
	return c
}

// setLimit reports the whole limit as used, because Pebble's size omits the memtables.
func (c *Cache) setLimit(limitBytes int64) (usedBytes int64) {
	c.releaseUnused()
	c.releaseUnused = c.blocks.Reserve(int(c.blocks.MaxSize() - limitBytes))
	return limitBytes
}

// Close frees the cache once every Index that uses it is closed.
func (c *Cache) Close() {
	c.detach()
	c.releaseUnused()
	c.blocks.Unref()
}
