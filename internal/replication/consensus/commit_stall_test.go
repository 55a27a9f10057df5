package consensus

import (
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
	isLossy *atomic.Bool
	hasLost bool
}

func (w *lossyWriter) Write(data []byte) (int, error) {
	if w.hasLost = w.hasLost || (w.isLossy.Load() && len(data) > jumboFrameBytes); w.hasLost {
		return len(data), nil
	}
	return w.Writer.Write(data)
}

// addLossyProxy makes a proxy the peer address of m.
func (c *testCluster) addLossyProxy(m *testMember) (isLossy *atomic.Bool) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(c.t, err)
	c.t.Cleanup(func() { require.NoError(c.t, listener.Close()) })
	targetAddress, isLossy := strings.TrimPrefix(m.url, "http://"), &atomic.Bool{}
	m.url = "http://" + listener.Addr().String()
	c.initial[m.name] = []string{m.url}
	go func() {
		for source, err := listener.Accept(); err == nil; source, err = listener.Accept() {
			target, err := net.Dial("tcp", targetAddress)
			if err != nil {
				_ = source.Close()
				continue
			}
			go func() { _, _ = io.Copy(&lossyWriter{Writer: target, isLossy: isLossy}, source); _ = target.Close() }()
			go func() { _, _ = io.Copy(source, target); _ = source.Close() }()
		}
	}()
	return isLossy
}

func TestLeaderWhoseEntriesAreLostStepsDown(t *testing.T) {
	t.Parallel()
	c, isLossy := newTestCluster(t), map[*testMember]*atomic.Bool{}
	for range 3 {
		m := c.newMember()
		isLossy[m] = c.addLossyProxy(m)
	}
	c.startMembers(c.members...)
	_, followers := c.getRoles()
	for _, follower := range followers {
		isLossy[follower].Store(true)
	}
	result := make(chan error, 1)
	go func() {
		_, err := followers[0].Propose(c.newContext(), make([]byte, 100_000))
		result <- err
	}()
	term := followers[0].GetStatus().Term
	c.waitUntil("a new term starts", func() bool { return followers[0].GetStatus().Term > term })
	for _, follower := range followers {
		isLossy[follower].Store(false)
	}
	require.NoError(t, <-result)
}
