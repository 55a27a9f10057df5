package mvcc

import (
	"context"
	"errors"
)

const (
	// tombstoneOverheadBytes covers the fields of a tombstone's key row and of its event.
	tombstoneOverheadBytes = 80
	// detachmentOverheadBytes covers the deletion of a lease row.
	detachmentOverheadBytes = 24
)

// ErrDeletionTooLarge means that a deletion was refused, because a majority of the voters could not store its tombstones.
var ErrDeletionTooLarge = errors.New("database space exceeded: delete fewer keys at a time and compact in between, or add disk space")

// GetDeletionSizeBytes returns the disk space that deleting a live key takes until a later revision is
// compacted, if its rows do not compress.
func GetDeletionSizeBytes(key []byte, lease LeaseID) int64 {
	sizeBytes := 2*len(key) + tombstoneOverheadBytes
	if lease != NoLease {
		sizeBytes += len(key) + detachmentOverheadBytes
	}
	return int64(sizeBytes)
}

// DeletionSizes holds sums of GetDeletionSizeBytes.
type DeletionSizes struct {
	// LeasedBytes and UnleasedBytes count the live keys.
	LeasedBytes, UnleasedBytes int64
	// RetainedBytes counts the keys that the compaction revision deleted. Its events stay until the next compaction.
	RetainedBytes int64
}

// AddKey adds a live key.
func (s *DeletionSizes) AddKey(key []byte, lease LeaseID) {
	s.addLiveKeys(&Version{Key: key, Lease: lease}, 1)
}

func (s *DeletionSizes) addLiveKeys(version *Version, count int64) {
	if sizeBytes := count * GetDeletionSizeBytes(version.Key, version.Lease); version.Lease == NoLease {
		s.UnleasedBytes += sizeBytes
	} else {
		s.LeasedBytes += sizeBytes
	}
}

func (s *DeletionSizes) addCompactedEvent(event *storedEvent, compacted Revision) {
	if event.IsDelete && event.Version.Sequence.Revision == compacted {
		s.RetainedBytes += GetDeletionSizeBytes(event.Version.Key, NoLease)
	}
}

// addDeletionSizes applies event to the live keys of sizes.
func (e *engine) addDeletionSizes(sizes *DeletionSizes, event *storedEvent) error {
	if !event.IsDelete {
		sizes.addLiveKeys(&event.Version, 1)
	}
	return e.visitSuperseded(event, func(superseded *Version) { sizes.addLiveKeys(superseded, -1) })
}

// MeasureDeletionSizes returns the DeletionSizes as of the last Commit before the call, at the cost of MeasureDataSizeBytes.
// It returns only once the keys that no longer count have their tombstones.
func (s *Store) MeasureDeletionSizes(ctx context.Context) (sizes DeletionSizes, err error) {
	err = s.runTask(ctx, func(ctx context.Context, e *engine) error {
		if _, err := e.updateDataSize(ctx); err != nil {
			return err
		}
		measured := e.dataSize.Load()
		sizes = measured.deletion
		return e.expander.expandThrough(ctx, measured.added.Revision)
	})
	return sizes, err
}
