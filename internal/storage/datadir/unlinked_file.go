package datadir

import (
	"errors"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"

	"levee.example/levee/internal/base/diskio"
)

// maxDirtyBytes bounds the part of an unlinkedFile that the kernel cannot evict from the page cache.
const maxDirtyBytes = 2 << 20

type unlinkedFile struct {
	vfs.File
	// dirtyBytes is atomic, because calls of WriteAt may be concurrent.
	dirtyBytes atomic.Int64
}

func (f *unlinkedFile) Write(data []byte) (int, error) { return f.limitDirtyBytes(f.File.Write(data)) }

func (f *unlinkedFile) WriteAt(data []byte, offsetBytes int64) (int, error) {
	return f.limitDirtyBytes(f.File.WriteAt(data, offsetBytes))
}

// limitDirtyBytes takes and returns the results of a write.
func (f *unlinkedFile) limitDirtyBytes(writtenBytes int, err error) (int, error) {
	if f.dirtyBytes.Add(int64(writtenBytes)) >= maxDirtyBytes && err == nil {
		err = f.SyncData()
		f.dirtyBytes.Store(0)
		diskio.DropPageCache(f.File, 0, 0)
	}
	return writtenBytes, err
}

// CreateUnlinkedFile returns an empty file without a name, whose space is freed when it is closed or the process ends.
func (d *Directory) CreateUnlinkedFile() (vfs.File, error) {
	d.mutex.Lock()
	d.temporaryCount++
	path := d.getPath(formatName(temporaryPrefix, d.temporaryCount))
	d.mutex.Unlock()
	file, err := d.fs.Create(path, diskio.WriteCategoryOptional)
	if err != nil {
		return nil, err
	}
	if err := d.fs.Remove(path); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return &unlinkedFile{File: file}, nil
}
