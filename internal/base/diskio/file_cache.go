package diskio

import (
	"container/list"
	"errors"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// ErrFileRetired reports a read of a file after FileCache.RetireFile.
var ErrFileRetired = errors.New("file is retired")

// FileCache keeps the most recently read files open. It has at most limit
// descriptors, plus one for each read in progress. It is safe for concurrent use.
type FileCache struct {
	fs          vfs.FS
	limit       int
	openOptions []vfs.OpenOption

	// mutex also protects each CacheEntry and OpenFile. It is never held during I/O.
	mutex sync.Mutex
	// order has *OpenFile values, the most recently used one first.
	order list.List
}

// CacheEntry identifies one file in one FileCache. The zero value is ready.
type CacheEntry struct {
	// element is nil unless the cache holds a descriptor.
	element *list.Element
	// readerCount counts the calls of AcquireFile that have neither failed nor been released.
	readerCount int
	isRetired   bool
}

// OpenFile is a read-only descriptor from AcquireFile.
type OpenFile struct {
	vfs.File
	entry *CacheEntry
	// referenceCount counts the readers and the cache. The file closes at zero.
	referenceCount int
}

// NewFileCache returns an empty cache.
func NewFileCache(fs vfs.FS, limit int, openOptions ...vfs.OpenOption) *FileCache {
	return &FileCache{fs: fs, limit: limit, openOptions: openOptions}
}

// AcquireFile returns the file of entry, which is at path. The caller passes it to ReleaseFile.
// It stays readable if it is deleted meanwhile.
func (c *FileCache) AcquireFile(entry *CacheEntry, path string) (*OpenFile, error) {
	if file, err := c.addReader(entry); file != nil || err != nil {
		return file, err
	}
	opened, err := c.fs.Open(path, c.openOptions...)
	var evicted *OpenFile
	c.mutex.Lock()
	defer func() { c.unlockAndRelease(evicted) }()
	if err != nil {
		if entry.readerCount--; entry.isRetired {
			err = ErrFileRetired
		}
		return nil, err
	}
	file := &OpenFile{File: opened, entry: entry, referenceCount: 1}
	if entry.element == nil && !entry.isRetired {
		file.referenceCount++
		if entry.element = c.order.PushFront(file); c.order.Len() > c.limit {
			evicted = c.removeLocked(c.order.Back())
		}
	}
	return file, nil
}

// addReader returns nil if the caller must open the file.
func (c *FileCache) addReader(entry *CacheEntry) (file *OpenFile, err error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if entry.isRetired {
		return nil, ErrFileRetired
	}
	if entry.readerCount++; entry.element != nil {
		c.order.MoveToFront(entry.element)
		file = entry.element.Value.(*OpenFile)
		file.referenceCount++
	}
	return file, nil
}

// ReleaseFile ends a read.
func (c *FileCache) ReleaseFile(file *OpenFile) {
	c.mutex.Lock()
	file.entry.readerCount--
	c.unlockAndRelease(file)
}

// RetireFile refuses further reads of entry, and closes its file after those in progress. It reports whether there are any.
func (c *FileCache) RetireFile(entry *CacheEntry) (hasReaders bool) {
	var removed *OpenFile
	c.mutex.Lock()
	if entry.element != nil {
		removed = c.removeLocked(entry.element)
	}
	entry.isRetired, hasReaders = true, entry.readerCount > 0
	c.unlockAndRelease(removed)
	return hasReaders
}

// GetOpenFileCount returns the number of descriptors that stay open between reads.
func (c *FileCache) GetOpenFileCount() int {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.order.Len()
}

func (c *FileCache) removeLocked(element *list.Element) *OpenFile {
	file := c.order.Remove(element).(*OpenFile)
	file.entry.element = nil
	return file
}

// unlockAndRelease drops one reference to file, which may be nil.
func (c *FileCache) unlockAndRelease(file *OpenFile) {
	isUnused := false
	if file != nil {
		file.referenceCount--
		isUnused = file.referenceCount == 0
	}
	c.mutex.Unlock()
	if isUnused {
		CloseReadOnlyFile(file.File)
	}
}
