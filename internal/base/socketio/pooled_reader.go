package socketio

import (
	"io"
	"os"
	"sync"
	"syscall"
)

// The sizes of a PooledReader's buffer.
const (
	SmallBufferBytes = 4 << 10
	LargeBufferBytes = 40 << 10
	// mediumBufferBytes replaces SmallBufferBytes for a TLS record that needs more.
	mediumBufferBytes = 18 << 10
)

var (
	smallBuffers  = sync.Pool{New: func() any { return new(make([]byte, SmallBufferBytes)) }}
	mediumBuffers = sync.Pool{New: func() any { return new(make([]byte, mediumBufferBytes)) }}
	largeBuffers  = sync.Pool{New: func() any { return new(make([]byte, maxSmallTransferBytes, LargeBufferBytes)) }}
)

// GetTLSBufferBytes returns the size to which a TLS record can grow a PooledReader's buffer of sizeBytes.
func GetTLSBufferBytes(sizeBytes int64) int64 { return max(sizeBytes, mediumBufferBytes) }

// PooledReader reads from a socket, for one goroutine at a time, and holds no buffer while it waits.
type PooledReader struct {
	socket syscall.RawConn
	// readSocket is bound once, and uses the fields below, so that ReadNext does not allocate.
	readSocket func(descriptor uintptr) (isDone bool)
	// buffer, if not nil, is from pool.
	buffer *[]byte
	pool   *sync.Pool
	count  int
	err    error
}

// NewPooledReader returns a PooledReader that honors the socket's deadline and Close. getBufferBytes selects each read's buffer.
func NewPooledReader(socket syscall.RawConn, getBufferBytes func() int64) *PooledReader {
	r := &PooledReader{socket: socket}
	r.readSocket = func(descriptor uintptr) bool {
		r.releaseBuffer()
		if r.pool = &smallBuffers; getBufferBytes() > SmallBufferBytes {
			r.pool = &largeBuffers
		}
		r.buffer = r.pool.Get().(*[]byte)
		if r.count, r.err = Read(descriptor, *r.buffer); r.count <= 0 {
			r.releaseBuffer()
		}
		return !shouldWait(r.err)
	}
	return r
}

func (r *PooledReader) releaseBuffer() {
	if r.buffer != nil {
		r.pool.Put(r.buffer)
		r.buffer = nil
	}
}

// moveToFront copies unread to the start of a buffer that has at least capacityBytes, which must not
// exceed mediumBufferBytes. It invalidates the result of ReadNext.
func (r *PooledReader) moveToFront(unread []byte, capacityBytes int) []byte {
	if r.buffer != nil && capacityBytes <= cap(*r.buffer) {
		return append((*r.buffer)[:0], unread...)
	}
	buffer := mediumBuffers.Get().(*[]byte)
	unread = append((*buffer)[:0], unread...)
	r.releaseBuffer()
	r.buffer, r.pool = buffer, &mediumBuffers
	return unread
}

// ReadNext waits for data. The result is valid until the next call.
func (r *PooledReader) ReadNext() ([]byte, error) {
	switch err := r.socket.Read(r.readSocket); {
	case err != nil:
		return nil, err
	case r.err != nil:
		return nil, os.NewSyscallError("read", r.err)
	case r.count == 0:
		return nil, io.EOF
	}
	return (*r.buffer)[:r.count], nil
}
