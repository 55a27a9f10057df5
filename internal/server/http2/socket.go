package http2

import (
	"cmp"
	"errors"
	"fmt"
	"net"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"levee.example/levee/internal/base/socketio"
)

// NetworkConnection is a *net.TCPConn or a *net.UnixConn.
type NetworkConnection interface {
	net.Conn
	syscall.Conn
	CloseWrite() error
}

// Socket is the byte stream of one Connection. It holds no buffer while it waits for input.
type Socket struct {
	network   NetworkConnection
	rawSocket syscall.RawConn
	// tls and recordWriter are nil for plaintext.
	tls          *socketio.TLSConn
	recordWriter *socketio.Writer
	// unsentLimit belongs to recordWriter, if there is one.
	unsentLimit *socketio.UnsentLimit
	// runBulkWrite is nil unless ScheduleBulkWrites was called.
	runBulkWrite      *socketio.WriteRunner
	scheduledDuration atomic.Int64

	// The next three fields belong to the reading goroutine. observeRead may be nil.
	reader      *socketio.PooledReader
	unread      []byte
	observeRead func(sizeBytes int)
	// isReading is true while the reading goroutine has no buffered input.
	isReading, usesLargeBuffer atomic.Bool
	// isInsideRecord is true while it waits with the buffer of an incomplete TLS record.
	isInsideRecord atomic.Bool

	// The next two fields belong to the writing goroutine. writeCallback is bound once, so that a write does not allocate.
	writeCallback func(descriptor uintptr) (isDone bool)
	writeError    error
	writtenBytes  atomic.Int64
	// unwrittenMutex protects unwritten and its buffers. It follows the connection's mutex, and is not held while a write waits.
	unwrittenMutex sync.Mutex
	unwritten      [][]byte
}

// NewSocket wraps network. consumedInput is the plaintext that protocol detection has already read.
func NewSocket(network NetworkConnection, consumedInput []byte) (*Socket, error) {
	rawSocket, err := network.SyscallConn()
	if err != nil {
		return nil, fmt.Errorf("get the descriptor of the connection from %s: %w", network.RemoteAddr(), err)
	}
	s := &Socket{network: network, rawSocket: rawSocket, unread: consumedInput, unsentLimit: &socketio.UnsentLimit{}}
	s.writeCallback = s.writeAvailable
	s.reader = socketio.NewPooledReader(rawSocket, func() int64 {
		if s.isReading.Store(true); s.usesLargeBuffer.Load() {
			return socketio.LargeBufferBytes
		}
		return socketio.SmallBufferBytes
	})
	return s, nil
}

// UseTLS must precede Serve. connection has completed its handshake, and writes its records through recordWriter.
// UseTLS calls its ReleaseMemory.
func (s *Socket) UseTLS(connection *socketio.TLSConn, recordWriter *socketio.Writer) {
	s.tls, s.recordWriter, s.unsentLimit = connection, recordWriter, &recordWriter.UnsentLimit
	connection.ReleaseMemory(s.reader)
	connection.ObservePartialRecords(func() {
		s.isInsideRecord.Store(true)
		s.isReading.Store(true)
	})
}

// ObserveReads calls observe on the reading goroutine, without the connection's mutex, after each read
// of the kernel's socket. With TLS, sizeBytes counts ciphertext. It must follow UseTLS and precede Serve.
func (s *Socket) ObserveReads(observe func(sizeBytes int)) {
	if s.observeRead = observe; s.tls != nil {
		s.tls.ObserveSocketReads(observe)
	}
}

// ScheduleBulkWrites passes each system call that writes mainly data of PriorityBulk to run. It must precede Serve.
func (s *Socket) ScheduleBulkWrites(run socketio.WriteRunner) {
	s.runBulkWrite = new(socketio.WriteRunner(func(write func()) {
		startTime := time.Now()
		run(write)
		s.scheduledDuration.Add(int64(time.Since(startTime)))
	}))
}

// takeScheduledDuration returns the time since its previous call that writes spent in the function of ScheduleBulkWrites.
func (s *Socket) takeScheduledDuration() time.Duration {
	return time.Duration(s.scheduledDuration.Swap(0))
}

// IsReading reports whether the reading goroutine has handled all input that it has read, and waits for the client.
func (s *Socket) IsReading() bool { return s.isReading.Load() }

// Read is for the connection's reading goroutine.
func (s *Socket) Read(buffer []byte) (count int, err error) {
	if len(s.unread) == 0 {
		defer s.isReading.Store(false)
		// An empty slice would keep its pooled buffer alive.
		if s.unread = nil; s.tls != nil {
			if count, err = s.tls.Read(buffer); s.isInsideRecord.Load() {
				s.isInsideRecord.Store(false)
			}
			return count, err
		}
		if s.unread, err = s.reader.ReadNext(); err != nil {
			return 0, err
		}
		if s.observeRead != nil {
			s.observeRead(len(s.unread))
		}
	}
	count = copy(buffer, s.unread)
	s.unread = s.unread[count:]
	return count, nil
}

