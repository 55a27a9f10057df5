package localcluster

import (
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"path/filepath"

	"go.etcd.io/etcd/client/pkg/v3/transport"
	"go.uber.org/zap"
)

// Certificate names the files of a self-signed certificate, which the members
// and the clients of one cluster both present and trust. Its zero value means no TLS.
type Certificate struct {
	CertificatePath, KeyPath string
}

func createCertificate(dataDirectory string) (Certificate, error) {
	const validityYears = 1
	files, err := transport.SelfCert(zap.NewNop(), filepath.Join(dataDirectory, "tls"), []string{"127.0.0.1:0"}, validityYears, x509.ExtKeyUsageClientAuth)
	if err != nil {
		return Certificate{}, fmt.Errorf("create the cluster's certificate: %w", err)
	}
	return Certificate{CertificatePath: files.CertFile, KeyPath: files.KeyFile}, nil
}

// NewClientTLS returns nil for the zero Certificate.
func (c Certificate) NewClientTLS() (*tls.Config, error) {
	if c == (Certificate{}) {
		return nil, nil
	}
	return transport.TLSInfo{CertFile: c.CertificatePath, KeyFile: c.KeyPath, TrustedCAFile: c.CertificatePath}.ClientConfig()
}

func (c Certificate) formatMemberArguments() (arguments []string) {
	if c == (Certificate{}) {
		return nil
	}
	for _, prefix := range []string{"--", "--peer-"} {
		arguments = append(arguments, prefix+"cert-file="+c.CertificatePath, prefix+"key-file="+c.KeyPath,
			prefix+"trusted-ca-file="+c.CertificatePath, prefix+"client-cert-auth")
	}
	return arguments
}

// GetCertificate returns the zero Certificate unless Options.UsesTLS is set.
func (c *Cluster) GetCertificate() Certificate { return c.certificate }
