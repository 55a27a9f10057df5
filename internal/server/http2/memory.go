package http2

import "levee.example/levee/internal/resource/budget"

const (
	// ConnectionBytes is the heap and stack of a connection without TLS, with a full HPACK table. It omits ConnectionStatus.IncompleteInputBytes.
	ConnectionBytes = 12 << 10
	// StreamBytes is the heap of a stream and its gRPC call, without header fields, input and output.
	StreamBytes = 2560
)

// Memory is the ledger's account of one connection or one stream.
type Memory interface {
	// TryResize sets the reserved size, or reports false and changes nothing. Shrinking must succeed. The last call has
	// sizeBytes 0. It runs under the connection's mutex, so it must neither block nor call this package.
	TryResize(sizeBytes int64) bool
}

// StreamMemory covers a stream and its unread input. A stream's window is not reserved: input is charged when it arrives.
type StreamMemory interface {
	Memory
	// WaitForMemory follows a failed TryResize for input, on the reading goroutine and without the connection's mutex. It may block. After
	// true, TryResize is repeated. After false, the stream's input is discarded, and its reads fail with budget.ErrExhausted.
	WaitForMemory() bool
}

// PoolMemory is a StreamMemory in one pool.
type PoolMemory struct {
	reservation   *budget.Reservation
	reservedBytes int64
}

// NewPoolMemory returns an empty account of client.
func NewPoolMemory(pool *budget.Pool, client budget.ClientID) *PoolMemory {
	return &PoolMemory{reservation: pool.NewReservation(client)}
}

// TryResize implements Memory.
func (m *PoolMemory) TryResize(sizeBytes int64) bool {
	if sizeBytes <= m.reservedBytes {
		m.reservation.Shrink(sizeBytes)
	} else if !m.reservation.TryGrow(sizeBytes - m.reservedBytes) {
		return false
	}
	m.reservedBytes = sizeBytes
	return true
}

// WaitForMemory implements StreamMemory, and never waits.
func (m *PoolMemory) WaitForMemory() bool { return false }

// memoryPart is one term of a connection's reservation.
type memoryPart int

const (
	fixedPart memoryPart = iota
	// headerTablePart is for the default HPACK table, until the client has acknowledged the smaller one.
	headerTablePart
	// largeFramePart is for a header block or control frame that exceeds a pooled buffer.
	largeFramePart
	readBufferPart
	controlQueuePart
	batchPart
	// detachedWritePart is for the copy of TryDetachWrite.
	detachedWritePart
	memoryPartCount
)

// connectionMemory keeps account at the sum of partBytes.
type connectionMemory struct {
	account    Memory
	partBytes  [memoryPartCount]int
	totalBytes int
}

func (m *connectionMemory) trySetPart(part memoryPart, sizeBytes int) bool {
	totalBytes := m.totalBytes - m.partBytes[part] + sizeBytes
	if totalBytes != m.totalBytes && !m.account.TryResize(int64(totalBytes)) {
		return false
	}
	m.partBytes[part], m.totalBytes = sizeBytes, totalBytes
	return true
}

func (m *connectionMemory) hasPart(part memoryPart) bool { return m.partBytes[part] > 0 }
