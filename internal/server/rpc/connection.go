package rpc

import (
	"net"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"levee.example/levee/internal/base/socketio"
	"levee.example/levee/internal/base/wait"
	"levee.example/levee/internal/resource/budget"
	"levee.example/levee/internal/resource/fairqueue"
	"levee.example/levee/internal/server/activity"
)

// maxUnsentHTTPBytes limits the data that the kernel holds for an HTTP client that does not read. Its default is 4 MiB.
const maxUnsentHTTPBytes = 8 << 10

// connection is one client's socket. As a net.Conn, it serves protocol detection and net/http.
type connection struct {
	// Conn is socket, or TLS over it. socketWriter writes to socket.
	net.Conn
	socketWriter *socketio.Writer
	server       *Server
	endpoint     *Endpoint
	socket       net.Conn
	rawSocket    syscall.RawConn
	clientID     budget.ClientID
	// transport is nil unless the connection is gRPC.
	transport atomic.Pointer[transport]
	// tenant is nil until Stream.SetTenant receives one.
	tenant atomic.Pointer[fairqueue.Tenant]
	// client is nil before the first call.
	client atomic.Pointer[activity.Client]
	// isOnReserve means that the connection is charged to Plan.ProbeConnections. It changes only under Server.mutex, to false.
	isOnReserve atomic.Bool
	// offersHTTP1 is set by a TLS handshake whose client supports "http/1.1".
	offersHTTP1 bool
	// isProtocolAssumed means that the connection is served as gRPC because protocol detection timed out.
	isProtocolAssumed bool
	// isDirect is set by a TLS handshake whose client offers DirectProtocol.
	isDirect bool
	// handshakeSlots is the semaphore that the TLS handshake holds, or nil.
	handshakeSlots chan struct{}

	// The next three fields belong to the reader. prefix is what protocol detection consumed. headerLines is nil unless the protocol is HTTP/1.
	prefix       []byte
	headerLines  *headerLineCounter
	refusalCount int
	// readerWakeup is signaled when a stream releases its memory.
	readerWakeup  wait.Signal
	pause         pauseState
	receiveBuffer receiveBuffer

	// isReading is true during Read, and isWriting during Write.
	isReading, isWriting atomic.Bool
	// writeMutex is held during Write.
	writeMutex sync.Mutex
	// httpInputMutex makes the calls of an HTTP connection take the reader's role in recordInput in turn. It precedes mutex.
	httpInputMutex sync.Mutex
	// httpRequestCount counts the running HTTP handlers.
	httpRequestCount atomic.Int32
	// openingRequests is nil unless net/http serves the connection with HTTP/2.
	openingRequests atomic.Pointer[openingRequests]
	// probeDeadline is the running time until which the connection counts as a probe, or zero.
	probeDeadline atomic.Int64
	// callDurations has, for each pool of streams, the longest time.Duration of the ended calls. Each later call halves it.
	callDurations    []atomic.Int64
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
	memory         connectionMemory
	// streams holds the admitted streams by their HTTP/2 ID, until their frames have left the transport.
	streams            map[uint32]*Stream
	writes             writeQueue
	streamLimit        streamLimit
	renewalStreamCount int
	// usedMethodReservations holds the methods whose stream with IsReservedPerConnection is open.
	usedMethodReservations []*servedMethod
	// isWriteBlocked means that the last sweep found a write of the transport on a stalled socket, and isWriteDetached that it keeps no buffer of a call.
	isWriteBlocked, isWriteDetached bool
	// httpCalls holds the running calls of an HTTP connection.
	httpCalls []*HTTPCall
}

// isWaitingForInput reports whether the reader waits for the client.
func (c *connection) isWaitingForInput() bool {
	if t := c.transport.Load(); t != nil {
		return t.socket.IsReading()
	}
	return c.isReading.Load()
}

func (c *connection) getWrittenBytes() int64 {
	if t := c.transport.Load(); t != nil {
		return t.socket.GetWrittenBytes()
	}
	return c.socketWriter.GetWrittenBytes()
}

func (c *connection) Read(buffer []byte) (int, error) {
	count, err := c.readInput(buffer)
	if opening := c.openingRequests.Load(); opening != nil {
		opening.addInput(c.server.ctx, buffer[:count])
	}
	return count, err
}

func (c *connection) readInput(buffer []byte) (int, error) {
	if c.headerLines != nil && c.headerLines.isExceeded() {
		return 0, errTooManyHeaderLines
	}
	if len(c.prefix) > 0 {
		count := copy(buffer, c.prefix)
		if c.prefix = c.prefix[count:]; len(c.prefix) == 0 {
			c.prefix = nil // An empty slice would keep its buffer alive.
		}
		return count, nil
	}
	if c.headerLines == nil {
		c.waitForWrite()
	}
	c.isReading.Store(true)
	defer c.isReading.Store(false)
	count, err := c.Conn.Read(buffer)
	if c.headerLines != nil {
		count = c.headerLines.addInput(buffer[:count])
	}
	return count, err
}

// waitForWrite stops the reader of an HTTP/2 connection during a write, because net/http queues an answer to each control frame.
func (c *connection) waitForWrite() {
	c.writeMutex.Lock()
	defer c.writeMutex.Unlock()
}

func (c *connection) Write(buffer []byte) (int, error) {
	c.writeMutex.Lock()
	defer c.writeMutex.Unlock()
	c.isWriting.Store(true)
	defer c.isWriting.Store(false)
	c.requestSweep()
	if c.Conn == c.socket {
		return c.socketWriter.Write(buffer)
	}
	return c.Conn.Write(buffer)
}

// limitUnsentBytes applies maxUnsentHTTPBytes, or smallUnixBufferBytes to a Unix socket.
func (c *connection) limitUnsentBytes() error {
	if socket, isUnix := c.socket.(*unixSocket); isUnix {
		return socket.SetWriteBuffer(smallUnixBufferBytes)
	}
	return c.socketWriter.UnsentLimit.SetLimit(c.rawSocket, maxUnsentHTTPBytes)
}

// Close ends the connection's calls, and releases its own memory. That of a call is released when its handler ends.
func (c *connection) Close() error {
	if t := c.transport.Load(); t != nil {
		t.Close()
	} else if c.socketWriter.IsWaiting() {
		c.discardUnsentBytes()
	}
	err := c.Conn.Close()
	c.mutex.Lock()
	c.isClosed = true
	for _, call := range c.httpCalls {
		call.cancel()
	}
	for _, stream := range c.streams {
		stream.resumeIfWakingLocked()
	}
	c.resizeReceiveBufferLocked(minReceiveBufferBytes)
	c.memory.resident.closeReservation()
	c.memory.buffers.closeReservation()
	c.mutex.Unlock()
	if opening := c.openingRequests.Load(); opening != nil {
		opening.closeReservation()
	}
	c.readerWakeup.Notify()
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
