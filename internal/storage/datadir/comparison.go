package datadir

import (
	"errors"

	"levee.example/levee/internal/base/diskio"
)

const (
	// UncomparedMarkerName is an empty file in a store whose contents no majority has confirmed since its migration.
	// Snapshots and backups include it.
	UncomparedMarkerName = "uncompared"
	// uncomparedCopyMarkerName is an empty file in a generation that came from a snapshot with UncomparedMarkerName.
	uncomparedCopyMarkerName = "uncompared-copy"
)

// ComparisonState tells whether the contents of a generation must be compared with those of the other members.
type ComparisonState struct {
	Generation   Generation
	IsUncompared bool
	// IsCopy means that the uncompared contents came from another member.
	IsCopy bool
}

// GetComparisonState describes the active generation.
func (d *Directory) GetComparisonState() (state ComparisonState, err error) {
	state.Generation = d.GetGeneration()
	if state.IsUncompared, err = d.isUncompared(state.Generation); state.IsUncompared {
		state.IsCopy, err = d.hasMarker(d.fs.PathJoin(state.Generation.Path, uncomparedCopyMarkerName))
	}
	return state, err
}

func (d *Directory) isUncompared(generation Generation) (bool, error) {
	return d.hasMarker(d.fs.PathJoin(generation.StorePath, UncomparedMarkerName))
}

// MarkUncomparedCopy durably sets IsCopy for staged, which is another member's snapshot, if it is uncompared.
func (d *Directory) MarkUncomparedCopy(staged Generation) error {
	if isUncompared, err := d.isUncompared(staged); !isUncompared {
		return err
	}
	return diskio.ReplaceFile(d.fs, d.fs.PathJoin(staged.Path, uncomparedCopyMarkerName), nil)
}

// MarkCompared durably clears IsUncompared and IsCopy of generation.
func (d *Directory) MarkCompared(generation Generation) error {
	if err := errors.Join(d.fs.RemoveAll(d.fs.PathJoin(generation.StorePath, UncomparedMarkerName)), diskio.SyncDirectory(d.fs, generation.StorePath)); err != nil {
		return err
	}
	return d.fs.RemoveAll(d.fs.PathJoin(generation.Path, uncomparedCopyMarkerName))
}
