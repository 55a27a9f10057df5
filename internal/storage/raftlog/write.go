package raftlog

import (
	"crypto/rand"
	"errors"
	"fmt"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"go.etcd.io/raft/v3/raftpb"

	"levee.example/levee/internal/base/diskio"
)

const (
	// maxBatchSizeBytes keeps every offset below maxOffset.
	maxBatchSizeBytes = 2 << 30
	// writeBufferSizeBytes is the most that one write call copies. Larger Data is written directly.
	writeBufferSizeBytes = 256 << 10
)

// writer is the state of the appending side, guarded by Log.writeMutex.
type writer struct {
	// file is the last segment. It is nil until the first Append after recovery,
	// which starts a new segment, so that nothing is written next to a torn write.
	file vfs.File
	// syncedSizeBytes <= the size of the last segment.
	syncedSizeBytes int64
	// isOverwriting is true if file had contents before it became a segment.
	isOverwriting bool
	// allocatedSizeBytes is the offset up to which file is known to have disk blocks.
	allocatedSizeBytes int64
	// syncCount counts the syncs of file.
	syncCount int64
	// spare becomes a later segment. It is nil unless shouldPreallocate held.
	spare *spareFile
	// err is the first write error. The file's contents are then unknown, and every later write fails.
	err error
	// buffer and stored are reused by each batch.
	buffer []byte
	stored []StoredEntry
}

// Append stores entries, which are consecutive, and state, atomically. Entries
// that the log already has are skipped, and the first that conflicts replaces
// the log from its index on. Nothing is durable until Sync returns.
//
// The log keeps the entries, so the caller must not modify them afterwards.
// After an I/O error, every later Append and Sync fails.
func (l *Log) Append(entries []*raftpb.Entry, state State) error {
	l.writeMutex.Lock()
	defer l.writeMutex.Unlock()
	if err := l.checkWritable(); err != nil {
		return err
	}
	l.mutex.RLock()
	previous, entries, err := l.planAppendLocked(entries)
	last := l.catalog.getLastSegment()
	l.mutex.RUnlock()
	if err != nil {
		return err
	}
	if l.writer.file == nil || previous.Index < last.lastIndex || l.isSegmentFull(last, len(entries)) {
		return l.recordError(l.startSegment(previous, entries, state))
	}
	extended, err := l.writeBatch(l.writer.file, last, nil, entries, state)
	if err != nil {
		return l.recordError(err)
	}
	l.publishBatch(nil, extended, state)
	return l.recordError(l.allocateStateReserve(l.writer.file, extended.sizeBytes))
}

// planAppendLocked returns the entries that must be written and the entry that precedes them.
func (l *Log) planAppendLocked(entries []*raftpb.Entry) (EntryID, []*raftpb.Entry, error) {
	var sizeBytes int64
	for i, entry := range entries {
		if expectedIndex := entries[0].GetIndex() + uint64(i); entry.GetIndex() != expectedIndex {
			return EntryID{}, nil, fmt.Errorf("append entry %d: expected index %d", entry.GetIndex(), expectedIndex)
		}
		sizeBytes += entryDataOffset + int64(len(entry.Data))
	}
	if sizeBytes > maxBatchSizeBytes {
		return EntryID{}, nil, fmt.Errorf("append %d bytes: the limit is %d", sizeBytes, int64(maxBatchSizeBytes))
	}
	firstIndex, lastIndex := l.catalog.getFirstIndex(), l.catalog.getLastIndex()
	if len(entries) > 0 && (entries[0].GetIndex() < firstIndex || entries[0].GetIndex() > lastIndex+1) {
		return EntryID{}, nil, fmt.Errorf("append entry %d: expected an index from %d to %d", entries[0].GetIndex(), firstIndex, lastIndex+1)
	}
	for len(entries) > 0 && entries[0].GetIndex() <= lastIndex && entries[0].GetTerm() == l.catalog.getTerm(entries[0].GetIndex()) {
		entries = entries[1:]
	}
	previousIndex := lastIndex
	if len(entries) > 0 {
		previousIndex = entries[0].GetIndex() - 1
	}
	return EntryID{Index: previousIndex, Term: l.catalog.getTerm(previousIndex)}, entries, nil
}

