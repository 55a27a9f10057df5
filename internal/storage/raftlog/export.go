package raftlog

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"os"
)

// ExportedSegment is a file that Export created. Only its first SizeBytes bytes
// belong to the export: the file can still grow.
type ExportedSegment struct {
	Name      string
	SizeBytes int64
}

// Export hard-links into directory the segments from first through the one that
// holds lastIndex, which must be committed. A copy of these files is a log with
// the same Positions. It can have later entries, and has this log's State, so
// its user calls TruncateAfter.
func (l *Log) Export(directory string, first SegmentID, lastIndex uint64) ([]ExportedSegment, error) {
	l.deletionMutex.Lock()
	defer l.deletionMutex.Unlock()
	exported, err := l.selectExportedSegments(first, lastIndex)
	if err != nil {
		return nil, fmt.Errorf("export raft log from segment %d through entry %d: %w", first, lastIndex, err)
	}
	fs := l.options.FS
	if err := fs.MkdirAll(directory, 0o700); err != nil {
		return nil, err
	}
	for _, s := range exported {
		if err := fs.Link(fs.PathJoin(l.directory, s.Name), fs.PathJoin(directory, s.Name)); errors.Is(err, os.ErrNotExist) {
			return nil, fmt.Errorf("%w: %w", ErrCorrupt, err)
		} else if err != nil {
			return nil, err
		}
	}
	return exported, nil
}

func (l *Log) selectExportedSegments(first SegmentID, lastIndex uint64) ([]ExportedSegment, error) {
	l.mutex.RLock()
	defer l.mutex.RUnlock()
	if err := l.checkRangeLocked(lastIndex+1, lastIndex+1); err != nil || len(l.catalog.segments) == 0 {
		return nil, err
	}
	first = max(first, 1)
	if first < l.catalog.segments[0].id {
		return nil, ErrSegmentDeleted
	}
	last := l.catalog.findSegment(lastIndex)
	// If the entry is deleted, only the link of the segment that continues after it has its term.
	for last.previous.Index > lastIndex {
		last = l.catalog.getSegment(last.id + 1)
	}
	var exported []ExportedSegment
	for id := min(first, last.id); id <= last.id; id++ {
		l.catalog.getSegment(id).isExported = true
		exported = append(exported, ExportedSegment{Name: formatSegmentName(id), SizeBytes: l.catalog.getSegment(id).sizeBytes})
	}
	return exported, nil
}

// VerifySegment returns ErrCorrupt unless the sizeBytes of an ExportedSegment in content match their checksums.
func VerifySegment(content io.Reader, sizeBytes int64) error {
	if sizeBytes < preambleSizeBytes {
		return fmt.Errorf("%w: segment has %d bytes", ErrCorrupt, sizeBytes)
	}
	var preamble [preambleSizeBytes]byte
	if _, err := io.ReadFull(content, preamble[:]); err != nil {
		return err
	}
	_, segmentSalt, err := decodePreamble(&preamble)
	reader := &recordReader{reader: bufio.NewReaderSize(content, readBufferSizeBytes), salt: segmentSalt, offset: preambleSizeBytes, end: sizeBytes}
	if err == nil {
		err = reader.verifyRecordsBefore(sizeBytes)
	}
	if errors.Is(err, errInvalidRecord) {
		return fmt.Errorf("%w: %w", ErrCorrupt, err)
	}
	return err
}
