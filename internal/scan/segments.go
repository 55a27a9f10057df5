package scan

import (
	"bytes"
	"slices"
	"sort"

	"levee.example/levee/internal/compress"
	"levee.example/levee/internal/mvcc"
)

const (
	encodingCount = compress.Gzip + 1
	// segmentOverheadBytes is the size of a segment without its data.
	segmentOverheadBytes = 160
)

// An encodingSet has one element for each compress.Encoding.
type encodingSet [encodingCount]bool

// A segment is the compressed form of the entries in [first, end) of a block.
type segment struct {
	first, end int
	// compressed is nil if the entries are incompressible. literal then holds them if the block has no pages.
	compressed *compress.Segment
	literal    []byte
}

func (s *segment) getMemoryBytes() int {
	if s.compressed == nil {
		return segmentOverheadBytes + cap(s.literal)
	}
	return segmentOverheadBytes + cap(s.compressed.Data[0])
}

func sumSegmentBytes(segments []segment) (sizeBytes int) {
	for index := range segments {
		sizeBytes += segments[index].getMemoryBytes()
	}
	return sizeBytes
}

func (b *block) getSlices(first, end int) (slices [][]byte) {
	b.visitData(b.getOffset(first), b.getOffset(end), func(data []byte) { slices = append(slices, data) })
	return slices
}

// compressEntries divides a block with pages into segments of at most sizeBytes, or one entry.
func (b *block) compressEntries(encoding compress.Encoding, sizeBytes int) (segments []segment) {
	for end := 0; end < len(b.entries); {
		first := end
		for end++; end < len(b.entries) && b.getOffset(end+1)-b.getOffset(first) <= sizeBytes; end++ {
			// A list must see all of a Gzip segment or nothing.
			if head, next := &b.entries[first], &b.entries[end]; encoding == compress.Gzip &&
				(head.firstPointIndex != next.firstPointIndex || head.lastPointIndex != next.lastPointIndex) {
				break
			}
		}
		segments = append(segments, segment{first: first, end: end, compressed: compress.Compress(encoding, b.getSlices(first, end), compress.StoreOnHeap)})
	}
	return segments
}

// addEncodings makes a block with pages serve encodings. If Masked is the only one, it drops
// the pages, and the cache then holds several times the keys.
func (b *block) addEncodings(encodings encodingSet, segmentSizeBytes int) {
	for _, encoding := range [...]compress.Encoding{compress.Masked, compress.Gzip} {
		if encodings[encoding] && !b.encodings[encoding] {
			b.segments[encoding], b.encodings[encoding] = b.compressEntries(encoding, segmentSizeBytes), true
		}
	}
	segments := b.segments[compress.Masked]
	if encodings != (encodingSet{compress.Masked: true}) || !slices.ContainsFunc(segments, func(s segment) bool { return s.compressed != nil }) {
		return
	}
	// Another block may share the segments.
	segments = slices.Clone(segments)
	for index, s := range segments {
		if s.compressed == nil {
			segments[index].literal = bytes.Join(b.getSlices(s.first, s.end), nil)
		}
	}
	b.releasePages()
	b.pages, b.encodings, b.segments = nil, encodings, [encodingCount][]segment{compress.Masked: segments}
}

// expandSegments returns a reference to b, or to a copy of it, that has pages. b may be nil.
func (b *block) expandSegments(buffers *bufferPool) *block {
	if b == nil {
		return nil
	}
	if b.encodings[compress.Identity] {
		return b.addReference()
	}
	expanded := &block{entries: b.entries, pageSizeBytes: b.pageSizeBytes}
	expanded.allocatePages(buffers)
	for _, s := range b.segments[compress.Masked] {
		if s.compressed == nil {
			expanded.writeData(b.getOffset(s.first), s.literal)
			continue
		}
		decoded := buffers.allocateBuffer(s.compressed.DecodedBytes)
		s.compressed.DecodeInto(decoded.data)
		expanded.writeData(b.getOffset(s.first), decoded.data[:s.compressed.DecodedBytes])
		decoded.removeReference()
	}
	return expanded.addReference()
}

// fillCompressedPiece is fillPiece for the remaining range of a cursor whose encoding is not Identity.
func (b *block) fillCompressedPiece(output *piece, reader *cursor) (nextKey []byte) {
	pointIndex, _ := b.findPoint(reader.point)
	first, end := b.findEntries(reader.remaining)
	// The client receives a whole segment, which must hold no key that it did not request.
	requestedFirst, requestedEnd := b.findEntries(mvcc.KeyRange{Start: reader.rangeStart, End: reader.rangeEnd})
	segments := b.segments[reader.encoding]
	for ; first < end; first++ {
		if !b.entries[first].isLiveAt(pointIndex) {
			continue
		}
		current := &segments[sort.Search(len(segments), func(index int) bool { return segments[index].end > first })]
		selected := entrySpan{first, min(current.end, end), pointIndex}
		isSendable := current.compressed != nil && requestedFirst <= current.first && current.end <= requestedEnd &&
			(reader.encoding == compress.Masked || b.countLiveEntries(selected) == current.end-current.first)
		if !isSendable && b.encodings[compress.Identity] {
			nextKey = b.appendPages(output, selected)
		} else if !b.appendSegment(output, current, selected, isSendable, &reader.cache.scanner.buffers) {
			nextKey = b.getKey(first)
		}
		if nextKey != nil {
			return nextKey
		}
		first = selected.end - 1
	}
	return nil
}

func (b *block) countLiveEntries(selected entrySpan) (liveCount int) {
	for index := selected.first; index < selected.end; index++ {
		if b.entries[index].isLiveAt(selected.pointIndex) {
			liveCount++
		}
	}
	return liveCount
}

// appendSegment appends the selected entries of source, compressed if isSendable. It reports whether they fitted.
func (b *block) appendSegment(output *piece, source *segment, selected entrySpan, isSendable bool, buffers *bufferPool) bool {
	baseOffset := b.getOffset(source.first)
	decodedBytes, mustDecode := b.getOffset(source.end)-baseOffset, !isSendable && source.compressed != nil
	if output.requiredBytes = source.getMemoryBytes() - segmentOverheadBytes; mustDecode {
		output.requiredBytes = getBufferSize(decodedBytes)
	}
	if output.heldBytes+output.requiredBytes > output.capacityBytes || output.pairCount > 0 && output.sizeBytes+decodedBytes > maxExpansionFactor*output.capacityBytes {
		return false
	}
	literal := source.literal
	if mustDecode {
		decoded := buffers.allocateBuffer(decodedBytes)
		source.compressed.DecodeInto(decoded.data)
		output.holdBuffer(decoded)
		literal = decoded.data
	} else {
		output.heldBytes += output.requiredBytes
	}
	for index := selected.first; index < selected.end; index++ {
		runFirst := index
		for index < selected.end && b.entries[index].isLiveAt(selected.pointIndex) {
			index++
		}
		output.pairCount += int64(index - runFirst)
		switch start, end := b.getOffset(runFirst)-baseOffset, b.getOffset(index)-baseOffset; {
		case start == end:
		case isSendable:
			output.appendSegmentRange(source.compressed, start, end)
		default:
			output.appendSlice(literal[start:end])
		}
	}
	return true
}
