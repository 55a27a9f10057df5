package snapshot

import (
	"bytes"
	"context"
	"encoding/binary"

	"github.com/cespare/xxhash/v2"
	"go.etcd.io/etcd/api/v3/mvccpb"

	"levee.example/levee/internal/storage/mvcc"
	"levee.example/levee/internal/transfer/snapshot/etcdfile"
)

// KeyState is the last event of a key up to some revision.
type KeyState struct {
	Key       []byte
	Revision  mvcc.Revision
	IsDeleted bool
	// The other fields describe a Put. Digest is the result of ComputeDigest.
	Digest         uint64
	CreateRevision mvcc.Revision
	Version        int64
}

// sortedEvent is the value of a key's row in the sort. A later event has a greater encoding.
type sortedEvent struct {
	Sequence  mvcc.Sequence
	IsDeleted bool
	Digest    uint64

	CreateRevision mvcc.Revision
	Version        int64
}

// ComputeDigest returns a hash of all fields of keyValue except the key.
func ComputeDigest(keyValue *mvccpb.KeyValue) uint64 {
	fields := binary.BigEndian.AppendUint64(make([]byte, 0, 40), xxhash.Sum64(keyValue.Value))
	for _, field := range [...]int64{keyValue.CreateRevision, keyValue.ModRevision, keyValue.Version, keyValue.Lease} {
		fields = binary.BigEndian.AppendUint64(fields, uint64(field))
	}
	return xxhash.Sum64(fields)
}

// VisitKeyStates calls visit, in key order, for each key that has an event in file up to revision. It sorts in memoryBytes and a new file at sortPath.
func VisitKeyStates(ctx context.Context, file *etcdfile.File, revision mvcc.Revision, sortPath string, memoryBytes int64, visit func(KeyState) error) error {
	var lastKey, lastEvent []byte
	visitLastKey := func() error {
		var event sortedEvent
		if lastKey == nil {
			return nil
		} else if _, err := binary.Decode(lastEvent, binary.BigEndian, &event); err != nil {
			return err
		}
		return visit(KeyState{Key: lastKey, Revision: event.Sequence.Revision, IsDeleted: event.IsDeleted, Digest: event.Digest, CreateRevision: event.CreateRevision, Version: event.Version})
	}
	err := sortRows(ctx, sortPath, memoryBytes, func(addRow rowFunc) error {
		return file.VisitEvents(func(event etcdfile.Event) error {
			if event.Sequence.Revision > revision || ctx.Err() != nil {
				return ctx.Err()
			}
			encoded, err := binary.Append(nil, binary.BigEndian, sortedEvent{
				Sequence: event.Sequence, IsDeleted: event.IsDelete, Digest: ComputeDigest(event.KeyValue),
				CreateRevision: mvcc.Revision(event.KeyValue.CreateRevision), Version: event.KeyValue.Version,
			})
			if err != nil {
				return err
			}
			return addRow(event.KeyValue.Key, encoded)
		})
	}, func(key, event []byte) (err error) {
		if !bytes.Equal(key, lastKey) {
			err = visitLastKey()
			lastKey, lastEvent = key, event
		} else if bytes.Compare(event, lastEvent) > 0 {
			lastEvent = event
		}
		return err
	})
	if err != nil {
		return err
	}
	return visitLastKey()
}
