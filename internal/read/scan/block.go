package scan

import (
	"bytes"
	"slices"
	"sort"
	"sync/atomic"
	"unsafe"

	"levee.example/levee/internal/base/compress"
	"levee.example/levee/internal/storage/mvcc"
)

const (
	// maxBlockEntryCount bounds the index walk of one load when values are tiny.
	maxBlockEntryCount = 4096
	// blockOverheadBytes approximates the fixed cost of a block and its cache slot.
	blockOverheadBytes = 1024
)

// A block holds every version of a key range that is live at one of its read
// points, encoded as fields of RangeResponse.kvs, in key order. A list at one of
// those points sends runs of these bytes and skips the versions that it does not
// see, without reading the index. A block is immutable once it is loaded.
type block struct {
	keyRange mvcc.KeyRange
	// points is ascending.
	points  []mvcc.Sequence
	entries []entry
	keys    []byte
	// encodings tells which lists the block serves. It has pages for Identity, and segments for the others.
	encodings encodingSet
	segments  [encodingCount][]segment
	// pages hold the concatenated fields; a field may span pages.
	pages         []*buffer
	pageSizeBytes int
	// referenceCount counts the cache and the goroutines that read the block.
	// The block holds one reference to each page until it is zero.
	referenceCount atomic.Int32
}

// An entry describes one version. Its key and its encoding start where those of
// the previous entry end.
type entry struct {
	sequence        mvcc.Sequence
	keyEnd, dataEnd uint32
	// The version is live at the points with indexes in [firstPointIndex, lastPointIndex].
	firstPointIndex, lastPointIndex uint16
}

func (e *entry) isLiveAt(pointIndex int) bool {
	return int(e.firstPointIndex) <= pointIndex && pointIndex <= int(e.lastPointIndex)
}

// findPoint returns the index of the lowest point at or after point, and whether it equals point.
func (b *block) findPoint(point mvcc.Sequence) (int, bool) {
	return slices.BinarySearchFunc(b.points, point, mvcc.Sequence.Compare)
}

// hasPoint reports whether b can serve a list at point. b may be nil.
func (b *block) hasPoint(point mvcc.Sequence) bool {
	if b == nil {
		return false
	}
	_, isFound := b.findPoint(point)
	return isFound
}

// servesCursor reports whether b, which may be nil, has the point and the encoding of reader.
func (b *block) servesCursor(reader *cursor) bool {
	return b.hasPoint(reader.point) && b.encodings[reader.position.encoding]
}

func (b *block) getKey(index int) []byte {
	if index == 0 {
		return b.keys[:b.entries[0].keyEnd]
	}
	return b.keys[b.entries[index-1].keyEnd:b.entries[index].keyEnd]
}

// getOffset returns the start of an entry's encoding; for len(b.entries), the end of the last.
func (b *block) getOffset(index int) int {
	if index == 0 {
		return 0
	}
	return int(b.entries[index-1].dataEnd)
}

func (b *block) getDataSizeBytes() int { return b.getOffset(len(b.entries)) }

func (b *block) getPageCount() int {
	return (b.getDataSizeBytes() + b.pageSizeBytes - 1) / b.pageSizeBytes
}

// getMemoryBytes is valid once the entries are complete, before the pages are allocated.
func (b *block) getMemoryBytes() int64 {
	dataBytes := sumSegmentBytes(b.segments[compress.Masked]) + sumSegmentBytes(b.segments[compress.Gzip])
	if b.encodings[compress.Identity] {
		dataBytes += b.getPageCount() * b.pageSizeBytes
	}
	return int64(dataBytes + cap(b.keys) + cap(b.entries)*int(unsafe.Sizeof(entry{})) +
		cap(b.points)*int(unsafe.Sizeof(mvcc.Sequence{})) + len(b.keyRange.Start) + len(b.keyRange.End) + blockOverheadBytes)
}

// findEntries returns the half-open interval of the entries whose keys are in keyRange.
func (b *block) findEntries(keyRange mvcc.KeyRange) (first, end int) {
	findKey := func(key []byte) int {
		return sort.Search(len(b.entries), func(index int) bool { return bytes.Compare(b.getKey(index), key) >= 0 })
	}
	if bytes.Compare(keyRange.Start, b.keyRange.Start) > 0 {
		first = findKey(keyRange.Start)
	}
	if mvcc.CompareEnds(keyRange.End, b.keyRange.End) >= 0 {
		return first, len(b.entries)
	}
	return first, findKey(keyRange.End)
}

// visitData calls visit for the part of each page that [start, end) covers.
func (b *block) visitData(start, end int, visit func(data []byte)) {
	for start < end {
		data := b.pages[start/b.pageSizeBytes].data[start%b.pageSizeBytes:]
		data = data[:min(len(data), end-start)]
		visit(data)
		start += len(data)
	}
}

func (b *block) writeData(offset int, source []byte) {
	b.visitData(offset, offset+len(source), func(data []byte) { source = source[copy(data, source):] })
}

// fillPiece appends the versions of keyRange that are live at point, without
// copying them. If the piece fills up, it returns the key of the first version
// that it left out, which is valid as long as b is reachable.
func (b *block) fillPiece(output *piece, keyRange mvcc.KeyRange, point mvcc.Sequence) (nextKey []byte) {
	pointIndex, _ := b.findPoint(point)
	first, end := b.findEntries(keyRange)
	return b.appendPages(output, entrySpan{first, end, pointIndex})
}

// An entrySpan selects the entries in [first, end) that are live at the point with pointIndex.
type entrySpan struct{ first, end, pointIndex int }

func (b *block) appendPages(output *piece, selected entrySpan) (nextKey []byte) {
	// [runStart, runEnd) is selected but not yet appended. Pages below nextPage need no further reference.
	var runStart, runEnd, nextPage int
	for index := selected.first; index < selected.end; index++ {
		if !b.entries[index].isLiveAt(selected.pointIndex) {
			continue
		}
		entryStart, entryEnd := b.getOffset(index), b.getOffset(index+1)
		if entryStart != runEnd && !output.tryChargeRun() {
			nextKey = b.getKey(index)
			break
		}
		if entryEnd > nextPage*b.pageSizeBytes {
			pages := b.pages[max(nextPage, entryStart/b.pageSizeBytes) : (entryEnd-1)/b.pageSizeBytes+1]
			if requiredBytes := len(pages) * b.pageSizeBytes; output.heldBytes+requiredBytes > output.capacityBytes {
				// One more page covers any alignment in a reloaded block.
				output.requiredBytes = requiredBytes + b.pageSizeBytes
				nextKey = b.getKey(index)
				break
			}
			for _, page := range pages {
				output.holdBuffer(page.addReference())
			}
			nextPage = (entryEnd-1)/b.pageSizeBytes + 1
		}
		if entryStart != runEnd {
			b.visitData(runStart, runEnd, output.appendSlice)
			runStart = entryStart
		}
		runEnd = entryEnd
		output.pairCount++
	}
	b.visitData(runStart, runEnd, output.appendSlice)
	return nextKey
}

func (b *block) addReference() *block {
	b.referenceCount.Add(1)
	return b
}

// removeReference may be called on nil.
func (b *block) removeReference() {
	if b != nil && b.referenceCount.Add(-1) == 0 {
		b.releasePages()
	}
}

func (b *block) allocatePages(buffers *bufferPool) {
	b.pages = make([]*buffer, b.getPageCount())
	for index := range b.pages {
		b.pages[index] = buffers.allocateBuffer(b.pageSizeBytes)
	}
}

func (b *block) releasePages() {
	for _, page := range b.pages {
		page.removeReference()
	}
}
