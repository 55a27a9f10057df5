package apply

import (
	"encoding/binary"
	"fmt"

	"levee.example/levee/internal/storage/mvcc"
	"levee.example/levee/internal/write/changes"
)

// stagedPutMarker precedes the change in the record of a changes.StagePut. No changes.KeyList starts with it.
const stagedPutMarker = 0

// recordReader is an mvcc.Store or an mvcc.Writer.
type recordReader interface {
	GetRecord(table mvcc.Table, key []byte) (value []byte, exists bool, err error)
}

func encodeStagedPut(change changes.Change) []byte {
	return changes.Batch{stagedPutMarker}.Append(change)
}

// visitStagedPut calls visit if record is a result of encodeStagedPut.
func visitStagedPut(record []byte, visit func(changes.Change) error) error {
	if len(record) == 0 || record[0] != stagedPutMarker {
		return nil
	}
	return changes.Batch(record[1:]).Visit(func(change changes.Change, _ int) error { return visit(change) })
}

func encodeAuthPartKey(offset int64) []byte {
	return binary.BigEndian.AppendUint64([]byte("auth"), uint64(offset))
}

// visitAuthParts calls visit with each changes.StageAuth of the unbroken sequence from offset zero on.
func visitAuthParts(records recordReader, visit func(key, part []byte)) error {
	for offset := int64(0); ; {
		key := encodeAuthPartKey(offset)
		part, exists, err := records.GetRecord(tableFollow, key)
		if !exists {
			return err
		}
		visit(key, part)
		offset += int64(len(part))
	}
}

func deleteAuthParts(writer *mvcc.Writer) {
	// Commit returns the error of a read.
	_ = visitAuthParts(writer, func(key, _ []byte) { writer.DeleteRecord(tableFollow, key) })
}

// ResolveStagedAuth returns batch, or the whole changes.SetAuth if batch is one that takes staged parts. The rejection reports parts that are no dump.
func ResolveStagedAuth(records recordReader, batch changes.Batch) (_ changes.Batch, rejection, err error) {
	sizeBytes, isStagedAuth := batch.GetStagedAuthBytes()
	if !isStagedAuth {
		return batch, nil, nil
	}
	change := changes.Change{Kind: changes.SetAuth}
	if err := visitAuthParts(records, func(_, part []byte) { change.Value = append(change.Value, part...) }); err != nil {
		return nil, nil, err
	} else if int64(len(change.Value)) != sizeBytes {
		return nil, fmt.Errorf("%w: %d bytes of users and roles are staged, expected %d", changes.ErrMalformed, len(change.Value), sizeBytes), nil
	}
	_, rejection = change.DecodeAuth()
	return changes.Batch(nil).Append(change), rejection, nil
}
