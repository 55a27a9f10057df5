package watch

import (
	"sync"

	"levee.example/levee/internal/base/compress"
	"levee.example/levee/internal/read/watch/history"
	"levee.example/levee/internal/storage/mvcc"
)

// minSharedBatchBytes is the size below which a copy costs less than a reference to a segment.
const minSharedBatchBytes = 8 << 10

var sharedBatchPool = sync.Pool{New: func() any { return new(history.SharedBatch) }}

func releaseSharedBatch(batch *history.SharedBatch) {
	batch.Release()
	sharedBatchPool.Put(batch)
}

// sendRevisions writes one response with the first whole revisions of query, if any are cached. The result is valid unless the sender must wait.
func (s *Stream) sendRevisions(w *watcher, batch *history.Batch, query history.Query, isCatchUp bool) (history.Result, waitReason, error) {
	var buffer [maxPrefixBytes]byte
	limitBytes := s.getBatchLimitBytes()
	if shared := s.readSharedBatch(w, batch, query, limitBytes, isCatchUp); shared != nil {
		result := shared.Result
		prefix := s.appendPrefix(buffer[:0], w, s.getCompleteRevision(result, shared.LastRevision), false)
		if p := s.tryReserveSharedPiece(prefix, shared); p != nil {
			return result, waitNone, s.writeEvents(w, p, result, shared.LastRevision, isCatchUp)
		}
		releaseSharedBatch(shared)
	}

	if s.hub.history.ReadRevisions(batch, query, limitBytes); batch.EventCount == 0 {
		return batch.Result, waitNone, nil
	}
	prefix := s.appendPrefix(buffer[:0], w, s.getCompleteRevision(batch.Result, batch.GetLastRevision()), false)
	p, reason := s.reservePiece(len(prefix) + batch.SizeBytes)
	if p == nil {
		return batch.Result, reason, nil
	}
	s.fillPiece(p, prefix, batch, 0)
	if p.messageBytes = len(p.data); s.shouldCompress(p.messageBytes, isCatchUp) {
		s.compressPiece(p)
	}
	return batch.Result, waitNone, s.writeEvents(w, p, batch.Result, batch.GetLastRevision(), isCatchUp)
}

// readSharedBatch returns a batch with an event, or nil if w needs its own copy.
func (s *Stream) readSharedBatch(w *watcher, scratch *history.Batch, query history.Query, limitBytes int, isCatchUp bool) *history.SharedBatch {
	if !w.group.isShared.Load() || w.hasSmallBatches {
		return nil
	}
	var message *compress.Message
	if s.shouldCompress(limitBytes, isCatchUp) {
		// The segments of live events are small, so a stream's own batch compresses better. Gzip cannot send a part of a segment.
		if !isCatchUp || s.encoding != compress.Masked {
			return nil
		}
		reservation, isReserved := s.transport.TryReservePiece(int64(compress.GetScratchBytes(s.encoding, limitBytes)))
		if !isReserved {
			return nil
		}
		defer reservation.Release()
		message = compress.NewMessage(s.encoding)
	}
	shared := sharedBatchPool.Get().(*history.SharedBatch)
	shared.Message = message
	if s.hub.history.ReadSharedRevisions(shared, scratch, query, limitBytes); shared.EventCount == 0 {
		releaseSharedBatch(shared)
		return nil
	}
	return shared
}

// getCompleteRevision returns the revision through which a watcher has every event after the batch of result.
func (s *Stream) getCompleteRevision(result history.Result, lastRevision mvcc.Revision) mvcc.Revision {
	if result.Stop == history.StopAtEnd {
		return s.round.revision
	}
	return lastRevision
}

func (s *Stream) writeEvents(w *watcher, p *piece, result history.Result, lastRevision mvcc.Revision, isCatchUp bool) error {
	if isCatchUp {
		s.chargeCatchUp(p.messageBytes)
	}
	w.hasSmallBatches = result.SizeBytes < min(minSharedBatchBytes, s.hub.options.BatchSizeBytes/4)
	err := s.writePiece(p)
	if err == nil {
		s.recordDelivery(w, lastRevision, result.EventCount)
	}
	return err
}
