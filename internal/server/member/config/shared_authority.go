package config

import (
	"errors"
	"slices"

	"go.etcd.io/etcd/client/pkg/v3/transport"

	"levee.example/levee/internal/base/socketio"
)

// RestrictSharedAuthority keeps a certificate that the client port rejects from being accepted on the
// peer port, which also gives all data. That is possible if both sides trust one authority.
func (c *Config) RestrictSharedAuthority() error {
	if hasAllowedNames(c.PeerTLS) {
		return nil
	}
	clientKeys, clientErr := readAuthorityKeys(c.ClientTLS.TrustedCAFile)
	peerKeys, peerErr := readAuthorityKeys(c.PeerTLS.TrustedCAFile)
	if !slices.ContainsFunc(clientKeys, func(key socketio.KeyHash) bool { return slices.Contains(peerKeys, key) }) {
		return errors.Join(clientErr, peerErr)
	}
	if hasAllowedNames(c.ClientTLS) {
		return errors.New("--trusted-ca-file and --peer-trusted-ca-file share an authority, so the peer port would accept " +
			"the clients whose names are not allowed: set --peer-cert-allowed-cn or --peer-cert-allowed-hostname")
	}
	c.acceptsClientsAsPeers = true
	if c.PeerTLS.CRLFile == "" {
		c.PeerTLS.CRLFile, c.peersInheritLists = c.ClientTLS.CRLFile, true
	}
	return nil
}

// CheckAuthIsEnforceable returns an error if any client's certificate would bypass Auth on the peer port. Call it after RestrictSharedAuthority.
func (c *Config) CheckAuthIsEnforceable() error {
	if !c.acceptsClientsAsPeers {
		return nil
	}
	return errors.New("--trusted-ca-file and --peer-trusted-ca-file share an authority, so any client could bypass Auth on the peer port: " +
		"restart all members with --peer-cert-allowed-cn or --peer-cert-allowed-hostname")
}

func hasAllowedNames(info transport.TLSInfo) bool {
	return len(info.AllowedCNs) > 0 || len(info.AllowedHostnames) > 0
}

func readAuthorityKeys(path string) (keys []socketio.KeyHash, _ error) {
	err := checkFile("trusted authorities", path, func(contents []byte) error {
		authorities, err := parseAuthorities(contents)
		for _, authority := range authorities {
			keys = append(keys, socketio.HashKey(authority))
		}
		return err
	})
	return keys, err
}
