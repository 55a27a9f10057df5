package watch

import (
	"context"
	"errors"

	"levee.example/levee/internal/read/watch/history"
)

// A message is copied to memory only if the send pool then uses at most 1/memorySpillDivisor of what is available.
const memorySpillDivisor = 4

var errNoSpillMemory = errors.New("copies of revisions have reached their share of the send pool")

// copyRevisionToMemory stores the rest of the revision in target, as one piece for each message. It replaces a spill that has failed.
// The pieces are charged to the client, so the stall rule can reclaim them. After an error, the caller releases target.
func (s *Stream) copyRevisionToMemory(ctx context.Context, target *spill, prefix []byte, position messagePosition) (err error) {
	hub := s.hub
	if err := hub.spillWriter.Acquire(ctx, 1); err != nil {
		return err
	}
	defer hub.spillWriter.Release(1)
	if target.nextPiece, err = s.reserveCopy(ctx, len(prefix)+position.remainingBytes); err != nil {
		return err
	}
	unwritten := target.nextPiece.data[copy(target.nextPiece.data, prefix):]
	if err := hub.history.VisitBatches(ctx, position.getQueryThrough(position.messageEnd.GetPredecessor()), hub.options.BatchSizeBytes, func(batch *history.Batch) error {
		eventBytes := batch.SizeBytes - position.offsetBytes
		batch.CopyTo(unwritten[:eventBytes], position.offsetBytes)
		unwritten, position.offsetBytes = unwritten[eventBytes:], 0
		return nil
	}); err != nil {
		return err
	}
	position.next = position.messageEnd
	return hub.history.VisitBatches(ctx, position.getQueryThrough(position.query.Last), hub.options.FragmentSizeBytes-maxPrefixBytes, func(batch *history.Batch) error {
		fragment, err := s.reserveCopy(ctx, maxPrefixBytes+batch.SizeBytes)
		if err == nil {
			batch.CopyTo(fragment.data[maxPrefixBytes:], 0)
			target.copiedFragments = append(target.copiedFragments, fragment)
		}
		return err
	})
}

func (s *Stream) reserveCopy(ctx context.Context, sizeBytes int) (*piece, error) {
	pool, costBytes := s.hub.options.SendPool, int64(sizeBytes+pieceOverheadBytes)
	if pool.GetUsedBytes()+costBytes > pool.GetAvailableBytes()/memorySpillDivisor {
		return nil, errNoSpillMemory
	}
	reservation, err := pool.Reserve(ctx, s.transport.GetClientID(), costBytes)
	if err != nil {
		return nil, err
	}
	p := &piece{data: make([]byte, sizeBytes), reservation: reservation}
	p.release = p.detachStream
	return p, nil
}

// sendCopiedMessage is a step of stateFlushing after copyRevisionToMemory.
func (s *Stream) sendCopiedMessage() (waitReason, error) {
	if !s.transport.IsWritable() {
		return s.awaitClient(), nil
	}
	l, source := s.large, s.large.spill
	p := source.nextPiece
	if source.nextPiece = nil; p == nil {
		p, source.copiedFragments[0], source.copiedFragments = source.copiedFragments[0], nil, source.copiedFragments[1:]
		l.prefix, l.remainingBytes = s.appendPrefix(nil, l.watcher, l.query.Last.Revision, len(source.copiedFragments) > 0), len(p.data)-maxPrefixBytes
		p.data = p.data[maxPrefixBytes-len(l.prefix):]
		copy(p.data, l.prefix)
	}
	l.recordPiece(p, l.remainingBytes)
	if len(source.copiedFragments) == 0 {
		l.spill = nil
		s.finishLargeRevision()
	}
	return waitNone, s.writePiece(p)
}
