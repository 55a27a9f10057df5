package backup

import (
	"bytes"
	"io"
	"os"
)

// DenySnapshotCopy makes Extract assume that a copy of the snapshot does not fit on the disk.
func (o *ExtractOptions) DenySnapshotCopy() { o.freeBytes = 1 }

// RemoveHistoryID rewrites the segment at path without its history ID, as release 0.4.0 writes it.
func RemoveHistoryID(path string) error {
	content, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	var record segmentRecord
	body, err := decodeRecord(io.NewSectionReader(bytes.NewReader(content), 0, int64(len(content))), &record)
	if err != nil {
		return err
	}
	record.HistoryID = 0
	encoded, err := encodeRecord(record)
	if err != nil {
		return err
	}
	return os.WriteFile(path, append(content[:body.Size()], encoded...), 0o600)
}
