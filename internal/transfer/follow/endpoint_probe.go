package follow

import (
	"context"
	"crypto/tls"
	"errors"
	"io"
	"net"
	"net/http"
	"strings"
	"syscall"
	"time"
)

// refusalTimeout limits one test of whether an endpoint refuses connections.
const refusalTimeout = 2 * time.Second

func dialEndpoint(ctx context.Context, endpoint string) (net.Conn, error) {
	network, address := "tcp", endpoint
	if scheme, remainder, hasScheme := strings.Cut(endpoint, "://"); strings.HasPrefix(scheme, "unix") && hasScheme {
		network, address = "unix", remainder
	} else if hasScheme {
		address = strings.TrimSuffix(remainder, "/")
	}
	return (&net.Dialer{Timeout: refusalTimeout}).DialContext(ctx, network, address)
}

// readHTTP returns the result of read for the response to a GET of path at endpoint, within callTimeout. It follows no redirect.
func readHTTP[Result any](ctx context.Context, endpoint, path string, config *tls.Config, read func(*http.Response) (Result, error)) (result Result, _ error) {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	scheme, host, hasScheme := strings.Cut(strings.TrimSuffix(endpoint, "/"), "://")
	if !hasScheme {
		scheme, host = "", scheme
	} else if strings.HasPrefix(scheme, "unix") {
		host = "localhost"
	}
	url := "http://" + host + path
	if strings.HasSuffix(scheme, "s") || !hasScheme && config != nil {
		url = "https://" + host + path
	}
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, url, nil)
	if err != nil {
		return result, err
	}
	response, err := (&http.Transport{
		TLSClientConfig: config.Clone(), DisableKeepAlives: true,
		DialContext: func(ctx context.Context, _, _ string) (net.Conn, error) { return dialEndpoint(ctx, endpoint) },
	}).RoundTrip(request)
	if err != nil {
		return result, err
	}
	result, err = read(response)
	return result, errors.Join(err, response.Body.Close())
}

// isRefusingConnections reports whether endpoint refuses a connection, or closes it within timeout as a proxy without a backend does.
// With acceptsUnreachable, any failure to connect counts, because the address and the name of a container end with its process.
func isRefusingConnections(ctx context.Context, endpoint string, acceptsUnreachable bool, timeout time.Duration) bool {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	socket, err := dialEndpoint(ctx, endpoint)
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
