package config

import (
	"bytes"
	"crypto/tls"
	"errors"
	"fmt"
	"net/url"
	"slices"
	"sync"

	"go.etcd.io/etcd/client/pkg/v3/tlsutil"
	"go.etcd.io/etcd/client/pkg/v3/transport"

	"levee.example/levee/internal/base/socketio"
	"levee.example/levee/internal/replication/peer"
)

// resolveTLS copies the shared TLS settings to both sides, and checks that no listener is less protected than the flags suggest.
func (c *Config) resolveTLS() (errs []error) {
	cipherSuites, err := tlsutil.GetCipherSuites(c.CipherSuites)
	if err != nil {
		errs = append(errs, fmt.Errorf("--cipher-suites: %w", err))
	}
	minVersion, err := tlsutil.GetTLSVersion(c.TLSMinVersion)
	if err != nil {
		errs = append(errs, fmt.Errorf("--tls-min-version: %w", err))
	}
	maxVersion, err := tlsutil.GetTLSVersion(c.TLSMaxVersion)
	if err != nil {
		errs = append(errs, fmt.Errorf("--tls-max-version: %w", err))
	}
	if maxVersion != 0 && minVersion > maxVersion {
		errs = append(errs, fmt.Errorf("--tls-min-version=%s is above --tls-max-version=%s", c.TLSMinVersion, c.TLSMaxVersion))
	}
	for _, info := range []*transport.TLSInfo{&c.ClientTLS, &c.PeerTLS} {
		info.CipherSuites, info.MinVersion, info.MaxVersion = cipherSuites, minVersion, maxVersion
	}
	for _, problem := range describePlaintextURLs("", &c.ClientTLS, slices.Concat(c.ListenClientURLs, c.ListenClientHTTPURLs)) {
		errs = append(errs, errors.New(problem))
	}
	if !c.isEnablingPeerTLS() {
		for _, problem := range describePlaintextURLs("peer-", &c.PeerTLS, c.ListenPeerURLs) {
			errs = append(errs, errors.New(problem+"; while enabling TLS by rolling restarts, listen on both and advertise the plaintext URL"))
		}
	}
	if c.PeerAutoTLS && c.PeerTLS.Empty() && c.PeerTLS.TrustedCAFile != "" {
		errs = append(errs, errors.New("--peer-trusted-ca-file would reject the certificates of --peer-auto-tls: give --peer-cert-file and --peer-key-file"))
	}
	return slices.Concat(errs,
		validateListeners("", &c.ClientTLS, c.ClientAutoTLS, slices.Concat(c.ListenClientURLs, c.ListenClientHTTPURLs, c.ListenMetricsURLs)),
		validateListeners("peer-", &c.PeerTLS, c.PeerAutoTLS, c.ListenPeerURLs))
}

// isEnablingPeerTLS reports whether the member listens for peers with TLS, while they still dial its plaintext URL.
func (c *Config) isEnablingPeerTLS() bool {
	return slices.ContainsFunc(c.ListenPeerURLs, func(address url.URL) bool { return peer.UsesTLS(&address) }) &&
		slices.ContainsFunc(c.AdvertisePeerURLs, func(address url.URL) bool { return !peer.UsesTLS(&address) })
}

// describePlaintextURLs returns a message for each of urls on which the certificate that info requires cannot be checked.
func describePlaintextURLs(flagPrefix string, info *transport.TLSInfo, urls URLList) (messages []string) {
	for _, url := range urls {
		if !peer.UsesTLS(&url) && (info.ClientCertAuth || info.TrustedCAFile != "") {
			messages = append(messages, fmt.Sprintf("%s would serve without the certificate that --%strusted-ca-file requires: use %ss", &url, flagPrefix, url.Scheme))
		}
	}
	return messages
}

// validateListeners checks one side.
func validateListeners(flagPrefix string, info *transport.TLSInfo, hasAutoTLS bool, urls URLList) (errs []error) {
	if info.ClientCertAuth && info.TrustedCAFile == "" {
		errs = append(errs, fmt.Errorf("--%[1]sclient-cert-auth needs --%[1]strusted-ca-file", flagPrefix))
	}
	if info.TrustedCAFile == "" && (hasAllowedNames(*info) || info.CRLFile != "") {
		errs = append(errs, fmt.Errorf("allowed certificate names and revocation lists need --%strusted-ca-file", flagPrefix))
	}
	for _, url := range urls {
		if peer.UsesTLS(&url) && !hasAutoTLS && (info.CertFile == "" || info.KeyFile == "") {
			errs = append(errs, fmt.Errorf("listening on %[2]s needs --%[1]scert-file and --%[1]skey-file", flagPrefix, &url))
		}
	}
	return errs
}

// NewServerTLS returns the configuration of a listener, or nil if info has no certificate.
func NewServerTLS(info transport.TLSInfo, loadTrust TrustLoader, protocols ...string) (*tls.Config, error) {
	if info.Empty() {
		return nil, nil
	}
	getConfig, err := newTLSLoader(info, loadTrust, func() (*tls.Config, error) {
		config, err := info.ServerConfig()
		if err == nil {
			config.NextProtos = protocols
		}
		return config, err
	})
	if err != nil {
		return nil, err
	}
	return &tls.Config{GetConfigForClient: func(*tls.ClientHelloInfo) (*tls.Config, error) { return getConfig() }}, nil
}

// NewDialerTLS returns a function that gives the current configuration for dialing https peer URLs.
func NewDialerTLS(info transport.TLSInfo, loadTrust TrustLoader) (func() (*tls.Config, error), error) {
	return newTLSLoader(info, loadTrust, info.ClientConfig)
}

// newTLSLoader calls buildConfig now, and again whenever info.TrustedCAFile has changed. etcd's library
// reloads only the other files. Connections share the result, because a pool of authorities can be large.
func newTLSLoader(info transport.TLSInfo, loadTrust TrustLoader, buildConfig func() (*tls.Config, error)) (getConfig func() (*tls.Config, error), err error) {
	var (
		mutex             sync.Mutex
		loadedConfig      *tls.Config
		loadedAuthorities []byte
	)
	verifyConnection := func(state tls.ConnectionState) error {
		trust, err := loadTrust()
		if err != nil {
			return err
		}
		return trust.CheckChain(socketio.NewPeerChain(state))
	}
	getConfig = func() (*tls.Config, error) {
		mutex.Lock()
		defer mutex.Unlock()
		trust, err := loadTrust()
		if err != nil {
			return nil, err
		}
		authorities := trust.encodedAuthorities
		if loadedConfig == nil || !bytes.Equal(authorities, loadedAuthorities) {
			config, err := buildConfig()
			if err != nil {
				return nil, fmt.Errorf("load certificate %s: %w", info.CertFile, err)
			}
			if info.CRLFile != "" {
				config.VerifyConnection = verifyConnection
			}
			loadedConfig, loadedAuthorities = config, authorities
		}
		return loadedConfig, nil
	}
	_, err = getConfig()
	return getConfig, err
}
