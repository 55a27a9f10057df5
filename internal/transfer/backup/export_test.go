package backup

import (
	"context"
	"errors"
	"os"
	"slices"
	"time"

	"levee.example/levee/internal/storage/mvcc"
	"levee.example/levee/internal/transfer/backup/objectstore"
	"levee.example/levee/internal/write/changes"
)

// DenySnapshotCopy makes Extract assume that a copy of the snapshot does not fit on the disk.
func (o *ExtractOptions) DenySnapshotCopy() { o.freeBytes = 1 }

// RemoveHistoryID rewrites the segment at path without its history ID, as release 0.4.0 writes it.
func RemoveHistoryID(path string) error {
	return editSegmentRecord(path, func(record *segmentRecord) { record.HistoryID = 0 })
}

// RemoveListings rewrites the segment at path without the evidence of listings and the start times of reads, as release 0.4.0 writes it.
func RemoveListings(path string) error {
	return editSegmentRecord(path, func(record *segmentRecord) {
		record.ConfirmedRevision, record.AllLeasesSince = 0, 0
		for index := range record.TimeMarks {
			record.TimeMarks[index].StartTime = time.Time{}
		}
	})
}

// RemoveTimeMarks rewrites the segment at path as one during which no read of the revision has ended.
func RemoveTimeMarks(path string) error {
	return editSegmentRecord(path, func(record *segmentRecord) { record.TimeMarks = nil })
}

// CopyIDs gives the segment at path the cluster ID and the history ID of that at sourcePath.
func CopyIDs(path, sourcePath string) error {
	var source segmentRecord
	if err := editSegmentRecord(sourcePath, func(record *segmentRecord) { source = *record }); err != nil {
		return err
	}
	return editSegmentRecord(path, func(record *segmentRecord) { record.ClusterID, record.HistoryID = source.ClusterID, source.HistoryID })
}

func editSegmentRecord(path string, edit func(*segmentRecord)) error {
	content, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	var record segmentRecord
	body, err := decodeRecord(newSection(content), &record)
	if err != nil {
		return err
	}
	edit(&record)
	encoded, err := encodeRecord(record)
	if err != nil {
		return err
	}
	return os.WriteFile(path, append(content[:body.Size()], encoded...), 0o600)
}

// CountLeasesWithoutOwner counts the leases of which a segment has the TTL, while neither it nor an earlier one has the owner.
func CountLeasesWithoutOwner(ctx context.Context, store objectstore.Store, directory string) (count int, _ error) {
	archive, err := readCatalog(ctx, store)
	hasOwner := map[mvcc.LeaseID]bool{}
	for _, index := range archive.segmentIndexes {
		var ids []mvcc.LeaseID
		err = errors.Join(err, readSegment(ctx, store, directory, index, func(s *segment) error {
			return s.visitChanges(func(change changes.Change) error {
				if change.Kind == changes.SetLease {
					ids, hasOwner[change.Lease] = append(ids, change.Lease), hasOwner[change.Lease] || len(change.Key) > 0
				}
				return nil
			})
		}))
		count += len(slices.DeleteFunc(ids, func(id mvcc.LeaseID) bool { return hasOwner[id] }))
	}
	return count, err
}

// ReadHeadTimes returns the times between which a running command replaces the head.
func ReadHeadTimes(ctx context.Context, store objectstore.Store) (writeTime, dueTime time.Time, _ error) {
	archive, err := readCatalog(ctx, store)
	return archive.head.WriteTime, archive.head.DueTime, err
}
