package objectstore

import (
	"context"
	"net"
	"net/http"
	"time"

	"github.com/minio/minio-go/v7"
)

// stallTimeout ends a transfer that has moved no byte. It equals minio's limit on the wait for a response's headers.
const stallTimeout = time.Minute

// newTransport returns minio's transport, whose connections fail after timeout without progress. minio limits no wait inside a body.
func newTransport(isSecure bool, timeout time.Duration) (*http.Transport, error) {
	transport, err := minio.DefaultTransport(isSecure)
	if err != nil {
		return nil, err
	}
	dial := transport.DialContext
	transport.DialContext = func(ctx context.Context, network, address string) (net.Conn, error) {
		connection, err := dial(ctx, network, address)
		if err != nil {
			return nil, err
		}
		return deadlineConnection{connection, timeout}, nil
	}
	return transport, nil
}

// deadlineConnection moves both deadlines in each call, because the read of a response waits during its request's upload.
type deadlineConnection struct {
	net.Conn
	timeout time.Duration
}

func (c deadlineConnection) Read(buffer []byte) (int, error) {
	_ = c.SetDeadline(time.Now().Add(c.timeout)) // It fails only if Read does.
	return c.Conn.Read(buffer)
}

func (c deadlineConnection) Write(data []byte) (int, error) {
	_ = c.SetDeadline(time.Now().Add(c.timeout)) // It fails only if Write does.
	return c.Conn.Write(data)
}
