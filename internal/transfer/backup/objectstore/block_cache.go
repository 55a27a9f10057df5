package objectstore

import (
	"slices"
	"sync"
)

const (
	cachedBlockBytes = 256 << 10
	// A scan in key order needs one block of each run of the value store, of which a busy member has up to 48.
	maxCachedBlockCount = 64
)

// blockCache turns the small reads of an object into few requests.
type blockCache struct {
	sizeBytes int64
	readBlock func(block []byte, offset int64) error

	mutex sync.Mutex
	// blocks starts with the least recently used one.
	blocks []cachedBlock
}

type cachedBlock struct {
	offset  int64
	content []byte
}

func newBlockCache(sizeBytes int64, readBlock func(block []byte, offset int64) error) *blockCache {
	return &blockCache{sizeBytes: sizeBytes, readBlock: readBlock}
}

// ReadAt requires a range within the object.
func (c *blockCache) ReadAt(buffer []byte, offset int64) (count int, _ error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for count < len(buffer) {
		position := offset + int64(count)
		block, err := c.loadBlockLocked(position - position%cachedBlockBytes)
		if err != nil {
			return count, err
		}
		count += copy(buffer[count:], block[position%cachedBlockBytes:])
	}
	return count, nil
}

func (c *blockCache) loadBlockLocked(offset int64) ([]byte, error) {
	block := cachedBlock{offset: offset}
	if index := slices.IndexFunc(c.blocks, func(cached cachedBlock) bool { return cached.offset == offset }); index >= 0 {
		block = c.blocks[index]
		c.blocks = slices.Delete(c.blocks, index, index+1)
	} else {
		block.content = make([]byte, min(c.sizeBytes-offset, cachedBlockBytes))
		if err := c.readBlock(block.content, offset); err != nil {
			return nil, err
		}
	}
	if c.blocks = append(c.blocks, block); len(c.blocks) > maxCachedBlockCount {
		c.blocks = slices.Delete(c.blocks, 0, 1)
	}
	return block.content, nil
}
