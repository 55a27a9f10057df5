package datadir

import (
	"errors"
	"io"
	"os"
	"strconv"

	"levee.example/levee/internal/base/diskio"
)

const (
	divergenceMarkerName = "diverged"
	disputeMarkerName    = "disputed"
	// copyMarkerName is in a generation, and holds the index of its snapshot.
	copyMarkerName = "unconfirmed"
)

// MarkDiverged durably records that the data differs from that of the other members. The file holds description for the operator.
func (d *Directory) MarkDiverged(description string) error {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return diskio.ReplaceFile(d.fs, d.getPath(divergenceMarkerName), []byte(description+"\n"))
}

// IsMarkedDiverged reports whether MarkDiverged was ever called on this directory.
func (d *Directory) IsMarkedDiverged() (bool, error) {
	return d.hasMarker(d.getPath(divergenceMarkerName))
}

// SetDisputed records whether the voters disagree on the data.
func (d *Directory) SetDisputed(isDisputed bool) error {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if isDisputed {
		return diskio.ReplaceFile(d.fs, d.getPath(disputeMarkerName), nil)
	}
	return errors.Join(d.fs.RemoveAll(d.getPath(disputeMarkerName)), diskio.SyncDirectory(d.fs, d.path))
}

// IsMarkedDisputed returns the last argument of SetDisputed.
func (d *Directory) IsMarkedDisputed() (bool, error) {
	return d.hasMarker(d.getPath(disputeMarkerName))
}

// MarkUnconfirmedCopy durably records that staged is another member's snapshot at index.
func (d *Directory) MarkUnconfirmedCopy(staged Generation, index uint64) error {
	return diskio.ReplaceFile(d.fs, d.fs.PathJoin(staged.Path, copyMarkerName), strconv.AppendUint(nil, index, 10))
}

// IsUnconfirmedCopy reports whether the active generation has the record of MarkUnconfirmedCopy.
func (d *Directory) IsUnconfirmedCopy() (bool, error) {
	return d.hasMarker(d.fs.PathJoin(d.GetGeneration().Path, copyMarkerName))
}

// ConfirmCopy removes that record, unless the snapshot is newer than confirmedIndex.
func (d *Directory) ConfirmCopy(confirmedIndex uint64) error {
	path := d.fs.PathJoin(d.GetGeneration().Path, copyMarkerName)
	file, err := d.fs.Open(path)
	if errors.Is(err, os.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	defer diskio.CloseReadOnlyFile(file)
	contents, err := io.ReadAll(file)
	if err != nil {
		return err
	}
	if snapshotIndex, err := strconv.ParseUint(string(contents), 10, 64); err == nil && snapshotIndex > confirmedIndex {
		return nil
	}
	return d.fs.RemoveAll(path)
}

func (d *Directory) hasMarker(path string) (bool, error) {
	_, err := d.fs.Stat(path)
	if errors.Is(err, os.ErrNotExist) {
		return false, nil
	}
	return err == nil, err
}
