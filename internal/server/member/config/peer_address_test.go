package config

import (
	"context"
	"crypto/x509"
	"net"
	"testing"

	"github.com/stretchr/testify/require"
)

// staticResolver maps names to addresses, and addresses to names.
type staticResolver map[string][]string

func (r staticResolver) LookupHost(_ context.Context, name string) ([]string, error) {
	return r[name], nil
}

func (r staticResolver) LookupAddr(_ context.Context, address string) ([]string, error) {
	return r[address], nil
}

func TestPeerCertificateMustNameTheAddress(t *testing.T) {
	const address = "192.0.2.1"
	resolver := staticResolver{address: {"a.members.example."}, "forward.example": {address}, "other.example": {"192.0.2.2"}}
	own, other := []net.IP{net.ParseIP(address)}, []net.IP{net.ParseIP("192.0.2.2")}
	for name, test := range map[string]struct {
		certificate x509.Certificate
		isAccepted  bool
	}{
		"no alternative name": {x509.Certificate{}, true},
		"own address":         {x509.Certificate{IPAddresses: own, DNSNames: []string{"other.example"}}, true},
		"forward record":      {x509.Certificate{IPAddresses: other, DNSNames: []string{"other.example", "forward.example"}}, true},
		"reverse record":      {x509.Certificate{DNSNames: []string{"a.members.example"}}, true},
		"wildcard":            {x509.Certificate{DNSNames: []string{"*.members.example"}}, true},
		"other address":       {x509.Certificate{IPAddresses: other}, false},
		"other names":         {x509.Certificate{DNSNames: []string{"other.example", "*.other.example", "members.example", "*"}}, false},
	} {
		err := verifyAddress(t.Context(), resolver, &test.certificate, address)
		require.Equal(t, test.isAccepted, err == nil, "%s: %v", name, err)
	}
}
