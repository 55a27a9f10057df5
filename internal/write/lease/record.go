package lease

import (
	"encoding/binary"
	"errors"
	"fmt"

	"levee.example/levee/internal/storage/mvcc"
)

const (
	recordFormatVersion = 1
	recordKeySizeBytes  = 8
	recordSizeBytes     = 1 + 8 + 8
)

// Grant identifies one grant of a lease. A client may grant an ID again after
// its removal, and a delayed removal must not affect the new lease.
type Grant struct {
	ID mvcc.LeaseID
	// LogIndex is the index of the entry that granted the lease. It is 0 for an imported lease.
	LogIndex uint64
}

// Record is the replicated state of a lease. Its keys are rows of the store's index.
type Record struct {
	Grant
	TTLSeconds int64
}

func encodeRecordKey(id mvcc.LeaseID) []byte {
	return binary.BigEndian.AppendUint64(make([]byte, 0, recordKeySizeBytes), uint64(id))
}

// EncodeRecord returns the row of mvcc.TableLeases that holds record.
func EncodeRecord(record Record) (key, value []byte) {
	value = append(make([]byte, 0, recordSizeBytes), recordFormatVersion)
	value = binary.BigEndian.AppendUint64(value, uint64(record.TTLSeconds))
	return encodeRecordKey(record.ID), binary.BigEndian.AppendUint64(value, record.LogIndex)
}

func decodeRecord(key, value []byte) (Record, error) {
	if len(key) != recordKeySizeBytes || len(value) != recordSizeBytes || value[0] != recordFormatVersion {
		return Record{}, fmt.Errorf("lease record with key %x and value %x is not in format version %d", key, value, recordFormatVersion)
	}
	return Record{
		Grant:      Grant{ID: mvcc.LeaseID(binary.BigEndian.Uint64(key)), LogIndex: binary.BigEndian.Uint64(value[9:])},
		TTLSeconds: int64(binary.BigEndian.Uint64(value[1:])),
	}, nil
}

// WriteRecord stores record.
func WriteRecord(writer *mvcc.Writer, record Record) {
	key, value := EncodeRecord(record)
	writer.SetRecord(mvcc.TableLeases, key, value)
}

// DeleteRecord removes the record of the lease id.
func DeleteRecord(writer *mvcc.Writer, id mvcc.LeaseID) {
	writer.DeleteRecord(mvcc.TableLeases, encodeRecordKey(id))
}

// VisitRecords calls visit for each lease in store. visit must not call the store.
func VisitRecords(store *mvcc.Store, visit func(Record)) error {
	var decodeErr error
	err := store.VisitRecords(mvcc.TableLeases, func(key, value []byte) bool {
		var record Record
		if record, decodeErr = decodeRecord(key, value); decodeErr == nil {
			visit(record)
		}
		return decodeErr == nil
	})
	return errors.Join(err, decodeErr)
}
