package socketio

import (
	"bytes"
	"crypto/tls"
	"crypto/x509"
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"reflect"
	"strings"
	"sync"
)

// maxCommonNameBytes is four times the limit of RFC 5280. A longer name is dropped, because its prefix could name another user.
const maxCommonNameBytes = 256

// tlsMemory points to the unexported fields in which a tls.Conn keeps, for its whole life, the largest
// record that it has received and its peer's certificates. That is over half of its heap, and
// crypto/tls has no call that frees it. journal/idle-clients.md has the measurements.
type tlsMemory struct {
	// input reads the decrypted part of rawInput.
	rawInput, handshakeInput *bytes.Buffer
	input                    *bytes.Reader
	peerCertificates         *[]*x509.Certificate
	verifiedChains           *[][]*x509.Certificate
}

// findField returns false unless the connection has a field with that name and type.
func findField[Field any](connection *tls.Conn, name string, pointer **Field) bool {
	field := reflect.ValueOf(connection).Elem().FieldByName(name)
	if !field.IsValid() || field.Type() != reflect.TypeFor[Field]() {
		return false
	}
	*pointer = (*Field)(field.Addr().UnsafePointer())
	return true
}

func findTLSMemory(connection *tls.Conn) (memory tlsMemory, isFound bool) {
	isFound = findField(connection, "rawInput", &memory.rawInput) && findField(connection, "hand", &memory.handshakeInput) &&
		findField(connection, "input", &memory.input) && findField(connection, "peerCertificates", &memory.peerCertificates) &&
		findField(connection, "verifiedChains", &memory.verifiedChains)
	return memory, isFound
}

// CanReleaseTLSMemory reports whether ReleaseMemory has an effect with this version of Go.
var CanReleaseTLSMemory = sync.OnceValue(func() bool {
	_, isFound := findTLSMemory(new(tls.Conn))
	return isFound
})

// ReleaseMemory drops the peer's certificates, and makes later reads wait in reader, without
// a buffer. The reading goroutine calls it after the handshake, before any other uses the connection. A second call only replaces reader.
func (c *TLSConn) ReleaseMemory(reader *PooledReader) {
	c.peerChain.CompareAndSwap(nil, NewPeerChain(c.ConnectionState()))
	if chains := c.ConnectionState().VerifiedChains; len(chains) > 0 && len(chains[0][0].Subject.CommonName) <= maxCommonNameBytes {
		c.peerName = strings.Clone(chains[0][0].Subject.CommonName)
	}
	memory, isFound := findTLSMemory(c.Conn)
	if !isFound {
		return
	}
	*memory.peerCertificates, *memory.verifiedChains = nil, nil
	*memory.handshakeInput = *bytes.NewBuffer(append([]byte(nil), memory.handshakeInput.Bytes()...))
	c.memory, c.pooledReader = memory, reader
	c.socket.checkInput = c.memory.checkHandshakeInput
}

// NewPostHandshakeCheck returns a function that the socket of a server's connection calls after each read that follows the handshake.
// It returns nil unless CanReleaseTLSMemory.
func NewPostHandshakeCheck(connection *tls.Conn) func(sizeBytes int) error {
	memory, isFound := findTLSMemory(connection)
	if !isFound {
		return nil
	}
	return memory.checkHandshakeInput
}

// checkHandshakeInput limits a handshake message that follows the handshake. crypto/tls would buffer 256 KiB of it.
func (m *tlsMemory) checkHandshakeInput(int) error {
	const keyUpdateBytes = 5
	if sizeBytes := m.handshakeInput.Len(); sizeBytes > keyUpdateBytes {
		return fmt.Errorf("tls: received %d bytes of a handshake message after the handshake", sizeBytes)
	}
	return nil
}

// GetPeerChain returns nil before ReleaseMemory. Any goroutine may call it.
func (c *TLSConn) GetPeerChain() *PeerChain { return c.peerChain.Load() }

// GetPeerName returns the common name of the verified certificate that ReleaseMemory has dropped.
func (c *TLSConn) GetPeerName() string { return c.peerName }

// preparePartialRecord provides the capacity for the rest of the next record. crypto/tls would double rawInput up to 40 KiB.
func (c *TLSConn) preparePartialRecord() {
	const headerBytes, lengthOffset = 5, 3
	unread, recordBytes := c.memory.rawInput.Bytes(), headerBytes
	if len(unread) >= headerBytes {
		recordBytes += int(binary.BigEndian.Uint16(unread[lengthOffset:]))
	}
	if capacityBytes := recordBytes + bytes.MinRead; len(unread) < recordBytes && capacityBytes <= mediumBufferBytes {
		c.memory.input.Reset(nil)
		*c.memory.rawInput = *bytes.NewBuffer(c.pooledReader.moveToFront(unread, capacityBytes))
	}
}

// Read is for one goroutine at a time.
func (c *TLSConn) Read(buffer []byte) (int, error) {
	if memory := &c.memory; c.pooledReader != nil && memory.input.Len() == 0 && memory.rawInput.Len() == 0 {
		memory.input.Reset(nil)
		*memory.rawInput = bytes.Buffer{}
		records, err := c.pooledReader.ReadNext()
		if err != nil {
			return 0, err
		}
		c.socket.recordRead(len(records))
		*memory.rawInput = *bytes.NewBuffer(records)
	}
	if c.pooledReader != nil && c.memory.input.Len() == 0 {
		c.preparePartialRecord()
	}
	count, err := c.Conn.Read(buffer)
	if err != nil && !errors.Is(err, os.ErrDeadlineExceeded) {
		// crypto/tls repeats the error without reading.
		c.pooledReader = nil
	}
	return count, err
}
