package rpc

import (
	"io"
	"net"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"levee.example/levee/internal/base/socketio"
	"levee.example/levee/internal/base/wait"
	"levee.example/levee/internal/resource/budget"
	"levee.example/levee/internal/server/activity"
)

// connection is one client's socket, and the owner of its streams' unsent bytes.
// Because it is not a *net.TCPConn, grpc-go sets no TCP_USER_TIMEOUT, which would
// reset a stopped client before it can be told why its stream ended.
type connection struct {
	// Conn is socket, or TLS over it.
	net.Conn
	// writer writes to Conn, and socketWriter to socket.
	writer       io.Writer
	socketWriter *socketio.Writer
	server       *Server
	endpoint     *Endpoint
	socket       net.Conn
	rawSocket    syscall.RawConn
	clientID     budget.ClientID
	reservation  *budget.Reservation
	// client is nil before the first call.
	client atomic.Pointer[activity.Client]
	// isOnReserve means that reservation is from Plan.ProbeConnections.
	isOnReserve bool
	// offersHTTP1 is set by a TLS handshake whose client supports "http/1.1".
	offersHTTP1 bool
	// handshakeSlots is the semaphore that the TLS handshake holds, or nil.
	handshakeSlots chan struct{}

	// The next four fields belong to the reader. prefix is what protocol detection consumed.
	prefix []byte
	// lastHeaders is the header of the latest HEADERS frame. hasLastStreamRecord means that admitStream has admitted or refused its stream.
	lastHeaders         frameHeader
	hasLastStreamRecord bool
	// refusalCount counts the streams refused since the reader last yielded.
	refusalCount int
	// reader is nil unless the connection is gRPC.
	reader *frameReader
	// readerWakeup is signaled when a reader that waits for its own streams may be able to continue.
	readerWakeup  wait.Signal
	pause         pauseState
	receiveBuffer receiveBuffer

	// isReading is true while the reader waits for the client. isWriting is true during Write.
	isReading, isWriting atomic.Bool
	// hasHTTPRequest is true while an HTTP handler runs.
	hasHTTPRequest atomic.Bool
	// probeDeadline is the running time until which the connection counts as a probe, or zero.
	probeDeadline  atomic.Int64
	readFrameCount atomic.Uint64
	// queuedBytes is the sum over the streams. batchBytes is the capacity of the batch that is being written.
	queuedBytes, batchBytes atomic.Int64
	// callDurations has, for each pool of streams, the longest time.Duration of the ended calls. Each later call halves it.
	callDurations []atomic.Int64
	// unsentLimitBytes is the socket's TCP_NOTSENT_LOWAT, without outputExtension.
	unsentLimitBytes atomic.Int64
	outputExtension  outputExtension
	// isBatching is true while Server.batchingCount includes the connection.
	isBatching       atomic.Bool
	isSweepRequested atomic.Bool
	path             networkPath
	// The next four fields belong to the sweeper.
	sweptSocketBytes    int64
	sweptQueueBytes     int64
	sweepState          sweepState
	socketStallDuration time.Duration

	// mutex protects the fields below, and the shared state of the connection's streams.
	mutex    sync.Mutex
	isClosed bool
	// isUsed is set when a call succeeds. activeTime is the running time at which the last stream ended.
	isUsed     bool
	activeTime time.Duration
	// smallCallCount is at most minSmallCallCount.
	smallCallCount int
	// largeFrameTime is the running time of the latest DATA frame of at least largeFrameBytes, or zero.
	largeFrameTime time.Duration
	// streams holds the admitted streams by their HTTP/2 ID, until their frames have left the transport.
	// refusedStreams holds the IDs of the others for as long.
	streams        map[uint32]*Stream
	refusedStreams map[uint32]struct{}
	// httpCall is the running call of an HTTP connection, or nil.
	httpCall       *HTTPCall
	controlQueue   controlQueue
	streamLimit    streamLimit
	requestWindows requestWindows
	// chargedHeaders is what reservation covers.
	chargedHeaders headerUsage
	// usedPrepayments holds the methods whose prepaid stream is open.
	usedPrepayments          []*servedMethod
	renewalStreamCount       int
	window                   sendWindow
	initialStreamWindowBytes int64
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
		if c.prefix = c.prefix[count:]; len(c.prefix) == 0 {
			c.prefix = nil // An empty slice would keep its buffer alive.
		}
		return count, nil
	}
	c.isReading.Store(true)
	defer c.isReading.Store(false)
	return c.Conn.Read(buffer)
}

func (c *connection) Write(buffer []byte) (int, error) {
	c.isWriting.Store(true)
	defer c.isWriting.Store(false)
	c.requestSweep()
	return c.writer.Write(buffer)
}

// limitUnsentBytes limits the data that the kernel holds for a client that does not read. Its default is 4 MiB.
func (c *connection) limitUnsentBytes(sizeBytes int64) error {
	previousBytes := c.unsentLimitBytes.Swap(sizeBytes)
	if previousBytes == sizeBytes {
		return nil
	}
	c.server.batchGrowthBytes.Add(sizeBytes - max(previousBytes, minBatchBytes))
	c.outputExtension.mutex.Lock()
	defer c.outputExtension.mutex.Unlock()
	return c.applyUnsentLimit()
}

// Close releases everything that the connection holds. grpc-go frees no queued
// buffer when a connection ends, so the pieces are released here.
func (c *connection) Close() error {
	if c.socketWriter.IsWaiting() {
		c.discardUnsentBytes()
	}
	err := c.Conn.Close()
	c.mutex.Lock()
	c.isClosed = true
	if c.httpCall != nil {
		c.httpCall.cancel()
	}
	c.controlQueue.extension.Release()
	c.endOutputExtension(true)
	c.resizeReceiveBufferLocked(minReceiveBufferBytes)
	c.pause.deferred.memory.reservation.Release()
	var pieces []*piece
	for _, stream := range c.streams {
		c.closeStreamLocked(stream.id)
		stream.abandonIfClosedLocked()
		for piece := stream.firstPiece; piece != nil; piece = piece.next {
			pieces = append(pieces, piece)
		}
	}
	c.mutex.Unlock()
	c.readerWakeup.Notify()
	for _, piece := range pieces {
		piece.releaseOnce(false)
	}
	c.pause.releaseNextStream()
	c.reservation.Release()
	c.server.removeConnection(c)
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
	if socket, isTCP := c.socket.(*net.TCPConn); isTCP {
		_ = socket.SetLinger(0)
	}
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
