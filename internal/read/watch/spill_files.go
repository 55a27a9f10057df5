package watch

import (
	"errors"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	// The files of one spillFiles together take at most 1/spillShareDivisor of the spare disk space.
	spillShareDivisor = 8
	// Spills share a file until it has spillFileBytes, so that stalled streams do not exhaust the file descriptors.
	spillFileBytes = 64 << 20
)

var errNoSpillSpace = errors.New("spill files have reached their share of the spare disk space")

// spillFile is a deleted file that stays open while a spill refers to it.
type spillFile struct {
	vfs.File
	// spillFiles.mutex protects referenceCount. The writer of the file owns sizeBytes.
	referenceCount int
	sizeBytes      int64
}

// spillFiles owns the disk space of a Hub. One goroutine at a time may call acquireFile, appendData and extendFile.
type spillFiles struct {
	createFile    func() (vfs.File, error)
	getSpareBytes func() int64

	// mutex protects the fields below.
	mutex sync.Mutex
	// newest receives the next spill, unless it is nil or full.
	newest    *spillFile
	sizeBytes int64
}

func (f *spillFiles) getSizeBytes() int64 {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return f.sizeBytes
}

func (f *spillFiles) checkSpace(addedBytes int) error {
	if f.getSizeBytes()+int64(addedBytes) > f.getSpareBytes()/spillShareDivisor {
		return errNoSpillSpace
	}
	return nil
}

// acquireFile returns the file for the next spill. The caller passes it to releaseFile.
func (f *spillFiles) acquireFile() (*spillFile, error) {
	f.mutex.Lock()
	if file := f.newest; file != nil && file.sizeBytes < spillFileBytes {
		defer f.mutex.Unlock()
		file.referenceCount++
		return file, nil
	}
	f.mutex.Unlock()
	created, err := f.createFile()
	if err != nil {
		return nil, err
	}
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.newest = &spillFile{File: created, referenceCount: 1}
	return f.newest, nil
}

func (f *spillFiles) appendData(file *spillFile, data []byte) error {
	writtenBytes, err := file.Write(data)
	f.extendFile(file, int64(writtenBytes))
	return err
}

func (f *spillFiles) extendFile(file *spillFile, addedBytes int64) {
	file.sizeBytes += addedBytes
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.sizeBytes += addedBytes
}

// releaseFile can block while the file system frees the space.
func (f *spillFiles) releaseFile(file *spillFile) {
	f.mutex.Lock()
	file.referenceCount--
	isUnused := file.referenceCount == 0
	if isUnused {
		f.sizeBytes -= file.sizeBytes
		if f.newest == file {
			f.newest = nil
		}
	}
	f.mutex.Unlock()
	if isUnused {
		_ = file.Close() // Nothing needs its contents.
	}
}
