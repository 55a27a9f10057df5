package follow

import (
	"context"
	"crypto/tls"
	"net"
	"strings"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"
)

// getCurrentTLS returns TLS if the files are unreadable.
func (c Cluster) getCurrentTLS() *tls.Config {
	if c.ReloadTLS != nil {
		if config, err := c.ReloadTLS(); err == nil {
			return config
		}
	}
	return c.TLS
}

// getTLSOptions returns the dial options that make each handshake with endpoint call ReloadTLS.
func (c Cluster) getTLSOptions(endpoint string) []grpc.DialOption {
	if usesTLS := strings.HasPrefix(endpoint, "https:") || strings.HasPrefix(endpoint, "unixs:"); !usesTLS || c.ReloadTLS == nil {
		return nil
	}
	return []grpc.DialOption{grpc.WithTransportCredentials(reloadingCredentials{TransportCredentials: credentials.NewTLS(c.TLS), reloadTLS: c.ReloadTLS})}
}

// reloadingCredentials exists because a tls.Config has a callback for the client's certificate, and none for its authorities.
type reloadingCredentials struct {
	credentials.TransportCredentials
	reloadTLS func() (*tls.Config, error)
}

func (r reloadingCredentials) ClientHandshake(ctx context.Context, authority string, socket net.Conn) (net.Conn, credentials.AuthInfo, error) {
	config, err := r.reloadTLS()
	if err != nil {
		return nil, nil, err
	}
	return credentials.NewTLS(config).ClientHandshake(ctx, authority, socket)
}

func (r reloadingCredentials) Clone() credentials.TransportCredentials { return r }
