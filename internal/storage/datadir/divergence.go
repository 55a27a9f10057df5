package datadir

import (
	"errors"
	"os"

	"levee.example/levee/internal/base/diskio"
)

const divergenceMarkerName = "diverged"

// MarkDiverged durably records that the data differs from that of the other members. The file holds description for the operator.
func (d *Directory) MarkDiverged(description string) error {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return diskio.ReplaceFile(d.fs, d.getPath(divergenceMarkerName), []byte(description+"\n"))
}

// IsMarkedDiverged reports whether MarkDiverged was ever called on this directory.
func (d *Directory) IsMarkedDiverged() (bool, error) {
	_, err := d.fs.Stat(d.getPath(divergenceMarkerName))
	if errors.Is(err, os.ErrNotExist) {
		return false, nil
	}
	return err == nil, err
}
