package raftlog

import (
	"errors"

	"levee.example/levee/internal/base/diskio"
)

// The file of a deleted segment has written blocks, as a preallocated one has, but costs no writes.
// Its old records are invalid in the next segment, which has another salt.
const freeSuffix = ".free" + temporarySuffix

func (l *Log) isRecycling() bool { return l.isPreallocating.Load() && !l.options.IsDiskNearlyFull() }

// removeSegmentFile durably takes the file of s, which is no longer in the catalog, out of the log.
// The caller holds deletionMutex, and calls deleteExcessFreeFiles afterwards.
func (l *Log) removeSegmentFile(s *segment) error {
	fs := l.options.FS
	hasReaders := l.files.RetireFile(&s.cacheEntry)
	// Another program, such as `cp -al`, can have linked the file. An exported file can still be open after its link is removed.
	if hasReaders || s.isExported || !l.isRecycling() || diskio.MayHaveOtherLinks(fs, s.path) {
		return errors.Join(fs.Remove(s.path), diskio.SyncDirectory(fs, l.directory))
	}
	if err := errors.Join(fs.Rename(s.path, s.path+freeSuffix), diskio.SyncDirectory(fs, l.directory)); err != nil {
		return err
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.freePaths = append(l.freePaths, s.path+freeSuffix)
	return nil
}

// takeFreePath returns a free file, or "" if there are at most keptCount.
func (l *Log) takeFreePath(keptCount int) (path string) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if len(l.freePaths) > keptCount {
		path, l.freePaths = l.freePaths[0], l.freePaths[1:]
	}
	return path
}

// deleteExcessFreeFiles keeps as many free files as the log has segments, which is what it writes until
// the next of periodic compactions.
func (l *Log) deleteExcessFreeFiles() error {
	keptCount := 0
	if l.isRecycling() {
		l.mutex.RLock()
		keptCount = len(l.catalog.segments)
		l.mutex.RUnlock()
	}
	return l.deleteFreeFiles(keptCount)
}

// DeleteFreeFiles returns the space of the deleted segments that await recycling to the file system.
func (l *Log) DeleteFreeFiles() error {
	l.deletionMutex.Lock()
	defer l.deletionMutex.Unlock()
	return l.deleteFreeFiles(0)
}

func (l *Log) deleteFreeFiles(keptCount int) error {
	for path := l.takeFreePath(keptCount); path != ""; path = l.takeFreePath(keptCount) {
		if err := l.options.FS.Remove(path); err != nil {
			return err
		}
	}
	return nil
}
