package membertest

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"math/big"
	"net"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/client/pkg/v3/transport"
)

// Authority is a certificate authority for one test.
type Authority struct {
	t           testing.TB
	certificate *x509.Certificate
	key         *ecdsa.PrivateKey
	files       transport.TLSInfo
	// NotAfter is the expiry of the certificates that are issued from now on.
	NotAfter time.Time
}

// NewAuthority creates a self-signed authority.
func NewAuthority(t testing.TB) *Authority {
	authority := &Authority{t: t, NotAfter: time.Now().Add(24 * time.Hour)}
	template := &x509.Certificate{Subject: pkix.Name{CommonName: "authority"}, IsCA: true, BasicConstraintsValid: true, KeyUsage: x509.KeyUsageCertSign | x509.KeyUsageCRLSign}
	authority.certificate, authority.key, authority.files = authority.sign(template)
	return authority
}

// Issue returns the files of a new server and client certificate for 127.0.0.1, which trusts the authority.
func (a *Authority) Issue(commonName string) transport.TLSInfo {
	return a.IssueForAddress(commonName, net.IPv4(127, 0, 0, 1))
}

// IssueForAddress is Issue for another address.
func (a *Authority) IssueForAddress(commonName string, address net.IP) transport.TLSInfo {
	_, _, files := a.sign(&x509.Certificate{
		Subject: pkix.Name{CommonName: commonName}, IPAddresses: []net.IP{address},
		KeyUsage: x509.KeyUsageDigitalSignature, ExtKeyUsage: []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth, x509.ExtKeyUsageClientAuth},
	})
	files.TrustedCAFile = a.files.CertFile
	return files
}

// CreateRevocationList returns a list, in DER format, that revokes the given results of Issue.
func (a *Authority) CreateRevocationList(revoked ...transport.TLSInfo) []byte {
	list := &x509.RevocationList{Number: big.NewInt(1)}
	for _, files := range revoked {
		certificate, err := tls.LoadX509KeyPair(files.CertFile, files.KeyFile)
		require.NoError(a.t, err)
		list.RevokedCertificateEntries = append(list.RevokedCertificateEntries, x509.RevocationListEntry{SerialNumber: certificate.Leaf.SerialNumber, RevocationTime: time.Now()})
	}
	encoded, err := x509.CreateRevocationList(rand.Reader, list, a.certificate, a.key)
	require.NoError(a.t, err)
	return encoded
}

func (a *Authority) sign(template *x509.Certificate) (*x509.Certificate, *ecdsa.PrivateKey, transport.TLSInfo) {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	require.NoError(a.t, err)
	template.NotBefore, template.NotAfter = time.Now().Add(-time.Hour), a.NotAfter
	parent, parentKey := a.certificate, a.key
	if parent == nil {
		parent, parentKey = template, key
	}
	encodedCertificate, err := x509.CreateCertificate(rand.Reader, template, parent, &key.PublicKey, parentKey)
	require.NoError(a.t, err)
	certificate, err := x509.ParseCertificate(encodedCertificate)
	require.NoError(a.t, err)
	encodedKey, err := x509.MarshalPKCS8PrivateKey(key)
	require.NoError(a.t, err)
	directory := a.t.TempDir()
	files := transport.TLSInfo{CertFile: filepath.Join(directory, "certificate.pem"), KeyFile: filepath.Join(directory, "key.pem")}
	require.NoError(a.t, os.WriteFile(files.CertFile, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: encodedCertificate}), 0o600))
	require.NoError(a.t, os.WriteFile(files.KeyFile, pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: encodedKey}), 0o600))
	return certificate, key, files
}