// Sync makes every earlier Append durable.
func (l *Log) Sync() error {
	l.writeMutex.Lock()
	defer l.writeMutex.Unlock()
	if err := l.checkWritable(); err != nil {
		return err
	}
	if err := l.syncLastSegment(); err != nil {
		return l.recordError(err)
	}
	if l.writer.spare == nil && shouldPreallocate(l.writer.syncedSizeBytes, l.writer.syncCount, l.options.SegmentSizeBytes) {
		l.writer.spare = l.prepareSpareFile()
	}
	return nil
}

// TruncateAfter durably discards the entries after last, which the log must
// contain, and replaces the State.
func (l *Log) TruncateAfter(last EntryID, state State) error {
	l.writeMutex.Lock()
	defer l.writeMutex.Unlock()
	if err := l.checkWritable(); err != nil {
		return err
	}
	if term, err := l.GetTerm(last.Index); err != nil || term != last.Term {
		return fmt.Errorf("truncate after entry %+v: the log from %d to %d does not contain it", last, l.GetFirstIndex(), l.GetLastIndex())
	}
	return l.recordError(l.startSegment(last, nil, state))
}

// SkipTo durably makes the log empty, continuing after last, whose index must
// be above GetLastIndex(). The earlier entries count as compacted, so a
// follower that lacks them gets a snapshot, but ReadAt still serves their bytes.
func (l *Log) SkipTo(last EntryID, state State) error {
	l.writeMutex.Lock()
	defer l.writeMutex.Unlock()
	if err := l.checkWritable(); err != nil {
		return err
	}
	if lastIndex := l.GetLastIndex(); last.Index <= lastIndex {
		return fmt.Errorf("skip to entry %d: the log already ends at %d", last.Index, lastIndex)
	}
	return l.recordError(l.startSegment(last, nil, state))
}

func (l *Log) checkWritable() error {
	if l.isClosed {
		return ErrClosed
	}
	if l.options.IsReadOnly {
		return errors.New("raft log is read-only")
	}
	return l.writer.err
}

func (l *Log) recordError(err error) error {
	if err != nil {
		l.writer.err = fmt.Errorf("write raft log in %s: %w", l.directory, err)
	}
	return l.writer.err
}

// getLastSegment requires writeMutex, which also keeps the segment's summary from changing.
func (l *Log) getLastSegment() *segment {
	l.mutex.RLock()
	defer l.mutex.RUnlock()
	return l.catalog.getLastSegment()
}

func (l *Log) syncLastSegment() error {
	if l.writer.file == nil {
		return nil
	}
	sizeBytes := l.getLastSegment().sizeBytes
	if l.writer.syncedSizeBytes == sizeBytes {
		return nil
	}
	start := time.Now()
	if err := l.writer.file.SyncData(); err != nil {
		return err
	}
	l.metrics.syncSeconds.Observe(time.Since(start).Seconds())
	l.writer.syncedSizeBytes = sizeBytes
	l.writer.syncCount++
	return nil
}

// startSegment seals the last segment and starts one that continues after
// previous. The file gets its name only when its first batch is durable, so a
// crash leaves either the old suffix of the log or the new one.
func (l *Log) startSegment(previous EntryID, entries []*raftpb.Entry, state State) error {
	if err := l.syncLastSegment(); err != nil {
		return err
	}
	fs := l.options.FS
	next := &segment{id: 1, salt: generateSalt(), previous: previous}
	nextLink := link{previous: previous}
	last := l.getLastSegment()
	if last != nil {
		l.isPreallocating.Store(shouldPreallocate(last.sizeBytes, l.writer.syncCount, l.options.SegmentSizeBytes))
		next.id, nextLink.sealedSalt, nextLink.sealed = last.id+1, last.salt, last.summary
	}
	next.path = fs.PathJoin(l.directory, formatSegmentName(next.id))
	header := appendRecordHead(appendPreamble(nil, next.id, next.salt), next.salt, preambleSizeBytes, recordLink, encodeLink(nextLink), nil)

	file, temporaryPath, err := l.createSegmentFile(next.path)
	if err != nil {
		return err
	}
	l.writer.syncedSizeBytes, l.writer.allocatedSizeBytes = 0, 0
	contents, err := l.writeBatch(file, next, header, entries, state)
	if err == nil {
		err = l.allocateStateReserve(file, contents.sizeBytes)
	}
	if err == nil {
		err = file.SyncData()
	}
	if err == nil {
		err = fs.Rename(temporaryPath, next.path)
	}
	if err == nil {
		err = diskio.SyncDirectory(fs, l.directory)
	}
	if err != nil {
		return errors.Join(err, file.Close())
	}
	sealedFile := l.writer.file
	l.writer.file, l.writer.syncedSizeBytes, l.writer.syncCount = file, contents.sizeBytes, 0
	l.publishBatch(next, contents, state)
	if sealedFile != nil {
		diskio.ReleaseSpaceAfter(sealedFile, last.sizeBytes)
		return sealedFile.Close()
	}
	return nil
}

