package watch

import (
	"context"
	"errors"
	"fmt"
	"hash/crc32"
	"sync/atomic"

	"levee.example/levee/internal/read/watch/history"
	"levee.example/levee/internal/resource/admission"
	"levee.example/levee/internal/storage/mvcc"
)

var errSpillChecksum = errors.New("checksum mismatch")

// spill is a copy on disk of the unsent events of a large revision. A message that was begun must be completed
// before the stream can carry anything else, and by the time its client reads again, compaction may have removed the values.
type spill struct {
	// isBusy means that a task of the stream owns the other fields. It wakes the sender when it is done.
	isBusy atomic.Bool
	// file is nil if the copy has failed. offsetBytes is where its next read starts.
	file        *spillFile
	offsetBytes int64
	// fragmentSizes has the size of the events of each message after the current one.
	fragmentSizes []int
	// checksums has the CRC-32 of the spill up to the end of each incomplete message, and readChecksum that of the bytes read so far.
	// A client decodes only complete messages, so comparing them before a message's last piece is early enough.
	checksums    []uint32
	readChecksum uint32
	// nextPiece is not yet written. It was read from file, or else is from copyRevisionToMemory.
	nextPiece *piece
	// copiedFragments has the later messages of copyRevisionToMemory. The events of each follow maxPrefixBytes of unused space.
	copiedFragments []*piece
}

// startSpill copies the rest of the large revision, and leaves the sender's position unchanged.
func (s *Stream) startSpill() {
	started, position, prefix := new(spill), s.large.messagePosition, s.large.prefix
	s.large.spill, s.state = started, stateSpilling
	s.hub.spillWrites.addTask(s, s.prepareSpillTask(started, func(ctx context.Context) {
		err := s.hub.writeSpill(ctx, started, position)
		if err == nil {
			s.hub.metrics.spilledRevisions.Inc()
			return
		}
		s.hub.releaseSpill(started)
		if ctx.Err() != nil || errors.Is(err, mvcc.ErrCompacted) {
			return
		}
		if copyErr := s.copyRevisionToMemory(ctx, started, prefix, position); copyErr != nil {
			s.hub.releaseSpill(started)
			s.hub.options.Logger.Warn("cannot copy a partly sent revision to disk or memory; reclamation waits until the watch client has read it", "revision", position.next.Revision, "error", errors.Join(err, copyErr))
		}
	}))
}

func (s *Stream) runSpillTask(owned *spill, task func(context.Context)) {
	s.hub.diskTasks.addTask(s, s.prepareSpillTask(owned, task))
}

// prepareSpillTask gives owned to task, and returns the function that runs it.
func (s *Stream) prepareSpillTask(owned *spill, task func(context.Context)) func() {
	owned.isBusy.Store(true)
	return func() {
		task(s.transport.Context())
		owned.isBusy.Store(false)
		s.wakeSender()
	}
}

// writeSpill appends the events from position on to a file. Spills take turns, so they pin the blocks of one batch.
func (h *Hub) writeSpill(ctx context.Context, target *spill, position messagePosition) (err error) {
	if err := h.spillWriter.Acquire(ctx, 1); err != nil {
		return err
	}
	defer h.spillWriter.Release(1)
	if err := h.spillFiles.checkSpace(position.remainingBytes); err != nil {
		return err
	}
	bufferBytes := max(h.batchLimitBytes.Load(), minimumBatchBytes)
	reservation, err := h.options.SendPool.ReserveWithoutTimeout(ctx, admission.NoClient, bufferBytes)
	if err != nil {
		return err
	}
	defer reservation.Release()
	if target.file, err = h.spillFiles.acquireFile(); err != nil {
		return err
	}
	target.offsetBytes = target.file.sizeBytes
	buffer := make([]byte, bufferBytes)
	var checksum uint32
	appendBatch := func(batch *history.Batch) error {
		err := h.spillFiles.checkSpace(batch.SizeBytes - position.offsetBytes)
		for offsetBytes := position.offsetBytes; offsetBytes < batch.SizeBytes && err == nil; offsetBytes += len(buffer) {
			data := buffer[:min(len(buffer), batch.SizeBytes-offsetBytes)]
			batch.CopyTo(data, offsetBytes)
			checksum = crc32.Update(checksum, crc32.IEEETable, data)
			err = h.spillFiles.appendData(target.file, data)
		}
		position.offsetBytes = 0
		return err
	}
	limitBytes := h.options.FragmentSizeBytes - maxPrefixBytes
	if err := h.history.VisitBatches(ctx, position.getQueryThrough(position.messageEnd.GetPredecessor()), limitBytes, appendBatch); err != nil {
		return err
	}
	if position.remainingBytes > 0 {
		target.checksums = append(target.checksums, checksum)
	}
	position.next = position.messageEnd
	return h.history.VisitBatches(ctx, position.getQueryThrough(position.query.Last), limitBytes, func(batch *history.Batch) error {
		err := appendBatch(batch)
		target.fragmentSizes, target.checksums = append(target.fragmentSizes, batch.SizeBytes), append(target.checksums, checksum)
		return err
	})
}

