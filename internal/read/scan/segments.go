package scan

import (
	"bytes"
	"slices"
	"sort"

	"levee.example/levee/internal/base/compress"
	"levee.example/levee/internal/resource/admission"
	"levee.example/levee/internal/storage/mvcc"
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
	// compressed is nil if the entries are incompressible or memory was short. literal then holds them if the block has no pages.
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

// compressData is compress.Compress with reserved scratch memory. It runs in a step, which must
// not wait, so it returns nil if that memory is not free. All calls together count as one client.
func (s *Scanner) compressData(encoding compress.Encoding, input [][]byte, inputBytes int, store func([]byte) [][]byte) *compress.Segment {
	scratch, isReserved := s.sortPool.TryReserve(admission.NoClient, int64(compress.GetScratchBytes(encoding, inputBytes)))
	if !isReserved {
		return nil
	}
	defer scratch.Release()
	return compress.Compress(encoding, input, store)
}

// compressEntries divides a block with pages into segments of at most one chunk, or one entry.
func (b *block) compressEntries(scanner *Scanner, encoding compress.Encoding) (segments []segment) {
	for end := 0; end < len(b.entries); {
		first := end
		for end++; end < len(b.entries) && b.getOffset(end+1)-b.getOffset(first) <= scanner.chunkSizeBytes; end++ {
			// A list must see all of a Gzip segment or nothing.
			if head, next := &b.entries[first], &b.entries[end]; encoding == compress.Gzip &&
				(head.firstPointIndex != next.firstPointIndex || head.lastPointIndex != next.lastPointIndex) {
				break
			}
		}
		compressed := scanner.compressData(encoding, b.getSlices(first, end), b.getOffset(end)-b.getOffset(first), compress.StoreOnHeap)
		segments = append(segments, segment{first: first, end: end, compressed: compressed})
	}
	return segments
}

// addEncodings makes a block with pages serve encodings. If Masked is the only one, it drops
// the pages, and the cache then holds several times the keys.
func (b *block) addEncodings(scanner *Scanner, encodings encodingSet) {
	for _, encoding := range [...]compress.Encoding{compress.Masked, compress.Gzip} {
		if encodings[encoding] && !b.encodings[encoding] {
			b.segments[encoding], b.encodings[encoding] = b.compressEntries(scanner, encoding), true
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
		} else {
			nextKey = b.appendSegment(output, current, selected, isSendable, &reader.cache.scanner.buffers)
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

// appendSegment appends the selected entries of source, compressed if isSendable. It returns the key of the first that did not fit.
func (b *block) appendSegment(output *piece, source *segment, selected entrySpan, isSendable bool, buffers *bufferPool) (nextKey []byte) {
	baseOffset := b.getOffset(source.first)
	decodedBytes, mustDecode := b.getOffset(source.end)-baseOffset, !isSendable && source.compressed != nil
	if output.requiredBytes = source.getMemoryBytes() - segmentOverheadBytes; mustDecode {
		output.requiredBytes = getBufferSize(decodedBytes)
	}
	if output.heldBytes+output.requiredBytes > output.capacityBytes || output.pairCount > 0 && output.sizeBytes+decodedBytes > maxExpansionFactor*output.capacityBytes {
		return b.getKey(selected.first)
	}
	literal, compactedBytes := source.literal, 0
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
		switch start, end := b.getOffset(runFirst)-baseOffset, b.getOffset(index)-baseOffset; {
		case start == end:
		case mustDecode:
			compactedBytes += copy(literal[compactedBytes:], literal[start:end])
		case !output.tryChargeRun():
			return b.getKey(runFirst)
		case isSendable:
			output.appendSegmentRange(source.compressed, start, end)
		default:
			output.appendSlice(literal[start:end])
		}
		output.pairCount += int64(index - runFirst)
	}
	if mustDecode {
		output.appendSlice(literal[:compactedBytes])
	}
	return nil
}
