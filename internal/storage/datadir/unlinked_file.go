package datadir

import (
	"errors"

	"github.com/cockroachdb/pebble/v2/vfs"

	"levee.example/levee/internal/base/diskio"
)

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
	return file, nil
}
