package raftlog

import (
	"errors"
	"fmt"
	"io"
	"slices"
	"sync"

	"go.etcd.io/raft/v3"

	"levee.example/levee/internal/base/diskio"
)

const (
	// maxEntryEncodingOverheadBytes bounds the protobuf size of an entry's fields other than Data.
	maxEntryEncodingOverheadBytes = 32
	// readBufferSizeBytes is the unit of sequential reads. The last unit of a
	// ReadEntries call is partly wasted, and kernel readahead makes a larger one no faster.
	readBufferSizeBytes = 64 << 10
	// seekHintCount exceeds the number of followers that can lag at one time.
	seekHintCount = 64
)

// ReadEntries returns a non-empty prefix of the entries in [low, high) whose
// protobuf size is at most maxSizeBytes, unless the first entry alone exceeds it.
// The prefix also ends with its segment, so a caller that needs the whole range
// must loop. It returns raft.ErrCompacted and raft.ErrUnavailable unwrapped.
func (l *Log) ReadEntries(low, high, maxSizeBytes uint64) ([]StoredEntry, error) {
	l.mutex.RLock()
	if err := l.checkRangeLocked(low, high); err != nil || low >= high {
		l.mutex.RUnlock()
		return nil, err
	}
	if cached := l.cache.getEntries(low, high); cached != nil {
		limit := sizeLimit{remainingBytes: maxSizeBytes}
		count := 0
		for count < len(cached) && limit.admitEntry(len(cached[count].Data)) {
			count++
		}
		entries := slices.Clone(cached[:count])
		l.mutex.RUnlock()
		return entries, nil
	}
	s := l.catalog.findSegment(low)
	high = min(high, s.lastIndex+1)
	contents := s.summary
	l.mutex.RUnlock()

	entries, err := l.readSegmentEntries(s, &contents, low, high, maxSizeBytes)
	if errors.Is(err, ErrSegmentDeleted) {
		return nil, raft.ErrCompacted
	}
	return entries, err
}

func (l *Log) checkRangeLocked(low, high uint64) error {
	switch {
	case l.isClosed:
		return ErrClosed
	case low < l.catalog.getFirstIndex():
		return raft.ErrCompacted
	case high > l.catalog.getLastIndex()+1:
		return raft.ErrUnavailable
	}
	return nil
}

// sizeLimit admits one entry, and more while their total size fits.
type sizeLimit struct {
	remainingBytes uint64
	hasAdmitted    bool
}

func (s *sizeLimit) admitEntry(dataSizeBytes int) bool {
	sizeBytes := uint64(dataSizeBytes) + maxEntryEncodingOverheadBytes
	if s.hasAdmitted && sizeBytes > s.remainingBytes {
		return false
	}
	s.remainingBytes -= min(sizeBytes, s.remainingBytes)
	s.hasAdmitted = true
	return true
}

func (l *Log) readSegmentEntries(s *segment, contents *summary, low, high, maxSizeBytes uint64) ([]StoredEntry, error) {
	file, err := l.acquireFile(s)
	if err != nil {
		return nil, err
	}
	defer l.files.ReleaseFile(file)

	skippedCount := uint32(low - s.previous.Index - 1)
	start := l.seekHints.findNearestPoint(s, contents.findSeekPoint(skippedCount), skippedCount)
	reader := newRecordReader(file, s.salt, int64(start.Offset), contents.sizeBytes, readBufferSizeBytes)
	limit := sizeLimit{remainingBytes: maxSizeBytes}
	var entries []StoredEntry
	index := s.previous.Index + uint64(start.EntryCount) + 1
	for index < high {
		position := NewPosition(s.id, uint32(reader.offset+entryDataOffset))
		kind, err := reader.readHeader()
		if err != nil {
			return nil, s.wrapReadError(err)
		}
		if kind != recordEntry || index < low {
			if err := reader.skipPayload(); err != nil {
				return nil, s.wrapReadError(err)
			}
			if kind == recordEntry {
				index++
			}
			continue
		}
		if !limit.admitEntry(reader.getPayloadSizeBytes() - entryPrefixSizeBytes) {
			break
		}
		if sizeErr := l.options.CheckEntrySize(reader.getPayloadSizeBytes()); sizeErr != nil {
			// The size may be damaged.
			if err := reader.verifyPayload(); err != nil {
				return nil, s.wrapReadError(err)
			}
			return nil, sizeErr
		}
		payload, err := reader.readPayload()
		if err != nil {
			return nil, s.wrapReadError(err)
		}
		entry := decodeEntry(payload)
		if entry.GetIndex() != index {
			return nil, fmt.Errorf("%w: %s has entry %d at %s, expected entry %d", ErrCorrupt, s.path, entry.GetIndex(), position, index)
		}
		entries = append(entries, StoredEntry{Entry: entry, DataPosition: position})
		index++
	}
	l.seekHints.addHint(s, seekPoint{EntryCount: uint32(index - s.previous.Index - 1), Offset: uint32(reader.offset)})
	l.metrics.diskReadBytes.Add(float64(reader.offset - int64(start.Offset)))
	return entries, nil
}

