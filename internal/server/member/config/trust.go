package config

import (
	"bytes"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"
	"os"
	"slices"
	"sync"

	"go.etcd.io/etcd/client/pkg/v3/transport"

	"levee.example/levee/internal/base/socketio"
)

// Trust is the contents of one side's files of authorities and of revocation lists.
type Trust struct {
	encodedAuthorities, encodedLists []byte
	authorityKeys                    []socketio.KeyHash
	lists                            []revocationList
}

type revocationList struct {
	// signerKey is nil unless a trusted authority has signed the list. Other lists apply to every chain.
	signerKey     *socketio.KeyHash
	serialNumbers map[string]bool
}

// CheckChain returns an error if a verified chain has a revoked certificate, or no authority that is still trusted.
func (t *Trust) CheckChain(chain *socketio.PeerChain) error {
	isTrusted := func(key socketio.KeyHash) bool { return slices.Contains(t.authorityKeys, key) }
	if len(chain.Keys) > 0 && len(t.authorityKeys) > 0 && !slices.ContainsFunc(chain.Keys, isTrusted) {
		return errors.New("the certificate's authority is no longer trusted")
	}
	for _, list := range t.lists {
		for _, number := range chain.SerialNumbers {
			if list.serialNumbers[number] && (list.signerKey == nil || slices.Contains(chain.Keys, *list.signerKey)) {
				return fmt.Errorf("certificate serial %s revoked", number)
			}
		}
	}
	return nil
}

// NewTrustLoader returns a function that reads info's files. Its result stays the same pointer while they are unchanged.
func NewTrustLoader(info transport.TLSInfo) (loadTrust func() (*Trust, error)) {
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
			if current.encodedLists, err = os.ReadFile(info.CRLFile); err != nil {
				return nil, fmt.Errorf("load the revocation lists: %w", err)
			}
		}
		if loaded == nil || !bytes.Equal(current.encodedAuthorities, loaded.encodedAuthorities) || !bytes.Equal(current.encodedLists, loaded.encodedLists) {
			if err := current.parseFiles(info); err != nil {
				return nil, err
			}
			loaded = &current
		}
		return loaded, nil
	}
}

func (t *Trust) parseFiles(info transport.TLSInfo) error {
	authorities, err := parseAuthorities(t.encodedAuthorities)
	if err != nil && info.TrustedCAFile != "" {
		return fmt.Errorf("load %s: %w", info.TrustedCAFile, err)
	}
	lists, err := parseRevocationLists(t.encodedLists)
	if err != nil && info.CRLFile != "" {
		return fmt.Errorf("load %s: %w", info.CRLFile, err)
	}
	for _, authority := range authorities {
		t.authorityKeys = append(t.authorityKeys, socketio.HashKey(authority))
	}
	for _, parsed := range lists {
		list := revocationList{serialNumbers: map[string]bool{}}
		if index := slices.IndexFunc(authorities, func(authority *x509.Certificate) bool { return parsed.CheckSignatureFrom(authority) == nil }); index >= 0 {
			list.signerKey = &t.authorityKeys[index]
		}
		for _, entry := range parsed.RevokedCertificateEntries {
			list.serialNumbers[entry.SerialNumber.Text(16)] = true
		}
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
