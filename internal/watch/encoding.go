package watch

import (
	"go.etcd.io/etcd/api/v3/mvccpb"
	"google.golang.org/protobuf/encoding/protowire"

	"levee.example/levee/internal/mvcc"
	"levee.example/levee/internal/wire"
)

// Field numbers of etcdserverpb.WatchResponse, ResponseHeader and mvccpb.Event.
const (
	responseHeaderField   = 1
	responseWatchIDField  = 2
	responseFragmentField = 7
	responseEventsField   = 11

	headerClusterIDField = 1
	headerMemberIDField  = 2
	headerRevisionField  = 3
	headerTermField      = 4

	eventTypeField     = 1
	eventKeyValueField = 2
	eventPreviousField = 3
)

// maxPrefixBytes bounds the result of appendResponsePrefix.
const maxPrefixBytes = 64

// Identity is the part of a response header that identifies the member.
type Identity struct{ ClusterID, MemberID, Term uint64 }

// appendResponsePrefix appends the fields of a WatchResponse that precede its events.
func appendResponsePrefix(buffer []byte, identity Identity, revision mvcc.Revision, watchID int64, isFragment bool) []byte {
	buffer = wire.AppendFieldPrefix(buffer, responseHeaderField, 0)
	headerIndex := len(buffer)
	buffer = wire.AppendVarintField(buffer, headerClusterIDField, identity.ClusterID)
	buffer = wire.AppendVarintField(buffer, headerMemberIDField, identity.MemberID)
	buffer = wire.AppendVarintField(buffer, headerRevisionField, revision)
	buffer = wire.AppendVarintField(buffer, headerTermField, identity.Term)
	buffer[headerIndex-1] = byte(len(buffer) - headerIndex) // At most 44, a one-byte varint.
	buffer = wire.AppendVarintField(buffer, responseWatchIDField, watchID)
	return wire.AppendVarintField(buffer, responseFragmentField, protowire.EncodeBool(isFragment))
}

// eventLayout holds the sizes of an encoded mvccpb.Event and of its key-values.
type eventLayout struct {
	bodyBytes, keyValueBytes int
	// previousBytes is 0 if prev_kv is absent.
	previousBytes int
}

// hasPreviousValue is false for a creation, as in etcd, even if the same
// revision deleted an earlier version of the key.
func hasPreviousValue(event *mvcc.Event) bool {
	return event.HasPrevious && event.Version.CreateRevision != event.Version.Sequence.Revision
}

func computeEventLayout(event *mvcc.Event, includesPrevious bool) eventLayout {
	layout := eventLayout{keyValueBytes: event.Version.GetEncodedSizeBytes(0)}
	layout.bodyBytes = wire.GetFieldSizeBytes(layout.keyValueBytes)
	if event.IsDelete {
		layout.bodyBytes += 2
	}
	if includesPrevious && hasPreviousValue(event) {
		layout.previousBytes = event.Previous.GetEncodedSizeBytes(0)
		layout.bodyBytes += wire.GetFieldSizeBytes(layout.previousBytes)
	}
	return layout
}

// getEncodedSizeBytes returns the size of event within a WatchResponse for w.
func (w *watcher) getEncodedSizeBytes(event *mvcc.Event) int {
	return wire.GetFieldSizeBytes(computeEventLayout(event, w.includesPrevious).bodyBytes)
}

// eventEncoder writes a window of the concatenated encoding of events: it
// discards the first skipBytes, and everything that does not fit in destination.
// It leaves the key-values of Puts as slots, for the valueCache to fill.
type eventEncoder struct {
	destination []byte
	skipBytes   int

	currentSlots, previousSlots []valueSlot
	scratch                     []byte
}

// advance consumes sizeBytes of the encoding. It returns the part of the window
// that they cover, and the offset of that part within them.
func (e *eventEncoder) advance(sizeBytes int) (part []byte, offsetBytes int) {
	offsetBytes = min(e.skipBytes, sizeBytes)
	e.skipBytes -= offsetBytes
	partBytes := min(sizeBytes-offsetBytes, len(e.destination))
	part, e.destination = e.destination[:partBytes:partBytes], e.destination[partBytes:]
	return part, offsetBytes
}

func (e *eventEncoder) writeScratch() {
	part, offsetBytes := e.advance(len(e.scratch))
	copy(part, e.scratch[offsetBytes:])
}

func (e *eventEncoder) appendSlot(slots []valueSlot, version *mvcc.Version, sizeBytes int) []valueSlot {
	if part, offsetBytes := e.advance(sizeBytes); len(part) > 0 {
		return append(slots, valueSlot{version: version, offsetBytes: offsetBytes, destination: part})
	}
	return slots
}

func (e *eventEncoder) encodeEvent(event *mvcc.Event, includesPrevious bool) {
	layout := computeEventLayout(event, includesPrevious)
	e.scratch = wire.AppendFieldPrefix(e.scratch[:0], responseEventsField, layout.bodyBytes)
	if event.IsDelete {
		e.scratch = wire.AppendVarintField(e.scratch, eventTypeField, mvccpb.Event_DELETE)
		e.scratch = wire.AppendFieldPrefix(e.scratch, eventKeyValueField, layout.keyValueBytes)
		e.scratch = event.Version.AppendKeyValue(e.scratch, nil, 0)
		e.writeScratch()
	} else {
		e.scratch = wire.AppendFieldPrefix(e.scratch, eventKeyValueField, layout.keyValueBytes)
		e.writeScratch()
		e.currentSlots = e.appendSlot(e.currentSlots, &event.Version, layout.keyValueBytes)
	}
	if layout.previousBytes > 0 {
		e.scratch = wire.AppendFieldPrefix(e.scratch[:0], eventPreviousField, layout.previousBytes)
		e.writeScratch()
		e.previousSlots = e.appendSlot(e.previousSlots, &event.Previous, layout.previousBytes)
	}
}
