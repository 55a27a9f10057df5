package datadir

import (
	"errors"
	"os"
	"time"

	"levee.example/levee/internal/base/diskio"
)

const (
	// UncomparedMarkerName is an empty file in a store whose contents no majority has confirmed since its migration.
	// Snapshots and backups include it.
	UncomparedMarkerName = "uncompared"
	// uncomparedCopyMarkerName is an empty file in a generation that came from a snapshot with UncomparedMarkerName.
	uncomparedCopyMarkerName = "uncompared-copy"
	// comparedMarkerName is an empty file in a generation. Its modification time is that of the last MarkCompared.
	comparedMarkerName = "compared"
)

// ComparisonState tells whether the contents of a generation must be compared with those of the other members.
type ComparisonState struct {
	Generation   Generation
	IsUncompared bool
	// IsCopy means that the contents may have come from another member, and that no majority has confirmed them since.
	IsCopy bool
	// ComparedTime is that of the last MarkCompared, or zero.
	ComparedTime time.Time
}

// GetComparisonState describes the active generation.
func (d *Directory) GetComparisonState() (state ComparisonState, err error) {
	state.Generation = d.GetGeneration()
	if state.IsUncompared, err = d.isUncompared(state.Generation); state.IsUncompared {
		state.IsCopy, err = d.hasMarker(d.fs.PathJoin(state.Generation.Path, uncomparedCopyMarkerName))
	}
	if err != nil || state.IsUncompared {
		return state, err
	}
	marker, err := d.fs.Stat(d.fs.PathJoin(state.Generation.Path, comparedMarkerName))
	if errors.Is(err, os.ErrNotExist) {
		// A snapshot or a restore never creates the first generation.
		state.IsCopy = state.Generation != d.newGeneration(generationPrefix, 1)
		return state, nil
	} else if err == nil {
		state.ComparedTime = marker.ModTime()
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

// MarkCompared durably clears IsUncompared and IsCopy of generation, and sets ComparedTime.
func (d *Directory) MarkCompared(generation Generation) error {
	if err := diskio.ReplaceFile(d.fs, d.fs.PathJoin(generation.Path, comparedMarkerName), nil); err != nil {
		return err
	}
	if err := errors.Join(d.fs.RemoveAll(d.fs.PathJoin(generation.StorePath, UncomparedMarkerName)), diskio.SyncDirectory(d.fs, generation.StorePath)); err != nil {
		return err
	}
	return d.fs.RemoveAll(d.fs.PathJoin(generation.Path, uncomparedCopyMarkerName))
}