// awaitSpill is a step of stateSpilling. Without any copy the sender continues from the store, and keeps its pin.
func (s *Stream) awaitSpill() waitReason {
	switch l := s.large; {
	case l.spill.isBusy.Load():
		return waitDisk
	case l.spill.file == nil && l.spill.nextPiece == nil:
		s.state = stateWriting
	default:
		l.pin.Release()
		s.state = stateFlushing
	}
	return waitNone
}

// sendSpilledPiece is a step of stateFlushing.
func (s *Stream) sendSpilledPiece() (waitReason, error) {
	l, source := s.large, s.large.spill
	switch {
	case source.isBusy.Load():
		return waitDisk, nil
	case source.file == nil:
		return s.sendCopiedMessage()
	case source.nextPiece != nil:
		if err := s.getError(); err != nil {
			return waitNone, err // The read may have failed.
		}
		p := source.nextPiece
		source.nextPiece = nil
		return waitNone, s.writePiece(p)
	case l.remainingBytes == 0 && len(source.fragmentSizes) == 0:
		s.finishLargeRevision()
		return waitNone, nil
	case !s.acceptsEvents():
		return s.awaitEventCapacity(), nil
	case l.remainingBytes == 0:
		l.remainingBytes, source.fragmentSizes = source.fragmentSizes[0], source.fragmentSizes[1:]
		l.prefix = s.appendPrefix(nil, l.watcher, l.query.Last.Revision, len(source.fragmentSizes) > 0)
	}
	eventBytes := min(l.remainingBytes, s.getBatchLimitBytes())
	p, reason := s.reservePiece(len(l.prefix) + eventBytes)
	if p == nil {
		return reason, nil
	}
	events := p.data[copy(p.data, l.prefix):]
	isMessageEnd := eventBytes == l.remainingBytes
	l.recordPiece(p, eventBytes)
	s.runSpillTask(source, func(ctx context.Context) {
		err := s.hub.options.Scheduler.RunStep(ctx, admission.PointRead, s.transport.GetClientID(), func() error {
			return source.readEvents(events, isMessageEnd)
		})
		if err != nil {
			s.fail(fmt.Errorf("%w: read spill file at offset %d: %w", ErrAborted, source.offsetBytes, err))
		}
		source.offsetBytes, source.nextPiece = source.offsetBytes+int64(eventBytes), p
	})
	return waitDisk, nil
}

func (s *spill) readEvents(events []byte, isMessageEnd bool) error {
	if _, err := s.file.ReadAt(events, s.offsetBytes); err != nil {
		return err
	}
	s.readChecksum = crc32.Update(s.readChecksum, crc32.IEEETable, events)
	if isMessageEnd {
		if s.readChecksum != s.checksums[0] {
			return errSpillChecksum
		}
		s.checksums = s.checksums[1:]
	}
	return nil
}

// releaseSpill can block, and requires that the caller owns released.
func (h *Hub) releaseSpill(released *spill) {
	if released.nextPiece != nil {
		released.nextPiece.discard()
	}
	for _, fragment := range released.copiedFragments {
		fragment.discard()
	}
	if released.file != nil {
		h.spillFiles.releaseFile(released.file)
	}
	released.nextPiece, released.copiedFragments, released.file = nil, nil, nil
}
