package config

import (
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"math/big"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/client/pkg/v3/transport"

	"levee.example/levee/internal/base/socketio"
)

type testCertificate struct {
	*x509.Certificate
	key ed25519.PrivateKey
}

func createCertificate(t *testing.T, name string, serialNumber int64, issuer *testCertificate) *testCertificate {
	publicKey, key, err := ed25519.GenerateKey(nil)
	require.NoError(t, err)
	template := &x509.Certificate{
		Subject: pkix.Name{CommonName: name}, SerialNumber: big.NewInt(serialNumber),
		IsCA: true, BasicConstraintsValid: true, KeyUsage: x509.KeyUsageCertSign | x509.KeyUsageCRLSign,
	}
	if issuer == nil {
		issuer = &testCertificate{template, key}
	}
	encoded, err := x509.CreateCertificate(rand.Reader, template, issuer.Certificate, publicKey, issuer.key)
	require.NoError(t, err)
	certificate, err := x509.ParseCertificate(encoded)
	require.NoError(t, err)
	return &testCertificate{certificate, key}
}

func TestRevocationListAppliesToTheCertificatesOfItsIssuer(t *testing.T) {
	root := createCertificate(t, "root", 1, nil)
	intermediate := createCertificate(t, "intermediate", 2, root)
	leaf := createCertificate(t, "leaf", 3, intermediate)
	chain := []*x509.Certificate{leaf.Certificate, intermediate.Certificate, root.Certificate}
	for _, isIntermediateTrusted := range []bool{false, true} {
		authorities := pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: root.Raw})
		state := tls.ConnectionState{PeerCertificates: chain[:2], VerifiedChains: [][]*x509.Certificate{chain}}
		if isIntermediateTrusted {
			authorities = append(authorities, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: intermediate.Raw})...)
			state = tls.ConnectionState{PeerCertificates: chain[:1], VerifiedChains: [][]*x509.Certificate{chain[:2]}}
		}
		for _, issuer := range []*testCertificate{root, intermediate} {
			for _, listed := range chain {
				list, err := x509.CreateRevocationList(rand.Reader, &x509.RevocationList{
					Number: big.NewInt(1), RevokedCertificateEntries: []x509.RevocationListEntry{{SerialNumber: listed.SerialNumber, RevocationTime: time.Now()}},
				}, issuer.Certificate, issuer.key)
				require.NoError(t, err)
				files := transport.TLSInfo{TrustedCAFile: writeFile(t, string(authorities)), CRLFile: writeFile(t, string(list))}
				trust, err := NewTrustLoader(files, 128<<20)()
				require.NoError(t, err)
				isRevoked := listed != root.Certificate && listed.Issuer.CommonName == issuer.Subject.CommonName
				require.Equal(t, isRevoked, trust.CheckChain(socketio.NewPeerChain(state)) != nil, "%s lists the number of %s", issuer.Subject, listed.Subject)
				_, err = NewTrustLoader(files, int64(len(list)))()
				require.ErrorContains(t, err, "--memory-budget")
			}
		}
	}
}
