package datadir

import (
	"errors"

	"github.com/cockroachdb/pebble/v2/vfs"

	"levee.example/levee/internal/base/diskio"
)

// maxDirtyBytes bounds the part of an unlinkedFile that the kernel cannot evict from the page cache.
const maxDirtyBytes = 2 << 20

type unlinkedFile struct {
	vfs.File
	dirtyBytes int
}

func (f *unlinkedFile) Write(data []byte) (int, error) {
	writtenBytes, err := f.File.Write(data)
	if f.dirtyBytes += writtenBytes; err == nil && f.dirtyBytes >= maxDirtyBytes {
		f.dirtyBytes, err = 0, f.SyncData()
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
