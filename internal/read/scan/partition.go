package scan

import (
	"bytes"
	"cmp"
	"slices"
	"unsafe"

	"levee.example/levee/internal/storage/mvcc"
)

// boundaryUnitBytes divides the length of a boundary's prefix. Its suffix has fewer than two units.
const boundaryUnitBytes = 64

// A boundary is the key prefix+suffix. Consecutive boundaries share an equal prefix, so long keys with a common start cost little.
type boundary struct{ prefix, suffix []byte }

func newBoundary(key []byte, previous boundary) boundary {
	prefixBytes := max(len(key)/boundaryUnitBytes-1, 0) * boundaryUnitBytes
	if !bytes.Equal(key[:prefixBytes], previous.prefix) {
		previous.prefix = bytes.Clone(key[:prefixBytes])
	}
	return boundary{previous.prefix, bytes.Clone(key[prefixBytes:])}
}

func (b boundary) getKey() []byte {
	if len(b.prefix) == 0 {
		return b.suffix
	}
	return slices.Concat(b.prefix, b.suffix)
}

func (b boundary) compareWithKey(key []byte) int {
	prefixBytes := min(len(b.prefix), len(key))
	return cmp.Or(bytes.Compare(b.prefix, key[:prefixBytes]), bytes.Compare(b.suffix, key[prefixBytes:]))
}

// A partition divides a key range into intervals of about equal key count.
type partition struct {
	keyRange mvcc.KeyRange
	// boundaries are the ascending starts of the intervals; the first is keyRange.Start.
	boundaries    []boundary
	boundaryBytes int64
	spacing       int64
	// tableCount is the number of cached tables that use the partition, protected by countCache.mutex.
	tableCount int
}

func (p *partition) getLastBoundary() boundary {
	if len(p.boundaries) == 0 {
		return boundary{}
	}
	return p.boundaries[len(p.boundaries)-1]
}

func (p *partition) appendBoundary(added boundary) {
	p.boundaryBytes += int64(unsafe.Sizeof(added)) + int64(cap(added.suffix))
	if previous := p.getLastBoundary(); bytes.Equal(added.prefix, previous.prefix) {
		added.prefix = previous.prefix
	} else {
		p.boundaryBytes += int64(cap(added.prefix))
	}
	p.boundaries = append(p.boundaries, added)
}

// findInterval returns the index of the interval that contains key, which must be in keyRange.
func (p *partition) findInterval(key []byte) int {
	index, isBoundary := slices.BinarySearchFunc(p.boundaries, key, boundary.compareWithKey)
	if isBoundary {
		return index
	}
	return index - 1
}

// findIntervals returns the first and the last interval that keyRange, which the partition must cover, overlaps.
func (p *partition) findIntervals(keyRange mvcc.KeyRange) (first, last int) {
	first, last = p.findInterval(keyRange.Start), len(p.boundaries)-1
	if keyRange.End != nil {
		endIndex, _ := slices.BinarySearchFunc(p.boundaries, keyRange.End, boundary.compareWithKey)
		last = max(endIndex-1, first)
	}
	return first, last
}

func (p *partition) coversRange(keyRange mvcc.KeyRange) bool {
	return p.keyRange.Contains(keyRange.Start) && mvcc.CompareEnds(p.keyRange.End, keyRange.End) >= 0
}

func (p *partition) getSizeBytes() int64 {
	return int64(len(p.keyRange.Start)+len(p.keyRange.End)) + p.boundaryBytes
}
