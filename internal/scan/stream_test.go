package scan

import (
	"context"
	"fmt"
	"runtime"
	"sync"

	"levee.example/levee/internal/budget"
)

// fakeStream is a transport that copies each piece as late as possible, so a
// buffer that is recycled too early corrupts the result.
type fakeStream struct {
	ctx    context.Context
	cancel context.CancelFunc
	// afterWrite, if set, runs after each Write with the number of writes so far.
	afterWrite func(writeCount int)
	// blocked is closed when the response first waits for a client that does not read.
	blocked     chan struct{}
	blockedOnce sync.Once
	// reading is closed while the client reads.
	reading chan struct{}

	messages     [][]byte
	messageSizes []int
	queue        []queuedPiece
	queuedBytes  int64
	writeCount   int
}

type queuedPiece struct {
	messageIndex int
	buffers      [][]byte
	release      func(isReusable bool)
}

func newBlockedStream() *fakeStream {
	stream := &fakeStream{blocked: make(chan struct{}), reading: make(chan struct{})}
	stream.ctx, stream.cancel = context.WithCancel(context.Background())
	return stream
}

func newFakeStream() *fakeStream {
	stream := newBlockedStream()
	stream.resumeReading()
	return stream
}

func (s *fakeStream) resumeReading()               { close(s.reading) }
func (s *fakeStream) Context() context.Context     { return s.ctx }
func (s *fakeStream) GetClientID() budget.ClientID { return 1 }

// GetQueuedBytes exceeds the sender's threshold whenever a piece is queued, so that small pieces block too.
func (s *fakeStream) GetQueuedBytes() int64 {
	if len(s.queue) == 0 {
		return 0
	}
	return s.queuedBytes + maxQueuedBytes + 1
}

func (s *fakeStream) BeginMessage(sizeBytes int) {
	s.messages, s.messageSizes = append(s.messages, nil), append(s.messageSizes, sizeBytes)
}

func (s *fakeStream) Write(buffers [][]byte, release func(isReusable bool)) error {
	s.queue = append(s.queue, queuedPiece{len(s.messages) - 1, append([][]byte(nil), buffers...), release})
	for _, data := range buffers {
		s.queuedBytes += int64(len(data))
	}
	if s.writeCount++; s.afterWrite != nil {
		s.afterWrite(s.writeCount)
	}
	return s.ctx.Err()
}

func (s *fakeStream) WaitQueuedAtMost(ctx context.Context, _ int64) error {
	select {
	case <-s.reading:
	default:
		s.blockedOnce.Do(func() { close(s.blocked) })
		select {
		case <-s.reading:
		case <-ctx.Done():
			return ctx.Err()
		case <-s.ctx.Done():
			return s.ctx.Err()
		}
	}
	runtime.Gosched()
	s.drainQueue()
	return nil
}

func (s *fakeStream) drainQueue() {
	for _, queued := range s.queue {
		for _, data := range queued.buffers {
			s.messages[queued.messageIndex] = append(s.messages[queued.messageIndex], data...)
		}
		if queued.release != nil {
			queued.release(s.ctx.Err() == nil)
		}
	}
	s.queue, s.queuedBytes = nil, 0
}

// receiveMessages releases the queued pieces, and fails if a message differs from its announced length.
func (s *fakeStream) receiveMessages() ([][]byte, error) {
	s.drainQueue()
	for index, message := range s.messages {
		if len(message) != s.messageSizes[index] {
			return nil, fmt.Errorf("message %d has %d bytes, announced %d", index, len(message), s.messageSizes[index])
		}
	}
	return s.messages, nil
}
