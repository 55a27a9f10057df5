package mvcc

import (
	"encoding/binary"
	"fmt"

	"github.com/cespare/xxhash/v2"

	"levee.example/levee/internal/base/version"
)

// StateHash chains every change that the Writer has made since the store reached version.Format2. It is
// equal on all members at one applied index: it covers no log position, batch boundary or background work.
// docs/internals/formats/store.md specifies it, and a change of its inputs needs a new cluster format version.
type StateHash uint64

func (h StateHash) String() string { return fmt.Sprintf("%016x", uint64(h)) }

// changeKind separates the inputs of the StateHash. The values are part of the format.
type changeKind byte

const (
	changeEvent           changeKind = 1
	changeValue           changeKind = 2
	changeSetRecord       changeKind = 3
	changeDeleteRecord    changeKind = 4
	changeRevisions       changeKind = 5
	changeSharedValue     changeKind = 6
	changePendingDeletion changeKind = 7
)

// GetStateHash returns the hash at the last Commit. It takes no lock.
func (s *Store) GetStateHash() StateHash { return s.engine.Load().published.Load().stateHash }

// GetStateHash returns the hash that includes the uncommitted changes.
func (w *Writer) GetStateHash() StateHash { return w.state.stateHash }

func (w *Writer) hashChange(kind changeKind, data []byte, fields ...uint64) {
	if w.state.format < version.Format2 {
		return
	}
	input := append(binary.LittleEndian.AppendUint64(w.hashInput[:0], uint64(w.state.stateHash)), byte(kind))
	for _, field := range fields {
		input = binary.LittleEndian.AppendUint64(input, field)
	}
	input = append(input, data...)
	w.hashInput, w.state.stateHash = input, StateHash(xxhash.Sum64(input))
}

// hashEvent includes the superseded version, so a write also exposes an earlier difference in its key's rows.
func (w *Writer) hashEvent(event *storedEvent) {
	v := &event.Version
	w.hashChange(changeEvent, v.Key, uint64(v.Sequence.Revision), uint64(v.Sequence.SubRevision), uint64(v.CreateRevision),
		uint64(v.VersionNumber), uint64(v.Lease), uint64(v.ValueSizeBytes), uint64(event.superseded.Revision))
}

func (w *Writer) hashRevisions() {
	w.hashChange(changeRevisions, nil, uint64(w.state.revision), uint64(w.state.compactedRevision))
}

// GetEncodedValueChecksum returns the checksum that EncodeValue has stored in encoded, or 0 if encoded is too short to have one.
func GetEncodedValueChecksum(encoded []byte) uint32 {
	if len(encoded) < valueChecksumSizeBytes {
		return 0
	}
	return binary.LittleEndian.Uint32(encoded)
}
