package socketio

import (
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"slices"
)

// KeyHash identifies a public key, which an authority keeps when its certificate is renewed.
type KeyHash [sha256.Size]byte

// HashKey returns the KeyHash of certificate.
func HashKey(certificate *x509.Certificate) KeyHash {
	return sha256.Sum256(certificate.RawSubjectPublicKeyInfo)
}

// NameHash identifies an encoded distinguished name.
type NameHash [sha256.Size]byte

// CertificateID is what a revocation list knows of a certificate.
type CertificateID struct {
	Issuer NameHash
	// SerialNumber is hexadecimal.
	SerialNumber string
}

// PeerChain is the part of a connection's verified certificates that is needed to check them again. It is empty if none was verified.
type PeerChain struct {
	// Certificates starts with the peer's own. It omits self-signed authorities, which no list can revoke.
	Certificates []CertificateID
	// Keys are those of all certificates, including the trusted authorities.
	Keys []KeyHash
}

// NewPeerChain returns the PeerChain of a handshake.
func NewPeerChain(state tls.ConnectionState) *PeerChain {
	var chain PeerChain
	for index, certificate := range slices.Concat(state.VerifiedChains...) {
		if key := HashKey(certificate); !slices.Contains(chain.Keys, key) {
			chain.Keys = append(chain.Keys, key)
		}
		id := CertificateID{Issuer: sha256.Sum256(certificate.RawIssuer), SerialNumber: certificate.SerialNumber.Text(16)}
		if index == 0 || !slices.Equal(certificate.RawIssuer, certificate.RawSubject) && !slices.Contains(chain.Certificates, id) {
			chain.Certificates = append(chain.Certificates, id)
		}
	}
	return &chain
}
