package scan

import (
	"context"
	"errors"
	"fmt"
	"time"

	"levee.example/levee/internal/budget"
	"levee.example/levee/internal/mvcc"
)

const (
	// maxUnreservedBytes is the size up to which the stream's fixed cost covers a response.
	maxUnreservedBytes = 1 << 10
	// maxQueuedBytes is below the transport's write quota, so Write never blocks.
	maxQueuedBytes = 32 << 10
	// blockedTimeout is how long a client may accept nothing before its list gives up its slot.
	blockedTimeout    = time.Second
	paddingPieceBytes = 256 << 10
)

// A pieceSource produces the key-value fields of one selection.
type pieceSource interface {
	// fillPiece adds the next key-values to an empty piece. If isLast is false, at
	// least one more exists. If not even one fits, it sets output.requiredBytes.
	fillPiece(output *piece) (isLast bool, err error)
	// suspendReading reports that the client is blocked.
	suspendReading()
	// holdsContendedMemory reports whether others wait for memory that closeSource would free.
	holdsContendedMemory() bool
	closeSource(isComplete bool)
}

// Send writes the response as one message, in pieces if it is large. If a read
// fails after the first piece, the message is padded to its announced length,
// because a client reports the error only after a complete message.
func (r *Response) Send() error {
	defer r.releaseSlot()
	sizeBytes := r.getSizeBytes()
	if sizeBytes > maxMessageSizeBytes {
		return newResponseTooLargeError()
	}
	if memoryBytes, isSmall := r.measureSmallResponse(); isSmall {
		return r.sendSmallResponse(int(sizeBytes), memoryBytes)
	}
	if err := r.admitIfLarge(sizeBytes); err != nil {
		return err
	}
	body := messageBody{response: r, sizeBytes: int(sizeBytes)}
	var readErr error
	for _, inserted := range r.insertions {
		unsentBytes := inserted.selection.sizeBytes
		if readErr == nil {
			readErr = r.sendSelection(inserted.selection, func(output *piece, isLast bool) error {
				if remainingBytes := unsentBytes - int64(output.sizeBytes); remainingBytes < 0 || isLast != (remainingBytes == 0) {
					return errResultChanged
				}
				unsentBytes -= int64(output.sizeBytes)
				output.slices[0] = body.takeLiteral(inserted.offset)
				return nil
			})
		}
		if readErr == nil {
			continue
		}
		if !r.isStarted || errors.Is(readErr, ErrStalled) || body.writePadding(inserted.offset, unsentBytes) != nil {
			return readErr
		}
	}
	if err := r.writeSlices(body.takeLiteral(len(r.literal))); readErr == nil {
		return err
	}
	return readErr
}

// messageBody tracks the literal bytes of a message that is written in pieces.
type messageBody struct {
	response      *Response
	sizeBytes     int
	literalOffset int
}

// takeLiteral returns the unwritten literal bytes before endOffset. The caller must write them next.
func (b *messageBody) takeLiteral(endOffset int) []byte {
	if !b.response.isStarted {
		b.response.beginMessage(b.sizeBytes)
	}
	literal := b.response.literal[b.literalOffset:endOffset]
	b.literalOffset = endOffset
	return literal
}

// writePadding writes an unknown field of sizeBytes at offset.
func (b *messageBody) writePadding(offset int, sizeBytes int64) error {
	if sizeBytes < paddingPrefixSizeBytes {
		return errResultChanged
	}
	err := b.response.writeSlices(b.takeLiteral(offset), encodePaddingPrefix(sizeBytes))
	for sizeBytes -= paddingPrefixSizeBytes; sizeBytes > 0 && err == nil; sizeBytes -= paddingPieceBytes {
		err = b.response.writeSlices(b.response.scanner.getZeros()[:min(sizeBytes, paddingPieceBytes)])
	}
	return err
}

