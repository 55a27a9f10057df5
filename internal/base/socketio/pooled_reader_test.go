package socketio

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// The TLS handshake can leave a partial record.
func TestUnreadInputIsMovedBeforeTheFirstRead(t *testing.T) {
	moved := NewPooledReader(nil, nil).moveToFront([]byte("partial"), SmallBufferBytes)
	require.Equal(t, "partial", string(moved))
	require.GreaterOrEqual(t, cap(moved), SmallBufferBytes)
}

// GetInputCapacityBytes returns the size of the buffer that holds the received records.
func (c *TLSConn) GetInputCapacityBytes() int { return c.memory.rawInput.Cap() }
