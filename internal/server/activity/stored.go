package activity

import "slices"

// StoredCounter finds the largest prefixes among keys that arrive in ascending order. Its counts are exact.
type StoredCounter struct {
	query Query
	// open holds the prefixes that later keys can still have. Each is a prefix of the next.
	open     []openPrefix
	complete []StoredPrefix
}

type openPrefix struct {
	prefix              keyHead
	keyCount, sizeBytes int64
}

// NewStoredCounter returns a counter for a valid query.
func NewStoredCounter(query Query) *StoredCounter { return &StoredCounter{query: query} }

// AddKey counts the next key.
func (c *StoredCounter) AddKey(key []byte, valueSizeBytes int) {
	keys := keyRange{start: newKeyHead(key)}
	prefix := keys.getPrefix(c.query.Depth)
	for len(c.open) > 0 {
		if last := &c.open[len(c.open)-1].prefix; *last == newKeyHead(key[:min(len(key), int(last.sizeBytes))]) {
			break
		}
		c.completeLastPrefix()
	}
	index := 0
	for index < len(c.open) && c.open[index].prefix.sizeBytes < prefix.sizeBytes {
		index++
	}
	if index == len(c.open) || c.open[index].prefix != prefix {
		c.open = slices.Insert(c.open, index, openPrefix{prefix: prefix})
	}
	c.open[index].keyCount++
	c.open[index].sizeBytes += int64(len(key) + valueSizeBytes)
}

func (c *StoredCounter) completeLastPrefix() {
	last := c.open[len(c.open)-1]
	c.open = c.open[:len(c.open)-1]
	if c.complete = append(c.complete, StoredPrefix{last.prefix.String(), last.keyCount, last.sizeBytes}); len(c.complete) > 2*maxRowCount {
		c.discardSmallPrefixes()
	}
}

func (c *StoredCounter) discardSmallPrefixes() {
	c.complete = selectHighest(c.complete, c.query.RowCount, func(prefix StoredPrefix) int64 { return prefix.SizeBytes })
}

// GetLargestPrefixes ends the count.
func (c *StoredCounter) GetLargestPrefixes() []StoredPrefix {
	for len(c.open) > 0 {
		c.completeLastPrefix()
	}
	c.discardSmallPrefixes()
	return c.complete
}
