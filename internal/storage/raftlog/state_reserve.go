package raftlog

import (
	"errors"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"

	"levee.example/levee/internal/base/diskio"
)

// A member must store its votes even if another program has taken every free byte of the disk. So the
// last segment has allocated blocks after its end. They hold about 1,900 batches without entries.
const maxStateReserveBytes = 128 << 10

// isSegmentFull reports whether a batch of entryCount entries must start a new segment, which needs free space.
func (l *Log) isSegmentFull(s *segment, entryCount int) bool {
	if entryCount == 0 && s.sizeBytes+stateRecordSizeBytes <= l.writer.allocatedSizeBytes && s.sizeBytes < 2*l.options.SegmentSizeBytes {
		return false
	}
	return s.sizeBytes >= l.options.SegmentSizeBytes
}

// allocateStateReserve keeps the reserve after endOffset in the last segment, without changing the file's size.
// If there is no space, the next batch tries again.
func (l *Log) allocateStateReserve(file vfs.File, endOffset int64) error {
	w, reserveBytes := &l.writer, min(maxStateReserveBytes, l.options.SegmentSizeBytes/16)
	if w.allocatedSizeBytes == 0 && w.isOverwriting {
		info, err := file.Stat()
		if err != nil {
			return err
		}
		w.allocatedSizeBytes = info.Size()
	}
	if max(w.allocatedSizeBytes-endOffset, 0) >= reserveBytes {
		return nil
	}
	err := file.Preallocate(endOffset, 2*reserveBytes)
	if err == nil {
		w.allocatedSizeBytes = endOffset + 2*reserveBytes
	} else if diskio.IsDiskFull(err) || errors.Is(err, errors.ErrUnsupported) || errors.Is(err, syscall.EINTR) {
		return nil
	}
	return err
}
