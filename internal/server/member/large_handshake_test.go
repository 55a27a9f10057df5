package member_test

import (
	"crypto/tls"
	"net"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"levee.example/levee/internal/server/member/membertest"
)

// withholdingSocket omits the end of a large write, so that the server keeps the rest.
type withholdingSocket struct{ net.Conn }

func (s withholdingSocket) Write(data []byte) (int, error) {
	const withheldBytes = 20 << 10
	if len(data) <= withheldBytes {
		return s.Conn.Write(data)
	}
	_, err := s.Conn.Write(data[:len(data)-withheldBytes])
	return len(data), err
}

func TestLargeTLSHandshakesAreLimitedByMemory(t *testing.T) {
	t.Parallel()
	const connectionCount, chainBytes = 100, 230 << 10
	files := membertest.NewAuthority(t).Issue("a")
	certificate, err := tls.LoadX509KeyPair(files.CertFile, files.KeyFile)
	require.NoError(t, err)
	certificate.Certificate = slices.Repeat(certificate.Certificate, chainBytes/len(certificate.Certificate[0]))
	config := &tls.Config{Certificates: []tls.Certificate{certificate}, InsecureSkipVerify: true}
	for _, isPeer := range []bool{false, true} {
		m := membertest.New(t, "a")
		m.RequireTLS(files)
		readLog := m.CaptureLog()
		membertest.StartMembers([]*membertest.Member{m})
		url := m.ClientURL
		if isPeer {
			url = m.PeerURL
		}
		var clients sync.WaitGroup
		for range connectionCount {
			socket, err := net.Dial("tcp", strings.TrimPrefix(url, "https://"))
			require.NoError(t, err)
			t.Cleanup(func() { _ = socket.Close() })
			clients.Go(func() { _ = tls.Client(withholdingSocket{socket}, config).Handshake() })
		}
		require.Eventually(t, func() bool { return strings.Contains(readLog(), "no memory is available for a TLS handshake") }, testTimeout, 10*time.Millisecond, url)
		m.Stop()
		clients.Wait()
	}
}
