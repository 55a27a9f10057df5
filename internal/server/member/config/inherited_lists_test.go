package config

import (
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"math/big"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"levee.example/levee/internal/base/socketio"
)

func TestInheritedListAppliesOnlyToItsIssuer(t *testing.T) {
	encodeAuthority := func(authority *testCertificate) string {
		return string(pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: authority.Raw}))
	}
	root := createCertificate(t, "members", 1, nil)
	intermediate := createCertificate(t, "intermediate", 2, root)
	for _, leafIssuer := range []*testCertificate{root, intermediate} {
		leaf := createCertificate(t, "leaf", 3, leafIssuer)
		chain := socketio.NewPeerChain(tls.ConnectionState{VerifiedChains: [][]*x509.Certificate{{leaf.Certificate, leafIssuer.Certificate, root.Certificate}}})
		for _, listIssuer := range []*testCertificate{root, intermediate, createCertificate(t, "clients", 1, nil), createCertificate(t, "members", 1, nil)} {
			list, err := x509.CreateRevocationList(rand.Reader, &x509.RevocationList{
				Number: big.NewInt(1), RevokedCertificateEntries: []x509.RevocationListEntry{{SerialNumber: leaf.SerialNumber, RevocationTime: time.Now()}},
			}, listIssuer.Certificate, listIssuer.key)
			require.NoError(t, err)
			settings := &Config{MemoryBudgetBytes: 128 << 20}
			settings.PeerTLS.TrustedCAFile = writeFile(t, encodeAuthority(root))
			settings.ClientTLS.TrustedCAFile, settings.ClientTLS.CRLFile = writeFile(t, encodeAuthority(root)+encodeAuthority(listIssuer)), writeFile(t, string(list))
			require.NoError(t, settings.RestrictSharedAuthority())
			trust, err := settings.NewPeerTrustLoader()()
			require.NoError(t, err)
			require.Equal(t, listIssuer == leafIssuer, trust.CheckChain(chain) != nil, "a list of %s, and a certificate of %s", listIssuer.Subject, leafIssuer.Subject)
		}
	}
}

// openssl signs a list with an authority whose key usage lacks cRLSign.
func TestInheritedListOfAnAuthorityWithoutCRLSignApplies(t *testing.T) {
	root := createCertificate(t, "root", 1, nil)
	leaf, template := createCertificate(t, "leaf", 2, root), *root.Certificate
	template.KeyUsage = x509.KeyUsageCertSign
	authority, err := x509.CreateCertificate(rand.Reader, &template, &template, root.PublicKey, root.key)
	require.NoError(t, err)
	list, err := x509.CreateRevocationList(rand.Reader, &x509.RevocationList{
		Number: big.NewInt(1), RevokedCertificateEntries: []x509.RevocationListEntry{{SerialNumber: leaf.SerialNumber, RevocationTime: time.Now()}},
	}, root.Certificate, root.key)
	require.NoError(t, err)
	settings := &Config{MemoryBudgetBytes: 128 << 20}
	settings.PeerTLS.TrustedCAFile = writeFile(t, string(pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: authority})))
	settings.ClientTLS.TrustedCAFile, settings.ClientTLS.CRLFile = settings.PeerTLS.TrustedCAFile, writeFile(t, string(list))
	require.NoError(t, settings.RestrictSharedAuthority())
	trust, err := settings.NewPeerTrustLoader()()
	require.NoError(t, err)
	chain := socketio.NewPeerChain(tls.ConnectionState{VerifiedChains: [][]*x509.Certificate{{leaf.Certificate, root.Certificate}}})
	require.ErrorContains(t, trust.CheckChain(chain), "revoked")
}
