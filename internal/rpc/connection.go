package rpc

import (
	"io"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"

	"levee.example/levee/internal/budget"
)

// connection is one client's socket, and the owner of its streams' unsent bytes.
// Because it is not a *net.TCPConn, grpc-go sets no TCP_USER_TIMEOUT, which would
// reset a stopped client before it can be told why its stream ended.
type connection struct {
	// Conn is socket, or TLS over it.
	net.Conn
	// writer writes to Conn.
	writer      io.Writer
	server      *Server
	socket      *net.TCPConn
	rawSocket   syscall.RawConn
	clientID    budget.ClientID
	reservation *budget.Reservation
	// prefix is what protocol detection consumed. Only the reader uses it.
	prefix []byte
	// headersStreamID is the stream of the latest HEADERS frame. Only the reader uses it.
	headersStreamID uint32
	// refusalCount counts the streams refused since the reader last yielded. Only the reader uses it.
	refusalCount int
	// isReading is true while the reader waits for the client. isDispatched is set once the protocol is known.
	isReading, isDispatched atomic.Bool
	// writeSequence is incremented before and after each Write, so it is odd during one.
	writeSequence atomic.Uint64
	// sweepState belongs to the sweeper goroutine.
	sweepState sweepState
	pause      pauseState

	// mutex protects the fields below, and the send state of the connection's streams.
	mutex    sync.Mutex
	isClosed bool
	// streams holds, by their HTTP/2 ID, those whose handler has not returned or whose bytes are unsent.
	streams map[uint32]*Stream
	// heldBytes is the sum of the streams' reservations from each pool.
	heldBytes map[*budget.Pool]int64
	// completedCount counts the streams that ended without an error.
	completedCount int64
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
	c.isReading.Store(true)
	defer c.isReading.Store(false)
	return c.Conn.Read(buffer)
}

func (c *connection) Write(buffer []byte) (int, error) {
	c.writeSequence.Add(1)
	defer c.writeSequence.Add(1)
	return c.writer.Write(buffer)
}

// Close releases everything that the connection holds. grpc-go frees no queued
// buffer when a connection ends, so the pieces are released here.
func (c *connection) Close() error {
	if getQueuedBytes(c.rawSocket, querySendQueue) > 0 && c.writeSequence.Load()%2 == 1 {
		c.discardUnsentBytes()
	}
	err := c.Conn.Close()
	c.mutex.Lock()
	c.isClosed = true
	var pieces []*piece
	for _, stream := range c.streams {
		stream.abandonIfUnstartedLocked()
		for piece := stream.firstPiece; piece != nil; piece = piece.next {
			pieces = append(pieces, piece)
		}
	}
	c.mutex.Unlock()
	for _, piece := range pieces {
		piece.releaseOnce(false)
	}
	c.pause.releaseNextStream()
	c.reservation.Release()
	c.server.mutex.Lock()
	delete(c.server.connections, c)
	c.server.probeConnections = slices.DeleteFunc(c.server.probeConnections, func(other *connection) bool { return other == c })
	c.server.mutex.Unlock()
	return err
}

// resetConnection closes the connection at once, and frees its kernel buffers.
func (c *connection) resetConnection() {
	c.discardUnsentBytes()
	_ = c.Close()
}

// discardUnsentBytes closes the socket with SO_LINGER 0. After a plain close, the
// kernel keeps the data of a client that does not read.
func (c *connection) discardUnsentBytes() {
	_ = c.socket.SetLinger(0)
	_ = c.socket.Close()
}

// getQueuedBytes returns the size of one of a socket's kernel queues, or 0 for a closed socket.
func getQueuedBytes(rawSocket syscall.RawConn, queryQueue func(descriptor int) (int, error)) (sizeBytes int64) {
	_ = rawSocket.Control(func(descriptor uintptr) {
		if count, err := queryQueue(int(descriptor)); err == nil {
			sizeBytes = int64(count)
		}
	})
	return sizeBytes
}