func generateSalt() salt {
	var random [8]byte
	_, _ = rand.Read(random[:]) // crypto/rand never returns an error.
	return salt(byteOrder.Uint64(random[:]))
}

// writeBatch writes header, entries and state at the end of s. It returns the
// extended summary, and leaves the entries' positions in l.writer.stored.
func (l *Log) writeBatch(file vfs.File, s *segment, header []byte, entries []*raftpb.Entry, state State) (summary, error) {
	extended := s.summary
	buffer := l.writer.buffer[:0]
	buffer = append(buffer, header...)
	write := func(data []byte) error {
		_, err := file.WriteAt(data, extended.sizeBytes)
		extended.sizeBytes += int64(len(data))
		return err
	}
	var scratch [statePayloadSizeBytes]byte
	for _, entry := range entries {
		offset := extended.sizeBytes + int64(len(buffer))
		extended.addEntry(EntryID{Index: entry.GetIndex(), Term: entry.GetTerm()}, offset, l.options.SegmentSizeBytes)
		l.writer.stored = append(l.writer.stored, StoredEntry{Entry: entry, DataPosition: NewPosition(s.id, uint32(offset+entryDataOffset))})
		buffer = appendRecordHead(buffer, s.salt, offset, recordEntry, appendEntryPrefix(scratch[:0], entry), entry.Data)
		if len(buffer)+len(entry.Data) <= writeBufferSizeBytes {
			buffer = append(buffer, entry.Data...)
			continue
		}
		if err := errors.Join(write(buffer), write(entry.Data)); err != nil {
			return summary{}, err
		}
		buffer = buffer[:0]
	}
	payload := appendStatePayload(scratch[:0], s.salt, l.writer.syncedSizeBytes, state)
	buffer = appendRecordHead(buffer, s.salt, extended.sizeBytes+int64(len(buffer)), recordState, payload, nil)
	endOffset := extended.sizeBytes + int64(len(buffer))
	if l.writer.isOverwriting {
		// The kernel would read a page from the disk before it overwrites a part of it.
		buffer = append(buffer, make([]byte, diskio.AlignUp(endOffset)-endOffset)...)
	}
	l.writer.buffer = buffer
	if err := write(buffer); err != nil {
		return summary{}, err
	}
	extended.sizeBytes = endOffset
	l.metrics.writtenBytes.Add(float64(extended.sizeBytes - s.sizeBytes))
	return extended, nil
}

// publishBatch shows readers the batch that writeBatch wrote. started is the
// segment that the batch started, or nil.
func (l *Log) publishBatch(started *segment, contents summary, state State) {
	l.mutex.Lock()
	if started != nil {
		l.catalog.addSegment(started)
		if started.previous.Index < l.catalog.getFirstIndex() {
			l.cache.removeAfter(0)
		} else {
			l.cache.removeAfter(started.previous.Index)
		}
	}
	l.catalog.extendLastSegment(contents)
	l.cache.addEntries(l.writer.stored)
	l.state = state
	l.mutex.Unlock()
	clear(l.writer.stored)
	l.writer.stored = l.writer.stored[:0]
}

// finishWriting syncs, then adds an empty batch that records the synced size,
// so that recovery cannot mistake damage to the last entries for a torn write.
func (l *Log) finishWriting() error {
	if l.writer.file == nil || l.writer.err != nil {
		return l.writer.err
	}
	if err := l.syncLastSegment(); err != nil {
		return l.recordError(err)
	}
	extended, err := l.writeBatch(l.writer.file, l.getLastSegment(), nil, nil, l.state)
	if err != nil {
		return l.recordError(err)
	}
	l.publishBatch(nil, extended, l.state)
	return l.recordError(l.syncLastSegment())
}

// abandonWriter closes the last segment without syncing it.
func (l *Log) abandonWriter() {
	if l.writer.file != nil {
		diskio.CloseReadOnlyFile(l.writer.file)
	}
	if l.writer.spare != nil {
		l.writer.spare.cancelPreallocation()
	}
	l.writer = writer{}
}
