package gateway

import (
	"io"
	"net"
	"sync"

	"levee.example/levee/internal/base/stack"
	"levee.example/levee/internal/base/wait"
	"levee.example/levee/internal/resource/budget"
)

const (
	// maxQueuedBytes is the size up to which a queue is writable.
	maxQueuedBytes = 32 << 10
	// pieceOverheadBytes is the memory of a queued piece, apart from its data.
	pieceOverheadBytes = 256
)

// piece is a part of one message in protobuf encoding.
type piece struct {
	buffers net.Buffers
	// messageBytes is the size of the message that the piece begins, or 0.
	messageBytes   int
	queuedBytes    int64
	reservation    *budget.Reservation
	releaseBuffers func()
}

func (p *piece) release() {
	if p.releaseBuffers != nil {
		p.releaseBuffers()
	}
	p.reservation.Release()
}

// pieceQueue separates a handler, whose writes must not block, from the client. Its writer goroutine runs only while a message is unwritten.
type pieceQueue struct {
	// writeMessage consumes sizeBytes of source, or fails. interrupt then ends the handler's context.
	writeMessage func(source io.Reader, sizeBytes int) error
	interrupt    func()
	writer       sync.WaitGroup
	// writable is notified when a removal leaves at most maxQueuedBytes.
	writable wait.Signal

	// mutex protects the fields below. changed is signaled when pieces grows, and when isClosed is set.
	mutex             sync.Mutex
	changed           sync.Cond
	pieces            []*piece
	queuedBytes       int64
	writableCallbacks []func()
	hasWriter         bool
	isClosed          bool
	err               error
}

func newPieceQueue(writeMessage func(source io.Reader, sizeBytes int) error, interrupt func()) *pieceQueue {
	q := &pieceQueue{writeMessage: writeMessage, interrupt: interrupt, writable: wait.NewSignal()}
	q.changed.L = &q.mutex
	return q
}

// pushPiece takes ownership of p, unless the writer has failed.
func (q *pieceQueue) pushPiece(p *piece) (isQueued bool) {
	p.queuedBytes = pieceOverheadBytes
	for _, buffer := range p.buffers {
		p.queuedBytes += int64(len(buffer))
	}
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.isClosed {
		return false
	}
	q.pieces, q.queuedBytes = append(q.pieces, p), q.queuedBytes+p.queuedBytes
	if q.changed.Signal(); !q.hasWriter {
		q.hasWriter = true
		q.writer.Go(q.writeMessages)
	}
	return true
}

// drain waits until every piece is written or dropped, and returns the writer's error. No pushPiece may follow.
func (q *pieceQueue) drain() error {
	q.mutex.Lock()
	q.isClosed = true
	q.changed.Signal()
	q.mutex.Unlock()
	q.writer.Wait()
	return q.err
}

func (q *pieceQueue) writeMessages() {
	stack.GrowTo8KiB()
	for first := q.peekOrEndWriter(); first != nil; first = q.peekOrEndWriter() {
		// Every response has a header, so a piece without messageBytes is the empty end of the previous message.
		if q.err != nil || first.messageBytes == 0 {
			q.removePiece(first)
		} else if err := q.writeMessage(q, first.messageBytes); err != nil {
			q.interrupt()
			q.mutex.Lock()
			q.isClosed, q.err = true, err
			q.mutex.Unlock()
		}
	}
}

func (q *pieceQueue) peekOrEndWriter() *piece {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.hasWriter = len(q.pieces) > 0; !q.hasWriter {
		return nil
	}
	return q.pieces[0]
}

// waitForPiece returns nil if the queue is empty and closed.
func (q *pieceQueue) waitForPiece() *piece {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	for len(q.pieces) == 0 {
		if q.isClosed {
			return nil
		}
		q.changed.Wait()
	}
	return q.pieces[0]
}

// Read is for the writer goroutine. It releases each piece with its last byte.
func (q *pieceQueue) Read(buffer []byte) (int, error) {
	first := q.waitForPiece()
	if first == nil {
		return 0, io.ErrUnexpectedEOF
	}
	count, _ := first.buffers.Read(buffer) // The only error is io.EOF.
	if len(first.buffers) == 0 {
		q.removePiece(first)
	}
	return count, nil
}

func (q *pieceQueue) removePiece(first *piece) {
	first.release()
	var callbacks []func()
	q.mutex.Lock()
	q.pieces[0] = nil
	if q.pieces, q.queuedBytes = q.pieces[1:], q.queuedBytes-first.queuedBytes; q.queuedBytes <= maxQueuedBytes {
		callbacks, q.writableCallbacks = q.writableCallbacks, nil
		q.writable.Notify()
	}
	q.mutex.Unlock()
	for _, notify := range callbacks {
		notify()
	}
}

func (q *pieceQueue) getQueuedBytes() int64 {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return q.queuedBytes
}

func (q *pieceQueue) IsWritable() bool { return q.getQueuedBytes() <= maxQueuedBytes }

func (q *pieceQueue) NotifyWritable(notify func()) {
	q.mutex.Lock()
	if q.queuedBytes > maxQueuedBytes {
		q.writableCallbacks = append(q.writableCallbacks, notify)
	} else {
		defer notify()
	}
	q.mutex.Unlock()
}
