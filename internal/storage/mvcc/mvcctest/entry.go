package mvcctest

import (
	"encoding/binary"
	"encoding/json"
	"fmt"

	"levee.example/levee/internal/base/version"
	"levee.example/levee/internal/storage/mvcc"
	"levee.example/levee/internal/storage/raftlog"
)

// Kind selects the Writer method of an Operation.
type Kind int

// The kinds of Operation.
const (
	KindPut Kind = iota
	// KindPutKeepingValue does nothing if the key is not live.
	KindPutKeepingValue
	KindDeleteRange
	KindDeleteLeaseKeys
	KindCompact
	KindUpgradeFormat
)

// Operation is one step of a transaction.
type Operation struct {
	Kind     Kind
	Key      []byte
	Value    []byte `json:"-"`
	Lease    mvcc.LeaseID
	Range    mvcc.KeyRange
	Revision mvcc.Revision
}

// NewPut returns a Put without a lease.
func NewPut(key, value []byte) Operation { return Operation{Kind: KindPut, Key: key, Value: value} }

// NewDelete returns the deletion of one key.
func NewDelete(key []byte) Operation { return NewDeleteRange(mvcc.NewKeyRange(key, nil)) }

// NewDeleteRange returns the deletion of the keys in r.
func NewDeleteRange(r mvcc.KeyRange) Operation { return Operation{Kind: KindDeleteRange, Range: r} }

// loggedOperation has the reference of its value, with a Position relative to the entry's data.
type loggedOperation struct {
	Operation
	Reference mvcc.ValueReference
}

// encodeEntry returns the encoded values, the transactions as JSON, and the offset of the JSON.
func encodeEntry(transactions [][]Operation) ([]byte, error) {
	var data []byte
	logged := make([][]loggedOperation, len(transactions))
	for index, operations := range transactions {
		for _, operation := range operations {
			start := len(data)
			data = mvcc.EncodeValue(data, operation.Value)
			reference := mvcc.ValueReference{Position: raftlog.Position(start), EncodedSizeBytes: len(data) - start, SizeBytes: len(operation.Value)}
			logged[index] = append(logged[index], loggedOperation{Operation: operation, Reference: reference})
		}
	}
	description, err := json.Marshal(logged)
	return binary.LittleEndian.AppendUint32(append(data, description...), uint32(len(data))), err
}

// ApplyEntry executes an entry that a Fixture logged, without committing writer.
func ApplyEntry(writer *mvcc.Writer, entry raftlog.StoredEntry) error {
	end := len(entry.Data) - 4
	var transactions [][]loggedOperation
	if err := json.Unmarshal(entry.Data[binary.LittleEndian.Uint32(entry.Data[end:]):end], &transactions); err != nil {
		return err
	}
	var keys [][]byte
	for _, operations := range transactions {
		for _, operation := range operations {
			keys = append(keys, operation.Key)
		}
	}
	writer.StartPrefetch(keys)
	for _, operations := range transactions {
		var deleted mvcc.DeletedCount
		for _, operation := range operations {
			operation.Reference.Checksum = mvcc.GetEncodedValueChecksum(entry.Data[operation.Reference.Position:])
			operation.Reference.Position += entry.DataPosition
			if err := applyOperation(writer, &operation, &deleted); err != nil {
				return fmt.Errorf("apply entry %d: %w", entry.GetIndex(), err)
			}
		}
		writer.EndRevision()
	}
	return nil
}

// applyOperation takes the count of the transaction's last deletion in deleted.
func applyOperation(writer *mvcc.Writer, operation *loggedOperation, deleted *mvcc.DeletedCount) (err error) {
	if err := writer.CompleteCount(deleted); err != nil {
		return err
	}
	switch operation.Kind {
	case KindPut:
		_, _, err = writer.Put(operation.Key, operation.Reference, operation.Lease)
	case KindPutKeepingValue:
		var isLive bool
		if _, isLive, err = writer.GetVersion(operation.Key); isLive {
			_, err = writer.PutKeepingValue(operation.Key, operation.Lease)
		}
	case KindDeleteRange:
		*deleted, err = writer.DeleteRange(operation.Range)
	case KindDeleteLeaseKeys:
		*deleted, err = writer.DeleteLeaseKeys(operation.Lease)
	case KindUpgradeFormat:
		err = writer.UpgradeFormat(version.MaxFormat)
	case KindCompact:
		err = writer.Compact(operation.Revision)
	}
	return err
}
