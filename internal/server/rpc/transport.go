package rpc

import (
	"sync/atomic"
	"time"

	"levee.example/levee/internal/base/socketio"
	"levee.example/levee/internal/server/http2"
)

const (
	// A client may send 1/streamWindowDivisor of the budget, and at most maxStreamWindowBytes, on a stream before a handler
	// has reserved the request. A burst delivers that much of each request before any is complete. See journal/request-windows.md.
	streamWindowDivisor  = 64 << 10
	maxStreamWindowBytes = 16 << 10
	frameTimeout         = 10 * time.Second
)

// transport is the HTTP/2 side of a gRPC connection. It holds its own mutex while it calls the
// TryResize methods, which take connection.mutex. So no method that locks may be called under connection.mutex.
type transport struct {
	*http2.Connection
	socket *http2.Socket
	// The reader's last read took the bytes from readStartOffset to readEndOffset of the socket's input.
	readStartOffset, readEndOffset int64
	// startTime and repetitions belong to the reader.
	startTime   time.Time
	repetitions repetitions
	// hasProxiedWindows belongs to the reader, and is set by raiseProxiedWindows.
	hasProxiedWindows bool
	// isLocalReader is set by Stream.MarkLocalReader.
	isLocalReader atomic.Bool
	// progressTime is the running time at which readEndOffset last passed a multiple of inputProgressBytes, or zero.
	progressTime atomic.Int64
	// incompleteDuration belongs to the sweeper. It is the time for which each sweep has found an incomplete frame or TLS record.
	incompleteDuration time.Duration
}

// largeBatchDivisor is the inverse of the fraction of the budget in Plan.WriteBuffers up to which connections get large batches.
const largeBatchDivisor = 24

func newTransportOptions(options Options) http2.Options {
	return http2.Options{
		StreamWindowBytes:  int(min(options.Plan.TotalBytes/streamWindowDivisor, maxStreamWindowBytes)),
		InitialStreamLimit: getStreamHeadroomCount(options.Plan),
		MaxBatchBytes:      options.Plan.SocketBufferBytes,
		HasSpareMemory: func() bool {
			return options.Plan.WriteBuffers.GetUsedBytes() < options.Plan.TotalBytes/largeBatchDivisor
		},
		FrameTimeout:     frameTimeout,
		KeepaliveMinTime: options.KeepaliveMinTime, KeepaliveInterval: options.KeepaliveInterval, KeepaliveTimeout: options.KeepaliveTimeout,
	}
}

// startTransport serves gRPC in a new goroutine, which lacks the large stack of a handshake.
func (c *connection) startTransport() error {
	server := c.server
	socket, err := http2.NewSocket(c.socket.(http2.NetworkConnection), c.prefix)
	if c.prefix = nil; err != nil {
		return err
	}
	if secure, isTLS := c.Conn.(*socketio.TLSConn); isTLS {
		socket.UseTLS(secure, c.socketWriter)
	}
	socket.ObserveReads(c.recordSocketRead)
	if runBulkWrite := server.options.RunBulkWrite; runBulkWrite != nil {
		socket.ScheduleBulkWrites(func(write func()) { runBulkWrite(c.getTenant(), c.clientID, write) })
	}
	started, err := http2.NewConnection(socket, &server.transportOptions, (*transportMemory)(c), c.admitStream)
	if err != nil {
		server.hasRefusedConnection.Store(true)
		return err
	}
	if c.transport.Store(&transport{Connection: started, socket: socket, startTime: time.Now()}); server.ctx.Err() != nil {
		started.Drain()
	}
	server.goroutines.Go(func() {
		err := started.Serve()
		server.options.Logger.Debug("client connection ended", "remote_address", c.RemoteAddr(), "error", err)
		_ = c.Close()
	})
	return nil
}

// recordSocketRead runs on the reader, after each read of the socket.
func (c *connection) recordSocketRead(sizeBytes int) {
	t := c.transport.Load()
	t.readStartOffset, t.readEndOffset = t.readEndOffset, t.readEndOffset+int64(sizeBytes)
	if t.readStartOffset/inputProgressBytes != t.readEndOffset/inputProgressBytes {
		t.progressTime.Store(int64(c.server.getRunningTime()))
	}
	c.recordInput(sizeBytes)
	c.requestSweep()
}

// connectionMemory is a connection's charge, under connection.mutex.
type connectionMemory struct {
	// resident is from Plan.Connections or Plan.ProbeConnections. It holds baseBytes, and what the HTTP or gRPC transport always needs.
	resident  charge
	baseBytes int64
	// transportBytes is the smallest size that the gRPC transport has had since its start.
	transportBytes int64
	// buffers is from Plan.WriteBuffers, and holds what a busy gRPC transport needs above transportBytes.
	buffers charge
}

// transportMemory implements http2.Memory.
type transportMemory connection

func (c *transportMemory) TryResize(sizeBytes int64) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	memory := &c.memory
	if c.transport.Load() == nil || sizeBytes < memory.transportBytes {
		if !memory.resident.tryResize(memory.baseBytes + sizeBytes) {
			return false
		}
		memory.transportBytes = sizeBytes
	}
	return memory.buffers.tryResize(sizeBytes - memory.transportBytes)
}
