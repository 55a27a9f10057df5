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

// PeerChain is the part of a connection's verified certificates that is needed to check them again.
type PeerChain struct {
	// SerialNumbers are those of the certificates that the peer presented, in hexadecimal.
	SerialNumbers []string
	// Keys are those of all certificates, including the trusted authorities. It is empty if none was verified.
	Keys []KeyHash
}

// NewPeerChain returns the PeerChain of a handshake.
func NewPeerChain(state tls.ConnectionState) *PeerChain {
	var chain PeerChain
	for _, certificate := range slices.Concat(state.VerifiedChains...) {
		if key := HashKey(certificate); !slices.Contains(chain.Keys, key) {
			chain.Keys = append(chain.Keys, key)
		}
		if number := certificate.SerialNumber.Text(16); !slices.Contains(chain.SerialNumbers, number) && slices.ContainsFunc(state.PeerCertificates, certificate.Equal) {
			chain.SerialNumbers = append(chain.SerialNumbers, number)
		}
	}
	return &chain
}
