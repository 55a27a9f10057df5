package localcluster

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"errors"
	"net"
	"os"
	"path/filepath"
	"time"

	"go.etcd.io/etcd/client/pkg/v3/transport"
)

// Certificate names the PEM files that a client presents and trusts. Its zero value means no TLS.
type Certificate struct {
	CertificatePath, KeyPath, AuthorityPath string
}

// GetNamed returns the certificate for one of Options.ClientNames. c must be that of the cluster.
func (c Certificate) GetNamed(commonName string) Certificate {
	directory := filepath.Dir(c.AuthorityPath)
	c.CertificatePath, c.KeyPath = filepath.Join(directory, commonName+"-cert.pem"), filepath.Join(directory, commonName+"-key.pem")
	return c
}

// createCertificates returns the certificate that the members and the clients of one cluster both present.
// They trust it, and those of clientNames.
func createCertificates(dataDirectory string, clientNames []string) (Certificate, error) {
	directory := filepath.Join(dataDirectory, "tls")
	shared := Certificate{CertificatePath: filepath.Join(directory, "cert.pem"), KeyPath: filepath.Join(directory, "key.pem"), AuthorityPath: filepath.Join(directory, "trusted.pem")}
	trusted, err := shared.writeFiles("local cluster")
	for _, name := range clientNames {
		encoded, writeErr := shared.GetNamed(name).writeFiles(name)
		trusted, err = append(trusted, encoded...), errors.Join(err, writeErr)
	}
	return shared, errors.Join(err, os.WriteFile(shared.AuthorityPath, trusted, 0o600))
}

// writeFiles creates a key and a self-signed certificate, and returns the latter as PEM. transport.SelfCert is not used, because a handshake
// with its P-521 key costs many times the CPU time of one with the keys that clusters use.
func (c Certificate) writeFiles(commonName string) ([]byte, error) {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return nil, err
	}
	template := &x509.Certificate{
		Subject: pkix.Name{CommonName: commonName}, IPAddresses: []net.IP{net.IPv4(127, 0, 0, 1)},
		NotBefore: time.Now().Add(-time.Hour), NotAfter: time.Now().AddDate(1, 0, 0),
		KeyUsage: x509.KeyUsageDigitalSignature, ExtKeyUsage: []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth, x509.ExtKeyUsageClientAuth},
	}
	certificateBytes, certificateErr := x509.CreateCertificate(rand.Reader, template, template, key.Public(), key)
	keyBytes, keyErr := x509.MarshalPKCS8PrivateKey(key)
	encoded := pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: certificateBytes})
	return encoded, errors.Join(certificateErr, keyErr, os.MkdirAll(filepath.Dir(c.KeyPath), 0o700), os.WriteFile(c.CertificatePath, encoded, 0o600),
		os.WriteFile(c.KeyPath, pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: keyBytes}), 0o600))
}

// NewClientTLS returns nil for the zero Certificate.
func (c Certificate) NewClientTLS() (*tls.Config, error) {
	if c == (Certificate{}) {
		return nil, nil
	}
	return transport.TLSInfo{CertFile: c.CertificatePath, KeyFile: c.KeyPath, TrustedCAFile: c.AuthorityPath}.ClientConfig()
}

func (c Certificate) formatMemberArguments() (arguments []string) {
	if c == (Certificate{}) {
		return nil
	}
	for _, prefix := range []string{"--", "--peer-"} {
		arguments = append(arguments, prefix+"cert-file="+c.CertificatePath, prefix+"key-file="+c.KeyPath,
			prefix+"trusted-ca-file="+c.AuthorityPath, prefix+"client-cert-auth")
	}
	return arguments
}

// GetCertificate returns the zero Certificate unless Options.UsesTLS is set.
func (c *Cluster) GetCertificate() Certificate { return c.certificate }

// NewClientTLS returns the configuration of a client of the member, or nil without TLS.
func (m *Member) NewClientTLS() (*tls.Config, error) { return m.cluster.certificate.NewClientTLS() }
