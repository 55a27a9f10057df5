package backup

import "os"

// DenySnapshotCopy makes Extract assume that a copy of the snapshot does not fit on the disk.
func (o *ExtractOptions) DenySnapshotCopy() { o.freeBytes = 1 }

// RemoveHistoryID rewrites the segment at path without its history ID, as release 0.4.0 writes it.
func RemoveHistoryID(path string) error {
	return editSegmentRecord(path, func(record *segmentRecord) { record.HistoryID = 0 })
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
