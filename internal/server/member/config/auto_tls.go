package config

import (
	"errors"
	"fmt"
	"path/filepath"
	"slices"

	"go.etcd.io/etcd/client/pkg/v3/transport"
	"go.uber.org/zap"
)

// CreateAutoCertificates applies --auto-tls and --peer-auto-tls. As in etcd, a certificate
// is created once, under DataDirectory/fixtures, and a configured one takes precedence.
func (c *Config) CreateAutoCertificates() error {
	return errors.Join(
		c.createAutoCertificate(c.ClientAutoTLS, &c.ClientTLS, "client", slices.Concat(c.ListenClientURLs, c.AdvertiseClientURLs)),
		c.createAutoCertificate(c.PeerAutoTLS, &c.PeerTLS, "peer", slices.Concat(c.ListenPeerURLs, c.AdvertisePeerURLs)))
}

func (c *Config) createAutoCertificate(isEnabled bool, info *transport.TLSInfo, side string, urls URLList) error {
	if !isEnabled || !info.Empty() {
		return nil
	}
	var hosts []string
	for _, url := range urls {
		if url.Port() != "" {
			hosts = append(hosts, url.Host)
		}
	}
	created, err := transport.SelfCert(zap.NewNop(), filepath.Join(c.DataDirectory, "fixtures", side), hosts, c.SelfSignedValidityYears)
	if err != nil {
		return fmt.Errorf("create the self-signed %s certificate: %w", side, err)
	}
	// No authority has signed the certificates of the other members.
	info.CertFile, info.KeyFile, info.InsecureSkipVerify = created.CertFile, created.KeyFile, info.TrustedCAFile == ""
	return nil
}
