package watch

import (
	"context"

	"levee.example/levee/internal/read/watch/history"
)

// A message is copied to memory only if the send pool then uses at most 1/memorySpillDivisor of what is available.
const memorySpillDivisor = 4

// copyMessageToMemory returns prefix and the rest of the revision as one piece, or nil if there is no memory, the events are unreadable
// or another fragment follows. It replaces a spill that has failed. The piece is charged to the client, so the stall rule can reclaim it.
func (s *Stream) copyMessageToMemory(ctx context.Context, prefix []byte, position messagePosition) *piece {
	// The copy ends the pin, which a later fragment needs.
	laterEvents := position.query
	if laterEvents.From = position.messageEnd; !laterEvents.IsEmpty() {
		return nil
	}
	hub, pool, sizeBytes := s.hub, s.hub.options.SendPool, len(prefix)+position.remainingBytes
	if hub.spillWriter.Acquire(ctx, 1) != nil {
		return nil
	}
	defer hub.spillWriter.Release(1)
	costBytes := int64(sizeBytes + pieceOverheadBytes)
	if pool.GetUsedBytes()+costBytes > pool.GetAvailableBytes()/memorySpillDivisor {
		return nil
	}
	reservation, err := pool.Reserve(ctx, s.transport.GetClientID(), costBytes)
	if err != nil {
		return nil
	}
	p := &piece{data: make([]byte, sizeBytes), reservation: reservation}
	p.release = p.detachStream
	unwritten := p.data[copy(p.data, prefix):]
	if hub.history.VisitBatches(ctx, position.getQueryThrough(position.messageEnd.GetPredecessor()), hub.options.BatchSizeBytes, func(batch *history.Batch) error {
		eventBytes := batch.SizeBytes - position.offsetBytes
		batch.CopyTo(unwritten[:eventBytes], position.offsetBytes)
		unwritten, position.offsetBytes = unwritten[eventBytes:], 0
		return nil
	}) != nil {
		p.discard()
		return nil
	}
	return p
}

// sendCopiedMessage is the step of stateFlushing after copyMessageToMemory.
func (s *Stream) sendCopiedMessage() (waitReason, error) {
	if !s.transport.IsWritable() {
		return s.awaitClient(), nil
	}
	l, p := s.large, s.large.spill.nextPiece
	l.spill = nil
	l.recordPiece(p, l.remainingBytes)
	s.finishLargeRevision()
	return waitNone, s.writePiece(p)
}
