package mvcc

import (
	"github.com/cockroachdb/pebble/v2"

	"levee.example/levee/internal/resource/budget"
)

// indexCache is Pebble's block cache, resized by the memory ledger. Pebble's own size
// is constant, so the part above the ledger's limit is reserved and holds nothing.
type indexCache struct {
	blocks *pebble.Cache
	// releaseUnused ends the reservation of that part.
	releaseUnused func()
	detach        func()
}

func newIndexCache(entry *budget.Cache) *indexCache {
	c := &indexCache{blocks: pebble.NewCache(entry.GetMaxBytes()), releaseUnused: func() {}}
	c.detach = entry.Attach(c.setLimit)
	return c
}

// setLimit reports the whole limit as used, because Pebble's size omits the memtables.
func (c *indexCache) setLimit(limitBytes int64) (usedBytes int64) {
	c.releaseUnused()
	c.releaseUnused = c.blocks.Reserve(int(c.blocks.MaxSize() - limitBytes))
	return limitBytes
}

func (c *indexCache) close() {
	c.detach()
	c.releaseUnused()
	c.blocks.Unref()
}
