package socketio

import (
	"cmp"
	"context"
	"crypto/tls"
	"io"
	"net"
	"sync"
	"sync/atomic"
)

const maxRecordPayloadBytes = 16 << 10

var recordBuffers = sync.Pool{New: func() any { return new([]byte) }}

// recordSocket is the connection below a *tls.Conn. It can collect the records of one write.
type recordSocket struct {
	net.Conn
	reader io.Reader
	writer io.Writer
	// The last read returned the bytes from readStartOffset to readEndOffset of the input.
	readStartOffset, readEndOffset int64
	// checkInput, if not nil, can fail a read after its bytes have arrived.
	checkInput func(sizeBytes int) error
	// observeRead and observePartialRecord may be nil.
	observeRead          func(sizeBytes int)
	observePartialRecord func()

	// mutex keeps the records in order: a TLS read or Close can also write one.
	mutex sync.Mutex
	// collected is nil unless records are being collected.
	collected *[]byte
}

func (s *recordSocket) Read(buffer []byte) (int, error) {
	if s.observePartialRecord != nil {
		s.observePartialRecord()
	}
	count, err := s.reader.Read(buffer)
	s.recordRead(count)
	if s.checkInput != nil && err == nil {
		err = s.checkInput(count)
	}
	return count, err
}

func (s *recordSocket) recordRead(sizeBytes int) {
	s.readStartOffset, s.readEndOffset = s.readEndOffset, s.readEndOffset+int64(sizeBytes)
	if s.observeRead != nil {
		s.observeRead(sizeBytes)
	}
}

func (s *recordSocket) Write(record []byte) (int, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.collected == nil {
		return s.writer.Write(record)
	}
	*s.collected = append(*s.collected, record...)
	return len(record), nil
}

func (s *recordSocket) startCollecting() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.collected = recordBuffers.Get().(*[]byte)
}

func (s *recordSocket) writeCollected() error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	_, err := s.writer.Write(*s.collected)
	*s.collected = (*s.collected)[:0]
	recordBuffers.Put(s.collected)
	s.collected = nil
	return err
}

// TLSConn is a *tls.Conn whose Write makes one system call for many records.
// crypto/tls makes one for each 16 KiB, and each can wake the receiver.
type TLSConn struct {
	*tls.Conn
	socket     *recordSocket
	batchBytes int
	// writeMutex is held during Write.
	writeMutex         sync.Mutex
	hasEncryptedVector atomic.Bool
	// The next four fields are set by ReleaseMemory.
	peerChain    atomic.Pointer[PeerChain]
	peerName     string
	memory       tlsMemory
	pooledReader *PooledReader
}

// NewTLSServer is tls.Server, with a writer for socket. During a Write, the connection holds the records of up to batchBytes.
func NewTLSServer(socket net.Conn, writer io.Writer, config *tls.Config, batchBytes int) *TLSConn {
	records := &recordSocket{Conn: socket, reader: NewReader(socket), writer: writer}
	return &TLSConn{Conn: tls.Server(records, config), socket: records, batchBytes: batchBytes}
}

// RunMeteredHandshake is HandshakeContext, and fails if meter does.
func (c *TLSConn) RunMeteredHandshake(ctx context.Context, meter *HandshakeMeter) error {
	c.socket.checkInput = meter.RecordInput
	defer func() { c.socket.checkInput = nil }()
	return c.HandshakeContext(ctx)
}

// ObserveSocketReads calls observe after each later read of the socket. Only the reading goroutine may call it.
func (c *TLSConn) ObserveSocketReads(observe func(sizeBytes int)) { c.socket.observeRead = observe }

// ObservePartialRecords calls observe before each read of the socket that bypasses the PooledReader of
// ReleaseMemory, to complete a record. Only the reading goroutine may call it.
func (c *TLSConn) ObservePartialRecords(observe func()) { c.socket.observePartialRecord = observe }

// GetLastSocketRead returns the interval of the encrypted input that the last read of the socket
// took. Every record that is buffered ends in it. Only the reading goroutine may call it.
func (c *TLSConn) GetLastSocketRead() (startOffset, endOffset int64) {
	return c.socket.readStartOffset, c.socket.readEndOffset
}

// Write leaves the connection unusable after an error, as that of a *tls.Conn does.
func (c *TLSConn) Write(data []byte) (writtenBytes int, err error) {
	// A handshake waits for the answers to its records, so they cannot be collected.
	if err := c.Handshake(); err != nil {
		return 0, err
	}
	c.writeMutex.Lock()
	defer c.writeMutex.Unlock()
	if len(data) <= maxRecordPayloadBytes {
		return c.Conn.Write(data)
	}
	for writtenBytes < len(data) {
		c.socket.startCollecting()
		count, err := c.Conn.Write(data[writtenBytes:min(len(data), writtenBytes+c.batchBytes)])
		if err = cmp.Or(c.socket.writeCollected(), err); err != nil {
			return writtenBytes, err
		}
		writtenBytes += count
	}
	return writtenBytes, nil
}
