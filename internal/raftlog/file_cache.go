package raftlog

import (
	"container/list"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"

	"levee.example/levee/internal/diskio"
)

// fileCache keeps the most recently read segments open. It has at most limit
// files, plus one for each read in progress.
type fileCache struct {
	fs    vfs.FS
	limit int

	mutex sync.Mutex // Never held during I/O.
	files map[*segment]*list.Element
	// order has *openFile values, the most recently used one first.
	order list.List
}

type openFile struct {
	vfs.File
	segment *segment
	// referenceCount counts the readers and the cache. The file closes at zero.
	referenceCount int
}

// acquireFile returns the file of s, which the caller passes to release. The file
// stays readable if s is deleted meanwhile.
func (c *fileCache) acquireFile(s *segment) (*openFile, error) {
	c.mutex.Lock()
	if element, isOpen := c.files[s]; isOpen {
		c.order.MoveToFront(element)
		file := element.Value.(*openFile)
		file.referenceCount++
		c.mutex.Unlock()
		return file, nil
	}
	c.mutex.Unlock()

	opened, err := c.fs.Open(s.path)
	if err != nil {
		return nil, err
	}
	file := &openFile{File: opened, segment: s, referenceCount: 1}
	var evicted *openFile
	c.mutex.Lock()
	if _, isOpen := c.files[s]; !isOpen && !s.isRetired.Load() {
		file.referenceCount++
		c.files[s] = c.order.PushFront(file)
		if len(c.files) > c.limit {
			evicted = c.removeLocked(c.order.Back())
		}
	}
	c.mutex.Unlock()
	if evicted != nil {
		c.releaseFile(evicted)
	}
	return file, nil
}

func (c *fileCache) releaseFile(file *openFile) {
	c.mutex.Lock()
	file.referenceCount--
	isUnused := file.referenceCount == 0
	c.mutex.Unlock()
	if isUnused {
		diskio.CloseReadOnlyFile(file.File)
	}
}

// retireSegment closes the file of s after the reads in progress, and stops caching it.
func (c *fileCache) retireSegment(s *segment) {
	s.isRetired.Store(true)
	c.mutex.Lock()
	element, isOpen := c.files[s]
	if !isOpen {
		c.mutex.Unlock()
		return
	}
	file := c.removeLocked(element)
	c.mutex.Unlock()
	c.releaseFile(file)
}

func (c *fileCache) removeLocked(element *list.Element) *openFile {
	file := c.order.Remove(element).(*openFile)
	delete(c.files, file.segment)
	return file
}
