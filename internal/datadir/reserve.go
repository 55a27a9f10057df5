package datadir

import (
	"errors"
	"fmt"
	"os"

	"github.com/cockroachdb/pebble/v2/vfs"

	"levee.example/levee/internal/diskio"
)

const reserveName = "reserve"

// GetFreeBytes returns the free space of the directory's file system, or
// math.MaxInt64 if it has no fixed size.
func (d *Directory) GetFreeBytes() (int64, error) { return diskio.GetFreeBytes(d.fs, d.path) }

// MaintainReserve keeps a file that holds reserveSizeBytes of disk space while
// space is plentiful, and deletes it when the disk is nearly full, so that
// deletes and compaction can still write. Call it at start and then periodically.
// isDiskFull is true while the file is absent: refuse writes that add data.
func (d *Directory) MaintainReserve(reserveSizeBytes int64) (isDiskFull bool, err error) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	freeBytes, err := d.GetFreeBytes()
	if err != nil {
		return false, err
	}
	path := d.getPath(reserveName)
	_, err = d.fs.Stat(path)
	if err != nil && !errors.Is(err, os.ErrNotExist) {
		return false, err
	}
	hasReserve := err == nil
	switch needsReserve := shouldHoldReserve(hasReserve, freeBytes, reserveSizeBytes); {
	case needsReserve == hasReserve:
		return !hasReserve, nil
	case needsReserve:
		return false, d.createReserve(path, reserveSizeBytes)
	default:
		return true, d.fs.Remove(path)
	}
}

// shouldHoldReserve releases the reserve below one reserve of free space, which
// then leaves less than two, and takes it back above three.
func shouldHoldReserve(hasReserve bool, freeBytes, reserveSizeBytes int64) bool {
	if hasReserve {
		return freeBytes >= reserveSizeBytes
	}
	return freeBytes >= 3*reserveSizeBytes
}

func (d *Directory) createReserve(path string, sizeBytes int64) error {
	file, err := d.fs.Create(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	// Without fallocate the file stays empty, and only the free space threshold protects the disk.
	if err = file.Preallocate(0, sizeBytes); errors.Is(err, errors.ErrUnsupported) {
		err = nil
	}
	if err := errors.Join(err, file.Close()); err != nil {
		return errors.Join(fmt.Errorf("allocate %d bytes for %s: %w", sizeBytes, path, err), d.fs.Remove(path))
	}
	return nil
}