func (r *Response) beginMessage(sizeBytes int) {
	r.isStarted = true
	r.stream.BeginMessage(sizeBytes)
}

// writeSlices writes bytes that need no reservation.
func (r *Response) writeSlices(slices ...[]byte) error {
	if err := r.waitForClient(nil); err != nil {
		return err
	}
	return r.stream.Write(slices, nil)
}

// measureSmallResponse reports whether the response is encoded in one step, and the memory for that.
func (r *Response) measureSmallResponse() (memoryBytes int64, isSmall bool) {
	sizeBytes := int(r.getSizeBytes())
	memoryBytes = int64(getBufferSize(sizeBytes))
	var pairCount int64
	for _, inserted := range r.insertions {
		selected := inserted.selection
		if selected.usesCache {
			return 0, false
		}
		if !selected.hasVersions {
			if selected.isSorted() {
				return 0, false
			}
			memoryBytes += selected.versionBytes
		}
		pairCount += selected.pairCount
	}
	return memoryBytes, (sizeBytes <= r.scanner.chunkSizeBytes || pairCount <= 1) &&
		(memoryBytes <= maxUnreservedBytes || memoryBytes <= r.scanner.smallResponsePool.GetLimitBytes())
}

func (r *Response) sendSmallResponse(sizeBytes int, memoryBytes int64) (err error) {
	if len(r.insertions) == 0 && memoryBytes <= maxUnreservedBytes {
		r.beginMessage(sizeBytes)
		return r.stream.Write([][]byte{r.literal}, nil)
	}
	var reservation *budget.Reservation
	if memoryBytes > maxUnreservedBytes {
		if reservation, err = r.scanner.smallResponsePool.Reserve(r.ctx, r.stream.GetClientID(), memoryBytes); err != nil {
			return err
		}
	}
	encoded := r.scanner.buffers.allocateBuffer(sizeBytes)
	output := &piece{reservation: reservation, buffers: []*buffer{encoded}}
	message, err := r.appendMessage(encoded.data[:0])
	if err == nil && len(message) != sizeBytes {
		err = errResultChanged
	}
	if err != nil {
		output.releaseMemory(true)
		return err
	}
	r.beginMessage(sizeBytes)
	return r.stream.Write([][]byte{message}, output.releaseMemory)
}

// appendMessage appends the whole response. It does not wait for the workers that lists use.
func (r *Response) appendMessage(output []byte) (_ []byte, err error) {
	literalOffset := 0
	for _, inserted := range r.insertions {
		output = append(output, r.literal[literalOffset:inserted.offset]...)
		literalOffset = inserted.offset
		batch := versionBatch{versions: inserted.selection.versions}
		if !inserted.selection.hasVersions {
			batch.versions = make([]mvcc.Version, 0, inserted.selection.pairCount)
			r.rowCount = 0
			if _, err := r.newCandidateSource(inserted.selection).visitRemaining(func(version *mvcc.Version) bool {
				batch.addVersion(version)
				return true
			}); err != nil {
				return nil, err
			}
		}
		if output, err = r.appendPairs(output, inserted.selection, batch.versions); err != nil {
			return nil, err
		}
	}
	return append(output, r.literal[literalOffset:]...), nil
}

// sendSelection writes the key-values of selected in pieces. framePiece may add
// bytes to each piece just before it is written.
func (r *Response) sendSelection(selected *selection, framePiece func(output *piece, isLast bool) error) (err error) {
	var source pieceSource
	if selected.usesCache {
		source = r.scanner.cache.openCursor(r.ctx, selected)
	} else {
		versions, err := r.newVersionSource(selected)
		if err != nil {
			return err
		}
		source = &encoder{reader: &r.reader, selection: selected, source: versions}
	}
	defer func() { source.closeSource(err == nil) }()
	for isLast := false; !isLast; {
		if err := r.waitForClient(source); err != nil {
			return err
		}
		// A later page may consist of one piece, so that piece is paced too.
		if r.isAdmitted && (r.isStarted || selected.isContinuation) {
			if err := r.scanner.cache.waitToSend(r.ctx, r.scanner.chunkSizeBytes); err != nil {
				return err
			}
		}
		var output *piece
		if output, isLast, err = r.readPiece(source); err != nil {
			return err
		}
		if err = r.checkCompaction(selected.point); err == nil {
			err = framePiece(output, isLast)
		}
		if err != nil {
			output.releaseMemory(true)
			return err
		}
		if err := r.stream.Write(output.slices, output.releaseMemory); err != nil {
			return err
		}
		r.reportProgress()
	}
	return nil
}

