package keyindex

import (
	"encoding/binary"
	"fmt"
	"math"

	"levee.example/levee/internal/storage/mvcc/keyspace"
)

// VersionsPerRow is part of the format. A write rewrites half as many on average, and compaction deletes one row for as many.
const VersionsPerRow = 8

// Kind says what an event does to the rows of its key.
type Kind uint8

const (
	// Creation is a Put of a key that is not live.
	Creation Kind = iota
	// Update adds a version to the current row.
	Update
	// Rollover turns the current row into a history row, and starts a new one.
	Rollover
	// Deletion turns the current row into a deleted row. The key must be live.
	Deletion
)

// GetUpdateKind returns the Kind of a Put of a live key.
func GetUpdateKind(versionNumber int64) Kind {
	if (versionNumber-1)%VersionsPerRow == 0 {
		return Rollover
	}
	return Update
}

type change struct {
	Version
	kind Kind
}

// maxFieldsBytes limits Version.Fields.
const maxFieldsBytes = math.MaxUint8

// Batch collects changes for Index.Apply. The zero value is empty.
type Batch struct{ data []byte }

// Add appends a change. version.Fields is empty if and only if kind is Deletion.
func (b *Batch) Add(key []byte, kind Kind, version Version) {
	if len(version.Fields) > maxFieldsBytes || version.IsLive() == (kind == Deletion) {
		panic(fmt.Sprintf("change of kind %d at %s has %d bytes of fields", kind, version.Sequence, len(version.Fields)))
	}
	b.data = append(keyspace.AppendSequence(b.data, version.Sequence), byte(kind), byte(len(version.Fields)))
	b.data = append(append(binary.LittleEndian.AppendUint32(b.data, uint32(len(key))), version.Fields...), key...)
}

// GetSizeBytes returns 0 if b is empty.
func (b *Batch) GetSizeBytes() int { return len(b.data) }

func (b *Batch) reset() { b.data = b.data[:0] }

func decodeBatchEntry(data []byte) (key []byte, _ change, remaining []byte) {
	const headerBytes = keyspace.SequenceSizeBytes + 1 + 1 + 4
	header := data[keyspace.SequenceSizeBytes:headerBytes]
	keyOffset := headerBytes + int(header[1])
	end := keyOffset + int(binary.LittleEndian.Uint32(header[2:]))
	return data[keyOffset:end], change{Version{keyspace.DecodeSequence(data), data[headerBytes:keyOffset]}, Kind(header[0])}, data[end:]
}
