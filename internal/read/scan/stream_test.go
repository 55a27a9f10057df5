package scan

import (
	"bytes"
	"compress/gzip"
	"context"
	"fmt"
	"io"
	"runtime"
	"slices"
	"sync"

	"levee.example/levee/client/compression/masked"
	"levee.example/levee/internal/base/compress"
	"levee.example/levee/internal/resource/budget"
)

// fakeStream is a transport that copies each piece as late as possible, so a
// buffer that is recycled too early corrupts the result.
type fakeStream struct {
	ctx         context.Context
	cancel      context.CancelFunc
	pool        *budget.Pool
	client      budget.ClientID
	encoding    compress.Encoding
	hasFastPath bool
	// afterWrite, if set, runs after each Write with the number of writes so far.
	afterWrite func(writeCount int)
	// blocked is closed when the response first waits for a client that does not read.
	blocked     chan struct{}
	blockedOnce sync.Once
	// reading is closed while the client reads.
	reading chan struct{}

	messages          [][]byte
	messageSizes      []int
	compressedIndexes []int
	queue             []queuedPiece
	writeCount        int
}

type queuedPiece struct {
	messageIndex int
	buffers      [][]byte
	reservation  *budget.Reservation
	release      func()
}

func (f *fixture) newBlockedStream() *fakeStream {
	stream := &fakeStream{pool: f.responsePool, client: budget.ClientID(f.streamCount.Add(1)), blocked: make(chan struct{}), reading: make(chan struct{})}
	stream.ctx, stream.cancel = context.WithCancel(context.Background())
	return stream
}

func (f *fixture) newEncodedStream(encoding compress.Encoding) *fakeStream {
	stream := f.newStream()
	stream.encoding, stream.hasFastPath = encoding, f.hasFastPaths
	return stream
}

func (f *fixture) newStream() *fakeStream {
	stream := f.newBlockedStream()
	stream.resumeReading()
	return stream
}

func (s *fakeStream) resumeReading()               { close(s.reading) }
func (s *fakeStream) Context() context.Context     { return s.ctx }
func (s *fakeStream) GetClientID() budget.ClientID { return s.client }

// IsWritable is false whenever a piece is queued, so that small pieces block too.
func (s *fakeStream) IsWritable() bool { return len(s.queue) == 0 }

func (s *fakeStream) TryReservePiece(sizeBytes int64) (*budget.Reservation, bool) {
	if !s.IsWritable() {
		return nil, false
	}
	return s.pool.TryReserve(s.client, sizeBytes)
}

func (s *fakeStream) ReservePiece(sizeBytes int64) (*budget.Reservation, error) {
	if err := s.WaitWritable(s.ctx); err != nil {
		return nil, err
	}
	return s.pool.ReserveWithoutTimeout(s.ctx, s.client, sizeBytes)
}

func (s *fakeStream) NeedsPadding() bool { return true }
func (s *fakeStream) TruncateMessage()   { panic("the stream needs padding") }

// WritePadding writes unknown varint fields of two bytes, and one of three if sizeBytes is odd.
func (s *fakeStream) WritePadding(sizeBytes int64) error {
	padding := bytes.Repeat([]byte{15 << 3, 0}, int(sizeBytes/2))
	if sizeBytes%2 == 1 {
		padding = append(padding[:len(padding)-1], 0x80, 1)
	}
	return s.WritePiece([][]byte{padding}, nil, nil)
}

func (s *fakeStream) BeginMessage(sizeBytes int) {
	s.messages, s.messageSizes = append(s.messages, nil), append(s.messageSizes, sizeBytes)
}

func (s *fakeStream) HasSlowPath() bool                 { return !s.hasFastPath }
func (s *fakeStream) SelectEncoding() compress.Encoding { return s.encoding }

func (s *fakeStream) BeginCompressedMessage(sizeBytes int) {
	s.compressedIndexes = append(s.compressedIndexes, len(s.messages))
	s.BeginMessage(sizeBytes)
}

func (s *fakeStream) decompressMessage(message []byte) (_ []byte, err error) {
	var reader io.Reader
	if s.encoding == compress.Gzip {
		reader, err = gzip.NewReader(bytes.NewReader(message))
	} else {
		reader, err = masked.Compressor{}.Decompress(bytes.NewReader(message))
	}
	if err != nil {
		return nil, err
	}
	return io.ReadAll(reader)
}

func (s *fakeStream) WritePiece(buffers [][]byte, reservation *budget.Reservation, release func()) error {
	s.queue = append(s.queue, queuedPiece{len(s.messages) - 1, append([][]byte(nil), buffers...), reservation, release})
	if s.writeCount++; s.afterWrite != nil {
		s.afterWrite(s.writeCount)
	}
	return s.ctx.Err()
}

func (s *fakeStream) WaitWritable(ctx context.Context) error {
	if s.IsWritable() {
		return nil
	}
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
		queued.reservation.Release()
		if queued.release != nil {
			queued.release()
		}
	}
	s.queue = nil
}

// receiveMessages releases the queued pieces, and fails if a message differs from its announced length.
func (s *fakeStream) receiveMessages() ([][]byte, error) {
	s.drainQueue()
	for index, message := range s.messages {
		if len(message) != s.messageSizes[index] {
			return nil, fmt.Errorf("message %d has %d bytes, announced %d", index, len(message), s.messageSizes[index])
		}
	}
	messages := slices.Clone(s.messages)
	for _, index := range s.compressedIndexes {
		var err error
		if messages[index], err = s.decompressMessage(messages[index]); err != nil {
			return nil, err
		}
	}
	return messages, nil
}
