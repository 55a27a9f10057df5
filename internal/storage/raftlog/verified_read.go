package raftlog

import (
	"errors"
	"io"
	"sort"
)

// searchWindowSizeBytes is the unit in which guessRecordOffset reads.
const searchWindowSizeBytes = 8 << 10

// ReadVerifiedAt is ReadAt that verifies the records that overlap the range. Their checksums
// cover their position, so it detects the bytes of another segment. It reads all of those records.
func (l *Log) ReadVerifiedAt(buffer []byte, position Position) error {
	return l.readBytes(buffer, position, func(file io.ReaderAt, s *segment) error {
		l.mutex.RLock()
		contents := s.summary
		l.mutex.RUnlock()
		offset, endOffset := position.GetOffset(), position.GetOffset()+int64(len(buffer))
		verifyFrom := func(recordOffset int64) error {
			source := copyingReader{source: file, destination: buffer, destinationOffset: offset}
			bufferSizeBytes := min(endOffset-recordOffset+searchWindowSizeBytes, readBufferSizeBytes)
			return newRecordReader(source, s.salt, recordOffset, contents.sizeBytes, bufferSizeBytes).verifyRecordsBefore(endOffset)
		}
		knownOffset := contents.findKnownRecordOffset(offset)
		guessedOffset, err := guessRecordOffset(file, knownOffset, offset, s.previous.Index+1, contents.entryCount)
		if err == nil {
			err = verifyFrom(guessedOffset)
		}
		// A client's value can look like the start of a record.
		if errors.Is(err, errInvalidRecord) {
			return verifyFrom(knownOffset)
		}
		return err
	})
}

// findKnownRecordOffset returns the last seek point at or before offset, or else the offset of the link.
func (s *summary) findKnownRecordOffset(offset int64) int64 {
	if count := sort.Search(len(s.seekPoints), func(i int) bool { return int64(s.seekPoints[i].Offset) > offset }); count > 0 {
		return int64(s.seekPoints[count-1].Offset)
	}
	return preambleSizeBytes
}

// guessRecordOffset returns the offset of the last bytes in [start, end) that look like the
// head of one of the entryCount entries from firstIndex on, or else start.
func guessRecordOffset(file io.ReaderAt, start, end int64, firstIndex uint64, entryCount uint32) (int64, error) {
	buffer := make([]byte, searchWindowSizeBytes)
	for ; end-start >= entryDataOffset; end -= searchWindowSizeBytes - entryDataOffset {
		window := buffer[:min(end-start, searchWindowSizeBytes)]
		windowOffset := end - int64(len(window))
		if count, err := file.ReadAt(window, windowOffset); count < len(window) {
			return 0, err
		}
		for i := len(window) - entryDataOffset; i >= 0; i-- {
			payloadOffset := i + recordHeaderSizeBytes
			if recordKind(window[payloadOffset-1]) == recordEntry && decodeEntryID(window[payloadOffset:]).Index-firstIndex < uint64(entryCount) {
				return windowOffset + int64(i), nil
			}
		}
	}
	return start, nil
}

// copyingReader fills destination, which stands for the bytes of source at destinationOffset, from the reads that overlap it.
type copyingReader struct {
	source            io.ReaderAt
	destination       []byte
	destinationOffset int64
}

func (r copyingReader) ReadAt(buffer []byte, offset int64) (int, error) {
	count, err := r.source.ReadAt(buffer, offset)
	if start := max(offset, r.destinationOffset); start < min(offset+int64(count), r.destinationOffset+int64(len(r.destination))) {
		copy(r.destination[start-r.destinationOffset:], buffer[start-offset:count])
	}
	return count, err
}
