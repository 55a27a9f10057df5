package consensus

import (
	"bytes"
	"fmt"
	"io"
	"net"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
)

const jumboFrameBytes = 9000

// lossyWriter discards everything from the first large write on, as TCP delivers nothing after a packet that is always lost.
type lossyWriter struct {
	io.Writer
	// lossySender is the member whose connections lose large packets, or zero.
	lossySender *atomic.Uint64
	handshake   []byte
	hasLost     bool
}

func (w *lossyWriter) Write(data []byte) (int, error) {
	if len(w.handshake) < jumboFrameBytes {
		w.handshake = append(w.handshake, data...)
	}
	isLossy := len(data) > jumboFrameBytes && bytes.Contains(w.handshake, fmt.Appendf(nil, `"NodeID":%d,`, w.lossySender.Load()))
	if w.hasLost = w.hasLost || isLossy; w.hasLost {
		return len(data), nil
	}
	return w.Writer.Write(data)
}

// addLossyProxy makes a proxy the peer address of m.
func (c *testCluster) addLossyProxy(m *testMember, lossySender *atomic.Uint64) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(c.t, err)
	c.t.Cleanup(func() { require.NoError(c.t, listener.Close()) })
	targetAddress := strings.TrimPrefix(m.url, "http://")
	m.url = "http://" + listener.Addr().String()
	c.initial[m.name] = []string{m.url}
	go func() {
		for source, err := listener.Accept(); err == nil; source, err = listener.Accept() {
			target, err := net.Dial("tcp", targetAddress)
			if err != nil {
				_ = source.Close()
				continue
			}
			go func() {
				_, _ = io.Copy(&lossyWriter{Writer: target, lossySender: lossySender}, source)
				_ = target.Close()
			}()
			go func() { _, _ = io.Copy(source, target); _ = source.Close() }()
		}
	}()
}

func TestLeaderWhoseEntriesAreLostStepsDown(t *testing.T) {
	t.Parallel()
	c, lossySender := newTestCluster(t), &atomic.Uint64{}
	for range 3 {
		c.addLossyProxy(c.newMember(), lossySender)
	}
	c.startMembers(c.members...)
	leader, followers := c.getRoles()
	status := leader.GetStatus()
	lossySender.Store(uint64(status.ID))
	_, err := followers[0].Propose(c.newContext(), make([]byte, 100_000))
	require.NoError(t, err)
	require.Greater(t, followers[0].GetStatus().Term, status.Term)
}