// readPiece returns a piece that is not empty, unless it is the last.
func (r *Response) readPiece(source pieceSource) (output *piece, isLast bool, err error) {
	if r.isAdmitted && !r.hasSlot {
		if err := r.acquireSlot(priorityFixedRevision); err != nil {
			return nil, false, err
		}
	}
	for capacityBytes := r.scanner.chunkSizeBytes; ; capacityBytes = output.requiredBytes {
		reservation, err := r.reserveWithoutTimeout(r.scanner.sendPool, int64(capacityBytes))
		if err != nil {
			return nil, false, err
		}
		output = newPiece(reservation, capacityBytes)
		if isLast, err = source.fillPiece(output); err == nil && (isLast || output.pairCount > 0) {
			reservation.Shrink(int64(output.heldBytes))
			return output, isLast, nil
		}
		output.releaseMemory(true)
		if err != nil {
			return nil, false, err
		}
	}
}

// reserveWithoutTimeout outlasts the pool's queue timeout, because a refusal would waste the part of a list that is sent.
func (r *Response) reserveWithoutTimeout(pool *budget.Pool, sizeBytes int64) (*budget.Reservation, error) {
	for {
		reservation, err := pool.Reserve(r.ctx, r.stream.GetClientID(), sizeBytes)
		if !errors.Is(err, budget.ErrExhausted) || sizeBytes > pool.GetLimitBytes() {
			return reservation, err
		}
	}
}

// waitForClient waits until the transport has taken the previous piece. While the
// client is blocked, the response has no admission slot and no claim on the cache.
// source may be nil.
func (r *Response) waitForClient(source pieceSource) error {
	if r.stream.GetQueuedBytes() <= maxQueuedBytes {
		return nil
	}
	scanner := r.scanner
	for startTime := time.Now(); ; {
		ctx, cancel := context.WithTimeout(context.Background(), min(blockedTimeout, scanner.stallTimeout))
		err := r.stream.WaitQueuedAtMost(ctx, maxQueuedBytes)
		cancel()
		if err == nil || r.ctx.Err() != nil {
			return r.ctx.Err()
		}
		r.releaseSlot()
		if source != nil {
			source.suspendReading()
		}
		stallDuration := time.Since(startTime)
		if stallDuration >= scanner.stallTimeout && (scanner.sendPool.HasWaiters() || source != nil && source.holdsContendedMemory()) {
			scanner.metrics.stalledLists.Inc()
			scanner.logger.Warn("ending a list whose client does not read", "client_id", r.stream.GetClientID(), "stall_duration", stallDuration)
			return fmt.Errorf("%w for %s", ErrStalled, stallDuration.Round(time.Second))
		}
	}
}

func (r *Response) admitIfLarge(sizeBytes int64) error {
	if r.hasSlot || sizeBytes <= r.scanner.admissionThresholdBytes {
		return nil
	}
	return r.acquireSlot(priorityFixedRevision)
}

func (r *Response) acquireSlot(priority priority) error {
	err := r.scanner.admission.acquireSlot(r.ctx, priority)
	r.isAdmitted, r.hasSlot = true, err == nil
	return err
}

func (r *Response) releaseSlot() {
	if r.hasSlot {
		r.hasSlot = false
		r.scanner.admission.releaseSlot()
	}
}
