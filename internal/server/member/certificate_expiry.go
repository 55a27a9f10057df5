package member

import (
	"crypto/x509"
	"encoding/pem"
	"os"
	"slices"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

// registerCertificateMetrics exports the expiry of each certificate file that the member has.
func (m *Member) registerCertificateMetrics() {
	client, peer := m.settings.ClientTLS, m.settings.PeerTLS
	for flag, file := range map[string]*certificateFile{
		"cert-file": {path: client.CertFile}, "trusted-ca-file": {path: client.TrustedCAFile, hasAuthorities: true},
		"peer-cert-file": {path: peer.CertFile}, "peer-trusted-ca-file": {path: peer.TrustedCAFile, hasAuthorities: true},
		"peer-client-cert-file": {path: peer.ClientCertFile},
	} {
		if file.path != "" {
			promauto.With(m.registry).NewGaugeFunc(prometheus.GaugeOpts{
				Name: "levee_certificate_expiry_timestamp_seconds", ConstLabels: prometheus.Labels{"flag": flag},
				Help: "When the file of the flag expires, or 0 if it has no readable certificate.",
			}, file.getExpirySeconds)
		}
	}
}

// certificateFile is a PEM file that an operator may replace at any time.
type certificateFile struct {
	path string
	// A chain expires with its first certificate. A file of authorities expires with
	// its last one, because it keeps the old authority during a rotation.
	hasAuthorities bool

	// mutex protects the fields below. They spare each scrape the parsing of a large file.
	mutex            sync.Mutex
	modificationTime time.Time
	expirySeconds    int64
}

func (f *certificateFile) getExpirySeconds() float64 {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	info, err := os.Stat(f.path)
	if err != nil {
		return 0
	}
	if f.expirySeconds == 0 || !info.ModTime().Equal(f.modificationTime) {
		f.modificationTime, f.expirySeconds = info.ModTime(), f.readExpirySeconds()
	}
	return float64(f.expirySeconds)
}

func (f *certificateFile) readExpirySeconds() int64 {
	content, _ := os.ReadFile(f.path) // An unreadable file has no certificate.
	var expiries []int64
	for block, rest := pem.Decode(content); block != nil; block, rest = pem.Decode(rest) {
		if certificate, err := x509.ParseCertificate(block.Bytes); err == nil {
			expiries = append(expiries, certificate.NotAfter.Unix())
		}
	}
	switch {
	case len(expiries) == 0:
		return 0
	case f.hasAuthorities:
		return slices.Max(expiries)
	default:
		return slices.Min(expiries)
	}
}