// writeVector blocks until the kernel has all of buffers, whose outer slice it may change.
func (s *Socket) writeVector(buffers [][]byte, isBulk bool) error {
	var run *socketio.WriteRunner
	if isBulk {
		run = s.runBulkWrite
	}
	if s.tls != nil {
		s.recordWriter.SetRunner(run)
		return s.tls.WriteVector(buffers)
	}
	s.setUnwritten(buffers)
	err := s.rawSocket.Write(run.WrapCallback(s.writeCallback))
	s.setUnwritten(nil)
	return cmp.Or(err, os.NewSyscallError("writev", s.writeError))
}

func (s *Socket) setUnwritten(buffers [][]byte) {
	s.unwrittenMutex.Lock()
	defer s.unwrittenMutex.Unlock()
	s.unwritten = buffers
}

// tryCopyUnwritten reports whether a writeVector is in progress that no longer reads its argument. tryReserve precedes a copy.
func (s *Socket) tryCopyUnwritten(tryReserve func(sizeBytes int) bool) bool {
	if s.tls != nil {
		return s.tls.HasEncryptedVector()
	}
	s.unwrittenMutex.Lock()
	defer s.unwrittenMutex.Unlock()
	sizeBytes := 0
	for _, buffer := range s.unwritten {
		sizeBytes += len(buffer)
	}
	if sizeBytes == 0 || !tryReserve(sizeBytes) {
		return false
	}
	s.unwritten = [][]byte{slices.Concat(s.unwritten...)}
	return true
}

func (s *Socket) writeAvailable(descriptor uintptr) (isDone bool) {
	s.unwrittenMutex.Lock()
	defer s.unwrittenMutex.Unlock()
	for len(s.unwritten) > 0 {
		var count int
		if count, s.writeError = s.unsentLimit.WriteVector(descriptor, s.unwritten); s.writeError != nil {
			return !errors.Is(s.writeError, syscall.EAGAIN)
		}
		s.writtenBytes.Add(int64(count))
		s.unwritten = skipBytes(s.unwritten, count)
	}
	return true
}

// skipBytes removes the first sizeBytes from buffers, in place.
func skipBytes(buffers [][]byte, sizeBytes int) [][]byte {
	for len(buffers) > 0 && sizeBytes >= len(buffers[0]) {
		sizeBytes, buffers = sizeBytes-len(buffers[0]), buffers[1:]
	}
	if sizeBytes > 0 {
		buffers[0] = buffers[0][sizeBytes:]
	}
	return buffers
}

// limitUnsentBytes has no effect on a Unix socket, whose send buffer is small and constant.
func (s *Socket) limitUnsentBytes(sizeBytes int) {
	_ = s.unsentLimit.SetLimit(s.rawSocket, sizeBytes)
}

// outputOffsets says that the kernel has taken writtenBytes, of which the peer has acknowledged acknowledgedBytes.
type outputOffsets struct{ writtenBytes, acknowledgedBytes int64 }

// GetWrittenBytes returns the total that the kernel has taken, also of a write in progress. With TLS, it counts ciphertext.
func (s *Socket) GetWrittenBytes() int64 {
	if s.tls != nil {
		return s.recordWriter.GetWrittenBytes()
	}
	return s.writtenBytes.Load()
}

// hasUnreadInput reports whether the kernel holds input.
func (s *Socket) hasUnreadInput() bool {
	unreadBytes := 0
	// A closed socket has no queue.
	_ = s.rawSocket.Control(func(descriptor uintptr) { unreadBytes, _ = queryUnreadBytes(int(descriptor)) })
	return unreadBytes > 0
}

func (s *Socket) queryOutputOffsets() outputOffsets {
	writtenBytes, queuedBytes := s.GetWrittenBytes(), 0
	// A closed socket has no queue.
	_ = s.rawSocket.Control(func(descriptor uintptr) { queuedBytes, _ = queryUnacknowledgedBytes(int(descriptor)) })
	return outputOffsets{writtenBytes, writtenBytes - int64(queuedBytes)}
}

// closeOutput sends the end of the stream after the written bytes.
func (s *Socket) closeOutput() error {
	if s.tls != nil {
		if err := s.tls.CloseWrite(); err != nil {
			return err
		}
	}
	return s.network.CloseWrite()
}

// closeNetwork discards unacknowledged output, which the kernel would keep for a client that does not read.
func (s *Socket) closeNetwork() {
	if socket, isTCP := s.network.(*net.TCPConn); isTCP {
		if offsets := s.queryOutputOffsets(); offsets.acknowledgedBytes < offsets.writtenBytes {
			_ = socket.SetLinger(0)
		}
	}
	_ = s.network.Close()
}
