package config

import (
	"bytes"
	"crypto/sha256"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"sync"

	"github.com/cespare/xxhash/v2"
	"go.etcd.io/etcd/client/pkg/v3/transport"

	"levee.example/levee/internal/base/socketio"
)

// Trust is the contents of one side's files of authorities and of revocation lists.
type Trust struct {
	encodedAuthorities []byte
	listsHash          uint64
	authorityKeys      []socketio.KeyHash
	lists              []revocationList
}

// budgetBytesPerListByte limits a file of revocation lists. crypto/x509 needs about 20 times its size to parse it.
const budgetBytesPerListByte = 256

type revocationList struct {
	issuer socketio.NameHash
	// isVerified means that a trusted authority has signed the list.
	isVerified bool
	// isInherited means that the list was given for the other side, which may have further authorities.
	isInherited bool
	// serialNumbers is sorted.
	serialNumbers []string
}

// findRevoked returns the index of a revoked certificate, or -1. As in etcd, a list of an unknown issuer applies to the peer's own certificate.
func (l *revocationList) findRevoked(certificates []socketio.CertificateID) int {
	isIssued := func(id socketio.CertificateID) bool { return id.Issuer == l.issuer }
	isUnknown := !l.isVerified && !l.isInherited && !slices.ContainsFunc(certificates, isIssued)
	return slices.IndexFunc(certificates, func(id socketio.CertificateID) bool {
		_, isListed := slices.BinarySearch(l.serialNumbers, id.SerialNumber)
		return isListed && (isIssued(id) || isUnknown && id == certificates[0])
	})
}

// CheckChain returns an error if a verified chain has a revoked certificate, or no authority that is still trusted.
func (t *Trust) CheckChain(chain *socketio.PeerChain) error {
	isTrusted := func(key socketio.KeyHash) bool { return slices.Contains(t.authorityKeys, key) }
	if len(chain.Keys) > 0 && len(t.authorityKeys) > 0 && !slices.ContainsFunc(chain.Keys, isTrusted) {
		return errors.New("the certificate's authority is no longer trusted")
	}
	for _, list := range t.lists {
		if index := list.findRevoked(chain.Certificates); index >= 0 {
			return fmt.Errorf("certificate serial %s revoked", chain.Certificates[index].SerialNumber)
		}
	}
	return nil
}

// TrustLoader reads the files of a Trust. Its result stays the same pointer while they are unchanged.
type TrustLoader func() (*Trust, error)

// NewTrustLoader returns the TrustLoader of info's files.
func NewTrustLoader(info transport.TLSInfo, budgetBytes int64) TrustLoader {
	return newTrustLoader(info, budgetBytes, false)
}

// NewPeerTrustLoader returns the TrustLoader of PeerTLS. Call it after RestrictSharedAuthority.
func (c *Config) NewPeerTrustLoader() TrustLoader {
	return newTrustLoader(c.PeerTLS, int64(c.MemoryBudgetBytes), c.peersInheritLists)
}

func newTrustLoader(info transport.TLSInfo, budgetBytes int64, inheritsLists bool) TrustLoader {
	var (
		mutex  sync.Mutex
		loaded *Trust
	)
	return func() (_ *Trust, err error) {
		mutex.Lock()
		defer mutex.Unlock()
		var current Trust
		if info.TrustedCAFile != "" {
			if current.encodedAuthorities, err = os.ReadFile(info.TrustedCAFile); err != nil {
				return nil, fmt.Errorf("load the trusted authorities: %w", err)
			}
		}
		if info.CRLFile != "" {
			if current.listsHash, err = hashRevocationLists(info.CRLFile, budgetBytes); err != nil {
				return nil, fmt.Errorf("load the revocation lists: %w", err)
			}
		}
		if loaded == nil || !bytes.Equal(current.encodedAuthorities, loaded.encodedAuthorities) || current.listsHash != loaded.listsHash {
			if err := current.parseFiles(info, inheritsLists); err != nil {
				return nil, err
			}
			loaded = &current
		}
		return loaded, nil
	}
}

func hashRevocationLists(path string, budgetBytes int64) (uint64, error) {
	file, err := os.Open(path)
	if err != nil {
		return 0, err
	}
	digest := xxhash.New()
	sizeBytes, err := io.Copy(digest, file)
	if requiredBytes := sizeBytes * budgetBytesPerListByte; requiredBytes > budgetBytes {
		err = fmt.Errorf("%s has %d bytes, which needs a --memory-budget of %d bytes: remove its expired certificates, or raise the budget", path, sizeBytes, requiredBytes)
	}
	return digest.Sum64(), errors.Join(err, file.Close())
}

func (t *Trust) parseFiles(info transport.TLSInfo, inheritsLists bool) error {
	authorities, err := parseAuthorities(t.encodedAuthorities)
	if err != nil && info.TrustedCAFile != "" {
		return fmt.Errorf("load %s: %w", info.TrustedCAFile, err)
	}
	var lists []*x509.RevocationList
	if err := checkFile("revocation lists", info.CRLFile, func(contents []byte) (err error) {
		lists, err = parseRevocationLists(contents)
		return err
	}); err != nil {
		return err
	}
	for _, authority := range authorities {
		t.authorityKeys = append(t.authorityKeys, socketio.HashKey(authority))
	}
	for _, parsed := range lists {
		list := revocationList{issuer: sha256.Sum256(parsed.RawIssuer), isInherited: inheritsLists}
		// CheckSignatureFrom would also fail for an authority whose key usage lacks cRLSign.
		hasSigned := func(authority *x509.Certificate) bool {
			return authority.CheckSignature(parsed.SignatureAlgorithm, parsed.RawTBSRevocationList, parsed.Signature) == nil
		}
		if index := slices.IndexFunc(authorities, hasSigned); index >= 0 {
			list.issuer, list.isVerified = sha256.Sum256(authorities[index].RawSubject), true
		} else if inheritsLists && slices.ContainsFunc(authorities, func(authority *x509.Certificate) bool { return bytes.Equal(authority.RawSubject, parsed.RawIssuer) }) {
			// Another authority with the same name has signed it.
			continue
		}
		for _, entry := range parsed.RevokedCertificateEntries {
			list.serialNumbers = append(list.serialNumbers, entry.SerialNumber.Text(16))
		}
		slices.Sort(list.serialNumbers)
		t.lists = append(t.lists, list)
	}
	return nil
}

func parseAuthorities(encoded []byte) (authorities []*x509.Certificate, _ error) {
	for block, rest := pem.Decode(encoded); block != nil; block, rest = pem.Decode(rest) {
		authority, err := x509.ParseCertificate(block.Bytes)
		if err != nil {
			return nil, err
		}
		authorities = append(authorities, authority)
	}
	if len(authorities) == 0 {
		return nil, errors.New("the file has no certificate in PEM format")
	}
	return authorities, nil
}

// parseRevocationLists reads concatenated lists. x509.ParseRevocationList, and so etcd's library, ignores all but the first.
func parseRevocationLists(encoded []byte) (lists []*x509.RevocationList, _ error) {
	for len(lists) == 0 || len(bytes.TrimSpace(encoded)) > 0 {
		list, err := x509.ParseRevocationList(encoded)
		if err != nil {
			return nil, fmt.Errorf("expected revocation list number %d in DER format (openssl crl -outform DER): %w", len(lists)+1, err)
		}
		lists, encoded = append(lists, list), encoded[len(list.Raw):]
	}
	return lists, nil
}
