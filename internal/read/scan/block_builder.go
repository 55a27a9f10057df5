package scan

import (
	"bytes"
	"errors"
	"slices"

	"levee.example/levee/internal/base/compress"
	"levee.example/levee/internal/base/wire"
	"levee.example/levee/internal/storage/mvcc"
)

// errTooManyVersions means that the versions of one key at several read points exceed a block.
var errTooManyVersions = errors.New("versions of one key exceed the block size")

// errValueNotCacheable means that a block would hold a value above Scanner.maxCachedValueBytes.
var errValueNotCacheable = errors.New("a value exceeds the size limit of the cache")

// A blockBuilder creates a block in two steps: planBlock reads the index, and
// fillBlock the values. It is scratch space that is reused between blocks.
type blockBuilder struct {
	// versions is parallel to the entries of the planned block. The keys are set by fillBlock.
	versions []mvcc.Version
	entries  []entry
	keys     []byte
	// missingIndexes are the entries that the previous block lacks.
	missingIndexes  []int
	previousIndexes map[mvcc.Sequence]int
	encoding        []byte
}

// planBlock returns a block without pages that starts at keyRange.Start, and ends
// at keyRange.End or at the first key that does not fit in sizeBytes.
func (b *blockBuilder) planBlock(scanner *Scanner, keyRange mvcc.KeyRange, points []mvcc.Sequence, sizeBytes, pageSizeBytes int) (*block, error) {
	b.versions = b.versions[:0]
	planned := &block{keyRange: keyRange, points: points, entries: b.entries[:0], keys: b.keys[:0], pageSizeBytes: pageSizeBytes}
	planned.encodings[compress.Identity] = true
	var dataBytes, keyStartBytes int
	var planErr error
	err := scanner.store.VisitVersionsAtPoints(keyRange, points, func(version *mvcc.Version, lastPointIndex int) bool {
		entryCount, pairBytes := len(planned.entries), getPairSizeBytes(version, 0)
		if entryCount > 0 && bytes.Equal(version.Key, planned.getKey(entryCount-1)) {
			if dataBytes-keyStartBytes > sizeBytes {
				planErr = errTooManyVersions
				return false
			}
		} else if keyStartBytes = dataBytes; entryCount > 0 && dataBytes+pairBytes > sizeBytes || entryCount >= maxBlockEntryCount {
			planned.keyRange.End = bytes.Clone(version.Key)
			return false
		}
		if version.ValueSizeBytes > scanner.maxCachedValueBytes {
			planErr = errValueNotCacheable
			return false
		}
		dataBytes += pairBytes
		planned.keys = append(planned.keys, version.Key...)
		firstPointIndex := 0
		if version.Sequence.Compare(points[0]) > 0 {
			firstPointIndex, _ = planned.findPoint(version.Sequence)
		}
		planned.entries = append(planned.entries, entry{
			sequence: version.Sequence, keyEnd: uint32(len(planned.keys)), dataEnd: uint32(dataBytes),
			firstPointIndex: uint16(firstPointIndex), lastPointIndex: uint16(lastPointIndex),
		})
		b.versions = append(b.versions, *version)
		return true
	})
	b.entries, b.keys = planned.entries, planned.keys
	planned.entries, planned.keys = slices.Clone(b.entries), slices.Clone(b.keys)
	return planned, errors.Join(err, planErr)
}

// fillBlock makes planned serve encodings. Versions that previous, which may be nil,
// already holds are taken from it. It returns the number of bytes read from the store.
func (b *blockBuilder) fillBlock(scanner *Scanner, planned, previous *block, encodings encodingSet) (readBytes int, err error) {
	isUnchanged := previous != nil && slices.EqualFunc(planned.entries, previous.entries, func(a, b entry) bool { return a.sequence == b.sequence })
	if isUnchanged {
		if planned.segments, planned.encodings = previous.segments, previous.encodings; !planned.encodings[compress.Identity] && planned.encodings == encodings {
			return 0, nil
		}
		planned.encodings[compress.Identity] = true
	}
	previous = previous.expandSegments(&scanner.buffers)
	defer previous.removeReference()
	if isUnchanged {
		for _, page := range previous.pages {
			planned.pages = append(planned.pages, page.addReference())
		}
	} else {
		planned.allocatePages(&scanner.buffers)
		b.copyCachedVersions(planned, previous)
		readBytes, err = b.readMissingVersions(scanner.store, planned)
	}
	if err == nil {
		planned.addEncodings(scanner, encodings)
	}
	return readBytes, err
}

func (b *blockBuilder) readMissingVersions(store Store, planned *block) (readBytes int, err error) {
	missing := b.versions[:0]
	for _, index := range b.missingIndexes {
		missing = append(missing, b.versions[index])
		missing[len(missing)-1].Key = planned.getKey(index)
	}
	// A value within one page is decompressed in place.
	getBuffer := func(index int) []byte {
		version := &missing[index]
		offset := planned.getOffset(b.missingIndexes[index]+1) - len(version.AppendKeyValueSuffix(b.encoding[:0], 0)) - version.ValueSizeBytes
		data := planned.pages[offset/planned.pageSizeBytes].data[offset%planned.pageSizeBytes:]
		return data[:min(len(data), version.ValueSizeBytes)]
	}
	err = store.ReadValuesInto(missing, getBuffer, func(index int, value []byte) {
		readBytes += b.writePair(planned, b.missingIndexes[index], &missing[index], value)
	})
	return readBytes, err
}

// writePair encodes the entry with entryIndex into the pages of planned, and returns its size.
func (b *blockBuilder) writePair(planned *block, entryIndex int, version *mvcc.Version, value []byte) int {
	start, end := planned.getOffset(entryIndex), planned.getOffset(entryIndex+1)
	b.encoding = version.AppendKeyValuePrefix(wire.AppendFieldPrefix(b.encoding[:0], rangePairsField, version.GetEncodedSizeBytes(0)), 0)
	valueOffset := start + len(b.encoding)
	planned.writeData(start, b.encoding)
	planned.writeData(valueOffset, value)
	planned.writeData(valueOffset+len(value), version.AppendKeyValueSuffix(b.encoding[:0], 0))
	return end - start
}

// copyCachedVersions copies what previous has of planned, and lists the rest in missingIndexes.
func (b *blockBuilder) copyCachedVersions(planned, previous *block) {
	b.missingIndexes = b.missingIndexes[:0]
	clear(b.previousIndexes)
	if previous != nil {
		for index := range previous.entries {
			b.previousIndexes[previous.entries[index].sequence] = index
		}
	}
	for index := range planned.entries {
		previousIndex, isCached := b.previousIndexes[planned.entries[index].sequence]
		if !isCached {
			b.missingIndexes = append(b.missingIndexes, index)
			continue
		}
		offset := planned.getOffset(index)
		previous.visitData(previous.getOffset(previousIndex), previous.getOffset(previousIndex+1), func(data []byte) {
			planned.writeData(offset, data)
			offset += len(data)
		})
	}
}
