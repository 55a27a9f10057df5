package socketio

import (
	"bufio"
	"cmp"
	"sync"
)

// minDirectBytes is the size from which a buffer gets its own TLS records, and is not copied.
const minDirectBytes = maxRecordPayloadBytes / 2

var recordJoiners = sync.Pool{New: func() any { return bufio.NewWriterSize(nil, maxRecordPayloadBytes) }}

// WriteVector encrypts buffers, and passes all records to the socket in one call. It must follow the handshake.
func (c *TLSConn) WriteVector(buffers [][]byte) (err error) {
	c.writeMutex.Lock()
	defer c.writeMutex.Unlock()
	if len(buffers) == 1 && len(buffers[0]) <= maxRecordPayloadBytes {
		_, err = c.Conn.Write(buffers[0])
		return err
	}
	c.socket.startCollecting()
	err = c.encryptVector(buffers)
	c.hasEncryptedVector.Store(true)
	defer c.hasEncryptedVector.Store(false)
	return cmp.Or(c.socket.writeCollected(), err)
}

// HasEncryptedVector reports whether a WriteVector is in progress that no longer reads its buffers.
func (c *TLSConn) HasEncryptedVector() bool { return c.hasEncryptedVector.Load() }

func (c *TLSConn) encryptVector(buffers [][]byte) (err error) {
	joiner := recordJoiners.Get().(*bufio.Writer)
	joiner.Reset(c.Conn)
	defer recordJoiners.Put(joiner)
	defer joiner.Reset(nil)
	for _, buffer := range buffers {
		if len(buffer) < minDirectBytes {
			_, err = joiner.Write(buffer)
		} else if err = joiner.Flush(); err == nil {
			_, err = c.Conn.Write(buffer)
		}
		if err != nil {
			return err
		}
	}
	return joiner.Flush()
}
