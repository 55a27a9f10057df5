package raftlog

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"levee.example/levee/internal/base/diskio"
)

const (
	scanBufferSizeBytes = 256 << 10
	linkBufferSizeBytes = 4 << 10
)

// recoverDirectory reads the link of every segment and all of the last
// segment. Unless IsReadOnly, what it returns is durable, even if the previous process did not sync it.
func recoverDirectory(options *Options, directory string) (catalog, State, error) {
	ids, err := listSegments(options, directory)
	if err != nil {
		return catalog{}, State{}, err
	}
	recovered := newCatalog()
	for _, id := range ids {
		if err := recoverLink(options.FS, directory, id, &recovered); err != nil {
			return catalog{}, State{}, err
		}
	}
	var state State
	if last := recovered.getLastSegment(); last != nil {
		var complete summary
		if complete, state, err = recoverLastSegment(options, last); err != nil {
			return catalog{}, State{}, last.wrapReadError(err)
		}
		recovered.extendLastSegment(complete)
	}
	if options.IsReadOnly {
		return recovered, state, nil
	}
	return recovered, state, diskio.SyncDirectory(options.FS, directory)
}

// listSegments returns the IDs in ascending order, and removes the files that never became segments.
func listSegments(options *Options, directory string) ([]SegmentID, error) {
	fs := options.FS
	names, err := fs.List(directory)
	if options.IsReadOnly && errors.Is(err, os.ErrNotExist) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	var ids []SegmentID
	for _, name := range names {
		if id, isSegment := parseSegmentName(name); isSegment {
			ids = append(ids, id)
		} else if strings.HasSuffix(name, temporarySuffix) && !options.IsReadOnly {
			if err := fs.Remove(fs.PathJoin(directory, name)); err != nil {
				return nil, err
			}
		}
	}
	slices.Sort(ids)
	return ids, nil
}

// recoverLink seals the last segment of c with the link of segment id, and adds that segment.
func recoverLink(fs vfs.FS, directory string, id SegmentID, c *catalog) error {
	next := &segment{id: id, path: fs.PathJoin(directory, formatSegmentName(id))}
	nextLink, err := readLink(fs, next)
	if err != nil {
		return next.wrapReadError(err)
	}
	if last := c.getLastSegment(); last != nil {
		if id != last.id+1 || nextLink.sealedSalt != last.salt {
			return fmt.Errorf("%w: %s does not follow %s", ErrCorrupt, next.path, last.path)
		}
		info, err := fs.Stat(last.path)
		if err != nil {
			return err
		}
		if info.Size() < nextLink.sealed.sizeBytes {
			return fmt.Errorf("%w: %s has %d bytes, expected %d", ErrCorrupt, last.path, info.Size(), nextLink.sealed.sizeBytes)
		}
		if !nextLink.sealed.isValid(last.previous.Index) {
			return fmt.Errorf("%w: %s has an inconsistent summary of %s", ErrCorrupt, next.path, last.path)
		}
		c.extendLastSegment(nextLink.sealed)
		index := next.previous.Index
		if index >= c.termStarts[0].Index && index <= last.lastIndex && c.getTerm(index) != next.previous.Term {
			return fmt.Errorf("%w: %s continues after entry %+v, which the log does not contain", ErrCorrupt, next.path, next.previous)
		}
	}
	c.addSegment(next)
	return nil
}

// isValid reports whether s has the invariants of a summary of the entries after previousIndex.
func (s *summary) isValid(previousIndex uint64) bool {
	if s.entryCount == 0 {
		return len(s.seekPoints) == 0 && len(s.termStarts) == 0
	}
	if len(s.seekPoints) == 0 || s.seekPoints[0].EntryCount != 0 || len(s.termStarts) == 0 || s.termStarts[0].Index != previousIndex+1 {
		return false
	}
	for i, point := range s.seekPoints {
		if int64(point.Offset) >= s.sizeBytes || i > 0 && point.EntryCount <= s.seekPoints[i-1].EntryCount {
			return false
		}
	}
	for i, start := range s.termStarts {
		if start.Index > previousIndex+uint64(s.entryCount) || i > 0 && start.Index <= s.termStarts[i-1].Index {
			return false
		}
	}
	return true
}

// readLink sets the salt, previous and sizeBytes (the end of the link) of s.
func readLink(fs vfs.FS, s *segment) (link, error) {
	file, err := fs.Open(s.path)
	if err != nil {
		return link{}, err
	}
	defer diskio.CloseReadOnlyFile(file)
	info, err := file.Stat()
	if err != nil {
		return link{}, err
	}
	if info.Size() < preambleSizeBytes || info.Size() > maxOffset {
		return link{}, fmt.Errorf("%w: file has %d bytes", ErrCorrupt, info.Size())
	}
	var preamble [preambleSizeBytes]byte
	if _, err := file.ReadAt(preamble[:], 0); err != nil {
		return link{}, err
	}
	id, segmentSalt, err := decodePreamble(&preamble)
	if err != nil {
		return link{}, err
	}
	if id != s.id {
		return link{}, fmt.Errorf("%w: file contains segment %d", ErrCorrupt, id)
	}
	reader := newRecordReader(file, segmentSalt, preambleSizeBytes, info.Size(), linkBufferSizeBytes)
	kind, err := reader.readHeader()
	if err != nil {
		return link{}, err
	}
	if kind != recordLink {
		return link{}, fmt.Errorf("%w: first record has kind %d", errInvalidRecord, kind)
	}
	payload, err := reader.readPayload()
	if err != nil {
		return link{}, err
	}
	decoded, err := decodeLink(payload)
	s.salt, s.previous, s.sizeBytes = segmentSalt, decoded.previous, reader.offset
	return decoded, err
}

