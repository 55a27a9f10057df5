package socketio

import "fmt"

const (
	// coveredHandshakeBytes of input, enough for a chain of three large certificates, are part of a connection's fixed cost.
	coveredHandshakeBytes = 8 << 10
	// handshakeExpansionFactor covers crypto/tls's two doubling buffers, its copy of a message, and the parsed certificates, which take ten times the size of small ones.
	handshakeExpansionFactor = 16
)

// HandshakeMeter charges the input of a TLS handshake. crypto/tls buffers up to 256 KiB of a client before it authenticates it.
type HandshakeMeter struct {
	// TryGrow reserves memory without waiting.
	TryGrow    func(addedBytes int64) bool
	inputBytes int64
}

// RecordInput returns an error if there is no memory for sizeBytes more.
func (m *HandshakeMeter) RecordInput(sizeBytes int) error {
	m.inputBytes += int64(sizeBytes)
	if excessBytes := min(int64(sizeBytes), m.inputBytes-coveredHandshakeBytes); excessBytes > 0 && !m.TryGrow(excessBytes*handshakeExpansionFactor) {
		return fmt.Errorf("no memory is available for a TLS handshake of %d bytes or more", m.inputBytes)
	}
	return nil
}
