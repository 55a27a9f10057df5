package load

import (
	"context"
	"crypto/tls"
	"net"
	"slices"
	"time"

	"golang.org/x/net/http2"

	"levee.example/levee/internal/base/wait"
)

const (
	untrustedHandshake speed = "present an untrusted certificate chain"
	// maxChainBytes is nearly the largest Certificate message that crypto/tls buffers.
	maxChainBytes = 240 << 10
)

// delayingConnection delays the end of each write after the ClientHello, so that many incomplete handshakes coincide.
type delayingConnection struct {
	net.Conn
	ctx          context.Context
	delay        time.Duration
	hasSentHello bool
}

func (c *delayingConnection) Write(data []byte) (int, error) {
	// The last records of the flight follow the Certificate message, and are shorter than delayedBytes.
	const delayedBytes = 300
	if !c.hasSentHello || len(data) <= delayedBytes {
		c.hasSentHello = true
		return c.Conn.Write(data)
	}
	sentBytes, err := c.Conn.Write(data[:len(data)-delayedBytes])
	if err == nil {
		err = wait.SleepFor(c.ctx, c.delay)
	}
	if err != nil {
		return sentBytes, err
	}
	remainingBytes, err := c.Conn.Write(data[sentBytes:])
	return sentBytes + remainingBytes, err
}

// presentUntrustedChain sends copies of the trusted certificate with a damaged signature. The member must not answer the connection.
func (r *roundRun) presentUntrustedChain(group *clientGroup, connection net.Conn) {
	config := r.newTLSConfig(connection)
	config.GetClientCertificate = func(request *tls.CertificateRequestInfo) (*tls.Certificate, error) {
		trusted, err := r.tlsConfig.GetClientCertificate(request)
		if err != nil {
			return nil, err
		}
		damaged := slices.Clone(trusted.Certificate[0])
		damaged[len(damaged)-1] ^= 1
		return &tls.Certificate{Certificate: slices.Repeat([][]byte{damaged}, 1+group.chainBytes/len(damaged)), PrivateKey: trusted.PrivateKey}, nil
	}
	secured := tls.Client(&delayingConnection{Conn: connection, ctx: r.active, delay: group.interval}, config)
	r.addCount("untrusted handshakes", 1)
	// In TLS 1.3, the client's handshake ends before the member has verified the chain.
	if _, err := secured.Write([]byte(http2.ClientPreface)); err != nil {
		return
	}
	if _, err := secured.Read(make([]byte, 1)); err == nil {
		r.addViolation(newWrongAnswer("a client with an untrusted certificate received data"))
	}
}
