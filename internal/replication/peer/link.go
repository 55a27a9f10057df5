package peer

import (
	"encoding/binary"
	"net"
	"sync"
	"syscall"

	"levee.example/levee/internal/base/socketio"
	"levee.example/levee/internal/base/wait"
)

const (
	// minReferencedBytes is the size from which an immutable piece is queued without a copy.
	minReferencedBytes = 2 << 10
	// maxIdleBufferBytes limits the buffer that a link keeps between writes.
	maxIdleBufferBytes = 64 << 10
	// maxVectorLength is the kernel's limit on the buffers of one writev call.
	maxVectorLength = 1024
)

// Piece is a part of a message.
type Piece = struct {
	Data []byte
	// IsImmutable is true if Data never changes, so that the link may keep it instead of a copy.
	IsImmutable bool
}

// Link is the sending side of one lane. Its methods never block.
//
// Flush writes on the caller's goroutine while the socket has room, which saves
// a goroutine wakeup per message. Otherwise the connection's writer goroutine takes over.
type Link struct {
	limitBytes int
	metrics    *peerMetrics
	// redial ends the wait between two dials.
	redial wait.Signal

	mutex sync.Mutex
	// session is nil while the lane is not connected.
	session *session
}

// session is one connection of a Link. The Link's mutex protects queue, its sizes and isWriting.
type session struct {
	connection net.Conn
	// socket is nil for TLS, whose writes can block.
	socket syscall.RawConn
	// handOver passes the ownership of writing to the writer goroutine.
	handOver chan struct{}

	queue       frameBuffer
	queuedBytes int
	// largestBytes is the size of the largest message since the queue was last empty.
	largestBytes int
	// isWriting is true while one goroutine owns the fields below.
	isWriting bool

	writing frameBuffer
	// unwritten is the rest of writing.
	unwritten net.Buffers
	// writeSocket is allocated once, to keep Flush free of allocations.
	writeSocket func(descriptor uintptr) bool
}

// frameBuffer is a sequence of copied and referenced bytes.
type frameBuffer struct {
	buffers [][]byte
	copies  []byte
	// openStart is the offset in copies of the bytes that are not in buffers yet.
	openStart, sizeBytes int
}

func (b *frameBuffer) closeCopies() {
	if b.openStart < len(b.copies) {
		b.buffers, b.openStart = append(b.buffers, b.copies[b.openStart:]), len(b.copies)
	}
}

func (b *frameBuffer) clearFrames() {
	clear(b.buffers)
	*b = frameBuffer{buffers: b.buffers[:0], copies: b.copies[:0]}
	if cap(b.copies) > maxIdleBufferBytes {
		b.copies = nil
	}
}

func newLink(limitBytes int, metrics *peerMetrics) *Link {
	return &Link{limitBytes: limitBytes, metrics: metrics, redial: wait.NewSignal()}
}

func newSession(connection net.Conn) *session {
	s := &session{connection: connection, handOver: make(chan struct{}, 1)}
	if plain, isPlain := connection.(syscall.Conn); isPlain {
		s.socket, _ = plain.SyscallConn() // After an error, the writer goroutine does all writes.
	}
	s.writeSocket = func(descriptor uintptr) bool {
		// The writer goroutine retries after any error, and reports a real one.
		writtenBytes, _ := socketio.WriteVector(descriptor, s.unwritten[:min(len(s.unwritten), maxVectorLength)])
		for writtenBytes > 0 {
			sizeBytes := min(writtenBytes, len(s.unwritten[0]))
			writtenBytes -= sizeBytes
			if s.unwritten[0] = s.unwritten[0][sizeBytes:]; len(s.unwritten[0]) == 0 {
				s.unwritten = s.unwritten[1:]
			}
		}
		return true
	}
	return s
}

// Enqueue queues the message that consists of pieces, for the next Flush. It returns false if the message is dropped.
func (l *Link) Enqueue(pieces []Piece) bool { return l.enqueueFrame(0, pieces) }

func (l *Link) enqueueFrame(flags uint32, pieces []Piece) bool {
	var sizeBytes int
	for _, piece := range pieces {
		sizeBytes += len(piece.Data)
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	s := l.session
	if s != nil && s.queuedBytes-s.largestBytes > l.limitBytes {
		// Closing tells both ends that messages were lost, which dropping one message would not.
		closeConnection(s.connection)
		s, l.session = nil, nil
	}
	if s == nil {
		l.metrics.sendFailures.Inc()
		return false
	}
	queue := &s.queue
	queue.copies = binary.LittleEndian.AppendUint32(queue.copies, flags|uint32(sizeBytes))
	for _, piece := range pieces {
		if piece.IsImmutable && len(piece.Data) >= minReferencedBytes {
			queue.closeCopies()
			queue.buffers = append(queue.buffers, piece.Data)
		} else {
			queue.copies = append(queue.copies, piece.Data...)
		}
	}
	queue.sizeBytes += frameHeaderSizeBytes + sizeBytes
	if s.queuedBytes == 0 || sizeBytes > s.largestBytes {
		s.largestBytes = sizeBytes
	}
	s.queuedBytes += frameHeaderSizeBytes + sizeBytes
	return true
}

// Flush starts to write the queued messages.
func (l *Link) Flush() {
	l.mutex.Lock()
	s := l.session
	if s == nil || s.isWriting || !l.takeQueueLocked(s) {
		l.mutex.Unlock()
		return
	}
	l.mutex.Unlock()
	for s.socket != nil && s.socket.Write(s.writeSocket) == nil && len(s.unwritten) == 0 {
		if !l.takeQueue(s) {
			return
		}
	}
	s.handOver <- struct{}{}
}

func (l *Link) takeQueue(s *session) bool {
	l.metrics.sentBytes.Add(float64(s.writing.sizeBytes))
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.takeQueueLocked(s)
}

// takeQueueLocked releases the written buffer and takes the queue. If that is empty, it gives up the ownership of writing.
func (l *Link) takeQueueLocked(s *session) bool {
	s.queuedBytes -= s.writing.sizeBytes
	s.writing.clearFrames()
	s.isWriting = s.queue.sizeBytes > 0
	if s.isWriting {
		s.queue, s.writing = s.writing, s.queue
		s.writing.closeCopies()
		s.unwritten = s.writing.buffers
	}
	return s.isWriting
}

// runWriter does the writes that may block, until done is closed or a write fails.
func (l *Link) runWriter(s *session, done <-chan struct{}) {
	defer closeConnection(s.connection)
	for {
		select {
		case <-done:
			return
		case <-s.handOver:
		}
		for hasMore := true; hasMore; hasMore = l.takeQueue(s) {
			if _, err := s.unwritten.WriteTo(s.connection); err != nil {
				return
			}
		}
	}
}

func (l *Link) setSession(s *session) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.session = s
}
