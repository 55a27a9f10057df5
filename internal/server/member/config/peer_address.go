package config

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"net"
	"slices"
	"strings"
	"time"

	"go.etcd.io/etcd/client/pkg/v3/transport"
)

// lookupTimeout limits the DNS queries for one peer connection.
const lookupTimeout = 5 * time.Second

// resolver is the part of net.Resolver that verifyAddress uses.
type resolver interface {
	LookupHost(ctx context.Context, name string) (addresses []string, err error)
	LookupAddr(ctx context.Context, address string) (names []string, err error)
}

// NewPeerServerTLS is NewServerTLS that also requires a peer's certificate to name
// the address that the peer dials from. etcd's library has that check only in a
// listener with no limit on concurrent handshakes.
func NewPeerServerTLS(info transport.TLSInfo, loadTrust TrustLoader) (*tls.Config, error) {
	unchecked, err := NewServerTLS(info, loadTrust)
	if unchecked == nil || info.SkipClientSANVerify {
		return unchecked, err
	}
	return &tls.Config{GetConfigForClient: func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
		shared, err := unchecked.GetConfigForClient(hello)
		if err != nil || hello.Conn.LocalAddr().Network() == "unix" {
			return shared, err
		}
		address, _, err := net.SplitHostPort(hello.Conn.RemoteAddr().String())
		config := shared.Clone()
		config.VerifyConnection = func(state tls.ConnectionState) (err error) {
			if shared.VerifyConnection != nil {
				err = shared.VerifyConnection(state)
			}
			if err == nil && len(state.PeerCertificates) > 0 {
				err = verifyAddress(hello.Context(), net.DefaultResolver, state.PeerCertificates[0], address)
			}
			return err
		}
		return config, err
	}}, nil
}

// verifyAddress applies etcd's rule. A certificate without alternative names is
// valid everywhere. Otherwise it must list address, a name that resolves to
// address, or a name or wildcard that matches address's reverse record.
func verifyAddress(ctx context.Context, resolver resolver, certificate *x509.Certificate, address string) error {
	if len(certificate.IPAddresses)+len(certificate.DNSNames) == 0 || certificate.VerifyHostname(address) == nil {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, lookupTimeout)
	defer cancel()
	errs := []error{fmt.Errorf("address %s is not among the certificate's addresses %v and names %q; add it, or set --peer-skip-client-san-verification",
		address, certificate.IPAddresses, certificate.DNSNames)}
	if len(certificate.DNSNames) == 0 {
		return errs[0]
	}
	reverseNames, err := resolver.LookupAddr(ctx, address)
	errs = append(errs, err)
	for _, name := range certificate.DNSNames {
		suffix, isWildcard := strings.CutPrefix(name, "*")
		if slices.ContainsFunc(reverseNames, func(reverseName string) bool {
			reverseName = strings.TrimSuffix(reverseName, ".")
			return reverseName == name || isWildcard && strings.HasPrefix(suffix, ".") && strings.HasSuffix(reverseName, suffix)
		}) {
			return nil
		}
	}
	for _, name := range certificate.DNSNames {
		if strings.HasPrefix(name, "*") {
			continue
		}
		addresses, err := resolver.LookupHost(ctx, name)
		if slices.Contains(addresses, address) {
			return nil
		}
		errs = append(errs, err)
	}
	return errors.Join(errs...)
}
