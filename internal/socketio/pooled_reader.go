package socketio

import (
	"io"
	"os"
	"sync"
	"syscall"
)

// PooledBufferBytes is over twice the size of a TLS record, so that a bytes.Buffer moves a partial record instead of growing.
const PooledBufferBytes = 40 << 10

var readBuffers = sync.Pool{New: func() any { return new([PooledBufferBytes]byte) }}

// PooledReader reads from a socket, for one goroutine at a time, and holds no buffer while it waits.
type PooledReader struct {
	socket syscall.RawConn
	// readSocket is bound once, and uses the fields below, so that ReadNext does not allocate.
	readSocket func(descriptor uintptr) (isDone bool)
	buffer     *[PooledBufferBytes]byte
	count      int
	err        error
}

// NewPooledReader returns a PooledReader that honors the socket's deadline and Close.
func NewPooledReader(socket syscall.RawConn) *PooledReader {
	r := &PooledReader{socket: socket}
	r.readSocket = func(descriptor uintptr) bool {
		if r.buffer == nil {
			r.buffer = readBuffers.Get().(*[PooledBufferBytes]byte)
		}
		if r.count, r.err = Read(descriptor, r.buffer[:maxSmallTransferBytes]); r.count <= 0 {
			readBuffers.Put(r.buffer)
			r.buffer = nil
		}
		return !shouldWait(r.err)
	}
	return r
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
	return r.buffer[:r.count], nil
}