// recoverLastSegment returns the complete batches of s and the last State. The
// bytes after them are a torn write unless there is evidence that they were durable.
func recoverLastSegment(options *Options, s *segment) (summary, State, error) {
	file, err := openLastSegment(options, s.path)
	if err != nil {
		return summary{}, State{}, err
	}
	defer diskio.CloseReadOnlyFile(file)
	info, err := file.Stat()
	if err != nil {
		return summary{}, State{}, err
	}
	scanFile := func(end int64) (summary, State, error) {
		return scanBatches(newRecordReader(file, s.salt, s.sizeBytes, end, scanBufferSizeBytes), s.previous.Index, options.SegmentSizeBytes)
	}
	complete, state, scanErr := scanFile(info.Size())
	// A segment gets its name only after its first batch is durable.
	if !errors.Is(scanErr, errInvalidRecord) || complete.sizeBytes == 0 {
		return summary{}, State{}, scanErr
	}
	syncedSizeBytes, err := findSyncedSize(file, s.salt, complete.sizeBytes-stateRecordSizeBytes, info.Size())
	if err != nil {
		return summary{}, State{}, err
	}
	if syncedSizeBytes > complete.sizeBytes {
		return summary{}, State{}, fmt.Errorf("%w, but the first %d bytes were synced", scanErr, syncedSizeBytes)
	}
	if options.IsReadOnly {
		return complete, state, nil
	}
	diskio.ReleaseSpaceAfter(file, complete.sizeBytes)
	if err := diskio.RewriteRange(file, syncedSizeBytes, complete.sizeBytes); err != nil {
		return summary{}, State{}, err
	}
	// The kernel can have evicted a page that never reached the disk, between the scan and the rewrite.
	if rewritten, _, _ := scanFile(complete.sizeBytes); rewritten.sizeBytes != complete.sizeBytes {
		return recoverLastSegment(options, s)
	}
	return complete, state, nil
}

func openLastSegment(options *Options, path string) (vfs.File, error) {
	if options.IsReadOnly {
		return options.FS.Open(path)
	}
	return options.FS.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
}

// scanBatches reads until the first error, which it always returns, and
// summarizes the batches that were complete by then.
func scanBatches(reader *recordReader, previousIndex uint64, segmentSizeBytes int64) (complete summary, state State, err error) {
	var pending summary
	var payload []byte
	buffer := make([]byte, max(statePayloadSizeBytes, entryPrefixSizeBytes))
	for {
		offset := reader.offset
		kind, err := reader.readHeader()
		if err == nil {
			payload, err = reader.readPayloadPrefix(buffer)
		}
		if err != nil {
			return complete, state, err
		}
		switch {
		case kind == recordState:
			_, state = decodeStatePayload(payload)
			pending.sizeBytes = reader.offset
			complete = pending
		case kind == recordEntry && decodeEntryID(payload).Index == previousIndex+uint64(pending.entryCount)+1:
			pending.addEntry(decodeEntryID(payload), offset, segmentSizeBytes)
		default:
			return complete, state, fmt.Errorf("%w: record of kind %d at offset %d is out of sequence", ErrCorrupt, kind, offset)
		}
	}
}

// findSyncedSize returns the highest synced size that any intact state record
// in [offset, end) reports. It finds them by their salt, because the sizes of
// the records before them cannot be trusted.
func findSyncedSize(file io.ReaderAt, s salt, offset, end int64) (int64, error) {
	marker := byteOrder.AppendUint64([]byte{byte(recordState)}, uint64(s))
	const markerOffset = recordHeaderSizeBytes - 1
	buffer := make([]byte, min(scanBufferSizeBytes+stateRecordSizeBytes, end-offset))
	var highest int64
	for ; offset < end; offset += scanBufferSizeBytes {
		window := buffer[:min(int64(len(buffer)), end-offset)]
		if _, err := file.ReadAt(window, offset); err != nil {
			return 0, err
		}
		for start := 0; start+stateRecordSizeBytes <= len(window); start++ {
			distance := bytes.Index(window[start+markerOffset:], marker)
			if start += distance; distance < 0 || start+stateRecordSizeBytes > len(window) {
				break
			}
			record := window[start : start+stateRecordSizeBytes]
			if s.computeChecksum(offset+int64(start), record[4:], nil) == byteOrder.Uint32(record) {
				syncedSizeBytes, _ := decodeStatePayload(record[recordHeaderSizeBytes:])
				highest = max(highest, syncedSizeBytes)
			}
		}
	}
	return highest, nil
}