// ReadAt fills buffer with the bytes at position. The range may span several
// entries of one segment; the bytes between their Data are unspecified. ReadAt
// verifies no checksum, so the caller must know that of the bytes. It returns
// ErrSegmentDeleted if the segment is gone.
func (l *Log) ReadAt(buffer []byte, position Position) error {
	return l.readBytes(buffer, position, func(file io.ReaderAt, _ *segment) error {
		if count, err := file.ReadAt(buffer, position.GetOffset()); count < len(buffer) {
			return err
		}
		return nil
	})
}

// readBytes fills buffer from the cache, or else by calling readFile.
func (l *Log) readBytes(buffer []byte, position Position, readFile func(io.ReaderAt, *segment) error) error {
	l.mutex.RLock()
	s, err := l.locateLocked(position, len(buffer))
	cached := l.cache.findBytes(position, len(buffer))
	l.mutex.RUnlock()
	if err != nil {
		return err
	}
	if cached != nil {
		copy(buffer, cached)
		return nil
	}

	file, err := l.acquireFile(s)
	if err != nil {
		return err
	}
	defer l.files.ReleaseFile(file)
	if err := readFile(file, s); err != nil {
		return s.wrapReadError(err)
	}
	l.metrics.diskReadBytes.Add(float64(len(buffer)))
	return nil
}

// Prefetch starts to load the bytes that ReadAt would read into the page cache.
// It is only advice, and the read that follows reports any error.
func (l *Log) Prefetch(position Position, sizeBytes int) {
	l.mutex.RLock()
	s, err := l.locateLocked(position, sizeBytes)
	isCached := l.cache.findBytes(position, sizeBytes) != nil
	l.mutex.RUnlock()
	if err != nil || isCached {
		return
	}
	if file, err := l.acquireFile(s); err == nil {
		_ = file.Prefetch(position.GetOffset(), int64(sizeBytes))
		l.files.ReleaseFile(file)
	}
}

// locateLocked returns the segment that contains the sizeBytes bytes at position.
func (l *Log) locateLocked(position Position, sizeBytes int) (*segment, error) {
	if l.isClosed {
		return nil, ErrClosed
	}
	s := l.catalog.getSegment(position.GetSegmentID())
	if s == nil && len(l.catalog.segments) > 0 && position.GetSegmentID() < l.catalog.segments[0].id {
		return nil, ErrSegmentDeleted
	}
	if s == nil || position.GetOffset()+int64(sizeBytes) > s.sizeBytes {
		return nil, fmt.Errorf("%w: the %d bytes at %s are beyond the written part of the log", ErrCorrupt, sizeBytes, position)
	}
	return s, nil
}

func (l *Log) acquireFile(s *segment) (*diskio.OpenFile, error) {
	file, err := l.files.AcquireFile(&s.cacheEntry, s.path)
	if err == nil {
		return file, nil
	}
	if errors.Is(err, diskio.ErrFileRetired) {
		return nil, ErrSegmentDeleted
	}
	return nil, s.wrapReadError(err)
}

// seekHints remembers where recent disk reads ended, so that a sequential
// reader continues without skipping records.
type seekHints struct {
	mutex sync.Mutex
	hints [seekHintCount]struct {
		segment *segment
		point   seekPoint
	}
	nextSlot int
}

func (h *seekHints) addHint(s *segment, point seekPoint) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.hints[h.nextSlot].segment, h.hints[h.nextSlot].point = s, point
	h.nextSlot = (h.nextSlot + 1) % seekHintCount
}

// findNearestPoint returns the latest of best and the hints in s that at most entryCount entries precede.
func (h *seekHints) findNearestPoint(s *segment, best seekPoint, entryCount uint32) seekPoint {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	for _, hint := range h.hints {
		if hint.segment == s && hint.point.EntryCount > best.EntryCount && hint.point.EntryCount <= entryCount {
			best = hint.point
		}
	}
	return best
}
