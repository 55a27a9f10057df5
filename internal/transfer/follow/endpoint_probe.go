package follow

import (
	"context"
	"errors"
	"io"
	"net"
	"strings"
	"syscall"
	"time"
)

// refusalTimeout limits one test of whether an endpoint refuses connections.
const refusalTimeout = 2 * time.Second

// isRefusingConnections reports whether endpoint refuses a connection, or closes it at once as a proxy without a backend does.
// With acceptsUnreachable, any failure to connect counts, because the address and the name of a container end with its process.
func isRefusingConnections(ctx context.Context, endpoint string, acceptsUnreachable bool) bool {
	ctx, cancel := context.WithTimeout(ctx, refusalTimeout)
	defer cancel()
	network, address := "tcp", endpoint
	if scheme, remainder, hasScheme := strings.Cut(endpoint, "://"); strings.HasPrefix(scheme, "unix") && hasScheme {
		network, address = "unix", remainder
	} else if hasScheme {
		address = strings.TrimSuffix(remainder, "/")
	}
	socket, err := new(net.Dialer).DialContext(ctx, network, address)
	if err == nil {
		context.AfterFunc(ctx, func() { _ = socket.Close() }) // Nothing was written.
		_, err = socket.Read(make([]byte, 1))
	} else if acceptsUnreachable {
		return true
	}
	return errors.Is(err, syscall.ECONNREFUSED) || errors.Is(err, syscall.ENOENT) || errors.Is(err, syscall.ECONNRESET) || errors.Is(err, io.EOF)
}

// isClosedByPeer reports whether a stream has ended with a FIN or a RST, and not with a timeout. gRPC keeps only the text of the cause.
func isClosedByPeer(streamErr error) bool {
	return streamErr != nil && (strings.Contains(streamErr.Error(), io.EOF.Error()) || strings.Contains(streamErr.Error(), syscall.ECONNRESET.Error()))
}
