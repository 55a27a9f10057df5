package raftlog

import (
	"context"
	"errors"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"levee.example/levee/internal/base/diskio"
	"levee.example/levee/internal/base/wait"
)

// An fdatasync of blocks that were written before needs no metadata update, and
// takes about 40% less time than on a growing or fallocated file. So the next
// segment is filled with zeros in the background. See journal/raft-log.md.
const (
	spareName = "spare" + temporarySuffix

	// zeroWriteSizeBytes is small, because the kernel sizes page cache folios by
	// the write that creates them, and large folios make small syncs slower.
	zeroWriteSizeBytes = 16 << 10
	// zeroStepSizeBytes is synced at a time, and zeroStepInterval separates the steps.
	zeroStepSizeBytes = 1 << 20
	zeroStepInterval  = 15 * time.Millisecond

	minPreallocationSyncCount    = 64
	maxPreallocationBytesPerSync = 64 << 10
)

// shouldPreallocate decides from the last segment, which has sizeBytes after
// syncCount syncs. Zeros double the bytes written, which pays only while syncs
// are small. Under a bulk load or on a slow disk, batches grow and it stops.
func shouldPreallocate(sizeBytes, syncCount, segmentSizeBytes int64) bool {
	return sizeBytes >= segmentSizeBytes/2 && syncCount >= minPreallocationSyncCount && sizeBytes/syncCount <= maxPreallocationBytesPerSync
}

// spareFile is a free file, or one that a goroutine fills with zeros. That goroutine owns err until done is closed.
type spareFile struct {
	path   string
	cancel context.CancelFunc
	done   chan struct{}
	err    error
}

// prepareSpareFile returns nil if there is no room for one.
func (l *Log) prepareSpareFile() *spareFile {
	if path := l.takeFreePath(0); path != "" {
		spare := &spareFile{path: path, cancel: func() {}, done: make(chan struct{})}
		close(spare.done)
		return spare
	}
	if l.options.IsDiskNearlyFull() {
		return nil
	}
	return startSpareFile(l.options.FS, l.directory, l.options.SegmentSizeBytes)
}

func startSpareFile(fs vfs.FS, directory string, sizeBytes int64) *spareFile {
	ctx, cancel := context.WithCancel(context.Background())
	spare := &spareFile{path: fs.PathJoin(directory, spareName), cancel: cancel, done: make(chan struct{})}
	go func() {
		defer close(spare.done)
		defer cancel()
		var file vfs.File
		if file, spare.err = fs.Create(spare.path, diskio.WriteCategoryOptional); spare.err != nil {
			return
		}
		if err := errors.Join(writeZeros(ctx, file, sizeBytes), file.Close()); err != nil {
			spare.err = errors.Join(err, fs.Remove(spare.path))
		}
	}()
	return spare
}

func writeZeros(ctx context.Context, file vfs.File, sizeBytes int64) error {
	zeros := make([]byte, zeroWriteSizeBytes)
	for offset := int64(0); ; {
		for end := min(offset+zeroStepSizeBytes, sizeBytes); offset < end; offset += zeroWriteSizeBytes {
			if _, err := file.WriteAt(zeros, offset); err != nil {
				return err
			}
		}
		if err := file.SyncData(); err != nil || offset >= sizeBytes {
			return err
		}
		if err := wait.SleepFor(ctx, zeroStepInterval); err != nil {
			return err
		}
	}
}

func (s *spareFile) isDone() bool {
	select {
	case <-s.done:
		return true
	default:
		return false
	}
}

// cancelPreallocation stops the goroutine. The next recovery removes the file.
func (s *spareFile) cancelPreallocation() {
	s.cancel()
	<-s.done
}

// createSegmentFile returns a file with a temporary name for the segment at
// path: the spare file if it is ready, or else an empty one.
func (l *Log) createSegmentFile(path string) (file vfs.File, temporaryPath string, err error) {
	if spare := l.writer.spare; spare != nil && spare.isDone() {
		l.writer.spare = nil
		if spare.err == nil {
			l.writer.isOverwriting = true
			file, err = l.options.FS.OpenReadWrite(spare.path, vfs.WriteCategoryUnspecified)
			return file, spare.path, err
		}
		l.options.Logger.Warn("could not preallocate a log segment; syncs will be slower", "error", spare.err)
	}
	temporaryPath, l.writer.isOverwriting = path+temporarySuffix, false
	file, err = l.options.FS.Create(temporaryPath, vfs.WriteCategoryUnspecified)
	return file, temporaryPath, err
}
