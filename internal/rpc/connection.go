package rpc

import (
	"errors"
	"io"
	"net"
	"sync"
	"sync/atomic"
	"syscall"

	"google.golang.org/grpc/mem"

	"levee.example/levee/internal/budget"
)

// connection is one client's socket, and the owner of its streams' unsent bytes.
// Because it is not a *net.TCPConn, grpc-go sets no TCP_USER_TIMEOUT, which would
// reset a stopped client before it can be told why its stream ended.
type connection struct {
	// Conn is socket, or TLS over it.
	net.Conn
	server      *Server
	socket      *net.TCPConn
	rawSocket   syscall.RawConn
	clientID    budget.ClientID
	reservation *budget.Reservation
	// prefix is what protocol detection consumed. Only the reader uses it.
	prefix []byte
	// writeSequence is incremented before and after each Write, so it is odd during one.
	writeSequence atomic.Uint64
	// sweepState belongs to the sweeper goroutine.
	sweepState sweepState

	// mutex protects the fields below, and the send state of the connection's streams.
	mutex    sync.Mutex
	isClosed bool
	// streams holds those whose handler is running or whose bytes are unsent.
	streams      map[*Stream]struct{}
	streamCounts map[*budget.Pool]int
	// drainingCount counts the streams whose handler has returned.
	drainingCount int
}

// connectionAddress lets a stream find its connection through grpc-go's peer information.
type connectionAddress struct {
	net.Addr
	connection *connection
}

func (c *connection) LocalAddr() net.Addr { return connectionAddress{c.Conn.LocalAddr(), c} }

func (c *connection) Read(buffer []byte) (int, error) {
	if len(c.prefix) > 0 {
		count := copy(buffer, c.prefix)
		c.prefix = c.prefix[count:]
		return count, nil
	}
	return c.Conn.Read(buffer)
}

func (c *connection) Write(buffer []byte) (int, error) {
	c.writeSequence.Add(1)
	defer c.writeSequence.Add(1)
	return c.Conn.Write(buffer)
}

// Close releases everything that the connection holds. grpc-go frees no queued
// buffer when a connection ends, so the pieces are released here.
func (c *connection) Close() error {
	if getUnsentBytes(c.rawSocket) > 0 && c.writeSequence.Load()%2 == 1 {
		c.discardUnsentBytes()
	}
	err := c.Conn.Close()
	c.mutex.Lock()
	c.isClosed = true
	var pieces []*piece
	for stream := range c.streams {
		for piece := stream.firstPiece; piece != nil; piece = piece.next {
			pieces = append(pieces, piece)
		}
	}
	c.mutex.Unlock()
	for _, piece := range pieces {
		piece.finish(false)
	}
	c.reservation.Release()
	c.server.mutex.Lock()
	delete(c.server.connections, c)
	c.server.mutex.Unlock()
	return err
}

// reset closes the connection at once, and frees its kernel buffers.
func (c *connection) reset() {
	c.discardUnsentBytes()
	_ = c.Close()
}

// discardUnsentBytes closes the socket with SO_LINGER 0. After a plain close, the
// kernel keeps the data of a client that does not read.
func (c *connection) discardUnsentBytes() {
	_ = c.socket.SetLinger(0)
	_ = c.socket.Close()
}

// plaintextConnection lets grpc-go take a read buffer only while data is ready,
// as it does for a *net.TCPConn. That halves the memory of an idle connection.
type plaintextConnection struct {
	*connection
	// readSocket is bound once, and exchanges its arguments and results through
	// the fields below, so that a read does not allocate.
	readSocket      func(descriptor uintptr) (isDone bool)
	pool            mem.BufferPool
	bufferSizeBytes int
	buffer          *[]byte
	count           int
	readError       error
}

func newPlaintextConnection(connection *connection) *plaintextConnection {
	c := &plaintextConnection{connection: connection}
	c.readSocket = func(descriptor uintptr) bool {
		c.buffer = c.pool.Get(c.bufferSizeBytes)
		c.count, c.readError = syscall.Read(int(descriptor), *c.buffer)
		if c.count <= 0 {
			c.pool.Put(c.buffer)
			c.buffer = nil
		}
		return !errors.Is(c.readError, syscall.EAGAIN)
	}
	return c
}

// ReadOnReady implements the optional interface that grpc-go's framer looks for.
func (c *plaintextConnection) ReadOnReady(bufferSizeBytes int, pool mem.BufferPool) (*[]byte, int, error) {
	if len(c.prefix) > 0 {
		buffer := pool.Get(bufferSizeBytes)
		count, err := c.Read(*buffer)
		return buffer, count, err
	}
	c.pool, c.bufferSizeBytes = pool, bufferSizeBytes
	if err := c.rawSocket.Read(c.readSocket); err != nil {
		return nil, 0, err
	}
	if c.readError != nil {
		return nil, 0, c.readError
	}
	if c.count == 0 {
		return nil, 0, io.EOF
	}
	buffer := c.buffer
	c.buffer = nil
	return buffer, c.count, nil
}

// getUnsentBytes returns the bytes in the kernel's send queue, or 0 for a closed socket.
func getUnsentBytes(rawSocket syscall.RawConn) (sizeBytes int64) {
	_ = rawSocket.Control(func(descriptor uintptr) {
		if count, err := querySendQueue(int(descriptor)); err == nil {
			sizeBytes = int64(count)
		}
	})
	return sizeBytes
}
