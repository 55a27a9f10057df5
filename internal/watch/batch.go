package watch

import (
	"unsafe"

	"levee.example/levee/internal/budget"
	"levee.example/levee/internal/mvcc"
)

const (
	// minimumEventBytes and maxBatchEventCount limit the number of events in a batch of very small ones.
	minimumEventBytes  = 128
	maxBatchEventCount = 1024
	// maxPooledKeyBytes keeps batches with very long keys out of Hub.batches.
	maxPooledKeyBytes = 128 << 10
	// batchBytesPerEvent is the working memory for one event of a batch, without its key.
	batchBytesPerEvent = eventSizeBytes + 2*int(unsafe.Sizeof(valueSlot{}))
)

// batch is a private copy of the metadata for one write to the transport. It
// refers to no cached block, so a sender may block while it has one.
type batch struct {
	visitResult
	events []mvcc.Event
	keys   []byte
	// sizeBytes is the encoded size of events. It exceeds limitBytes, plus the
	// skipBytes of collectBatch, only if there is a single event.
	sizeBytes, limitBytes int
	// isFull means that a further event did not fit.
	isFull bool
	// isCatchUp means that the reads of its values are bulk work.
	isCatchUp bool
	// reservation covers the batch and the buffer for its encoding.
	reservation *budget.Reservation
	encoder     eventEncoder
}

func computeBatchCostBytes(eventCount, keyBytes, encodedBytes int) int64 {
	return int64(eventCount*batchBytesPerEvent+keyBytes) + computeWriteCostBytes(maxPrefixBytes+encodedBytes)
}

// collectBatch waits until the stream may write, and returns the first events
// of w in [from, last]. skipBytes of the first event were already written, and
// keyBytes is the size of its key, if known. The caller calls releaseBatch.
func (s *stream) collectBatch(w *watcher, from, last mvcc.Sequence, skipBytes, keyBytes int) (*batch, error) {
	limitBytes, err := s.waitForSendCapacity()
	if err != nil {
		return nil, err
	}
	maxEventCount := min(max(limitBytes/minimumEventBytes, 1), maxBatchEventCount)
	reservation, err := s.reserveSendBytes(computeBatchCostBytes(maxEventCount, limitBytes+keyBytes, limitBytes))
	if err != nil {
		return nil, err
	}
	b := s.hub.batches.Get().(*batch)
	b.reservation, b.limitBytes = reservation, limitBytes
	b.visitResult, err = s.hub.events.visitEvents(w, from, last, func(event *mvcc.Event) bool {
		sizeBytes := b.sizeBytes + w.getEncodedSizeBytes(event)
		if b.isFull = len(b.events) > 0 && (sizeBytes-skipBytes > limitBytes || len(b.events) == maxEventCount); b.isFull {
			return false
		}
		b.events, b.keys = appendEvent(b.events, b.keys, event)
		b.sizeBytes = sizeBytes
		return true
	})
	if err != nil {
		s.releaseBatch(b)
		return nil, err
	}
	b.isCatchUp = b.isHistorical && !w.isLiveAt(from)
	reservation.Shrink(computeBatchCostBytes(len(b.events), len(b.keys), min(b.sizeBytes, limitBytes)))
	return b, nil
}

// dropRevision removes the trailing events that have the given revision.
func (b *batch) dropRevision(w *watcher, revision mvcc.Revision) {
	for len(b.events) > 0 {
		event := &b.events[len(b.events)-1]
		if event.Version.Sequence.Revision != revision {
			return
		}
		b.next = event.Version.Sequence
		b.sizeBytes -= w.getEncodedSizeBytes(event)
		b.events = b.events[:len(b.events)-1]
	}
}

// encodeBatch returns prefix, followed by sizeBytes of the events' encoding from
// skipBytes on. The result takes over the batch's reservation.
func (s *stream) encodeBatch(w *watcher, b *batch, prefix []byte, skipBytes, sizeBytes int) (*sendBuffer, error) {
	buffer := s.hub.buffers.allocateBuffer(len(prefix) + sizeBytes)
	encoder := &b.encoder
	encoder.destination, encoder.skipBytes = buffer.data[copy(buffer.data, prefix):], skipBytes
	for i := range b.events {
		encoder.encodeEvent(&b.events[i], w.includesPrevious)
	}
	currentClass, previousClass := readRecent, readPrevious
	if b.isCatchUp {
		currentClass, previousClass = readHistorical, readHistorical
	}
	// Current values go first: other streams wait for them, and they are often this batch's previous values.
	err := s.fillSlots(encoder.currentSlots, currentClass)
	if err == nil {
		err = s.fillSlots(encoder.previousSlots, previousClass)
	}
	if err != nil {
		s.hub.buffers.recycleBuffer(buffer)
		return nil, err
	}
	buffer.reservation, b.reservation = b.reservation, nil
	return buffer, nil
}

func (s *stream) fillSlots(slots []valueSlot, class readClass) error {
	if slots = s.hub.values.fillCachedSlots(slots); len(slots) == 0 {
		return nil
	}
	if err := s.moveToReader(class); err != nil {
		return err
	}
	return s.hub.values.fillSlots(s.ctx, slots, class)
}

func (s *stream) releaseBatch(b *batch) {
	b.reservation.Release()
	if cap(b.keys) > maxPooledKeyBytes {
		return
	}
	clear(b.encoder.currentSlots)
	clear(b.encoder.previousSlots)
	*b = batch{events: b.events[:0], keys: b.keys[:0], encoder: eventEncoder{
		currentSlots: b.encoder.currentSlots[:0], previousSlots: b.encoder.previousSlots[:0], scratch: b.encoder.scratch,
	}}
	s.hub.batches.Put(b)
}
