package sealed

import (
	"bytes"
	"encoding/binary"
	"sort"
	"unsafe"

	"levee.example/levee/internal/base/diskio"
	"levee.example/levee/internal/storage/mvcc"
)

const (
	// maxBoundBytes is the length to which the index truncates keys.
	maxBoundBytes   = 256
	restartInterval = 8
	// segmentOverheadBytes is the memory of a Segment without its index: itself, its path, and its entry in Cache.segments.
	segmentOverheadBytes = int(unsafe.Sizeof(Segment{})) + 256
)

// Segment holds every event of the revisions [First, End), sorted by key, in compressed blocks of one file. It is immutable.
type Segment struct {
	First, End mvcc.Revision
	// Total covers all blocks.
	Total Extent
	// index has an entry for each block: its lowest and its highest key, each as the length of the prefix that it shares with
	// the preceding one, the length of its suffix and that suffix; then the fields of Extent.getSizes. All numbers are uvarints.
	index []byte
	// restarts has every restartInterval-th entry, which shares no prefix with the preceding one.
	restarts []restart
	// salt makes a block invalid in any other file.
	salt uint32
	// path is empty for revisions that could not be sealed. Cache.FindSegment does not return such a Segment.
	path string
	file diskio.CacheEntry
}

type restart struct{ indexOffsetBytes, fileOffsetBytes uint32 }

// Extent describes consecutive blocks of a Segment.
type Extent struct {
	BlockCount, EventCount int
	// CurrentBytes and PreviousBytes are the sizes of the events' keys and values, and those of their previous versions.
	CurrentBytes, PreviousBytes int
	// StoredPreviousBytes is the size of the previous values that the blocks have.
	StoredPreviousBytes int

	offsetBytes, fileBytes int
}

func (e *Extent) getSizes() [5]*int {
	return [...]*int{&e.EventCount, &e.CurrentBytes, &e.PreviousBytes, &e.StoredPreviousBytes, &e.fileBytes}
}

func (e *Extent) addBlock(block *Extent) {
	e.BlockCount++
	added := block.getSizes()
	for index, size := range e.getSizes() {
		*size += *added[index]
	}
}

func (s *Segment) getMemoryBytes() int64 {
	return int64(segmentOverheadBytes + cap(s.index) + cap(s.restarts)*int(unsafe.Sizeof(restart{})))
}

func truncateKey(key []byte) []byte { return key[:min(len(key), maxBoundBytes)] }

func countCommonPrefixBytes(a, b []byte) (count int) {
	for count < min(len(a), len(b)) && a[count] == b[count] {
		count++
	}
	return count
}

// appendIndexEntry requires that precedingKey is the highest key of the preceding block.
func (s *Segment) appendIndexEntry(precedingKey, lowestKey, highestKey []byte, block *Extent) {
	if s.Total.BlockCount%restartInterval == 0 {
		s.restarts, precedingKey = append(s.restarts, restart{uint32(len(s.index)), uint32(s.Total.fileBytes)}), nil
	}
	for _, key := range [...][]byte{truncateKey(lowestKey), truncateKey(highestKey)} {
		sharedBytes := countCommonPrefixBytes(precedingKey, key)
		s.index = append(binary.AppendUvarint(binary.AppendUvarint(s.index, uint64(sharedBytes)), uint64(len(key)-sharedBytes)), key[sharedBytes:]...)
		precedingKey = key
	}
	for _, size := range block.getSizes() {
		s.index = binary.AppendUvarint(s.index, uint64(*size))
	}
	s.Total.addBlock(block)
}

// FindExtent returns the blocks that can have a key in keys.
func (s *Segment) FindExtent(keys *mvcc.KeyRange) Extent {
	return s.findExtent(keys, s.Total.BlockCount)
}

func (s *Segment) findExtent(keys *mvcc.KeyRange, maxBlockCount int) (found Extent) {
	var buffer [maxBoundBytes]byte
	index, bound, start := s.index, buffer[:0], truncateKey(keys.Start)
	readNumber := func() int {
		number, sizeBytes := binary.Uvarint(index)
		index = index[sizeBytes:]
		return int(number)
	}
	readBound := func() []byte {
		sharedBytes, suffixBytes := readNumber(), readNumber()
		bound, index = append(bound[:sharedBytes], index[:suffixBytes]...), index[suffixBytes:]
		return bound
	}
	// The blocks before a restart whose lowest key is below start end before start too.
	restartCount := sort.Search(len(s.restarts)-1, func(i int) bool {
		index = s.index[s.restarts[i+1].indexOffsetBytes:]
		return bytes.Compare(readBound(), start) >= 0
	})
	index, found.offsetBytes = s.index[s.restarts[restartCount].indexOffsetBytes:], int(s.restarts[restartCount].fileOffsetBytes)
	for len(index) > 0 && found.BlockCount < maxBlockCount && mvcc.IsBeforeEnd(readBound(), keys.End) {
		var block Extent
		isBeforeStart := bytes.Compare(readBound(), start) < 0
		for _, size := range block.getSizes() {
			*size = readNumber()
		}
		if isBeforeStart {
			found.offsetBytes += block.fileBytes
		} else {
			found.addBlock(&block)
		}
	}
	return found
}
